/** Which keys were heard to vote lately, so that they author first in this slot (B8). */

import type { Key } from "../codec/block.js";
import type { Clock } from "./clock.js";
import { LEASE_UNITS } from "./slots.js";

/** A key that has come back votes, but may not seal for `LEASE` after its admission, which takes U. */
const RETURNING_UNITS = LEASE_UNITS + 1;

export class Turns {
  /** Undefined while all count as heard. */
  private heard?: Set<Key>;
  /** A span lasts as long as the current slot stays the same. This counts them. */
  private span = 0;
  /** The last span in which each key was heard. */
  private readonly lastSpans = new Map<Key, number>();
  /** The last slot in which each key was heard to say that it is silent. */
  private readonly silentSlots = new Map<Key, number>();
  /** The last span in which the set changed, or after which the slot did not rise by one. */
  private spoiledSpan = -Infinity;
  private slot?: number;
  private followsVotes = true;
  /** It has not followed votes for the whole of this slot, so every window opens at its start. */
  hasRested = false;

  constructor(
    private readonly clock: Clock,
    private readonly threshold: () => number,
  ) {}

  hear(key: Key): void {
    this.keepTime();
    this.lastSpans.set(key, this.span);
  }

  follow(followsVotes: boolean): void {
    this.keepTime();
    this.followsVotes = followsVotes;
    this.hasRested ||= !followsVotes;
  }

  noteSilence(key: Key): void {
    this.keepTime();
    this.silentSlots.set(key, this.clock.slot);
  }

  /** Nodes enter a set at different times, and so would differ on whom they heard. */
  noteSetChange(): void {
    this.keepTime();
    this.spoiledSpan = this.span;
  }

  /** The current slot's authors, given by rank, in the order of their turns. */
  order(authors: Key[]): Key[] {
    this.keepTime();
    const isUnheard = (key: Key) => Number(this.heard?.has(key) === false);
    return authors.toSorted((a, b) => isUnheard(a) - isUnheard(b));
  }

  /** Whenever the clock may have moved. */
  keepTime(): void {
    const { slot } = this.clock;
    this.slot ??= slot;
    if (slot === this.slot) return;
    if (slot - 1 !== this.slot) this.spoiledSpan = this.span;
    this.hasRested = !this.followsVotes;
    const firstSpan = ++this.span - this.clock.slots.heard;
    for (const [key, span] of this.lastSpans) if (span < firstSpan) this.lastSpans.delete(key);
    const isKnown = this.spoiledSpan < firstSpan && this.lastSpans.size >= this.threshold();
    this.heard = isKnown ? new Set(this.lastSpans.keys()) : undefined;
    const firstSlot = slot - this.clock.slots.inSlots(RETURNING_UNITS);
    for (const [key, silentSlot] of this.silentSlots) {
      if (silentSlot < firstSlot) this.silentSlots.delete(key);
      else this.heard?.delete(key);
    }
    this.slot = slot;
  }
}
