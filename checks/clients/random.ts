import { createHash } from "node:crypto";
import { u8aToHex } from "@polkadot/util";
import type { Hex, State } from "./repository.js";
import { join, repeat, sizeOf, slice } from "./scale.js";

/** Key sizes that put a partial key on either side of each step in its length's encoding (spec T2). */
const KEY_SIZES = [
  0, 1, 1, 1, 2, 7, 8, 15, 16, 31, 32, 33, 134, 135, 136, 142, 143, 144, 158, 159, 160,
];
/** Value sizes around a hashed value, a child referenced by its encoding, and a longer `Compact`. */
const VALUE_SIZES = [0, 0, 1, 2, 26, 27, 28, 29, 30, 31, 32, 33, 34, 63, 64, 300, 16_384];

/** The same seed always gives the same draws. */
export class Random {
  private draws = 0;

  constructor(private readonly seed: string) {}

  bytes(count: number): Hex {
    const hash = createHash("shake256", { outputLength: count });
    return u8aToHex(hash.update(`${this.seed}/${this.draws++}`).digest());
  }

  below(bound: number): number {
    return Number(this.bytes(4)) % bound;
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)];
  }

  /** A key that extends, cuts or leaves an earlier one, often in the middle of a byte. */
  awkwardKey(earlier: Hex[], maxSize: number): Hex {
    const base = this.pick(["0x" as Hex, ...earlier]);
    const kept = this.below(2) ? base : slice(base, 0, this.below(sizeOf(base) + 1));
    const size = this.pick(KEY_SIZES);
    const tail = this.below(4)
      ? repeat(this.pick([0x00, 0x01, 0x10, 0xff]), size)
      : this.bytes(size);
    return slice(join(kept, tail), 0, maxSize);
  }

  awkwardValue(): Hex {
    return this.bytes(this.pick(VALUE_SIZES));
  }

  awkwardState(maxPairs: number): State {
    const state: State = new Map();
    for (let left = this.below(maxPairs + 1); left > 0; left--) {
      state.set(this.awkwardKey([...state.keys()], 512), this.awkwardValue());
    }
    return state;
  }
}
