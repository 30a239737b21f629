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
const FORGETTING_UNITS = 2;

export const isOpen = (slot: number) => slot % OPEN_EVERY === 0;

type Waiting = { block: TreeBlock; atTimer: number; count: number };

export class Load {
  /** The others' blocks that have no verdict, and the timer when each became whole. */
  private readonly whole = new Map<Hash, Waiting>();
  /** The last that it imported, oldest first. */
  private readonly last: { wasSlow: boolean; count: number }[] = [];
  private readonly heavySlots = new Set<number>();
  private importedAtTimer = -Infinity;
  private stay = { units: 0, endTimer: -Infinity };
  /** During a stay it says that it is not able, and wants no transactions that have another way to an author. */
  standsAside = false;

  constructor(private readonly node: Pick<Core, "consensus" | "pool" | "on">) {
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
    const isBehind = this.areSlow || (this.standsAside && this.isCurrent);
    return !isBehind && !this.hasSlowBlock(0);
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
      const wasSlow = this.isSlow(waiting);
      if (!wasSlow && !this.isCurrent) for (const it of this.last) it.wasSlow = false;
      if (this.last.push({ wasSlow, count }) > LAST_BLOCKS) this.last.shift();
      this.importedAtTimer = clock.timer;
    }
  }

  private get slowMillis(): number {
    const { slots } = this.node.consensus;
    return Math.min(0.75 * slots.millis, slots.T / 2);
  }

  /** It took long here, and half of the members were quicker, so it was not merely heavy. */
  private isSlow({ block, atTimer }: Waiting): boolean {
    const { clock, rounds, set, tree } = this.node.consensus;
    if (clock.timer - atTimer <= this.slowMillis) return false;
    // A node that is far behind holds marks for few of the blocks.
    const decided = [tree.finalized, ...tree.marks.keys()].map(({ header }) => header.number);
    const isDecided = Math.max(tree.provenNumber, ...decided) >= block.header.number;
    const support = [0, 1].map((back) => rounds.support(block, rounds.current - back));
    return isDecided || 2 * Math.max(...support) >= set.keys.length;
  }

  private get areSlow(): boolean {
    return this.isCurrent && this.last.filter(({ wasSlow }) => wasSlow).length >= SLOW_BLOCKS;
  }

  /** Without new blocks it could never keep up again, and all might wait for an author that is down. */
  private get isCurrent(): boolean {
    const { clock, slots } = this.node.consensus;
    return clock.timer < this.importedAtTimer + FORGETTING_UNITS * slots.U;
  }

  /**
   * A pool that keeps up halves an import, by what is checked and rehearsed ahead. So the node gives
   * it up only once that too waits.
   */
  private get mustStandAside(): boolean {
    const { consensus, pool } = this.node;
    const { genesis, set, signers, slots } = consensus;
    return (
      slots.perUnit > 1 &&
      this.lastCount > genesis.params!.maxTransactions &&
      pool.arrivals.waitMillis > this.slowMillis &&
      // By the fifth slow block, more may wait than it can ever make up.
      (this.areSlow || this.hasSlowBlock(slots.U / 2)) &&
      signers.some(({ key }) => set.has(key))
    );
  }

  private get lastCount(): number {
    return this.last.reduce((sum, { count }) => sum + count, 0);
  }

  private review(): void {
    if (this.standsAside) this.endStayIfDue();
    else if (this.mustStandAside) this.beginStay();
  }

  /** With no pool to fill it may keep up for that very reason, so it does not begin again at once. */
  private beginStay(): void {
    const { clock, slots } = this.node.consensus;
    const isRelapse = clock.timer < this.stay.endTimer + SHORTEST_STAY_UNITS * slots.U;
    const units = isRelapse
      ? Math.min(2 * this.stay.units, LONGEST_STAY_UNITS)
      : SHORTEST_STAY_UNITS;
    this.stay = { units, endTimer: clock.timer + units * slots.U };
    this.standsAside = true;
    report("too slow for these blocks: it leaves pooling and authoring to others");
  }

  /** Small blocks end it early, also those of authors that would take every slot and carry nothing. */
  private endStayIfDue(): void {
    const { clock, genesis } = this.node.consensus;
    const areSmall = 2 * this.lastCount <= genesis.params!.maxTransactions;
    if (!areSmall && (this.areSlow || clock.timer < this.stay.endTimer)) return;
    this.stay.endTimer = clock.timer;
    this.standsAside = false;
    report("it pools others' transactions again");
  }
}
