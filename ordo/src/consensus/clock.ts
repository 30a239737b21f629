/** A node's wall clock, timer and chain clock, and the time that they give together (B1). */

import type { Header } from "../codec/block.js";
import type { Slots } from "./slots.js";

/** How far a led node may be past a new head. */
const LED_PAST_HEAD_SLOTS = 3;

export class Clock {
  /** It starts with the process, and only runs forward. */
  timer = 0;
  /** F's slot. Genesis leads nobody. */
  finalizedSlot = -Infinity;
  private chain = { setTo: -Infinity, atTimer: 0 };

  constructor(
    readonly slots: Slots,
    public wall: number,
  ) {}

  private get chainMillis(): number {
    return this.chain.setTo + Math.floor((15 * (this.timer - this.chain.atTimer)) / 16);
  }

  get now(): number {
    return this.isLed ? this.chainMillis : this.wall;
  }

  get isLed(): boolean {
    return this.slots.start(this.finalizedSlot) > this.wall;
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

  /** Whenever F is loaded or moves. A slot in the future never sets the chain clock back. */
  follow(finalized: Header): void {
    if (finalized.number === 0) return;
    this.finalizedSlot = finalized.slot;
    if (!this.isLed || this.slots.start(finalized.slot) > this.chainMillis)
      this.setTo(finalized.slot);
  }

  /** Whenever the head changes. A led node that is far past it has run ahead of the others. */
  meet({ slot, rank }: Header): void {
    if (this.isLed && slot < this.slot - LED_PAST_HEAD_SLOTS) this.setTo(slot, rank);
  }

  /** Sets the chain clock to the start of a slot, and a width for each lower rank. */
  setTo(slot: number, rank = 0): void {
    this.chain = { setTo: this.slots.window(slot, rank), atTimer: this.timer };
  }
}
