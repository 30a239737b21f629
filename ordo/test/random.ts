/** Choices that a seed reproduces. */

import { blake2b } from "../src/core/crypto.js";

export class Random {
  private drawn = 0;

  constructor(private readonly seed: number) {}

  /** Up to 64. */
  bytes(length: number): Buffer {
    return blake2b(Buffer.from(`${this.seed}/${this.drawn++}`), 64).subarray(0, length);
  }

  below(bound: number): number {
    return this.bytes(4).readUInt32LE() % bound;
  }

  oneOf<T>(items: readonly T[]): T {
    return items[this.below(items.length)];
  }
}
