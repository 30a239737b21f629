/** What a block's transactions came to, as `end` is told it (X4). */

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
  function writeBytes(bytes: Buffer): void {
    at = writeCompact(out, at, bytes.length);
    out.set(bytes, at);
    at += bytes.length;
  }
  function writeU64(value: number): void {
    at = out.writeUInt32LE(Math.floor(value / 2 ** 32), out.writeUInt32LE(value % 2 ** 32, at));
  }
  for (const { note, outcome, output, admitUsed, dispatchUsed } of receipts) {
    writeBytes(note);
    out[at++] = outcome;
    writeBytes(output);
    writeU64(admitUsed);
    writeU64(dispatchUsed);
  }
  return out;
}
