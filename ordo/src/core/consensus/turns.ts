/** Which keys author first in this slot: those that say they are able, or have voted lately (B8). */

import type { Key } from "../codec/block.js";
import type { Clock } from "./clock.js";
import { LEASE_UNITS } from "./slots.js";
import { Words } from "./words.js";

/** A key that has come back votes, but may not seal for `LEASE` after its admission, which takes U. */
const RETURNING_UNITS = LEASE_UNITS + 1;

export class Turns {
  /** Undefined while all count as heard. */
  private heard?: Set<Key>;
  private readonly isHeard = (key: Key) => this.heard?.has(key) !== false;
  private isExpected = this.isHeard;
  readonly words = new Words();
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
    private readonly isOwn: (key: Key) => boolean,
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

  /** For each block that becomes live. */
  noteBlock(author: Key, slot: number): void {
    this.keepTime();
    if (slot >= this.clock.slot) this.words.noteBlock(author, slot);
  }

  /** Nodes enter a set at different times, and so would differ on whom they heard. */
  noteSetChange(isMember: (key: Key) => boolean): void {
    this.keepTime();
    this.words.keepSpeakers(isMember);
    this.spoiledSpan = this.span;
  }

  /** The current slot's authors, given by rank, in the order of their turns. */
  order(authors: Key[]): Key[] {
    this.keepTime();
    return this.orderBy(this.isExpected, authors);
  }

  /** The turn of that author's block. A word that is lost or late never makes it wait. */
  ofBlock(author: Key, authors: Key[]): number {
    const orders = [this.order(authors), this.orderBy(this.isHeard, authors)];
    return Math.min(...orders.map((order) => order.indexOf(author)));
  }

  private orderBy(isExpected: (key: Key) => boolean, authors: Key[]): Key[] {
    const group = (key: Key) => (isExpected(key) ? 0 : this.isHeard(key) ? 1 : 2);
    return authors.toSorted((a, b) => group(a) - group(b));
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
    this.words.keepSlots(slot, slot + this.clock.slots.perUnit);
    this.isExpected = this.words.expectedIn(slot, this.isHeard, this.isOwn);
    this.slot = slot;
  }
}
