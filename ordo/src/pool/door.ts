/** Refusing a client's transaction, before it is validated, if it would wait too long (R5.1). */

import type { EventEmitter } from "node:events";
import type { Hash, Header, Transaction } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import { hashOf } from "../core/crypto.js";
import { highestFirst, leastToReplace, type Priority } from "../core/execution/priority.js";
import { Recent } from "../core/recent.js";
import type { Core } from "../node/core.js";
import type { Kept } from "./kept.js";
import type { KeptEvents } from "./review.js";
import type { Table } from "./table.js";

/** No address is refused at a lower backlog, and none that is not held below the second. */
const [LEAST_BACKLOG, TOLERATED_BACKLOG] = [2048, 6144];
const SHORT_RUN = 16;
/** Requests that are late get this much of the time that refusing their like has taken. */
const LATE_SHARE = 1 / 3;
/** A longer wait between two requests was for something else. No more is ever saved up, either. */
const MAX_REQUEST_MILLIS = 1;
/** The short runs of all addresses share so many places. */
const SHORT_RUN_PLACES = 8192;
/** Besides its few, an address that is not held may have this part of its others as surplus, up to so many. */
const [SURPLUS_PART, MAX_MORE_SURPLUS] = [1 / 4, 64];
const [PACE_UNITS, BEST_PACE_UNITS, HELD_UNITS, TOLERATED_UNITS] = [4, 8, 2, 3];
/** A shorter memory would take an overload's own delays for the network's. */
const DELAY_UNITS = 128;
/** What is withheld falls by so many milliseconds in each. */
const RELEASE_RATE = 5 / 4;
const TIPS_COMPARED = 63;
const REMEMBERED_ADDRESSES = 4096;
/** Three in four of the last 100,000 refusals still have their places. */
const REFUSAL_PLACES = 2 ** 18;

type Host = Pick<Core, "on" | "prependListener" | "pool" | "chain" | "store" | "told" | "now"> & {
  consensus: { slots: Slots };
  accepted: EventEmitter<KeptEvents> & { table: Table };
};

interface Finalized {
  readonly header: Header;
  readonly count: number;
  /** How many of them were waiting for each address. */
  readonly byAddress: Map<string, number>;
  /** In a millisecond. */
  pace: number;
}

/** Of one address's transactions. */
type Waiting = { count: number; surplus: number };

/** When an address was last refused, and when by the long queue. */
type Refusals = { atMillis: number; byLongMillis: number };
const never = (): Refusals => ({ atMillis: -Infinity, byLongMillis: -Infinity });

export class Door {
  /** How many are in each block of the head's chain above F, of those that came since the start. */
  private readonly unfinalized = new Map<Hash, number>();
  private unfinalizedCount = 0;
  /** Those of the last `BEST_PACE_UNITS`, oldest first. */
  private recent: Finalized[] = [];
  private bestPace = 0;
  /** Those of the last `DELAY_UNITS` that no later one undercuts, oldest first. */
  private delays: { slot: number; millis: number }[] = [];
  /** A finalized block's room is given out evenly until then, or one burst would fill it. */
  private releasedMillis = 0;
  private readonly sources = new WeakMap<Kept, { address: string; isSurplus: boolean }>();
  private readonly waiting = new Map<string, Waiting>();
  private readonly refusals = new Recent<Refusals>(REMEMBERED_ADDRESSES);
  /** A part of each refused transaction's hash, in the place that another part gives. */
  private readonly refused = new Int32Array(REFUSAL_PLACES);
  /** Whether the last to be asked about was judged by the short queue. */
  private wasHeld = false;
  /** Those that were ready when it first looked after the head moved. */
  private priorities?: BigUint64Array;
  /** The last to enter the pool. Their tips are read only at need. */
  private readonly latest: { transaction: Transaction; tip?: bigint }[] = [];
  private medianTip?: bigint;
  /** The time that late requests may still take, and what the last request adds for each of its own ms. */
  private readonly late = { creditMillis: 0, rate: 0, sinceMillis: 0 };

  constructor(private readonly node: Host) {
    node.on("head", ({ retracted, enacted }) => this.moveHead(retracted, enacted));
    // Before the records close, so that each finds its block.
    node.prependListener("finalized", (headers) => this.finalize(headers));
    node.accepted.on("closed", (kept, closing) => {
      this.noteClosed(kept, typeof closing === "object" ? closing.finalized : undefined);
    });
    node.pool.on("added", ({ transaction }) => {
      if (this.latest.push({ transaction }) > TIPS_COMPARED) this.latest.shift();
      this.medianTip = undefined;
    });
  }

  /** Gives how long to wait, if it is refused. Its request has lain in a long queue for `queuedMillis`. */
  refusal(transaction: Transaction, address: string, queuedMillis = 0): number | undefined {
    this.closeLastRequest();
    const hash = hashOf(transaction);
    const place = parseInt(hash.slice(2, 10), 16) % REFUSAL_PLACES;
    const mark = parseInt(hash.slice(10, 18), 16) | 1;
    // A short queue carries less than a long one, so what comes back may join the long one.
    const isBack = this.refused[place] === mark;
    this.wasHeld = !isBack && this.isHeld(address);
    if (this.hasTimeFor(address, queuedMillis)) {
      if (isBack) this.release(address);
      return undefined;
    }
    if (this.isExempt(transaction, hash)) return undefined;
    this.refused[place] = mark;
    const refusals = this.refusals.obtain(address, never);
    refusals.atMillis = performance.now();
    if (!this.wasHeld) refusals.byLongMillis = refusals.atMillis;
    // Those who were refused together should not return together.
    return Math.ceil((this.node.consensus.slots.U * (1 + Math.random())) / 2);
  }

  /** For the one that has just passed, if it was not kept before that address sent it. */
  noteTaken(kept: Kept, address: string): void {
    const entry = this.node.pool.entry(kept.hash);
    const others = this.backlog - Number(this.node.pool.status(kept.hash) === "ready");
    const isSurplus =
      others >= this.mostBacklog &&
      others - this.countBelow(entry?.priority ?? 0n) >= this.mostBacklog;
    this.sources.set(kept, { address, isSurplus });
    const { count, surplus } = this.waiting.get(address) ?? { count: 0, surplus: 0 };
    this.waiting.set(address, { count: count + 1, surplus: surplus + Number(isSurplus) });
  }

  /** It has been refused lately, and is held to a short queue. */
  isHeld(address: string): boolean {
    return this.isLately(this.refusals.obtain(address, () => undefined)?.atMillis);
  }

  /** Otherwise each of its payments could be refused once, for ever. */
  private release(address: string): void {
    const { byLongMillis } = this.refusals.obtain(address, () => undefined) ?? {};
    if (!this.isLately(byLongMillis)) this.refusals.delete(address);
  }

  private isLately(millis = -Infinity): boolean {
    return performance.now() < millis + HELD_UNITS * this.node.consensus.slots.U;
  }

  private hasTimeFor(address: string, queuedMillis: number): boolean {
    const { T, U } = this.node.consensus.slots;
    const { count = 0, surplus = 0 } = this.waiting.get(address) ?? {};
    const few = Math.min(SHORT_RUN, SHORT_RUN_PLACES / this.waiting.size);
    if (count < few) return true;
    const isHeld = this.isHeld(address);
    // This node's own intake is then the limit, and no backlog would show it.
    const isLate = queuedMillis > (isHeld ? T / 4 : U);
    if (isLate && !this.hasTimeForLate()) return false;
    const more = isHeld ? 0 : Math.min(SURPLUS_PART * (count - surplus), MAX_MORE_SURPLUS);
    return (
      this.backlog < this.mostBacklog ||
      surplus < few + more ||
      count < this.spanMillis * this.paceOf(({ byAddress }) => byAddress.get(address) ?? 0)
    );
  }

  /** How many of those that are ready have a lower priority. */
  private countBelow(priority: Priority): number {
    const priorities = (this.priorities ??= this.node.pool.readyPriorities());
    let [low, high] = [0, priorities.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (priorities[middle] < priority) low = middle + 1;
      else high = middle;
    }
    return low;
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

  /** For which a payment is in the backlog, if it need not queue. */
  private get passageMillis(): number {
    const { millis, T, U } = this.node.consensus.slots;
    return millis + T / 2 + Math.min(Math.max(this.delays.at(0)?.millis ?? 0, T), 2 * U);
  }

  private get withheldMillis(): number {
    return RELEASE_RATE * Math.max(this.releasedMillis - performance.now(), 0);
  }

  private get spanMillis(): number {
    if (this.wasHeld) return this.passageMillis - this.withheldMillis;
    return Math.max(this.passageMillis, TOLERATED_UNITS * this.node.consensus.slots.U);
  }

  private get backlog(): number {
    return this.node.pool.readyCount + this.unfinalizedCount;
  }

  private get mostBacklog(): number {
    const floor = this.wasHeld ? LEAST_BACKLOG : TOLERATED_BACKLOG;
    return Math.max(floor, this.bestPace * this.spanMillis);
  }

  private isExempt(transaction: Transaction, hash: Hash): boolean {
    const { accepted, chain, pool, told } = this.node;
    if (accepted.table.byHash.has(hash) || pool.entry(hash)) return true;
    const name = chain.identify(told.head, transaction);
    if (!name || pool.holdsFrom(name)) return true;
    if (accepted.table.record(name).length > 0) return true;
    // It may have been paid, however long ago, and "busy" would say that it was not.
    if (name.nonce < (chain.nonce(told.head, name.sender) ?? 0)) return true;
    // Most have no tip, or too little to replace anything.
    if (name.tip < leastToReplace(0n)) return false;
    this.medianTip ??=
      this.latest
        .map((it) => (it.tip ??= pool.tipOf(it.transaction)))
        .sort(highestFirst)
        .at(TIPS_COMPARED >> 1) ?? 0n;
    return name.tip >= leastToReplace(this.medianTip);
  }

  private moveHead(retracted: Header[], enacted: Header[]): void {
    this.priorities = undefined;
    for (const { hash } of retracted) this.forget(hash);
    for (const { hash } of enacted) {
      const count = this.node.store.body(hash)!.length;
      this.unfinalized.set(hash, count);
      this.unfinalizedCount += count;
    }
  }

  /** Gives how many it holds. */
  private forget(block: Hash): number {
    const count = this.unfinalized.get(block) ?? 0;
    this.unfinalized.delete(block);
    this.unfinalizedCount -= count;
    return count;
  }

  private finalize(headers: Header[]): void {
    const { slots } = this.node.consensus;
    const now = this.node.now();
    for (const header of headers) {
      const block = { header, count: this.forget(header.hash), byAddress: new Map(), pace: 0 };
      this.recent.push(block);
      this.recent = this.within(BEST_PACE_UNITS);
      block.pace = this.paceOf((it) => it.count);
      this.bestPace = Math.max(...this.recent.map(({ pace }) => pace));
      this.noteDelay(header.slot, now - slots.start(header.slot));
      const addedMillis = block.count && block.count / this.bestPace;
      const withheldMillis = Math.min(this.withheldMillis + addedMillis, this.passageMillis);
      this.releasedMillis = performance.now() + withheldMillis / RELEASE_RATE;
    }
  }

  private noteDelay(slot: number, millis: number): void {
    const before = slot - this.node.consensus.slots.inSlots(DELAY_UNITS);
    this.delays = this.delays.filter((it) => it.slot > before && it.millis < millis);
    this.delays.push({ slot, millis });
  }

  /** The finalized blocks of so many U that end with F's slot. */
  private within(units: number): Finalized[] {
    const last = this.recent.at(-1)?.header.slot ?? 0;
    const before = last - this.node.consensus.slots.inSlots(units);
    return this.recent.filter(({ header }) => header.slot > before);
  }

  private paceOf(countIn: (block: Finalized) => number): number {
    const total = this.within(PACE_UNITS).reduce((sum, block) => sum + countIn(block), 0);
    return total / (PACE_UNITS * this.node.consensus.slots.U);
  }

  private noteClosed(kept: Kept, finalIn?: Hash): void {
    const source = this.sources.get(kept);
    if (!source) return;
    const { address, isSurplus } = source;
    const waiting = this.waiting.get(address)!;
    waiting.surplus -= Number(isSurplus);
    if (--waiting.count === 0) this.waiting.delete(address);
    const { byAddress } = this.recent.findLast(({ header }) => header.hash === finalIn) ?? {};
    byAddress?.set(address, (byAddress.get(address) ?? 0) + 1);
  }
}
