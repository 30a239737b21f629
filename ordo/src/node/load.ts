/**
 * How much a node must give up to keep voting. As at the door there is one measure, here a block's
 * wait from when it is whole until its verdict. See spec/policy/behind.md, and
 * journal/decisions/ordo/ordo-behind.md.
 */

import type { Hash } from "../core/codec/block.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { report } from "../report.js";
import type { Core } from "./core.js";

/** It is behind while so many of the last blocks were slow. */
const [SLOW_BLOCKS, LAST_BLOCKS] = [5, 8];
/** It is laden while so many of the last slots were heavy. One slot in so many is open to it even then. */
const [HEAVY_SLOTS, LAST_SLOTS, OPEN_EVERY] = [6, 8, 4];
/** A stay doubles if the node was behind within the shortest before it. */
const [SHORTEST_STAY_UNITS, LONGEST_STAY_UNITS] = [8, 128];

export const isOpen = (slot: number) => slot % OPEN_EVERY === 0;

type Waiting = { block: TreeBlock; atTimer: number; count: number };

export class Load {
  /** The others' blocks that have no verdict, and the timer when each became whole. */
  private readonly whole = new Map<Hash, Waiting>();
  /** The last that it imported, oldest first. */
  private readonly last: { wasSlow: boolean; count: number }[] = [];
  private readonly heavySlots = new Set<number>();
  private stay = { units: 0, untilTimer: -Infinity };
  private behindAtTimer = -Infinity;
  private isBehind = false;
  /** It is behind, and a pool would cost it much. */
  standsAside = false;
  /** It wants no transactions that have another way to an author. */
  leavesTransactions = false;

  constructor(private readonly node: Pick<Core, "consensus" | "on">) {
    const { clock, tree } = node.consensus;
    node.on("whole", ({ hash, slot }, { length: count }) => {
      const block = tree.live.get(hash);
      if (block) this.whole.set(hash, { block, atTimer: clock.timer, count });
      else if (this.heavySlots.has(slot - 1)) this.noteHeavy(slot);
    });
    node.on("changed", () => {
      this.noteVerdicts();
      this.review();
    });
  }

  get isLaden(): boolean {
    const { clock, slots, tree } = this.node.consensus;
    const last = tree.head.header.slot;
    if (slots.U <= slots.millis || clock.now - slots.start(last) >= slots.U) return false;
    const heavy = [...this.heavySlots].filter((it) => it <= last && it > last - LAST_SLOTS);
    return heavy.length >= HEAVY_SLOTS && heavy.some(isOpen);
  }

  get keepsUp(): boolean {
    return !this.isBehind && !this.hasSlowBlock(0);
  }

  /** One that has no verdict, and has waited so long at least. */
  private hasSlowBlock(millis: number): boolean {
    const { timer } = this.node.consensus.clock;
    return [...this.whole.values()].some(
      (it) => timer - it.atTimer >= millis && it.block.isReady && this.isSlow(it),
    );
  }

  private noteHeavy(slot: number): void {
    const oldest = this.node.consensus.tree.head.header.slot - LAST_SLOTS;
    for (const it of this.heavySlots) if (it <= oldest) this.heavySlots.delete(it);
    this.heavySlots.add(slot);
  }

  private noteVerdicts(): void {
    const { clock, slots, tree } = this.node.consensus;
    for (const [hash, waiting] of this.whole) {
      const { block, atTimer, count } = waiting;
      if (tree.unexecuted.has(block)) continue;
      this.whole.delete(hash);
      if (block.status !== "valid") continue;
      if (clock.timer - atTimer > slots.millis / 8) this.noteHeavy(block.header.slot);
      if (this.last.push({ wasSlow: this.isSlow(waiting), count }) > LAST_BLOCKS) this.last.shift();
    }
  }

  /** It took long here, and half of the members were quicker, so it was not merely heavy. */
  private isSlow({ block, atTimer }: Waiting): boolean {
    const { clock, rounds, set, slots, tree } = this.node.consensus;
    if (clock.timer - atTimer <= Math.min(0.75 * slots.millis, slots.T / 2)) return false;
    // A node that is far behind holds marks for few of the blocks.
    const decided = [tree.finalized, ...tree.marks.keys()].map(({ header }) => header.number);
    const isDecided = Math.max(tree.provenNumber, ...decided) >= block.header.number;
    const support = [0, 1].map((back) => rounds.support(block, rounds.current - back));
    return isDecided || 2 * Math.max(...support) >= set.keys.length;
  }

  private review(): void {
    const { clock, genesis, set, signers, slots } = this.node.consensus;
    const areSlow = this.last.filter(({ wasSlow }) => wasSlow).length >= SLOW_BLOCKS;
    if (areSlow && !this.isBehind) this.beginStay();
    const count = this.last.reduce((sum, it) => sum + it.count, 0);
    const isPoolingCheap = count <= genesis.params!.maxTransactions;
    if (isPoolingCheap) this.stay.untilTimer = -Infinity;
    this.isBehind = areSlow || clock.timer < this.stay.untilTimer;
    if (this.isBehind) this.behindAtTimer = clock.timer;
    const mayGain = !!process.env.TRIAL?.includes("behind") && !isPoolingCheap && signers.some(({ key }) => set.has(key));
    // By the fifth slow block, more may wait than it can ever make up.
    this.leavesTransactions = mayGain && (this.isBehind || this.hasSlowBlock(slots.U / 2));
    if (this.standsAside === (mayGain && this.isBehind)) return;
    this.standsAside = !this.standsAside;
    if (this.standsAside)
      report("too slow for these blocks: it leaves pooling and authoring to others");
    else report("it pools others' transactions again");
  }

  /** With no pool to fill it may keep up for that very reason, so it does not begin again at once. */
  private beginStay(): void {
    const { clock, slots } = this.node.consensus;
    const isRelapse = clock.timer < this.behindAtTimer + SHORTEST_STAY_UNITS * slots.U;
    const units = Math.min(
      isRelapse ? 2 * this.stay.units : SHORTEST_STAY_UNITS,
      LONGEST_STAY_UNITS,
    );
    this.stay = { units, untilTimer: clock.timer + units * slots.U };
  }
}
