// A program of version 2 (spec P13) may be larger than a transaction, so the council sends it in chunks.

import { AccountId, lengthOf, startsWith } from "./bytes";
import { Events, Result } from "./events";
import { clear, set, setCode, Span } from "./host";
import { Params } from "./params";
import { Reader } from "./reader";
import { Rules } from "./stakers";
import { ABSENT, get, Keys, nextKey } from "./storage";
import { Council, schedule } from "./upgrade";
import { Writer } from "./writer";

export const CHUNK_SIZE: u32 = 262_144;
export const MAX_CHUNKS: u32 = 16;

// What the `end` that enacts it may need. If that ran out of fuel, there could be no block.
const ENACTING_FUEL: u64 = 32_000_000;
const ENACTING_FUEL_PER_BYTE: u64 = 64;
const ELECTION_FUEL: u64 = 160_000_000;
/** For a chain that does not store its parameters. */
const USUAL_END_FUEL: u64 = 400_000_000;

/** All members share the chunks, so they never hold more than one program. Its hash decides. */
export function upload(sender: AccountId, index: u32, encodedChunk: Span): Result {
  if (!Council.sitting().has(sender)) return Result.NotAuthorized;
  set(Keys.chunk(index), encodedChunk);
  return Result.Ok;
}

export function scheduleUploaded(
  sender: AccountId,
  size: u32,
  at: u32,
  number: u32,
  events: Events,
): Result {
  if (!Council.sitting().has(sender)) return Result.NotAuthorized;
  if (!canBeEnacted(size, at)) return Result.TooLarge;
  const code = new Writer(size);
  for (let index: u32 = 0; index * CHUNK_SIZE < size; index++) {
    const chunk = new Reader(get(Keys.chunk(index))).bytes();
    if (lengthOf(chunk) != min(CHUNK_SIZE, size - index * CHUNK_SIZE)) return Result.NotUploaded;
    code.raw(chunk);
  }
  for (let index: u32 = 0; index < MAX_CHUNKS; index++) {
    clear(Keys.chunk(index));
  }
  return schedule(sender, code.written(), at, number, events, true);
}

/**
 * For admission, where a node that lacks the extension refuses the transaction, and so never
 * reaches another root in dispatch (spec H9). With no chunks, dispatch fails before it needs the
 * extension, so nobody but the council can stop such nodes.
 */
export function stopEarlierNodes(): void {
  if (startsWith(nextKey(Keys.chunks()), Keys.chunks())) setCode(Keys.nextCode(), ABSENT);
}

function canBeEnacted(size: u32, at: u32): bool {
  const rules = new Rules();
  const election = rules.period > 0 && at % rules.epoch() == 0 ? ELECTION_FUEL : 0;
  const fuel = new Params().endFuel;
  return (
    ENACTING_FUEL + ENACTING_FUEL_PER_BYTE * size + election <= (fuel > 0 ? fuel : USUAL_END_FUEL)
  );
}
