/** A block's entries (N6). They are made as bytes, since the block waits for them at every hop. */

import type { Hash, Header, Transaction } from "../core/codec/block.js";
import { compact, encode, toHex } from "../core/codec/scale.js";
import { hashInto } from "../core/crypto.js";
import { Message } from "./messages.js";

/** A tag of 0, a short id and a check. */
const SHORT_BYTES = 1 + 8 + 2;
const WHOLE_TAG = Buffer.of(1);

/** The block's hash, the transaction's, and then the hash of those. */
const scratch = Buffer.alloc(3 * 32);

export function shortEntries(block: Hash, transactions: Hash[]): Buffer {
  const entries = Buffer.allocUnsafe(SHORT_BYTES * transactions.length);
  scratch.write(block.slice(2), "hex");
  for (let index = 0, at = 0; index < transactions.length; index++) {
    scratch.write(transactions[index].slice(2), 32, "hex");
    hashInto(scratch, 64, 32, scratch, 0, 64);
    entries[at++] = 0;
    for (let byte = 32; byte < 40; byte++) entries[at++] = scratch[byte];
    entries[at++] = scratch[64];
    entries[at++] = scratch[65];
  }
  return entries;
}

/** A short id, and then its check. */
export function entryOf(block: Hash, transaction: Hash): string {
  return toHex(shortEntries(block, [transaction]).subarray(1));
}

/** The message's bytes. `whole` gives some transactions in the place of theirs, by ascending index. */
export function announcement(
  header: Header,
  short: Buffer,
  whole: [number, Transaction][],
): Buffer {
  const upToCount = encode(Message, { type: "announce", header, entries: [] }).subarray(0, -1);
  const parts = [upToCount, encode(compact, short.length / SHORT_BYTES)];
  let at = 0;
  for (const [index, transaction] of whole) {
    parts.push(short.subarray(at, SHORT_BYTES * index), WHOLE_TAG, transaction);
    at = SHORT_BYTES * (index + 1);
  }
  return Buffer.concat([...parts, short.subarray(at)]);
}
