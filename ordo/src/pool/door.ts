/**
 * Refusing a client's transaction, mostly before it is validated, if it would wait too long, or would make
 * others do so (R5.1). There is one measure: how long a queue's oldest will have waited if it goes last.
 */

import type { EventEmitter } from "node:events";
import type { Transaction } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import { hashOf } from "../core/crypto.js";
import { highestFirst, leastToReplace } from "../core/execution/priority.js";
import type { Validation } from "../core/execution/validation.js";
import { Recent } from "../core/recent.js";
import type { Core } from "../node/core.js";
import { Grants } from "./grants.js";
import type { Kept } from "./kept.js";
import { Paces } from "./paces.js";
import { Queue, type Queued } from "./queue.js";
import type { Closing, KeptEvents } from "./review.js";
import type { Table } from "./table.js";
import { LITTLE, TightBlocks } from "./tight.js";

const SOON = { units: 3, slots: 2 };
const LATE = { units: SOON.units, slots: SOON.slots + 8 };
/** While it is crowded, an era must outlast `LATE` by so many blocks. */
const SPARE_ERA_BLOCKS = 8;
/** So much of a block is for what outranks an old queue, in the whole network. */
const LEADING = 1 / 4;
/** An address with fewer places waiting is light, while at most so many have any. */
const [SHORT_RUN, FEW_ADDRESSES] = [16, 512];
/** Requests that are late get this much of the time that refusing their like has taken. */
const LATE_SHARE = 1 / 3;
/** A longer wait between two requests was for something else. No more is ever saved up, either. */
const MAX_REQUEST_MILLIS = 1;
const TIPS_COMPARED = 63;
/** The median lets half of all outbid, which would bound nothing if those could be heavy. */
const MOST_TIPPED_PLACES = 2;
/** What was refused comes back within this time, and then counts in the queues. */
const GRANT_UNITS = 2;
const REMEMBERED_ADDRESSES = 4096;

type Host = Pick<Core, "on" | "prependListener" | "pool" | "chain" | "store" | "told"> & {
  consensus: { slots: Slots };
  accepted: EventEmitter<KeptEvents> & { table: Table };
};

/** How long a request has lain in a long queue, and how many more of its address's still do. */
export type Delay = { readonly millis: number; readonly others: number };

export class Door {
  private readonly paces: Paces;
  private readonly tightBlocks: TightBlocks;
  private readonly grants = new Grants();
  private readonly sources = new WeakMap<Kept, Queued & { address: string }>();
  /** Only the addresses that have any. */
  private readonly waiting = new Map<string, Queue>();
  private readonly refusals = new Recent<{ atMillis: number }>(REMEMBERED_ADDRESSES);
  /** When it last found the backlog long. */
  private longMillis = -Infinity;
  /** Since the head last changed: how many more of an address's were validated in vain than led. */
  private misses = new Recent<{ count: number }>(REMEMBERED_ADDRESSES);
  /** The last to enter the pool. Their tips are read only at need. */
  private readonly latest: { transaction: Transaction; tip?: bigint }[] = [];
  private medianTip?: bigint;
  /** The time that late requests may still take, and what the last request adds for each of its own ms. */
  private readonly late = { creditMillis: 0, rate: 0, sinceMillis: 0 };

  constructor(private readonly node: Host) {
    this.paces = new Paces(node);
    this.tightBlocks = new TightBlocks(node, this.paces);
    node.on("head", () => (this.misses = new Recent(REMEMBERED_ADDRESSES)));
    node.accepted.on("closed", (kept, closing) => this.noteClosed(kept, closing));
    node.pool.on("added", ({ transaction }) => {
      if (this.latest.push({ transaction }) > TIPS_COMPARED) this.latest.shift();
      this.medianTip = undefined;
    });
  }

  /** Gives how long to wait, if it is refused. */
  refusal(transaction: Transaction, address: string, delay?: Delay): number | undefined {
    this.closeLastRequest();
    const ruling = this.rulingOn(transaction, address, delay);
    if (ruling === "take" || this.isExempt(transaction)) return undefined;
    if (ruling === "ifLeading" && this.leads(transaction, address)) return undefined;
    return this.refuse(address);
  }

  /** The same, for a new one that has passed and is valid. Its gap must be taken too, so that needs room. */
  refusalForGap(transaction: Transaction, valid: Validation, address: string): number | undefined {
    const { accepted, pool } = this.node;
    const { sender, nonce, accountNonce, lastBlock } = valid;
    if (lastBlock === undefined || nonce === accountNonce) return undefined;
    const missing = pool.nextMissing(sender, accountNonce);
    const hasLater = pool.holdsFrom(valid) || accepted.table.holdsFrom(valid);
    if (!hasLater && missing >= nonce) return undefined;
    if (pool.rivalOf(valid) || accepted.table.record(valid).length > 0) return undefined;
    const places = pool.placesOf(hashOf(transaction), transaction);
    const highest = Math.max(pool.highestNonce(sender), accountNonce - 1);
    const passes = hasLater
      ? ((nonce - accountNonce) * places) / this.paces.ofNetwork < this.millisOf(LATE)
      : this.grant(address, places * (nonce - highest), lastBlock);
    return passes ? undefined : this.refuse(address);
  }

  private grant(address: string, places: number, lastBlock: number): boolean {
    const earlier = this.grants.of(address);
    const claimed = earlier.places + places;
    const hasRoom = () =>
      !this.isBacklogLong(earlier.addresses * claimed) ||
      !this.isOwnLong(address, (this.waiting.get(address)?.places ?? 0) + claimed, 0);
    // The missing ones were probably signed earlier, and must not expire before they come.
    const isLasting = lastBlock - this.node.told.head.number >= this.safeEraBlocks;
    const isGranted = claimed < SHORT_RUN || (isLasting && hasRoom());
    if (isGranted) this.grants.add(address, places, GRANT_UNITS * this.node.consensus.slots.U);
    return isGranted;
  }

  private refuse(address: string): number {
    this.refusals.obtain(address, () => ({ atMillis: 0 })).atMillis = performance.now();
    // Those who were refused together should not return together.
    return Math.ceil(this.node.consensus.slots.U * (1 / 2 + (3 / 2) * Math.random()));
  }

  /** For the one that has just passed, if it was not kept before that address sent it. */
  noteTaken(kept: Kept, transaction: Transaction, address: string): void {
    const { pool, told } = this.node;
    // One behind a gap has no age, or the refusal that made the gap would cause the next.
    const since = pool.status(kept.hash) === "future" ? Infinity : told.head.number;
    const source = { address, places: pool.placesOf(kept.hash, transaction), since };
    const queue = this.waiting.get(address) ?? new Queue();
    queue.count(source, 1);
    this.waiting.set(address, queue);
    this.sources.set(kept, source);
  }

  /** Within the last U, so that work done ahead for its next would likely be wasted. */
  hasRefused(address: string): boolean {
    const { atMillis = -Infinity } = this.refusals.obtain(address, () => undefined) ?? {};
    return performance.now() < atMillis + this.node.consensus.slots.U;
  }

  /** The guide's five lines. */
  private rulingOn(transaction: Transaction, address: string, delay?: Delay) {
    const { told } = this.node;
    const isBacklogLong = this.isBacklogLong();
    if (isBacklogLong) this.longMillis = performance.now();
    if (this.isEraTooShort(transaction)) return "refuse";
    const own = this.queueUnlessLight(address);
    if (delay && this.isLate(delay, !own) && !this.hasTimeForLate()) return "refuse";
    if (this.areExpiringLong) return "ifLeading";
    if (!isBacklogLong || !own) return "take";
    return this.isOwnLong(address, own.places, own.ageInBlocks(told.head.number))
      ? "ifLeading"
      : "take";
  }

  private queueUnlessLight(address: string): Queue | undefined {
    const own = this.waiting.get(address);
    return own && (this.waiting.size > FEW_ADDRESSES || own.places >= SHORT_RUN) ? own : undefined;
  }

  private isOwnLong(address: string, places: number, ageInBlocks: number): boolean {
    return (
      this.waitMillis(ageInBlocks, places, this.paces.ofAddress(address)) >= this.millisOf(SOON)
    );
  }

  /** Whether blocks would take it at once, and leave most of their places to others. */
  private leads(transaction: Transaction, address: string): boolean {
    const { pool } = this.node;
    const own = this.queueUnlessLight(address);
    const misses = this.misses.obtain(address, () => ({ count: 0 }));
    if (misses.count >= SHORT_RUN || (own && this.isOwnLong(address, own.places, 0))) return false;
    const answer = pool.validate(transaction);
    const leads = !("refused" in answer) && this.hasShareFor(answer);
    misses.count += leads ? -1 : 1;
    return leads;
  }

  private hasShareFor({ nonce, accountNonce, priority, lastBlock }: Validation): boolean {
    const { queues, ranks } = this.node.pool;
    // One that never expires ranks low, but it can wait.
    const lastingPlaces = queues.ready.places - queues.expiring.places;
    if (lastBlock === undefined && lastingPlaces < this.littlePlaces) return true;
    const rivals = nonce === accountNonce ? ranks.next : ranks.ready;
    return !rivals.fill(LEADING * this.node.store.params.maxTransactions, priority);
  }

  private get isCrowded(): boolean {
    return performance.now() < this.longMillis + this.millisOf(LATE);
  }

  private get littlePlaces(): number {
    return LITTLE * this.node.store.params.maxTransactions;
  }

  private millisOf({ units, slots }: typeof SOON): number {
    return units * this.node.consensus.slots.U + slots * this.node.consensus.slots.millis;
  }

  private waitMillis(ageInBlocks: number, places: number, pace: number): number {
    return ageInBlocks * this.node.consensus.slots.millis + places / pace;
  }

  private isBacklogLong(morePlaces = 0): boolean {
    const { ready } = this.node.pool.queues;
    const places = ready.places + this.paces.unfinalizedPlaces + morePlaces;
    if (places < this.littlePlaces) return false;
    return (
      this.waitMillis(this.tightBlocks.ageOf(ready), places, this.paces.ofNetwork) >=
      this.millisOf(SOON)
    );
  }

  private get areExpiringLong(): boolean {
    const { queues, expiringNextPlaces } = this.node.pool;
    const { expiring } = queues;
    if (expiring.places < this.littlePlaces) return false;
    const [age, pace] = [this.tightBlocks.ageOf(expiring), this.paces.ofNetwork];
    const isYoung = this.waitMillis(age, 0, pace) < this.millisOf(SOON);
    const places = isYoung ? expiringNextPlaces : expiring.places;
    return this.waitMillis(age, places, pace) >= this.millisOf(LATE);
  }

  private get safeEraBlocks(): number {
    return Math.ceil(this.millisOf(LATE) / this.node.consensus.slots.millis) + SPARE_ERA_BLOCKS;
  }

  private isEraTooShort(transaction: Transaction): boolean {
    const { chain, pool, store, told } = this.node;
    const neededBlocks = this.isCrowded
      ? this.safeEraBlocks
      : 2 * Math.floor(pool.queues.ready.places / store.params.maxTransactions);
    const era = neededBlocks > 0 && chain.eraOf(transaction);
    if (!era || told.head.number < era.phase) return false;
    return era.period - 1 - ((told.head.number - era.phase) % era.period) < neededBlocks;
  }

  /**
   * This node's own intake is then the limit, and no backlog would show it. Requests count as waiting,
   * or an address whose payments have all expired in that queue would stay light, and keep it long.
   */
  private isLate({ millis, others }: Delay, isLight: boolean): boolean {
    const { T, U } = this.node.consensus.slots;
    return (!isLight || others >= SHORT_RUN) && millis > (this.isCrowded ? T / 4 : U);
  }

  /** Where refusing is too slow to drain the queue, all requests are late, and none would pass. */
  private hasTimeForLate(): boolean {
    const mayPass = this.late.creditMillis > 0;
    this.late.rate = mayPass ? -1 : LATE_SHARE;
    return mayPass;
  }

  /** A request's time runs until the next one begins, so that it covers reading and answering. */
  private closeLastRequest(): void {
    const { late } = this;
    const millis = Math.min(performance.now() - late.sinceMillis, MAX_REQUEST_MILLIS);
    late.creditMillis = Math.min(late.creditMillis + late.rate * millis, MAX_REQUEST_MILLIS);
    late.sinceMillis = performance.now();
    late.rate = 0;
  }

  private isExempt(transaction: Transaction): boolean {
    const { accepted, chain, pool, told } = this.node;
    const hash = hashOf(transaction);
    if (accepted.table.byHash.has(hash) || pool.entry(hash)) return true;
    const name = chain.identify(told.head, transaction);
    if (!name || pool.holdsFrom(name) || accepted.table.holdsFrom(name)) return true;
    // It may have been paid, however long ago, and "busy" would say that it was not.
    if (name.nonce < (chain.nonce(told.head, name.sender) ?? 0)) return true;
    // Most have no tip, or too little to replace anything.
    if (name.tip < leastToReplace(0n)) return false;
    this.medianTip ??=
      this.latest
        .map((it) => (it.tip ??= pool.tipOf(it.transaction)))
        .sort(highestFirst)
        .at(TIPS_COMPARED >> 1) ?? 0n;
    if (name.tip < leastToReplace(this.medianTip) || this.isEraTooShort(transaction)) return false;
    return pool.placesOf(hash, transaction) <= MOST_TIPPED_PLACES;
  }

  private noteClosed(kept: Kept, closing: Closing): void {
    const source = this.sources.get(kept);
    const queue = source && this.waiting.get(source.address);
    if (!queue) return;
    queue.count(source, -1);
    if (queue.isEmpty) this.waiting.delete(source.address);
    if (typeof closing === "object")
      this.paces.noteFinal(closing.finalized, source.address, source.places);
  }
}
