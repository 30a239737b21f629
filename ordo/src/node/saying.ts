/** Each coming author among the node's keys says whether it is able to author in time (B8.1). */

import type { Hash } from "../core/codec/block.js";
import { wordMessage } from "../core/codec/votes.js";
import { wouldSeal } from "../core/consensus/seals.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import type { Signer } from "../core/signing/signer.js";
import type { Core } from "./core.js";

/** It does not keep up while so many of the last blocks were slow, and the last is so recent. */
const [SLOW_BLOCKS, LAST_BLOCKS, SLOW_UNITS] = [3, 8, 2];
/** It is laden while so many of the last slots were heavy. One slot in so many is open to it even then. */
const [HEAVY_SLOTS, LAST_SLOTS, OPEN_EVERY] = [6, 8, 4];

const isOpen = (slot: number) => slot % OPEN_EVERY === 0;

type Host = Pick<Core, "consensus" | "on" | "emit" | "sign">;

export class Saying {
  /** The others' blocks that have no verdict, and the timer when each became whole. */
  private readonly whole = new Map<Hash, { block: TreeBlock; atTimer: number }>();
  private readonly wereSlow: boolean[] = [];
  private validAtTimer = 0;
  private readonly heavySlots = new Set<number>();
  private said: { signer: Signer; slot: number; givesWay: boolean }[] = [];

  constructor(private readonly node: Host) {
    const { clock, tree } = node.consensus;
    node.on("whole", ({ hash, slot }) => {
      const block = tree.live.get(hash);
      if (block) this.whole.set(hash, { block, atTimer: clock.timer });
      else if (this.heavySlots.has(slot - 1)) this.noteHeavy(slot);
    });
    node.on("changed", () => this.noteVerdicts());
    node.on("settled", () => this.sayWhatIsDue());
  }

  /** Until the next slot's words are due, or those that it may have put off. */
  get restMillis(): number {
    const { clock, signers, slots } = this.node.consensus;
    if (signers.length === 0) return Infinity;
    const toNextSlot = slots.start(this.lastSlotDue + 1) - this.leadMillis - clock.now;
    const toPutOff = this.putOffMillis(this.lastSlotDue);
    return toPutOff > 0 ? Math.min(toPutOff, toNextSlot) : toNextSlot;
  }

  /** It has left that slot to another's key. */
  hasGivenWay(slot: number): boolean {
    return this.said.some((it) => it.slot === slot && it.givesWay);
  }

  /** For how much longer it waits for a quicker author's word. */
  private putOffMillis(slot: number): number {
    const { clock, slots } = this.node.consensus;
    return this.mayGiveWay(slot) ? slots.start(slot) - Math.floor(slots.U / 4) - clock.now : 0;
  }

  private mayGiveWay(slot: number): boolean {
    const { clock, slots, tree } = this.node.consensus;
    const last = tree.head.header.slot;
    if (slots.U <= slots.millis || isOpen(slot) || clock.now - slots.start(last) >= slots.U) {
      return false;
    }
    const heavy = [...this.heavySlots].filter((it) => it <= last && it > last - LAST_SLOTS);
    return heavy.length >= HEAVY_SLOTS && heavy.some(isOpen);
  }

  private noteHeavy(slot: number): void {
    const oldest = this.node.consensus.tree.head.header.slot - LAST_SLOTS;
    for (const it of this.heavySlots) if (it <= oldest) this.heavySlots.delete(it);
    this.heavySlots.add(slot);
  }

  private get leadMillis(): number {
    return Math.floor(this.node.consensus.slots.U / 3);
  }

  private get lastSlotDue(): number {
    const { clock, slots } = this.node.consensus;
    return slots.at(clock.now + this.leadMillis);
  }

  private noteVerdicts(): void {
    const { clock, slots, tree } = this.node.consensus;
    for (const [hash, { block, atTimer }] of this.whole) {
      if (tree.unexecuted.has(block)) continue;
      this.whole.delete(hash);
      if (block.status !== "valid") continue;
      if (clock.timer - atTimer > slots.millis / 8) this.noteHeavy(block.header.slot);
      this.validAtTimer = clock.timer;
      this.wereSlow.push(this.isSlow(block, atTimer));
      if (this.wereSlow.length > LAST_BLOCKS) this.wereSlow.shift();
    }
  }

  /** It took long here, and others were quicker, so it was not merely heavy. */
  private isSlow(block: TreeBlock, wholeAtTimer: number): boolean {
    const { clock, rounds, set, slots, tree } = this.node.consensus;
    if (clock.timer - wholeAtTimer <= Math.min(0.4 * slots.millis, slots.T / 2)) return false;
    const isDecided = tree.marks.has(block) || tree.finalized.header.number >= block.header.number;
    const support = [0, 1].map((back) => rounds.support(block, rounds.current - back));
    return isDecided || Math.max(...support) > set.f;
  }

  private get keepsUp(): boolean {
    // Slow members that wait for one that is down would never make blocks that show them to be quick.
    const isRecent = this.node.consensus.clock.unitsSince(this.validAtTimer) < SLOW_UNITS;
    return (
      !(isRecent && this.wereSlow.filter(Boolean).length >= SLOW_BLOCKS) &&
      ![...this.whole.values()].some((it) => this.isSlow(it.block, it.atTimer) && it.block.isReady)
    );
  }

  private sayWhatIsDue(): void {
    const { consensus } = this.node;
    const { diverged, expiry, isInArrears, signers, slot: current, tree } = consensus;
    const onlyFollows = diverged || expiry.hasExpired || isInArrears || consensus.isReading();
    if (signers.length === 0 || current < 0 || onlyFollows) return;
    this.said = this.said.filter(({ slot }) => slot > current && slot <= this.lastSlotDue);
    for (let slot = current + 1; slot <= this.lastSlotDue; slot++) {
      for (const key of tree.authorsOn(tree.head, slot)) {
        const signer = consensus.signer(key);
        const isSaid = this.said.some((it) => it.signer === signer && it.slot === slot);
        if (signer?.voting && !isSaid) void this.say(signer, slot);
      }
    }
  }

  private async say(signer: Signer, slot: number): Promise<void> {
    const { consensus } = this.node;
    const { clock, genesis, slots, tree, turns } = consensus;
    const givesWay =
      this.mayGiveWay(slot) && turns.words.hasAbleOther(slot, (key) => !!consensus.signer(key));
    if (!givesWay && this.putOffMillis(slot) > 0) return;
    this.said.push({ signer, slot, givesWay });
    const isAble =
      !givesWay &&
      slots.start(slot) - clock.now >= Math.floor(slots.U / 5) &&
      wouldSeal(consensus, { signer, parent: tree.head, slot }) &&
      this.keepsUp;
    const signature = await this.node.sign(signer.key, wordMessage(genesis.hash, { slot, isAble }));
    const word = signature && { slot, isAble, key: signer.key, signature };
    if (!word || !consensus.wantsWord(word)) return;
    turns.words.hold(word);
    this.node.emit("word", word);
  }
}
