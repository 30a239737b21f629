/** The ancestors that were sought, and left out for want of room. One gets in each slot (F10). */

import type { Hash } from "../codec/block.js";
import { Recent } from "../recent.js";

/** One that has not come again for this long is no longer sought. */
const PATIENCE_SLOTS = 8;
const MAX_WAITING = 4096;
const REMEMBERED_TURNS = 16;

export class LeftOut {
  /** Longest waiting first, with the slot in which each last came. */
  private readonly waiting = new Map<Hash, number>();
  private readonly turns = new Recent<true>(REMEMBERED_TURNS);
  private turnSlot?: number;

  /** Whether it has had its turn. If not, it waits for one. The slot is the timer's. */
  admits(hash: Hash, slot: number): boolean {
    if (slot !== this.turnSlot) this.giveTurn(slot);
    if (this.turns.obtain(hash, () => undefined)) {
      this.turns.delete(hash);
      return true;
    }
    if (this.waiting.has(hash) || this.waiting.size < MAX_WAITING) this.waiting.set(hash, slot);
    return false;
  }

  private giveTurn(slot: number): void {
    const { waiting } = this;
    this.turnSlot = slot;
    for (const [hash, last] of waiting) if (last + PATIENCE_SLOTS < slot) waiting.delete(hash);
    const [oldest] = waiting.keys();
    if (waiting.delete(oldest)) this.turns.obtain(oldest, () => true);
  }
}
