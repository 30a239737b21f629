/**
 * The transaction pool (X7, X11). A transaction is validated when it arrives, and again only if it
 * lingers: a new head costs validations for its own body, not for the pool.
 */

import { EventEmitter } from "node:events";
import btree from "sorted-btree";
import type { Chain, Validation } from "../chain/chain.js";
import { MAX_TRANSACTION_BYTES } from "../core/execution/execution.js";
import { isReport } from "../core/execution/stake.js";
import { hashesOf, shortId } from "../core/codec/block.js";
import type { Body, Hash, Header, Key, Transaction } from "../core/codec/block.js";
import { hashOf } from "../core/crypto.js";
import { Rotation } from "../rotation.js";
import type { Answer } from "../core/execution/validation.js";
import type { Steps } from "../steps.js";
import { Arrivals, isSmall, weightOf, type Arrival } from "./arrivals.js";
import { BuildingOrder } from "./building.js";
import {
  ABOVE_ALL,
  higher,
  leastToReplace,
  lower,
  REPORT_PRIORITY,
  type Priority,
} from "../core/execution/priority.js";
import { Fronts } from "./fronts.js";
import { Queue } from "./queue.js";
import { Ranks } from "./ranks.js";
import { Selection } from "./selection.js";
import { Weakest } from "./weakest.js";

const CAPACITY = 2 ** 25;
/** After each head, so many senders' next are validated again, out of so many that are looked at. */
const [RECHECKS_PER_HEAD, LOOKS_AT_ONCE, LOOKS_PER_HEAD] = [256, 256, 4096];
/** About the least that a transaction can be. */
const SMALL_BYTES = 128;
const NOT_READY = -1n;
/** Up to this, a sender is trusted to pay its tips even if it holds more than the mean. */
const MODEST_WEIGHT = 2 ** 17;

export interface Entry {
  readonly id: string;
  readonly hash: Hash;
  readonly transaction: Transaction;
  readonly account: Account;
  readonly nonce: number;
  /** As it was when this came. A later `validate` may say otherwise (X7). */
  readonly priority: Priority;
  readonly lastBlock: number;
  /** R5.1 */
  readonly places: number;
  /** The head's number when it last became ready. */
  since: number;
  /** It was its sender's next then. */
  wasNext: boolean;
  /** How many came to the pool before it. */
  readonly arrival: number;
  readonly pooledMillis: number;
  /** The lowest priority on the way to it, since only a tip that can be reached is ever paid. */
  rank: Priority;
  /** How many heads the pool had seen when this was last validated. */
  checkedAt: number;
  isPooled: boolean;
}

interface Account {
  readonly key: Key;
  /** By nonce. */
  readonly run: Entry[];
  /** The next nonce in the head's state, as far as is known. */
  nonce: number;
  weight: number;
  bytes: number;
  /** The first nonce that is missing, and how many heads the pool had seen when it came to be. */
  gap?: { nonce: number; since: number };
}

function frontOf({ run }: Account) {
  const [item] = run;
  return item && item.rank !== NOT_READY ? { item, pooled: run.length } : undefined;
}

/** The sender's next, if that is ready. */
function after({ account: { run }, nonce }: Entry): Entry | undefined {
  const next = run[nonce + 1 - run[0]?.nonce];
  return next?.nonce === nonce + 1 && next.rank !== NOT_READY ? next : undefined;
}

const statusOf = ({ rank }: Entry) => (rank === NOT_READY ? "future" : "ready");

type Named = Pick<Validation, "sender" | "nonce">;

export type Refusal = {
  why: "invalid" | "pooled" | "full";
  reason: string;
  /** Set if the network is busy (R5.1). */
  retryMillis?: number;
};

export class Pool extends EventEmitter<{
  added: [Entry, isLocal: boolean];
  moved: [];
  status: [Hash, "future" | "ready" | "dropped", Entry];
}> {
  /** By short id, oldest first. */
  readonly entries = new Map<string, Entry>();
  readonly arrivals: Arrivals;
  readyCount = 0;
  /** Those that are ready, and those of them that have a last block (R5.1). */
  readonly queues = { ready: new Queue(), expiring: new Queue() };
  /** Of those of the expiring that were next. The rest of a run may never be paid for. */
  expiringNextPlaces = 0;
  /** Those that are ready, and those of them that were next. */
  readonly ranks = { ready: new Ranks(), next: new Ranks() };
  /** That of the record for this sender and nonce, pooled or not (R5). */
  leaderAt: (name: Named) => { hash: Hash; tip(): bigint } | undefined = () => undefined;
  private readonly accounts = new Map<Key, Account>();
  private readonly fronts = new Fronts(frontOf);
  private readonly senders = new Rotation(this.accounts);
  private readonly reports = new Set<Entry>();
  /** By their last blocks. */
  private readonly mortal = new btree.default<number, Set<Entry>>(
    undefined,
    btree.simpleComparator,
  );
  private weight = 0;
  private bytes = 0;
  private heads = 0;
  /** How many heads there had been when a block last held a report. */
  private reportedAt = 0;
  /** And when a block was last retracted, which may have been where an era began. */
  private retractedAt = 0;
  /** The head before this one, and the senders that have had a pooled transaction in a block since. */
  private last?: { head: Header; senders: Key[]; asSet?: Set<Key> };
  private submitted = 0;
  /** What outbids the last to go for want of room. It lapses once a block has made some. */
  private floor = 0n;
  /** Only once the pool has been full. */
  private order?: { weakest: Weakest<Account>; means: number[] };

  constructor(
    private readonly chain: Pick<
      Chain,
      "validate" | "validateAll" | "nonce" | "identify" | "foresee" | "placesOf"
    >,
    private head: Header,
    private readonly capacity = CAPACITY,
    /** One that is ready lingers once more heads than this have come since it was validated. */
    private readonly patientHeads = 1,
  ) {
    super();
    this.arrivals = new Arrivals(capacity, {
      head: () => this.head,
      validateAll: (...input) => chain.validateAll(...input),
      outlasts: (...input) => this.outlasts(...input),
      take: (...input) => this.take(...input),
    });
  }

  find(id: string): Pick<Entry, "hash" | "transaction"> | undefined {
    return this.entries.get(id) ?? this.arrivals.find(id);
  }

  /** The least that is worth sending here from that origin (N13), which stands for so many sources. */
  leastPriority(origin: string, sources = 1): Priority {
    return higher(this.floor, this.arrivals.leastPriority(origin, sources));
  }

  /** What outbids all but the best `count` that are ready. A heavy sender's tips may never be paid. */
  priorityWithin(count: number): Priority {
    if (this.readyCount <= count) return 0n;
    const ranks = this.ofAllReady(({ account, rank }) => (this.isHeavy(account) ? 0n : rank));
    return ranks[ranks.length - 1 - count] + 1n;
  }

  /** Each sender's, in the order of their nonces. */
  *ready(): Generator<Transaction> {
    for (const { run } of this.accounts.values()) {
      for (const { rank, transaction } of run) if (rank !== NOT_READY) yield transaction;
    }
  }

  /** Those that are ready, and have been here for so long. */
  readyFor(millis: number): Hash[] {
    const before = performance.now() - millis;
    return [...this.entries.values()]
      .filter(({ rank, pooledMillis }) => rank !== NOT_READY && pooledMillis <= before)
      .map(({ hash }) => hash);
  }

  entry(hash: Hash): Entry | undefined {
    const entry = this.entries.get(shortId(hash));
    return entry?.hash === hash ? entry : undefined;
  }

  status(hash: Hash): "ready" | "future" | undefined {
    const entry = this.entry(hash);
    return entry && statusOf(entry);
  }

  /** X11: one block can make thousands of reports stale, and this one has not been validated since. */
  mayBeStale({ priority, checkedAt }: Entry): boolean {
    return priority >= REPORT_PRIORITY && checkedAt < this.reportedAt;
  }

  /** It is pooled, and has not been validated since a block was retracted. */
  mayHaveLost(hash: Hash): boolean {
    return (this.entry(hash)?.checkedAt ?? Infinity) < this.retractedAt;
  }

  /**
   * R1.1: drops those of a sender's that a reorg has killed. To
   * validate the whole pool after each reorg would take too long.
   */
  *droppingDead(key: Key): Steps<void> {
    for (const entry of [...(this.accounts.get(key)?.run ?? [])]) {
      if (!entry.isPooled || entry.checkedAt >= this.retractedAt) continue;
      this.recheck(entry);
      yield;
    }
  }

  /** The sender's first nonce, from this one on, that is not pooled. */
  nextMissing(key: Key, next: number): number {
    for (const { nonce } of this.accounts.get(key)?.run ?? []) if (nonce === next) next++;
    return next;
  }

  /** Whether it has one of that sender's with that nonce, or a later one. */
  holdsFrom({ sender, nonce }: Named): boolean {
    return this.highestNonce(sender) >= nonce;
  }

  /** -1 if none of that sender's is pooled. */
  highestNonce(sender: Key): number {
    return this.accounts.get(sender)?.run.at(-1)?.nonce ?? -1;
  }

  /** R5.1, whether or not it is pooled. */
  placesOf(hash: Hash, transaction: Transaction): number {
    return this.entry(hash)?.places ?? this.chain.placesOf(this.head, transaction);
  }

  /** Ascending. */
  private ofAllReady(priorityOf: (entry: Entry) => Priority): BigUint64Array {
    const all = new BigUint64Array(this.readyCount);
    let count = 0;
    for (const entry of this.entries.values())
      if (entry.rank !== NOT_READY) all[count++] = priorityOf(entry);
    return all.sort();
  }

  /** For one that will soon be validated. */
  foresee(transaction: Transaction, origin: string): void {
    if (isSmall(transaction)) this.chain.foresee(this.head, transaction, origin);
  }

  /** At the head. */
  validate(transaction: Transaction): Validation | { refused: string } {
    if (transaction.length > MAX_TRANSACTION_BYTES) return { refused: "malformed" };
    return this.chain.validate(this.head, transaction);
  }

  /** For one that is pooled, though the head may refuse it by now. */
  validationOf(hash: Hash): Validation | undefined {
    const entry = this.entry(hash);
    if (!entry) return undefined;
    const { account, nonce, priority, lastBlock } = entry;
    return { sender: account.key, nonce, accountNonce: account.nonce, priority, lastBlock };
  }

  tipOf(transaction: Transaction): bigint {
    return this.chain.identify(this.head, transaction)?.tip ?? 0n;
  }

  hasRoomFor(transaction: { length: number }): boolean {
    return this.weight + weightOf(transaction) <= this.capacity;
  }

  /** Most come in order, and then no run is searched. */
  rivalOf({ sender, nonce }: Named): Entry | undefined {
    const last = this.accounts.get(sender)?.run.findLast((it) => it.nonce <= nonce);
    return last?.nonce === nonce ? last : undefined;
  }

  /** X11: only a tip replaces what is pooled, or what leads a record. */
  refusalAsRival(
    transaction: Transaction,
    hash: Hash,
    name: Named,
    isOffered = false,
  ): Refusal | undefined {
    let pooled = this.rivalOf(name);
    if (pooled && pooled.checkedAt < this.retractedAt) {
      this.recheck(pooled);
      pooled = this.rivalOf(name);
    }
    const leader = isOffered ? undefined : this.leaderAt(name);
    if (!pooled && !leader) return undefined;
    const tips = pooled ? [this.tipOf(pooled.transaction)] : [];
    if (leader && leader.hash !== hash) tips.push(leader.tip());
    if (tips.length === 0) return undefined;
    const least = leastToReplace(tips.reduce(higher));
    if (this.tipOf(transaction) >= least) return undefined;
    return {
      why: "pooled",
      reason: `another has this nonce: replacing it needs a tip of ${least}`,
    };
  }

  /** Validates now, unless the caller just has. What R5 offers need not replace its leader. */
  submit(
    transaction: Transaction,
    isLocal = true,
    validation?: Answer,
    hash = hashOf(transaction),
    isOffered = false,
  ): Refusal | undefined {
    const id = shortId(hash);
    if (this.entries.has(id)) return { why: "pooled", reason: "already pooled" };
    const answer = validation ?? this.validate(transaction);
    return this.admit({ id, hash, transaction }, answer, this.heads, isLocal, isOffered);
  }

  private admit(
    { id, hash, transaction }: Arrival,
    result: Answer,
    checkedAt: number,
    isLocal = false,
    isOffered = false,
  ): Refusal | undefined {
    if ("refused" in result) return { why: "invalid", reason: result.refused };
    const { sender: key, nonce, accountNonce, priority, lastBlock = Infinity } = result;
    const refusal = this.refusalAsRival(transaction, hash, result, isOffered);
    if (refusal) return refusal;
    const account: Account = this.accounts.get(key) ?? {
      key,
      run: [],
      nonce,
      weight: 0,
      bytes: 0,
      gap: undefined,
    };
    const rival = this.rivalOf(result);
    const entry: Entry = {
      id,
      hash,
      transaction,
      account,
      nonce,
      priority,
      lastBlock,
      places: result.places ?? this.chain.placesOf(this.head, transaction),
      since: 0,
      wasNext: false,
      arrival: this.submitted++,
      pooledMillis: performance.now(),
      rank: NOT_READY,
      checkedAt,
      isPooled: false,
      offer: undefined,
    };
    if (rival) this.remove(rival);
    this.insert(entry);
    this.settle(account, accountNonce);
    if (!this.makeRoom(entry)) {
      const reason = isLocal ? this.whyFull(entry) : "";
      this.remove(entry);
      if (rival) this.insert(rival);
      return { why: "full", reason };
    }
    if (rival) this.emit("status", rival.hash, "dropped", rival);
    // Of one that is ready, `settle` has told.
    if (entry.rank === NOT_READY) this.emit("status", hash, "future", entry);
    this.emit("added", entry, isLocal);
    return undefined;
  }

  /** Returns false if the newcomer is itself the next to go. */
  private makeRoom(newcomer: Entry): boolean {
    while (this.isGreedy(newcomer.account) || this.weight > this.capacity) {
      const isGreedy = this.isGreedy(newcomer.account);
      const victim = isGreedy ? newcomer.account : this.weakest.including(newcomer.account);
      const letsSmallIn = this.isHeavy(victim) || this.isSpared(SMALL_BYTES);
      if (!letsSmallIn) this.floor = higher(this.standing(victim) + 1n, 0n);
      if (victim.run.at(-1) === newcomer) return false;
      this.drop(victim.run.at(-1)!);
    }
    return true;
  }

  /** A standing depends on the means too, so the order is made anew once they have moved a little. */
  private get weakest(): Weakest<Account> {
    const means = [this.bytes, this.weight].map((total) => total / this.accounts.size);
    const hasMoved = (mean: number, index: number) => Math.abs(mean - means[index]) > mean / 64;
    if (!this.order || this.order.means.some(hasMoved)) {
      const weakest = new Weakest(this.accounts.values(), (account) => this.standing(account));
      this.order = { weakest, means };
    }
    return this.order.weakest;
  }

  /** How firmly a sender's last holds its place. An old gap is less likely to close than a new one. */
  private standing(account: Account): Priority {
    const { rank } = account.run.at(-1)!;
    if (rank === NOT_READY) return BigInt(account.gap!.since) - ABOVE_ALL;
    if (this.isSpared(account.bytes)) return ABOVE_ALL;
    return this.isHeavy(account) ? 0n : rank;
  }

  /** X11: a sender that holds so little is let in at any priority. */
  private isSpared(bytes: number): boolean {
    return 2 * bytes * this.accounts.size < this.bytes;
  }

  private isHeavy({ weight, run }: Account): boolean {
    return run.length > 1 && weight >= Math.max(this.weight / this.accounts.size, MODEST_WEIGHT);
  }

  /** Each transaction of a run is validated alone, so all but the first may be unable to pay. */
  private isGreedy({ weight }: Account): boolean {
    return weight > this.capacity / 4;
  }

  private whyFull({ account, rank }: Entry): string {
    if (rank === NOT_READY) return "a lower nonce is missing: no priority will do until it is sent";
    if (this.isGreedy(account) || this.isHeavy(account)) {
      return "the sender holds more than its share of the pool: no priority will do";
    }
    const least = this.standing(this.weakest.besides(account) ?? account) + 1n;
    return `this and the sender's lower nonces need priority ${least}`;
  }

  private insert(entry: Entry): void {
    const { account, id, nonce, transaction } = entry;
    account.run.splice(account.run.findLastIndex((other) => other.nonce < nonce) + 1, 0, entry);
    this.accounts.set(account.key, account);
    this.entries.set(id, entry);
    entry.isPooled = true;
    account.weight += weightOf(transaction);
    this.weight += weightOf(transaction);
    account.bytes += transaction.length;
    this.bytes += transaction.length;
    if (entry.rank !== NOT_READY) this.countReady(entry, 1);
    if (entry.priority >= REPORT_PRIORITY) this.reports.add(entry);
    const coevals = this.mortal.get(entry.lastBlock);
    if (coevals) coevals.add(entry);
    else this.mortal.set(entry.lastBlock, new Set([entry]));
    this.noteChange(account);
  }

  private remove(entry: Entry): void {
    const { account, id, transaction } = entry;
    account.run.splice(account.run.indexOf(entry), 1);
    if (account.run.length === 0) this.accounts.delete(account.key);
    this.entries.delete(id);
    entry.isPooled = false;
    account.weight -= weightOf(transaction);
    this.weight -= weightOf(transaction);
    account.bytes -= transaction.length;
    this.bytes -= transaction.length;
    if (entry.rank !== NOT_READY) this.countReady(entry, -1);
    if (entry.priority >= REPORT_PRIORITY) this.reports.delete(entry);
    const coevals = this.mortal.get(entry.lastBlock)!;
    if (coevals.delete(entry) && coevals.size === 0) this.mortal.delete(entry.lastBlock);
    this.noteChange(account);
  }

  private countReady(entry: Entry, change: 1 | -1): void {
    this.readyCount += change;
    this.queues.ready.count(entry, change);
    this.ranks.ready.count(entry, change);
    if (entry.wasNext) this.ranks.next.count(entry, change);
    if (entry.lastBlock === Infinity) return;
    this.queues.expiring.count(entry, change);
    if (entry.wasNext) this.expiringNextPlaces += change * entry.places;
  }

  private noteChange(account: Account): void {
    this.fronts.noteChange(account);
    this.order?.weakest.changed.add(account);
    // To make it anew then costs no more than has gone into it.
    if (this.order && this.order.weakest.size > 4 * this.accounts.size) this.order = undefined;
  }

  private drop(entry: Entry): void {
    this.remove(entry);
    this.emit("status", entry.hash, "dropped", entry);
  }

  /** Drops what the account's nonce has passed, and ranks the rest. */
  private settle(account: Account, nonce: number): void {
    account.nonce = nonce;
    while (account.run[0]?.nonce < nonce) this.drop(account.run[0]);
    let rank = ABOVE_ALL;
    for (const entry of account.run) {
      rank = entry.nonce === nonce ? lower(rank, entry.priority) : NOT_READY;
      if (rank !== NOT_READY) nonce++;
      const hasChanged = (rank === NOT_READY) !== (entry.rank === NOT_READY);
      entry.rank = rank;
      if (!hasChanged) continue;
      if (rank !== NOT_READY) {
        entry.since = this.head.number;
        entry.wasNext = entry.nonce === account.nonce;
      }
      this.countReady(entry, rank === NOT_READY ? -1 : 1);
      this.emit("status", entry.hash, statusOf(entry), entry);
    }
    if (account.gap?.nonce !== nonce) account.gap = { nonce, since: this.heads };
    this.noteChange(account);
  }

  /** Validates later what this node has held before. */
  private reconsider({ id, hash, transaction }: Arrival, queue = "own"): void {
    this.arrivals.add(hash, transaction, queue, id);
  }

  /** It does if it is ready, and the last move of the head would have left it alone in the pool. */
  private outlasts(at: Header, { id }: Arrival, answer: Answer): boolean {
    const { last } = this;
    if (at !== last?.head || this.retractedAt === this.heads || "refused" in answer) return false;
    const { sender, nonce, accountNonce, priority, lastBlock = Infinity } = answer;
    if (priority >= REPORT_PRIORITY || lastBlock <= this.head.number) return false;
    if (this.entries.has(id) || (last.asSet ??= new Set(last.senders)).has(sender)) return false;
    // The block may have closed a gap.
    const account = this.accounts.get(sender);
    if (!account) return nonce === accountNonce;
    return account.nonce === accountNonce && account.gap?.nonce === nonce;
  }

  /** Returns its priority, if it is pooled. */
  private take(arrival: Arrival, answer: Answer, at: Header): Priority | undefined {
    const entry = this.entries.get(arrival.id);
    if (!entry) {
      const refusal = this.admit(arrival, answer, this.heads - Number(at !== this.head));
      return refusal ? undefined : (answer as Validation).priority;
    }
    if (entry.hash !== arrival.hash) return undefined;
    this.recheck(entry, answer);
    return entry.isPooled ? entry.priority : undefined;
  }

  private recheck(entry: Entry, result = this.chain.validate(this.head, entry.transaction)): void {
    const { account } = entry;
    entry.checkedAt = this.heads;
    if (!("refused" in result)) return this.settle(account, result.accountNonce);
    const nonce = this.chain.nonce(this.head, account.key) ?? account.nonce;
    this.settle(account, nonce);
    // One whose nonce is used says nothing of the others. Otherwise the run cannot be reached.
    const run = account.run.filter((it) => it === entry || it.rank !== NOT_READY);
    for (const dropped of entry.nonce < nonce ? [] : run) {
      if (dropped.nonce >= entry.nonce) this.drop(dropped);
    }
  }

  moveHead(head: Header, retracted: Iterable<Body>, enacted: Iterable<Body>): void {
    const senders: Key[] = [];
    this.last = { head: this.head, senders };
    this.head = head;
    this.heads++;
    this.floor = 0n;
    const lost = [...retracted];
    if (lost.length > 0) this.retractedAt = this.heads;
    for (const transaction of lost.flat()) {
      this.arrivals.add(hashOf(transaction), Buffer.from(transaction), "own");
    }
    const nonces = new Map<Account, number>();
    for (const body of enacted) {
      if (body.some(isReport)) this.reportedAt = this.heads;
      for (const hash of hashesOf(body)) {
        const id = shortId(hash);
        this.arrivals.delete(id);
        const entry = this.entries.get(id);
        if (entry?.hash !== hash) continue;
        this.remove(entry);
        const { account, nonce } = entry;
        senders.push(account.key);
        if (account.run.length > 0) nonces.set(account, Math.max(account.nonce, nonce + 1));
      }
    }
    for (const entry of this.mortal.getRange(0, head.number, true).flatMap(([, it]) => [...it])) {
      this.drop(entry);
      nonces.set(entry.account, nonces.get(entry.account) ?? entry.account.nonce);
    }
    // X11: what a sender has just done may have left it unable to pay for the rest.
    for (const [account, nonce] of nonces) {
      this.settle(account, nonce);
      if (account.run.length > 0) this.reconsider(account.run[0]);
    }
    for (const entry of this.reports) if (this.mayBeStale(entry)) this.reconsider(entry, "reports");
    this.recheckSome();
    this.emit("moved");
  }

  /** A block may have closed a gap, or spent a balance, with a transaction never seen here. */
  private recheckSome(): void {
    let looks = Math.min(this.accounts.size, LOOKS_PER_HEAD);
    for (let rechecks = 0; looks > 0 && rechecks < RECHECKS_PER_HEAD; looks -= LOOKS_AT_ONCE) {
      for (const key of this.senders.next(Math.min(looks, LOOKS_AT_ONCE))) {
        const [entry] = this.accounts.get(key)!.run;
        const patience = entry.checkedAt < this.retractedAt ? 1 : this.patientHeads;
        if (entry.rank !== NOT_READY && entry.checkedAt >= this.heads - patience) continue;
        this.reconsider(entry);
        rechecks++;
      }
    }
  }

  /** For a block of at most so many, in X11's order. */
  select(most: number): Selection<Entry> {
    const order = new BuildingOrder(this.fronts.snapshot(), after, most);
    return new Selection(order, most, (entry) => this.reconsider(entry));
  }
}
