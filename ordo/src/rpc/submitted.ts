/** The last transactions that one connection has submitted (R2.2). */

import type { Hash } from "../core/codec/block.js";

const REMEMBERED = 4096;

/** 52 bits, so that a full list takes 32 kB, and every connection can have one. */
const markOf = (hash: Hash) => parseInt(hash.slice(2, 15), 16);

export class Submitted {
  /** Oldest first. */
  private readonly marks: number[] = [];

  has(hash: Hash): boolean {
    return this.marks.includes(markOf(hash));
  }

  add(hash: Hash): void {
    if (this.marks.push(markOf(hash)) > REMEMBERED) this.marks.shift();
  }

  delete(hash: Hash): void {
    const index = this.marks.indexOf(markOf(hash));
    if (index >= 0) this.marks.splice(index, 1);
  }
}
