import { addressOf, lengthOf } from "./bytes";
import { set, Span } from "./host";
import { pace, Params } from "./params";
import { UNSIGNED_VERSION_4 } from "./reports";
import { ABSENT, get, getOrZeros, Keys } from "./storage";
import { Writer } from "./writer";

const TIMESTAMP_SET: u32 = 0x0900;
const MAX_INHERENT_SIZE: u32 = 32;
/** The most that one block takes off a lock. Ordinary lost slots stay well below it. */
const MOST_PACES: u64 = 16;

/**
 * The clock that locks and incidents run by. A lock is time in which an offence can be shown, so it
 * does not count a stall, nor slots that an outage or a wrong clock has skipped.
 */
export function lockTimeAt(slot: u64): u64 {
  return slot - pausedSlots();
}

/** By the parent's slot, which is all that a pool can know. */
export function lockTime(): u64 {
  return lockTimeAt(load<u64>(getOrZeros(Keys.lastBlock(), sizeof<u64>())));
}

/** Takes off the clock whatever does not count of the slots since the parent's. */
export function pauseLocks(slot: u64): void {
  const passed = slotsLostBefore(slot) + 1;
  const counted = get(Keys.stalled()) == ABSENT ? MOST_PACES * pace() : 0;
  if (passed <= counted) return;
  set(Keys.paused(), new Writer(sizeof<u64>()).u64(pausedSlots() + passed - counted).written());
}

function pausedSlots(): u64 {
  return load<u64>(getOrZeros(Keys.paused(), sizeof<u64>()));
}

/** The slots between the parent's and this one. The wait for the first block is no outage. */
export function slotsLostBefore(slot: u64): u64 {
  const last = get(Keys.lastBlock());
  if (last == ABSENT) return 0;
  const parent = load<u64>(addressOf(last));
  return slot > parent ? slot - parent - 1 : 0;
}

export function stamp(slot: u64, params: Params): void {
  set(Keys.now(), new Writer(sizeof<u64>()).u64(millisOf(slot, params)).written());
}

/** What `begin` returns: the time as an extrinsic, which is where indexers look for it (spec E6). */
export function inherent(slot: u64, params: Params): Span {
  const call = new Writer(MAX_INHERENT_SIZE).u8(UNSIGNED_VERSION_4).indices(TIMESTAMP_SET);
  const bytes = call.wideCompact(millisOf(slot, params)).written();
  return new Writer(MAX_INHERENT_SIZE).ascii("TSRT").compact(lengthOf(bytes)).raw(bytes).written();
}

/** A block's time is its slot's start. */
function millisOf(slot: u64, params: Params): u64 {
  return params.genesisMillis + slot * params.slotMillis;
}
