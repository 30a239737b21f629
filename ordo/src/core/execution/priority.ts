/** A priority (X7) uses all 64 bits, and one unit can decide a replacement. */

import type { Codec } from "../codec/scale.js";

export type Priority = bigint;
export const Priority: Codec<Priority> = {
  read: (reader) => reader.take(8).readBigUInt64LE(),
  write(value) {
    const bytes = Buffer.allocUnsafe(8);
    bytes.writeBigUInt64LE(value);
    return bytes;
  },
};

export const ABOVE_ALL = 2n ** 64n;
/** The least that a report has. */
export const REPORT_PRIORITY = 2n ** 62n;

/** X11: its rank for a block's last places. */
export const inLastPlaces = (it: Priority) => (it < REPORT_PRIORITY ? BigInt.asUintN(32, it) : it);

export const higher = (a: Priority, b: Priority) => (a > b ? a : b);
export const lower = (a: Priority, b: Priority) => (a < b ? a : b);
/** For sorting. */
export const highestFirst = (a: Priority, b: Priority) => (a > b ? -1 : a < b ? 1 : 0);

const MIN_RAISE = 10_000_000n;

/** The least tip that replaces this one (X11). */
export const leastToReplace = (tip: bigint) => tip + higher(MIN_RAISE, tip / 16n);
