/** Each coming author among the node's keys says whether it is able to author in time (B8.1). */

import { wordMessage } from "../core/codec/votes.js";
import { wouldSeal } from "../core/consensus/seals.js";
import type { Signer } from "../core/signing/signer.js";
import type { Core } from "./core.js";
import { isOpen, type Load } from "./load.js";

type Host = Pick<Core, "consensus" | "on" | "emit" | "sign"> & { load: Load };

export class Saying {
  private said: { signer: Signer; slot: number; givesWay: boolean }[] = [];

  constructor(private readonly node: Host) {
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
    return !isOpen(slot) && this.node.load.isLaden;
  }

  private get leadMillis(): number {
    return Math.floor(this.node.consensus.slots.U / 3);
  }

  private get lastSlotDue(): number {
    const { clock, slots } = this.node.consensus;
    return slots.at(clock.now + this.leadMillis);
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
      this.node.load.keepsUp;
    const signature = await this.node.sign(signer.key, wordMessage(genesis.hash, { slot, isAble }));
    const word = signature && { slot, isAble, key: signer.key, signature };
    if (!word || !consensus.wantsWord(word)) return;
    turns.words.hold(word);
    this.node.emit("word", word);
  }
}
