/** Refusing a client's transaction, before it is validated, if it would wait too long (R5.1). */

import type { EventEmitter } from "node:events";
import type { Hash, Header, Transaction } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import { hashOf } from "../core/crypto.js";
import { highestFirst, leastToReplace } from "../core/execution/priority.js";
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
/** An address that is new, or overtakes the backlog, needs no pace to have so many waiting. */
const NEW_RUN = 1024;
const [PACE_UNITS, BEST_PACE_UNITS, HELD_UNITS, TOLERATED_UNITS] = [4, 8, 2, 3];
/** A shorter memory would take an overload's own delays for the network's. */
const DELAY_UNITS = 128;
/** What is withheld falls by so many milliseconds in each. */
const RELEASE_RATE = 5 / 4;
const TIPS_COMPARED = 63;
const REMEMBERED_ADDRESSES = 4096;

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

/** When something last happened to each address. */
type Times = Recent<{ atMillis: number }>;

function noteNow(times: Times, address: string): void {
  times.obtain(address, () => ({ atMillis: 0 })).atMillis = performance.now();
}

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
  /** With when it came, if the network was busy then. */
  private readonly sources = new WeakMap<Kept, { address: string; busyMillis: number }>();
  private readonly waiting = new Map<string, number>();
  /** When each began to have some waiting, for as long as it is new. Oldest first. */
  private readonly newSince = new Map<string, number>();
  private readonly refusals: Times = new Recent(REMEMBERED_ADDRESSES);
  /** One of its transactions was soon final, though it came when the network was busy. */
  private readonly overtakings: Times = new Recent(REMEMBERED_ADDRESSES);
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
    node.pool.on("added", (hash) => {
      const { transaction } = node.pool.entry(hash)!;
      if (this.latest.push({ transaction }) > TIPS_COMPARED) this.latest.shift();
      this.medianTip = undefined;
    });
  }

  /** Gives how long to wait, if it is refused. Its request has lain in a long queue for `queuedMillis`. */
  refusal(transaction: Transaction, address: string, queuedMillis = 0): number | undefined {
    this.closeLastRequest();
    if (this.hasTimeFor(address, queuedMillis) || this.isExempt(transaction)) return undefined;
    noteNow(this.refusals, address);
    // Those who were refused together should not return together.
    return Math.ceil((this.node.consensus.slots.U * (1 + Math.random())) / 2);
  }

  /** For one that was not kept before that address sent it. */
  noteTaken(kept: Kept, address: string): void {
    const busyMillis = this.isBusyFor(false) ? performance.now() : -Infinity;
    this.sources.set(kept, { address, busyMillis });
    if (!this.waiting.has(address)) this.newSince.set(address, performance.now());
    this.waiting.set(address, (this.waiting.get(address) ?? 0) + 1);
  }

  /** It has been refused lately, and is held to a short queue. */
  isHeld(address: string): boolean {
    return this.isWithin(HELD_UNITS, this.refusals, address);
  }

  private hasTimeFor(address: string, queuedMillis: number): boolean {
    const { T, U } = this.node.consensus.slots;
    const waiting = this.waiting.get(address) ?? 0;
    if (waiting < Math.min(SHORT_RUN, SHORT_RUN_PLACES / this.waiting.size)) return true;
    const isHeld = this.isHeld(address);
    // This node's own intake is then the limit, and no backlog would show it.
    const isLate = queuedMillis > (isHeld ? T / 4 : U);
    if (isLate && !this.hasTimeForLate()) return false;
    const pace = () => this.paceOf(({ byAddress }) => byAddress.get(address) ?? 0);
    return (
      !this.isBusyFor(isHeld) ||
      waiting < this.spanMillis(isHeld) * pace() ||
      (!isHeld && waiting < this.placesIfNew(address)) ||
      (waiting < NEW_RUN && this.isWithin(PACE_UNITS, this.overtakings, address))
    );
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

  private spanMillis(isHeld: boolean): number {
    if (isHeld) return this.passageMillis - this.withheldMillis;
    return Math.max(this.passageMillis, TOLERATED_UNITS * this.node.consensus.slots.U);
  }

  private isBusyFor(isHeld: boolean): boolean {
    const backlog = this.node.pool.readyCount + this.unfinalizedCount;
    const floor = isHeld ? LEAST_BACKLOG : TOLERATED_BACKLOG;
    return backlog >= Math.max(floor, this.bestPace * this.spanMillis(isHeld));
  }

  private isWithin(units: number, times: Times, address: string): boolean {
    const { atMillis = -Infinity } = times.obtain(address, () => undefined) ?? {};
    return performance.now() < atMillis + units * this.node.consensus.slots.U;
  }

  private placesIfNew(address: string): number {
    const { newSince } = this;
    const before = performance.now() - PACE_UNITS * this.node.consensus.slots.U;
    for (const [other, since] of newSince) {
      if (since > before) break;
      newSince.delete(other);
    }
    return newSince.has(address) ? Math.min(NEW_RUN, SHORT_RUN_PLACES / newSince.size) : 0;
  }

  private isExempt(transaction: Transaction): boolean {
    const { accepted, chain, pool, told } = this.node;
    const hash = hashOf(transaction);
    if (accepted.table.byHash.has(hash) || pool.entry(hash)) return true;
    const name = chain.identify(told.head, transaction);
    if (!name || pool.holdsNear(name, SHORT_RUN)) return true;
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
    const { address, busyMillis } = source;
    if (finalIn && performance.now() <= busyMillis + this.passageMillis)
      noteNow(this.overtakings, address);
    const waiting = this.waiting.get(address)! - 1;
    if (waiting > 0) this.waiting.set(address, waiting);
    else for (const map of [this.waiting, this.newSince]) map.delete(address);
    const { byAddress } = this.recent.findLast(({ header }) => header.hash === finalIn) ?? {};
    byAddress?.set(address, (byAddress.get(address) ?? 0) + 1);
  }
}
