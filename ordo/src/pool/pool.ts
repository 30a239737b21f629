/**
 * The transaction pool (X7). Each sender's transactions are kept by nonce. Those that follow on from
 * the account's nonce are ready, and those behind a gap are future. A transaction is validated when
 * it arrives, and again only if it lingers: a new head costs time for its own body, not for the pool.
 */

import { EventEmitter } from "node:events";
import type { Chain } from "../chain/chain.js";
import { MAX_TRANSACTION_BYTES } from "../chain/execution.js";
import {
  shortId,
  type Body,
  type Hash,
  type Header,
  type Key,
  type Transaction,
} from "../codec/block.js";
import { hashOf } from "../crypto.js";
import { inSlices, SHARES, type Steps } from "../steps.js";

const LIMITS = { count: 32_768, bytes: 2 ** 25, perSender: 4096 };
const RECHECKS_PER_HEAD = 256;

interface Entry {
  readonly hash: Hash;
  readonly transaction: Transaction;
  readonly account: Account;
  readonly nonce: number;
  readonly priority: number;
  /** How many heads the pool had seen when this was last validated. */
  checkedAt: number;
}

interface Account {
  readonly key: Key;
  readonly entries: Map<number, Entry>;
  /** The next nonce in the head's state, as far as is known. */
  nonce: number;
  /** The first nonce from there on that is not pooled. */
  gap: number;
}

/** A peer. Refusing a bad signature is slow, so only so many of its transactions are refused. */
interface Source {
  readonly allowance: { refusals: number };
  readonly isStranger?: boolean;
}

interface Arrival {
  readonly hash: Hash;
  readonly transaction: Transaction;
  readonly source?: Source;
}

type PoolStatus = "future" | "ready" | "dropped" | "invalid" | { usurped: Hash };
export type Refusal = { why: "invalid" | "pooled" | "full"; reason: string };

export class Pool extends EventEmitter<{
  added: [Hash, isLocal: boolean];
  status: [Hash, PoolStatus];
}> {
  /** By short id, oldest first. */
  readonly entries = new Map<string, Entry>();
  private readonly accounts = new Map<Key, Account>();
  private bytes = 0;
  private heads = 0;
  /** From peers and from abandoned blocks, by short id, until there is time to validate them. */
  private readonly arrivals = new Map<string, Arrival>();
  /** The arrivals that no stranger sent, which go first. */
  private readonly preferred = new Set<Arrival>();
  private arrivalBytes = 0;
  private readonly doubted = new Set<Entry>();
  private state: "idle" | "working" | "stopped" = "idle";

  constructor(
    private readonly chain: Pick<Chain, "validate" | "nonce">,
    private head: Header,
    private readonly limits = LIMITS,
  ) {
    super();
  }

  get size(): number {
    return this.entries.size;
  }

  find(id: string): Transaction | undefined {
    return (this.entries.get(id) ?? this.arrivals.get(id))?.transaction;
  }

  private entry(hash: Hash): Entry | undefined {
    const entry = this.entries.get(shortId(hash));
    return entry?.hash === hash ? entry : undefined;
  }

  status(hash: Hash): "ready" | "future" | undefined {
    const entry = this.entry(hash);
    return entry && (entry.nonce < entry.account.gap ? "ready" : "future");
  }

  nextNonce(key: Key): number {
    let nonce = this.chain.nonce(this.head, key);
    while (this.accounts.get(key)?.entries.has(nonce)) nonce++;
    return nonce;
  }

  /** Validates now. The bytes are copied, since they may be a small part of a large message. */
  submit(
    transaction: Transaction,
    hash = hashOf(transaction),
    isLocal = true,
  ): Refusal | undefined {
    if (this.entries.has(shortId(hash))) return { why: "pooled", reason: "already pooled" };
    if (transaction.length > MAX_TRANSACTION_BYTES) return { why: "invalid", reason: "too large" };
    const result = this.chain.validate(this.head, transaction);
    if ("refused" in result) return { why: "invalid", reason: result.refused };
    const { sender: key, nonce, accountNonce, priority } = result;
    const account = this.accounts.get(key) ?? { key, entries: new Map(), nonce: 0, gap: 0 };
    const rival: Entry | undefined = account.entries.get(nonce);
    if (rival && rival.priority >= priority) return { why: "pooled", reason: "nonce is taken" };
    const copy = Buffer.from(transaction);
    const entry = { hash, transaction: copy, account, nonce, priority, checkedAt: this.heads };
    const isFuture = nonce > Math.max(accountNonce, account.gap);
    const isCrowded = isFuture && !rival && account.entries.size >= this.limits.perSender;
    if (isCrowded || !this.makeRoom(entry, isFuture)) return { why: "full", reason: "pool full" };
    if (rival) this.remove(rival, { usurped: hash });
    this.accounts.set(key, account);
    account.entries.set(nonce, entry);
    this.entries.set(shortId(hash), entry);
    this.bytes += copy.length;
    this.setNonce(account, accountNonce);
    if (nonce >= account.gap) this.emit("status", hash, "future");
    this.emit("added", hash, isLocal);
    return undefined;
  }

  /** Only an account's last ready transaction, or a future one, is evicted: no gap is made. */
  private makeRoom(newcomer: Entry, isFuture: boolean): boolean {
    const { count, bytes } = this.limits;
    while (this.size >= count || this.bytes + newcomer.transaction.length > bytes) {
      let victim: Entry | undefined;
      for (const entry of isFuture ? [] : this.entries.values()) {
        const { gap } = entry.account;
        const isCheaper = entry.priority < newcomer.priority && entry.account !== newcomer.account;
        if (entry.nonce >= gap || (entry.nonce === gap - 1 && isCheaper)) victim = entry;
        if (victim) break;
      }
      if (!victim) return false;
      this.remove(victim, "dropped");
    }
    return true;
  }

  private remove(entry: Entry, status?: PoolStatus): void {
    const { account, hash, nonce } = entry;
    if (!this.entry(hash)) return;
    this.entries.delete(shortId(hash));
    this.doubted.delete(entry);
    this.bytes -= entry.transaction.length;
    account.entries.delete(nonce);
    if (nonce >= account.nonce) account.gap = Math.min(account.gap, nonce);
    if (account.entries.size === 0) this.accounts.delete(account.key);
    if (status) this.emit("status", hash, status);
  }

  private setNonce(account: Account, nonce: number): void {
    if (nonce > account.nonce) {
      const stale = [...account.entries.values()].filter((entry) => entry.nonce < nonce);
      for (const entry of stale) this.remove(entry, "invalid");
    }
    if (nonce < account.nonce || nonce > account.gap) account.gap = nonce;
    account.nonce = nonce;
    for (let next; (next = account.entries.get(account.gap)); account.gap++) {
      this.emit("status", next.hash, "ready");
    }
  }

  /** Validates later. Returns false if too many are waiting. */
  enqueue(transaction: Transaction, hash: Hash, source?: Source): boolean {
    const id = shortId(hash);
    if (this.find(id)) return true;
    const { count, bytes } = this.limits;
    if (this.arrivals.size >= count || this.arrivalBytes >= bytes) return false;
    const arrival = { hash, transaction: Buffer.from(transaction), source };
    this.arrivals.set(id, arrival);
    if (!source?.isStranger) this.preferred.add(arrival);
    this.arrivalBytes += transaction.length;
    this.workSoon();
    return true;
  }

  private dequeue(id: string): void {
    const arrival = this.arrivals.get(id);
    if (!arrival) return;
    this.arrivalBytes -= arrival.transaction.length;
    this.preferred.delete(arrival);
    this.arrivals.delete(id);
  }

  /** Validates again, later, the transactions that a block could not take. */
  doubt(transactions: Transaction[]): void {
    for (const transaction of transactions) {
      const entry = this.entry(hashOf(transaction));
      if (entry) this.doubted.add(entry);
    }
    this.workSoon();
  }

  moveHead(head: Header, retracted: Iterable<Body>, enacted: Iterable<Body>): void {
    this.head = head;
    this.heads++;
    for (const body of retracted) {
      for (const transaction of body) {
        const hash = hashOf(transaction);
        if (!this.enqueue(transaction, hash)) this.emit("status", hash, "dropped");
      }
    }
    const nonces = new Map<Account, number>();
    for (const body of enacted) {
      for (const hash of body.map(hashOf)) {
        this.dequeue(shortId(hash));
        const entry = this.entry(hash);
        if (!entry) continue;
        this.remove(entry);
        nonces.set(entry.account, Math.max(entry.account.nonce, entry.nonce + 1));
      }
    }
    for (const [account, nonce] of nonces) this.setNonce(account, nonce);
    this.doubtLingering();
  }

  /** A block may have closed a gap, or spent a balance, with a transaction never seen here. */
  private doubtLingering(): void {
    const suspects: Entry[] = [];
    for (const account of this.accounts.values()) {
      const first = account.entries.get(account.nonce);
      if (!first) suspects.push(account.entries.values().next().value!);
      else if (first.checkedAt < this.heads - 1) suspects.push(first);
    }
    suspects.sort((a, b) => a.checkedAt - b.checkedAt);
    for (const entry of suspects.slice(0, RECHECKS_PER_HEAD)) this.doubted.add(entry);
    this.workSoon();
  }

  private workSoon(): void {
    if (this.state !== "idle") return;
    this.state = "working";
    void inSlices(this.validating(), SHARES.clients);
  }

  private *validating(): Steps<void> {
    while (this.state === "working") {
      const [entry] = this.doubted;
      const [arrival] = this.preferred.size > 0 ? this.preferred : this.arrivals.values();
      if (entry) this.recheck(entry);
      else if (arrival) this.admit(arrival);
      else return void (this.state = "idle");
      yield;
    }
  }

  private recheck(entry: Entry): void {
    this.doubted.delete(entry);
    entry.checkedAt = this.heads;
    const result = this.chain.validate(this.head, entry.transaction);
    if (!("refused" in result)) return this.setNonce(entry.account, result.accountNonce);
    this.remove(entry, "invalid");
    // A refusal does not tell the account's nonce, so the sender's next transaction must.
    const [next] = entry.account.entries.values();
    if (next) this.doubted.add(next);
  }

  private admit({ hash, transaction, source }: Arrival): void {
    this.dequeue(shortId(hash));
    if (source?.allowance.refusals === 0) return;
    const refusal = this.submit(transaction, hash, false);
    if (!refusal || this.entry(hash)) return;
    if (source && refusal.why === "invalid") source.allowance.refusals--;
    this.emit("status", hash, refusal.why === "invalid" ? "invalid" : "dropped");
  }

  /** For a block: by priority and then by age, but never ahead of the sender's lower nonces. */
  ready(): Transaction[] {
    const ages = new Map([...this.entries.values()].map((entry, age) => [entry, age]));
    const ranked = [];
    for (const account of this.accounts.values()) {
      let [priority, age] = [Infinity, 0];
      for (let nonce = account.nonce; nonce < account.gap; nonce++) {
        const entry = account.entries.get(nonce)!;
        priority = Math.min(priority, entry.priority);
        age = Math.max(age, ages.get(entry)!);
        ranked.push({ priority, age, transaction: entry.transaction });
      }
    }
    ranked.sort((a, b) => b.priority - a.priority || a.age - b.age);
    return ranked.map(({ transaction }) => transaction);
  }

  stop(): void {
    this.state = "stopped";
  }
}
