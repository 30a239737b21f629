/** What a block's transactions came to, as `end` is told it (X4). */

import { copyBytes } from "../bytes.js";
import {
  bytes,
  compact,
  compactLength,
  EMPTY,
  joined,
  struct,
  u64,
  u8,
  writeCompact,
} from "../codec/scale.js";
import type { Decoded } from "../codec/scale.js";

export type Receipt = Decoded<typeof Receipt>;
export const Receipt = struct({
  note: bytes(),
  outcome: u8,
  output: bytes(),
  admitUsed: u64,
  dispatchUsed: u64,
});

const sizeOf = ({ length }: Buffer) => compactLength(length) + length;

/** It holds them encoded. The codec would make a dozen buffers for each, and the collector would copy three. */
export class Receipts {
  length = 0;
  private out: Buffer = EMPTY;
  private end = 0;

  push({ note, outcome, output, admitUsed, dispatchUsed }: Receipt): void {
    const end = this.end + sizeOf(note) + sizeOf(output) + 17;
    if (end > this.out.length) this.out = Buffer.concat([this.out], 2 * end);
    const { out } = this;
    const at = writeBytes(out, this.end, note);
    out[at] = outcome;
    this.end = writeU64(
      out,
      writeU64(out, writeBytes(out, at + 1, output), admitUsed),
      dispatchUsed,
    );
    this.length++;
  }

  /** A `Vec<Receipt>`. */
  get encoding(): Buffer {
    return joined([compact.write(this.length), this.out.subarray(0, this.end)]);
  }
}

function writeBytes(out: Buffer, at: number, bytes: Buffer): number {
  return copyBytes(bytes, 0, bytes.length, out, writeCompact(out, at, bytes.length));
}

function writeU64(out: Buffer, at: number, value: number): number {
  return out.writeUInt32LE(Math.floor(value / 2 ** 32), out.writeUInt32LE(value % 2 ** 32, at));
}
