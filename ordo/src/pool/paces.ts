/** What the head's chain holds above F, and how fast finality carries places away (R5.1). */

import { hashesOf, type Hash, type Header } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import type { Core } from "../node/core.js";

const [PACE_UNITS, BEST_PACE_UNITS] = [4, 8];
/** A network is taken to carry so many in a U, though it has carried nothing yet. */
const LEAST_PLACES = 2048;

type Host = Pick<Core, "on" | "prependListener" | "pool" | "store"> & {
  consensus: { slots: Slots };
};

interface Finalized {
  readonly header: Header;
  readonly places: number;
  /** Of those that were waiting for each address. */
  readonly byAddress: Map<string, number>;
  pace: number;
}

/** Each pace is in places for a millisecond. */
export class Paces {
  unfinalizedPlaces = 0;
  /** Of each block of the head's chain above F, of those that came since the start. */
  private readonly unfinalized = new Map<Hash, number>();
  /** Those of the last `BEST_PACE_UNITS`, oldest first. */
  private recent: Finalized[] = [];
  private best = 0;

  constructor(private readonly node: Host) {
    node.on("head", ({ retracted, enacted }) => this.moveHead(retracted, enacted));
    // Before the records close, so that each finds its block.
    node.prependListener("finalized", (headers) => this.finalize(headers));
  }

  get ofNetwork(): number {
    const { millis, U } = this.node.consensus.slots;
    return Math.min(
      Math.max(this.best, LEAST_PLACES / U),
      this.node.store.params.maxTransactions / millis,
    );
  }

  ofAddress(address: string): number {
    const blocks = this.within(PACE_UNITS).filter(({ byAddress }) => byAddress.has(address));
    const [first, last] = [blocks.at(0), this.recent.at(-1)];
    if (!first || !last) return 0;
    const places = blocks.reduce((sum, { byAddress }) => sum + (byAddress.get(address) ?? 0), 0);
    // From its first, so that a newcomer soon has its true pace.
    const slots = last.header.slot - first.header.slot + 1;
    return places / (slots * this.node.consensus.slots.millis);
  }

  /** For a block of the head's chain above F. */
  placesIn(block: Hash): number {
    return this.unfinalized.get(block) ?? 0;
  }

  noteFinal(block: Hash, address: string, places: number): void {
    const { byAddress } = this.recent.findLast(({ header }) => header.hash === block) ?? {};
    byAddress?.set(address, (byAddress.get(address) ?? 0) + places);
  }

  /** The pool has yet to be told of these blocks, so it still has what they hold. */
  private moveHead(retracted: Header[], enacted: Header[]): void {
    const { pool, store } = this.node;
    for (const { hash } of retracted) this.forget(hash);
    for (const { hash } of enacted) {
      const sum = hashesOf(store.body(hash)!).reduce(
        (sum, it) => sum + (pool.entry(it)?.places ?? 1),
        0,
      );
      const places = Math.min(sum, store.params.maxTransactions);
      this.unfinalized.set(hash, places);
      this.unfinalizedPlaces += places;
    }
  }

  /** Gives its places. */
  private forget(block: Hash): number {
    const places = this.placesIn(block);
    this.unfinalized.delete(block);
    this.unfinalizedPlaces -= places;
    return places;
  }

  private finalize(headers: Header[]): void {
    for (const header of headers) {
      const block = { header, places: this.forget(header.hash), byAddress: new Map(), pace: 0 };
      this.recent.push(block);
      this.recent = this.within(BEST_PACE_UNITS);
      block.pace = this.latestPace;
      this.best = Math.max(...this.recent.map(({ pace }) => pace));
    }
  }

  /** The finalized blocks of so many U that end with F's slot. */
  private within(units: number): Finalized[] {
    const last = this.recent.at(-1)?.header.slot ?? 0;
    const before = last - this.node.consensus.slots.inSlots(units);
    return this.recent.filter(({ header }) => header.slot > before);
  }

  private get latestPace(): number {
    const total = this.within(PACE_UNITS).reduce((sum, { places }) => sum + places, 0);
    return total / (PACE_UNITS * this.node.consensus.slots.U);
  }
}
