/** A validator set with its id and thresholds (F1), and positions. */

import type { Header, Key } from "../codec/block.js";
import { fromHex } from "../codec/scale.js";

export interface Position {
  readonly setId: number;
  readonly round: number;
}

export function comparePositions(a: Position, b: Position): number {
  return a.setId - b.setId || a.round - b.round;
}

export class ValidatorSet {
  readonly f: number;
  private readonly indices: Map<Key, number>;

  constructor(
    readonly id: number,
    readonly keys: Key[],
  ) {
    this.f = Math.floor((keys.length - 1) / 3);
    this.indices = new Map(keys.map((key, index) => [key, index]));
  }

  static first(genesis: Header): ValidatorSet {
    return new ValidatorSet(fromHex(genesis.hash).readUIntLE(0, 6), genesis.announcement!);
  }

  get t(): number {
    return this.keys.length - this.f;
  }

  has(key: Key): boolean {
    return this.indices.has(key);
  }

  indexOf(key: Key): number | undefined {
    return this.indices.get(key);
  }

  /** Bit i stands for member i. Other keys are left out. */
  bitsOf(keys: Key[]): bigint {
    return keys.reduce((bits, key) => bits | (1n << BigInt(this.indexOf(key) ?? -1)), 0n);
  }

  primary(round: number): Key {
    return this.keys[round % this.keys.length];
  }
}
