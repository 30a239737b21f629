/** Sets of members: bitmaps on the wire (N7, N13), and integers in the node. */

import { ensure } from "../core/codec/scale.js";

export const EVERYONE = Buffer.of(255);

const MAX_MEMBERS = 1000;
const reversed = Buffer.alloc(MAX_MEMBERS / 8);

export function toBitmap(members: bigint, setSize: number): Buffer {
  const digits = 2 * Math.ceil(setSize / 8);
  return Buffer.from(members.toString(16).padStart(digits, "0"), "hex").reverse();
}

/** The members that are in either. */
export function fromBitmaps(first: Buffer, second: Buffer, setSize: number): bigint {
  const length = Math.ceil(setSize / 8);
  ensure(first.length === length && second.length === length, "a bitmap has the wrong length");
  for (let at = 0; at < length; at++) reversed[length - 1 - at] = first[at] | second[at];
  ensure(reversed[0] >> (setSize - 8 * (length - 1)) === 0, "a bitmap has spare bits set");
  return BigInt(`0x${reversed.toString("hex", 0, length)}`);
}

/** N13: a short bitmap repeats. */
export function fromPattern(pattern: Buffer): bigint {
  if (pattern.length === 0) return 0n;
  return BigInt(`0x${reversed.fill(pattern).reverse().toString("hex")}`);
}

export function indices(bitmap: Buffer): number[] {
  const found = [];
  for (let at = 0; at < bitmap.length; at++) {
    for (let bits = bitmap[at]; bits !== 0; bits &= bits - 1) {
      found.push(8 * at + 31 - Math.clz32(bits & -bits));
    }
  }
  return found;
}
