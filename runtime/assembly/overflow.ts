// A dispatch returns at most 4,096 bytes (spec X4), which a large batch's events pass. The rest wait for
// `end` under a key of that transaction's own, so no block's state holds one.

import { addressOf, lengthOf, span } from "./bytes";
import { MAX_OUTPUT_SIZE } from "./events";
import { clear, set, Span } from "./host";
import { get, Keys } from "./storage";
import { Transaction } from "./transaction";
import { Writer } from "./writer";

/** In place of an event's length. The key follows, and ends the output. */
export const OVERFLOW_MARK: u32 = 0;

/** Keeps as many events as fit, since `end` gets fuel by the size of its input (spec X1). */
export function storeOverflow(output: Span, transaction: Transaction): Span {
  const key = Keys.overflow(transaction.sender, transaction.nonce);
  const start = addressOf(output);
  const last = start + MAX_OUTPUT_SIZE - 1 - lengthOf(key);
  let at = start + 1;
  while (at + 1 + load<u8>(at) <= last) at += 1 + load<u8>(at);
  const kept = u32(at - start);
  set(key, span(at, lengthOf(output) - kept));
  return new Writer(MAX_OUTPUT_SIZE).raw(span(start, kept)).u8(OVERFLOW_MARK).raw(key).written();
}

export function takeOverflow(key: Span): Span {
  const events = get(key);
  clear(key);
  return events;
}
