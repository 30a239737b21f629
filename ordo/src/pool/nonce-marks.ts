/** A summary of the open records, by which a peer rules a nonce out without asking (R5.8). */

import type { Key } from "../core/codec/block.js";

export const SUMMARY_BYTES = 1024;
const MARKS = 8 * SUMMARY_BYTES;

export function markOf(account: Key, nonce: number): number {
  const first = parseInt(account.slice(4, 6) + account.slice(2, 4), 16);
  return (first + (nonce % MARKS)) % MARKS;
}

export function hasMark(summary: Buffer, mark: number): boolean {
  return (summary[mark >> 3] & (1 << (mark & 7))) !== 0;
}

export class MarkCounts {
  readonly summary = Buffer.alloc(SUMMARY_BYTES);
  private readonly counts = new Uint32Array(MARKS);

  count(mark: number, change: 1 | -1): void {
    this.counts[mark] += change;
    if (this.counts[mark] > 0) this.summary[mark >> 3] |= 1 << (mark & 7);
    else this.summary[mark >> 3] &= ~(1 << (mark & 7));
  }
}
