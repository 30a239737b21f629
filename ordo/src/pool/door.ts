/**
 * Refusing a client's transaction, before it is validated, if it would wait too long, or would make
 * others do so (R5.1). There is one measure: how long a queue's oldest will have waited if it goes last.
 */

import type { EventEmitter } from "node:events";
import type { Transaction } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import { hashOf } from "../core/crypto.js";
import { highestFirst, leastToReplace } from "../core/execution/priority.js";
import { Recent } from "../core/recent.js";
import type { Core } from "../node/core.js";
import type { Kept } from "./kept.js";
import { Paces } from "./paces.js";
import { Queue, type Queued } from "./queue.js";
import type { Closing, KeptEvents } from "./review.js";
import type { Table } from "./table.js";

const SOON = { units: 3, slots: 2 };
const LATE = { units: SOON.units, slots: SOON.slots + 8 };
/** While it is crowded, an era must outlast `LATE` by so many blocks. */
const SPARE_ERA_BLOCKS = 8;
/** So much of a block is too little to make the network's queues long. */
const LITTLE = 1 / 16;
/** An address with fewer places waiting is light, while at most so many have any. */
const [SHORT_RUN, FEW_ADDRESSES] = [16, 512];
/** Requests that are late get this much of the time that refusing their like has taken. */
const LATE_SHARE = 1 / 3;
/** A longer wait between two requests was for something else. No more is ever saved up, either. */
const MAX_REQUEST_MILLIS = 1;
const TIPS_COMPARED = 63;
/** The median lets half of all outbid, which would bound nothing if those could be heavy. */
const MOST_TIPPED_PLACES = 2;
const REMEMBERED_ADDRESSES = 4096;

type Host = Pick<Core, "on" | "prependListener" | "pool" | "chain" | "store" | "told"> & {
  consensus: { slots: Slots };
  accepted: EventEmitter<KeptEvents> & { table: Table };
};

/** How long a request has lain in a long queue, and how many more of its address's still do. */
export type Delay = { readonly millis: number; readonly others: number };

export class Door {
  private readonly paces: Paces;
  private readonly sources = new WeakMap<Kept, Queued & { address: string }>();
  /** Only the addresses that have any. */
  private readonly waiting = new Map<string, Queue>();
  private readonly refusals = new Recent<{ atMillis: number }>(REMEMBERED_ADDRESSES);
  /** When it last found the backlog long. */
  private longMillis = -Infinity;
  /** From clients, since the head last changed. */
  private takenPlaces = 0;
  /** The last to enter the pool. Their tips are read only at need. */
  private readonly latest: { transaction: Transaction; tip?: bigint }[] = [];
  private medianTip?: bigint;
  /** The time that late requests may still take, and what the last request adds for each of its own ms. */
  private readonly late = { creditMillis: 0, rate: 0, sinceMillis: 0 };

  constructor(private readonly node: Host) {
    this.paces = new Paces(node);
    node.on("head", () => (this.takenPlaces = 0));
    node.accepted.on("closed", (kept, closing) => this.noteClosed(kept, closing));
    node.pool.on("added", ({ transaction }) => {
      if (this.latest.push({ transaction }) > TIPS_COMPARED) this.latest.shift();
      this.medianTip = undefined;
    });
  }

  /** Gives how long to wait, if it is refused. */
  refusal(transaction: Transaction, address: string, delay?: Delay): number | undefined {
    this.closeLastRequest();
    if (this.hasTimeFor(transaction, address, delay) || this.isExempt(transaction))
      return undefined;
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
    this.takenPlaces += source.places;
  }

  /** Within the last U, so that work done ahead for its next would likely be wasted. */
  hasRefused(address: string): boolean {
    const { atMillis = -Infinity } = this.refusals.obtain(address, () => undefined) ?? {};
    return performance.now() < atMillis + this.node.consensus.slots.U;
  }

  /** The guide's five lines. */
  private hasTimeFor(transaction: Transaction, address: string, delay?: Delay): boolean {
    const { isBacklogLong } = this;
    if (isBacklogLong) this.longMillis = performance.now();
    const own = this.waiting.get(address);
    const isLight = !own || (this.waiting.size <= FEW_ADDRESSES && own.places < SHORT_RUN);
    if (this.isEraTooShort(transaction)) return false;
    if (delay && this.isLate(delay, isLight) && !this.hasTimeForLate()) return false;
    const { areExpiringLong } = this;
    if (isLight) return !areExpiringLong || this.takenPlaces < this.littlePlaces;
    if (areExpiringLong && this.takenPlaces >= this.littlePlaces / 2) return false;
    if (!isBacklogLong && !areExpiringLong) return true;
    return this.waitMillis(own, own.places, this.paces.ofAddress(address)) < this.millisOf(SOON);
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

  private waitMillis(queue: Queue, places: number, pace: number): number {
    const { consensus, told } = this.node;
    return queue.ageInBlocks(told.head.number) * consensus.slots.millis + places / pace;
  }

  private get isBacklogLong(): boolean {
    const { ready } = this.node.pool.queues;
    const places = ready.places + this.paces.unfinalizedPlaces;
    if (places < this.littlePlaces) return false;
    return this.waitMillis(ready, places, this.paces.ofNetwork) >= this.millisOf(SOON);
  }

  private get areExpiringLong(): boolean {
    const { queues, expiringNextPlaces } = this.node.pool;
    const { expiring } = queues;
    if (expiring.places < this.littlePlaces) return false;
    const pace = this.paces.ofNetwork;
    const isYoung = this.waitMillis(expiring, 0, pace) < this.millisOf(SOON);
    const places = isYoung ? expiringNextPlaces : expiring.places;
    return this.waitMillis(expiring, places, pace) >= this.millisOf(LATE);
  }

  private isEraTooShort(transaction: Transaction): boolean {
    const { chain, consensus, pool, store, told } = this.node;
    const neededBlocks = this.isCrowded
      ? Math.ceil(this.millisOf(LATE) / consensus.slots.millis) + SPARE_ERA_BLOCKS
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
