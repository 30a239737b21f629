/** What a block's transactions came to, as `end` is told it (X4). */

import { copyBytes } from "../bytes.js";
import { compactLength, writeCompact } from "../codec/scale.js";

export interface Receipt {
  note: Buffer;
  outcome: number;
  output: Buffer;
  admitUsed: number;
  dispatchUsed: number;
}

const sizeOf = ({ length }: Buffer) => compactLength(length) + length;

/** A `Vec<Receipt>`. Codecs would make a dozen buffers for each. */
export function encodeReceipts(receipts: Receipt[]): Buffer {
  const size = receipts.reduce((sum, it) => sum + sizeOf(it.note) + sizeOf(it.output) + 17, 0);
  const out = Buffer.allocUnsafe(compactLength(receipts.length) + size);
  let at = writeCompact(out, 0, receipts.length);
  for (const { note, outcome, output, admitUsed, dispatchUsed } of receipts) {
    at = writeBytes(out, at, note);
    out[at++] = outcome;
    at = writeU64(out, writeU64(out, writeBytes(out, at, output), admitUsed), dispatchUsed);
  }
  return out;
}

function writeBytes(out: Buffer, at: number, bytes: Buffer): number {
  return copyBytes(bytes, 0, bytes.length, out, writeCompact(out, at, bytes.length));
}

function writeU64(out: Buffer, at: number, value: number): number {
  return out.writeUInt32LE(Math.floor(value / 2 ** 32), out.writeUInt32LE(value % 2 ** 32, at));
}
