/** One block of the tree, and what can be read from its chain. A long stall makes that very long. */

import type { Header, Key } from "../codec/block.js";

export type Status = "header" | "whole" | "valid" | "rejected";

export class TreeBlock {
  status: Status = "header";
  /** A verdict that was given before B5 could apply it. */
  verdict?: "valid" | "rejected";
  /** Absent in F, and while the header waits. */
  parent?: TreeBlock;
  /** An ancestor, chosen as in a skew-binary list, so that any other is found in a few steps. */
  private leap?: TreeBlock;
  children: TreeBlock[] = [];
  author: Key = "";
  /** S2. Settled when the block becomes live. */
  isFresh = false;
  /** S13.4: the number of its chain's highest block that came from the node's own disks. */
  oldHeight = 0;
  /** This process sealed it. */
  isOwn = false;
  /** The set that authors this block's children (B2). */
  nextAuthors: Key[] = [];
  /** Those of them that were drawn for the last few slots that were asked about. */
  drawn?: Map<number, Key[]>;
  /** The highest votable block on this block's chain (F3). */
  votable: TreeBlock = this;
  /** The lowest change block strictly between F and this block. */
  changeBelow?: TreeBlock;
  /** The highest such block, which announced its author. */
  announcer?: TreeBlock;
  /** Of its header, and of its ancestors' above F. */
  bytesAboveFinalized = 0;
  /** A running node counts its author's blocks for its slot: all, and those that came before it. */
  rivals = { count: 1 };
  earlierRivals = 0;
  /** F10: either makes its body needed, whatever its author has done. */
  isBacked = false;
  hasHadTurn = false;
  /** F10: it leads to a block that is better than the head. */
  isLeading = false;
  /** It is in the saved rounds, and so is never dropped (S3.2). */
  isSaved = false;

  constructor(readonly header: Header) {}

  get isVotable(): boolean {
    return this.votable === this;
  }

  /** This block and its ancestors, down to F. */
  *chain(): Generator<TreeBlock> {
    for (let block: TreeBlock | undefined = this; block; block = block.parent) yield block;
  }

  /** Whenever F has moved too, parents first, so that no block keeps one below F in memory. */
  link(parent: TreeBlock | undefined): void {
    const [near, far] = [parent?.leap, parent?.leap?.leap];
    const isMidway = far && 2 * near!.header.number === parent!.header.number + far.header.number;
    this.parent = parent;
    this.leap = isMidway ? far : parent;
  }

  /** The lowest block of this chain with a property that each block hands on to its children. */
  lowest(holds: (block: TreeBlock) => boolean): TreeBlock | undefined {
    if (!holds(this)) return undefined;
    for (let block: TreeBlock = this; ;) {
      const { leap, parent } = block;
      if (leap && holds(leap)) block = leap;
      else if (parent && holds(parent)) block = parent;
      else return block;
    }
  }

  /** Nothing for a number below F's, or above its own. */
  ancestorAt(number: number): TreeBlock | undefined {
    const block = this.lowest(({ header }) => header.number >= number);
    return block?.header.number === number ? block : undefined;
  }

  /** The spec's "this ≥ ancestor". */
  reaches(ancestor: TreeBlock): boolean {
    return this.ancestorAt(ancestor.header.number) === ancestor;
  }

  /** The lowest block of this chain that is not valid, if there is one. */
  get firstNotValid(): TreeBlock | undefined {
    return this.lowest(({ status }) => status !== "valid");
  }

  get isReady(): boolean {
    for (const block of this.chain()) {
      if (block.status !== "whole") return block.status === "valid";
    }
    return false;
  }
}
