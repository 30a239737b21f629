// The seed of the schedule (spec B2, X12). Each author commits to a secret, and reveals it at its
// next turn. An author can withhold its secret, which is one bit of influence, but cannot choose it.

import { AccountId, HASH_SIZE, sameBytes, span } from "./bytes";
import { Context } from "./context";
import { blake2_256, set, Span } from "./host";
import { Reader } from "./reader";
import { ABSENT, get, getOrZeros, getU32, Keys } from "./storage";
import { Writer } from "./writer";

const COMMITMENT_SIZE: u32 = 12 + HASH_SIZE;
const MAX_RIPENING_BLOCKS: u32 = 32;

export function takeDraw(draw: Reader, author: AccountId, slot: u64, number: u32): void {
  const secret = span(draw.take(HASH_SIZE), HASH_SIZE);
  const key = Keys.commitment(author);
  const last = get(key);
  if (last != ABSENT && opens(new Reader(last), secret, number)) set(Keys.mix(), mixWith(secret));
  const commitment = span(draw.take(HASH_SIZE), HASH_SIZE);
  set(key, new Writer(COMMITMENT_SIZE).u64(slot).u32(number).raw(commitment).written());
}

export function renewSeed(number: u32): void {
  set(Keys.seed(), mixWith(new Writer(sizeof<u32>()).u32(number).written()));
}

export function currentSeed(context: Context): Span {
  const seed = get(Keys.seed());
  return seed == ABSENT ? context.genesisHash : seed;
}

/** A secret counts only once others have had turns, or two turns in a row could choose the mix. */
function opens(commitment: Reader, secret: Span, number: u32): bool {
  commitment.u64();
  const age = number - commitment.u32();
  const isRipe = age >= min(getU32(Keys.validatorCount()) / 2, MAX_RIPENING_BLOCKS);
  return isRipe && sameBytes(commitment.rest(), span(blake2_256(secret), HASH_SIZE));
}

function mixWith(bytes: Span): Span {
  const mix = span(getOrZeros(Keys.mix(), HASH_SIZE), HASH_SIZE);
  return span(blake2_256(new Writer(2 * HASH_SIZE).raw(mix).raw(bytes).written()), HASH_SIZE);
}
