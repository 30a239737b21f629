/** A node's wall clock, timer and chain clock, and the time that they give together (B1). */

import type { Header } from "../codec/block.js";
import type { Slots } from "./slots.js";

export class Clock {
  /** It starts with the process, and only runs forward. */
  timer = 0;
  private chain?: { setTo: number; atTimer: number };

  constructor(
    readonly slots: Slots,
    public wall: number,
  ) {}

  private get chainMillis(): number {
    if (!this.chain) return -Infinity;
    return this.chain.setTo + Math.floor((15 * (this.timer - this.chain.atTimer)) / 16);
  }

  get now(): number {
    return Math.max(this.wall, this.chainMillis);
  }

  get isLed(): boolean {
    return this.chainMillis > this.wall;
  }

  /** The current slot. Negative before genesis. */
  get slot(): number {
    return this.slots.at(this.now);
  }

  get millisIntoSlot(): number {
    return this.now - this.slots.start(this.slot);
  }

  /** The whole slots' time on the timer since it read `timer`. */
  slotsSince(timer: number): number {
    return Math.floor((this.timer - timer) / this.slots.millis);
  }

  /** For the network's waits, which no jump of the wall clock may stretch. */
  get timerSlot(): number {
    return this.slotsSince(0);
  }

  isEarly({ slot, rank }: Pick<Header, "slot" | "rank">): boolean {
    return this.now < this.slots.window(slot, rank);
  }

  /** Sets the chain clock to the start of a slot. A slot in the future never sets it back. */
  leadTo(slot: number): void {
    const setTo = this.slots.start(slot);
    if (setTo <= this.wall || setTo > this.chainMillis) this.chain = { setTo, atTimer: this.timer };
  }
}
