/** The ancestors that were sought, and left out for want of room. One gets in each U (F10). */

import type { Hash } from "../core/codec/block.js";
import { Recent } from "../core/recent.js";

/** One that has not come again for this long is no longer sought. */
const PATIENCE_UNITS = 8;
const MAX_WAITING = 4096;
const REMEMBERED_TURNS = 16;

export class LeftOut {
  /** Longest waiting first, with the U in which each last came. */
  private readonly waiting = new Map<Hash, number>();
  private readonly turns = new Recent<true>(REMEMBERED_TURNS);
  private turnUnit?: number;

  /** Whether it has had its turn. If not, it waits for one. It is given the timer, in U. */
  admits(hash: Hash, unit: number): boolean {
    if (unit !== this.turnUnit) this.giveTurn(unit);
    if (this.turns.obtain(hash, () => undefined)) {
      this.turns.delete(hash);
      return true;
    }
    if (this.waiting.has(hash) || this.waiting.size < MAX_WAITING) this.waiting.set(hash, unit);
    return false;
  }

  private giveTurn(unit: number): void {
    const { waiting } = this;
    this.turnUnit = unit;
    for (const [hash, last] of waiting) if (last + PATIENCE_UNITS < unit) waiting.delete(hash);
    const [oldest] = waiting.keys();
    if (waiting.delete(oldest)) this.turns.obtain(oldest, () => true);
  }
}
