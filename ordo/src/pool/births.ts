/** Where a transaction's era began (X7), and whether that block has lost (R5). */

import type { Header, Transaction } from "../core/codec/block.js";
import type { Core } from "../node/core.js";
import type { Birth } from "./kept.js";

export class Births {
  /** The head, and as many of its ancestors as have been needed. */
  private lineage: Pick<Header, "hash" | "parentHash">[] = [];

  constructor(private readonly node: Pick<Core, "chain" | "store" | "told">) {}

  /** Seen from the block of the head's chain with that number. */
  of(transaction: Transaction, seenFrom = this.node.told.head.number): Birth | undefined {
    const era = this.node.chain.eraOf(transaction);
    if (!era || seenFrom < era.phase) return undefined;
    const number = seenFrom - ((seenFrom - era.phase) % era.period);
    return { number, hash: this.hashAt(number), lastBlock: number + era.period - 1 };
  }

  hasLost({ hash, number }: Birth): boolean {
    return number <= this.node.told.finalized.number && this.hashAt(number) !== hash;
  }

  private hashAt(number: number) {
    const { store, told } = this.node;
    if (number <= told.finalized.number) return store.finalizedHash(number)!;
    if (this.lineage[0]?.hash !== told.head.hash) this.lineage = [told.head];
    const { lineage } = this;
    const depth = told.head.number - number;
    while (lineage.length <= depth) {
      const { hash, parentHash } = store.header(lineage.at(-1)!.parentHash)!;
      lineage.push({ hash, parentHash });
    }
    return lineage[depth].hash;
  }
}
