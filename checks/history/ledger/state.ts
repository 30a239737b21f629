import { xxhashAsHex } from "@polkadot/util-crypto";
import { blake128 } from "../crypto.js";
import { concat, Cursor, hex, type Hex, toUint, u128At, uint, unhex } from "../scale.js";
import { Events } from "./events.js";
import { versionOf } from "./sections.js";
import type { Trie } from "./trie.js";

export const MIN_BALANCE = 10n ** 9n;
const ACCOUNT_KEYS_KEPT = 2 ** 17;
/** The counters that never change, and the unused balances. */
const BLANK_ACCOUNT = concat(Buffer.alloc(8), uint(4, 1), Buffer.alloc(68));
const [FREE_AT, RESERVED_AT] = [16, 32];

function prefix(pallet: string, item: string): Hex {
  return hex(concat(xxhashAsHex(pallet, 128), xxhashAsHex(item, 128)));
}

export const Key = {
  Account: prefix("System", "Account"),
  ReapedNonce: prefix("System", "ReapedNonce"),
  BlockHash: prefix("System", "BlockHash"),
  Number: prefix("System", "Number"),
  LastBlock: prefix("System", "LastBlock"),
  Events: prefix("System", "Events"),
  MoreEvents: prefix("System", "MoreEvents"),
  EventPages: prefix("System", "EventPages"),
  Pace: prefix("System", "Pace"),
  Params: prefix("System", "Params"),
  Now: prefix("Timestamp", "Now"),
  Author: prefix("Authorship", "Author"),
  TotalIssuance: prefix("Balances", "TotalIssuance"),
  Census: prefix("Balances", "Census"),
  Multisigs: prefix("Multisig", "Multisigs"),
  SponsoredNonces: prefix("MetaTx", "Nonces"),
  Total: prefix("TransactionPayment", "Total"),
  Totals: prefix("TransactionPayment", "Totals"),
  Multiplier: prefix("TransactionPayment", "Multiplier"),
  Pressure: prefix("TransactionPayment", "Pressure"),
  Prices: prefix("TransactionPayment", "Prices"),
  OldFeesUntil: prefix("TransactionPayment", "OldFeesUntil"),
  Data: prefix("Store", "Data"),
  Stakers: prefix("Staking", "Stakers"),
  Keys: prefix("Staking", "Keys"),
  Queue: prefix("Staking", "Queue"),
  Validators: prefix("Staking", "Validators"),
  Elected: prefix("Staking", "Elected"),
  EpochBlocks: prefix("Staking", "EpochBlocks"),
  ValidatorCount: prefix("Staking", "ValidatorCount"),
  MinStake: prefix("Staking", "MinStake"),
  Incidents: prefix("Staking", "Incidents"),
  Richest: prefix("Staking", "Richest"),
  LastIncident: prefix("Staking", "LastIncident"),
  Stalled: prefix("Staking", "Stalled"),
  Paused: prefix("Staking", "Paused"),
  Mix: prefix("Staking", "Mix"),
  Seed: prefix("Staking", "Seed"),
  Council: prefix("Upgrade", "Council"),
  Notice: prefix("Upgrade", "Notice"),
  HighestVersion: prefix("Upgrade", "HighestVersion"),
  Approvals: prefix("Upgrade", "Approvals"),
  Chunks: prefix("Upgrade", "Chunks"),
  At: prefix("Upgrade", "At"),
  Stake: hex(Buffer.from(":stake")),
  Draw: hex(Buffer.from(":draw:")),
  Code: hex(Buffer.from(":code")),
  NextCode: hex(Buffer.from(":code:next")),
};

export function keyOf(...parts: (Buffer | Hex)[]): Hex {
  return hex(concat(...parts));
}

export function hashedKey(prefix: Hex, id: Hex): Hex {
  const bytes = unhex(id);
  return keyOf(prefix, blake128(bytes), bytes);
}

/** A transfer reads and writes its two accounts several times, and their keys hold a hash. */
const accountKeys = new Map<Hex, Hex>();

function accountKey(id: Hex): Hex {
  const known = accountKeys.get(id);
  if (known) return known;
  if (accountKeys.size === ACCOUNT_KEYS_KEPT) accountKeys.clear();
  const key = hashedKey(Key.Account, id);
  accountKeys.set(id, key);
  return key;
}

export function blockHashKey(number: number): Hex {
  return keyOf(Key.BlockHash, uint(4, number));
}

export interface Account {
  id: Hex;
  nonce: number;
  free: bigint;
  reserved: bigint;
}

export function worthOf(account: Account | undefined): bigint {
  return account ? account.free + account.reserved : 0n;
}

function encodeAccount({ nonce, free, reserved }: Account): Buffer {
  const info = Buffer.from(BLANK_ACCOUNT);
  info.writeUInt32LE(nonce);
  info.set(uint(16, free), FREE_AT);
  if (reserved !== 0n) info.set(uint(16, reserved), RESERVED_AT);
  return info;
}

/** The state and events of one block while the model runs it. */
export class State {
  readonly events = new Events();
  /** False while a block is only skimmed for its state. */
  readonly isJudged: boolean = true;
  /** How many keys this block has cleared, undone or not. */
  clears = 0;
  /** The accounts that this block has written, undone or not. */
  readonly written = new Set<Hex>();

  trie: Trie;

  constructor(
    readonly parent: Trie,
    readonly number: number,
    readonly genesisHash: Hex,
  ) {
    this.trie = parent;
  }

  /** Of the program that runs this block. */
  get version(): number {
    return versionOf(this.parent.get(Key.Code)!);
  }

  set(key: Hex, value: Buffer | undefined): void {
    if (!value) this.clears++;
    this.trie = this.trie.with(key, value);
  }

  uint(key: Hex, absent = 0n): bigint {
    const value = this.trie.get(key);
    return value ? toUint(value) : absent;
  }

  /** A `u32` that is absent when it has its usual value. */
  setCount(key: Hex, value: number, usual = 0): void {
    this.set(key, value === usual ? undefined : uint(4, value));
  }

  /** The stored value, or this many zeros. */
  read(key: Hex, size: number): Cursor {
    return new Cursor(this.trie.get(key) ?? Buffer.alloc(size));
  }

  /** The blocks in a pace. */
  get pace(): number {
    return Number(this.uint(Key.Pace)) || 1;
  }

  /** The hash of one of the last 4,096 blocks. */
  blockHash(number: number): Buffer | undefined {
    return this.trie.get(blockHashKey(number));
  }

  account(id: Hex, trie = this.trie): Account | undefined {
    const info = trie.get(accountKey(id));
    if (!info) return undefined;
    const [free, reserved] = [u128At(info, FREE_AT), u128At(info, RESERVED_AT)];
    return { id, nonce: info.readUInt32LE(), free, reserved };
  }

  save(account: Account): void {
    this.write(account.id, account);
  }

  /** Sets an account, or clears it. */
  write(id: Hex, account: Account | undefined): void {
    this.set(accountKey(id), account && encodeAccount(account));
    this.written.add(id);
  }

  /** By how much this block has so far changed all that each account holds. */
  gains(): [Hex, bigint][] {
    return [...this.written].map((id) => [
      id,
      worthOf(this.account(id)) - worthOf(this.account(id, this.parent)),
    ]);
  }

  /** Gives what undoes all that is done from now on. */
  mark(): () => void {
    const [trie, events] = [this.trie, this.events.count];
    return () => {
      this.trie = trie;
      this.events.keep(events);
    };
  }

  /** False, with nothing done, if the amount is too small to create the account. */
  credit(id: Hex, amount: bigint): boolean {
    let account = this.account(id);
    if (!account) {
      if (amount < MIN_BALANCE) return false;
      const nonce = Number(this.uint(hashedKey(Key.ReapedNonce, id)));
      account = { id, nonce, free: 0n, reserved: 0n };
      this.events.emit("NewAccount", id);
    }
    this.save({ ...account, free: account.free + amount });
    return true;
  }

  reap({ id, nonce, free }: Account): void {
    this.write(id, undefined);
    this.set(hashedKey(Key.ReapedNonce, id), uint(4, nonce));
    if (free > 0n) this.events.emit("DustLost", id, uint(16, free));
    this.events.emit("KilledAccount", id);
  }
}
