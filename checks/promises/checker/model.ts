// A model of the program: the users' accounts and items, every nonce, and the program's version.
// The load is light, so the price stays at its base.

import { accountKey } from "../../attacks/protocol/transactions.js";
import { Key } from "../../history/ledger/state.js";
import { concat, hex, type Hex, toUint, uint, unhex } from "../../history/scale.js";
import { Call, NUMBER_KEY, type Transaction } from "../common/program.js";
import { type Operation, WrappedCall } from "./wrapped.js";

const LEAST_BALANCE = 10n ** 9n;
const DEPOSIT_PER_BYTE = 10n ** 6n;
const QUOTE_PACES = 8;
const OVERDRAWN = "Balances.InsufficientBalance";
const FIRST_PRICES = { base: 1e8, perByte: 1e5, perFuel: 100 };
const LATER_PRICES = { base: 1.5e8, perByte: 2e5, perFuel: 120 };

/** Only a payment and its reference have fields here. */
export interface Event {
  name: string;
  from?: Hex;
  to?: Hex;
  amount?: bigint;
  reference?: Hex;
}

/** What a transaction paid, and what came of it. */
export interface Result {
  fee: bigint;
  events: Event[];
  error?: string;
}

interface Account {
  free: bigint;
  reserved: bigint;
}

export class State {
  version = 1;
  nonces = new Map<Hex, number>();
  operations = new Map<string, Operation>();
  /** Of this block's modelled transactions. */
  readonly results = new Map<Hex, Result>();
  private approvals = new Map<Hex, Hex>();
  private upgrade?: { at: number; version: number };
  private oldFeesUntil = 0;

  /** `versions` gives each program's version by its hash. */
  constructor(
    readonly values: Map<Hex, Hex>,
    private readonly versions: Record<Hex, number>,
  ) {}

  /** The state after a child block. */
  execute(number: number, body: Transaction[], onWrongNonce: (why: string) => void): State {
    const next = new State(new Map(this.values), this.versions);
    next.version = this.version;
    next.nonces = new Map(this.nonces);
    next.operations = new Map(this.operations);
    next.approvals = new Map(this.approvals);
    next.upgrade = this.upgrade;
    next.oldFeesUntil = this.oldFeesUntil;
    next.values.set(NUMBER_KEY, hex(uint(4, number)));
    for (const transaction of body) {
      const { sender, nonce } = transaction;
      if (!sender) continue;
      if (nonce !== next.nonceOf(sender)) {
        onWrongNonce(`#${number} holds nonce ${nonce} of ${sender} out of turn`);
      }
      next.nonces.set(sender, nonce! + 1);
      next.govern(sender, transaction, number);
      if (transaction.weight) next.spend(sender, transaction, number);
    }
    if (next.upgrade?.at === number) {
      if (this.version === 1) next.oldFeesUntil = number + QUOTE_PACES * this.pace;
      next.version = next.upgrade.version;
    }
    return next;
  }

  nonceOf(id: Hex): number {
    return this.nonces.get(id) ?? 0;
  }

  /** The blocks in a pace. */
  private get pace(): number {
    return Number(toUint(unhex(this.values.get(Key.Pace) ?? "0x00"))) || 1;
  }

  private govern(sender: Hex, { call, proposal, enactedAt }: Transaction, number: number): void {
    if (call === Call.Approve) this.approvals.set(sender, proposal!);
    if (call !== Call.Schedule || enactedAt! < number + 2) return;
    if (![...this.approvals].some(([id, it]) => id !== sender && it === proposal)) return;
    if (this.versions[proposal!] <= this.version) return;
    this.upgrade = { at: enactedAt!, version: this.versions[proposal!] };
    this.approvals.clear();
  }

  private spend(sender: Hex, transaction: Transaction, number: number): void {
    const { hash, length, era, weight, tip, call, nonce, key, item, to, value, wrapped } =
      transaction;
    const birth = era ? number - ((number - era.phase) % era.period) : Infinity;
    const isOld = birth < this.oldFeesUntil || this.version === 1;
    const { base, perByte, perFuel } = isOld ? FIRST_PRICES : LATER_PRICES;
    const fee = BigInt(base + perByte * length + perFuel * weight!) + tip!;
    const payer = this.account(sender)!;
    this.save(sender, { ...payer, free: payer.free - fee });

    const dispatch = new WrappedCall(this, number, nonce!);
    let error: string | void = undefined;
    if (key) this.store(sender, key, item);
    else if (wrapped) error = dispatch.run(sender, wrapped);
    else if (call === Call.Batch) error = OVERDRAWN;
    else error = this.transfer(sender, to!, value!, dispatch.events);
    this.results.set(hash, { fee, events: dispatch.events, ...(error ? { error } : {}) });
  }

  private store(owner: Hex, key: Hex, item?: Hex): void {
    const depositFor = (it?: Hex) => (it ? BigInt(concat(key, it).length) * DEPOSIT_PER_BYTE : 0n);
    this.reserve(owner, depositFor(item) - depositFor(this.values.get(key)));
    if (item) this.values.set(key, item);
    else this.values.delete(key);
  }

  reserve(id: Hex, change: bigint): void {
    const { free, reserved } = this.account(id)!;
    this.save(id, { free: free - change, reserved: reserved + change });
  }

  /** Gives the error, if it fails. */
  transfer(from: Hex, to: Hex, amount: bigint, events: Event[]): string | void {
    const [payer, payee] = [this.account(from), this.account(to)];
    if (!payer || amount > payer.free) return OVERDRAWN;
    if (to === from || !amount) return;
    if (amount + LEAST_BALANCE > payer.free) return "Balances.Expendability";
    if (!payee && amount < LEAST_BALANCE) return "Balances.ExistentialDeposit";
    this.save(to, { free: (payee?.free ?? 0n) + amount, reserved: payee?.reserved ?? 0n });
    this.save(from, { ...payer, free: payer.free - amount });
    events.push({ name: "Transfer", from, to, amount });
  }

  private account(id: Hex): Account | undefined {
    const stored = this.values.get(accountKey(id));
    if (!stored) return undefined;
    const field = (at: number) => toUint(unhex(stored).subarray(at, at + 16));
    return { free: field(16), reserved: field(32) };
  }

  private save(id: Hex, { free, reserved }: Account): void {
    const counts = concat(uint(4, this.nonceOf(id)), uint(4, 0), uint(8, 1));
    const balances = concat(uint(16, free), uint(16, reserved), uint(32, 0));
    this.values.set(accountKey(id), hex(concat(counts, balances)));
  }
}
