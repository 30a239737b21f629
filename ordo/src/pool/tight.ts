/** Which blocks of the head's chain had no space for what waited. Only those give it an age (R5.1). */

import type { Header } from "../core/codec/block.js";
import type { Slots } from "../core/consensus/slots.js";
import type { Core } from "../node/core.js";
import type { Paces } from "./paces.js";
import { OLDEST_BLOCKS, type Queue } from "./queue.js";

/** So much of a block is too little to make the network's queues long. */
export const LITTLE = 1 / 16;
const FULL = 9 / 10;

type Host = Pick<Core, "on" | "pool" | "store" | "told"> & { consensus: { slots: Slots } };

export class TightBlocks {
  private numbers: number[] = [];

  constructor(
    private readonly node: Host,
    private readonly paces: Pick<Paces, "placesIn">,
  ) {
    let enacted: Header[] = [];
    node.on("head", (move) => (enacted = move.enacted));
    // Only then does the pool show what those blocks have left.
    node.pool.on("moved", () => this.note(enacted));
  }

  /** How many of them its oldest has been passed over by. */
  ageOf(queue: Queue): number {
    const { number } = this.node.told.head;
    const since = number - queue.ageInBlocks(number);
    return this.numbers.length - 1 - this.numbers.findLastIndex((it) => it <= since);
  }

  private note(enacted: Header[]): void {
    const { number } = this.node.told.head;
    const staying = this.numbers.filter((it) => it <= number - enacted.length);
    const added = enacted.slice(-OLDEST_BLOCKS).filter((it) => this.isTight(it));
    this.numbers = [...staying, ...added.map((it) => it.number)].slice(-OLDEST_BLOCKS);
  }

  private isTight({ hash, number }: Header): boolean {
    const { consensus, pool, store } = this.node;
    const { maxTransactions } = store.params;
    const leftPlaces = pool.queues.ready.placesOlderThan(consensus.slots.perUnit, number);
    return (
      this.paces.placesIn(hash) >= FULL * maxTransactions || leftPlaces >= LITTLE * maxTransactions
    );
  }
}
