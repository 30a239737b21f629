/** Sets of members: bitmaps on the wire (N7, N13), and integers in the node. */

import { ensure } from "../core/codec/scale.js";

export const EVERYONE = Buffer.of(255);

export function toBitmap(members: bigint, setSize: number): Buffer {
  const digits = 2 * Math.ceil(setSize / 8);
  return Buffer.from(members.toString(16).padStart(digits, "0"), "hex").reverse();
}

export function fromBitmap(bitmap: Buffer, setSize: number): bigint {
  ensure(bitmap.length === Math.ceil(setSize / 8), "a bitmap has the wrong length");
  const members = fromPattern(bitmap, setSize);
  ensure(members >> BigInt(setSize) === 0n, "a bitmap has spare bits set");
  return members;
}

/** N13: a short bitmap repeats. */
export function fromPattern(pattern: Buffer, setSize = 1000): bigint {
  if (pattern.length === 0) return 0n;
  return BigInt(
    "0x" +
      Buffer.alloc(Math.ceil(setSize / 8), pattern)
        .reverse()
        .toString("hex"),
  );
}

export function indices(bitmap: Buffer): number[] {
  const found = [];
  for (let index = 0; index < 8 * bitmap.length; index++) {
    if (bitmap[index >> 3] & (1 << (index & 7))) found.push(index);
  }
  return found;
}
