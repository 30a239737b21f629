/** The held heartbeats of the current set, and how they lead the chain clock (S7). */

import type { Key } from "../codec/block.js";
import { encode } from "../codec/scale.js";
import { Beat, type Heartbeat } from "../codec/votes.js";
import type { Clock } from "./clock.js";
import type { ValidatorSet } from "./set.js";
import { STALL_SLOTS } from "./slots.js";

/** How far apart two good clocks may be. */
export const CLOCK_SPREAD_MILLIS = 1000;
const HELD_SLOTS = 4;

type Held = Heartbeat & { atTimer: number };

export class Heartbeats {
  /** Each member's one or two, which are of one slot. */
  readonly byMember = new Map<Key, Held[]>();

  constructor(
    private readonly clock: Clock,
    private readonly set: ValidatorSet,
  ) {}

  get all(): Heartbeat[] {
    return [...this.byMember.values()].flat();
  }

  of(key: Key): Held[] {
    return this.byMember.get(key) ?? [];
  }

  /** All but the signature, so that a heartbeat that is already held costs no check. */
  wants(beat: Heartbeat): boolean {
    if (!this.set.has(beat.key) || !this.isNear(beat)) return false;
    const [first, second] = this.of(beat.key);
    if (!first || beat.slot > first.slot) return true;
    return beat.slot === first.slot && !second && !encode(Beat, beat).equals(encode(Beat, first));
  }

  hold(beat: Heartbeat): void {
    if (!this.wants(beat)) return;
    const kept = this.of(beat.key).filter(({ slot }) => slot === beat.slot);
    this.byMember.set(beat.key, [...kept, { ...beat, atTimer: this.clock.timer }]);
  }

  /** Drops those that are old or no longer near. Returns true if the others then move the clock. */
  keepTime(finalizedAtTimer: number): boolean {
    const { clock } = this;
    for (const [key, held] of this.byMember) {
      const kept = held.filter(
        (it) => this.isNear(it) && clock.slotsSince(it.atTimer) < HELD_SLOTS,
      );
      if (kept.length > 0) this.byMember.set(key, kept);
      else this.byMember.delete(key);
    }
    if (!clock.isLed) return false;
    const slots = [...this.byMember.values()].map(([{ slot }]) => slot).sort((a, b) => b - a);
    const reached = slots.at(this.set.f) ?? -1;
    const isFarAhead =
      reached < clock.slot - 1 &&
      slots.length >= this.set.t &&
      clock.slotsSince(finalizedAtTimer) >= STALL_SLOTS;
    if (reached <= clock.slot && !isFarAhead) return false;
    clock.setTo(reached);
    return true;
  }

  private isNear(beat: Heartbeat): boolean {
    const { slot, slots, isLed, finalizedSlot } = this.clock;
    const reach = 2 + Math.floor(CLOCK_SPREAD_MILLIS / slots.millis);
    if (slot < 0) return false;
    return Math.abs(beat.slot - slot) <= reach || (isLed && beat.slot >= finalizedSlot);
  }
}
