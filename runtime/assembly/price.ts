// The price rises by a step with each pace of blocks that are full of transactions signed at it, and
// halves with any other. Each block's price is kept for as long as an era can have been born in it.

import { clear, set, Span } from "./host";
import { pace, Params } from "./params";
import { getOrZeros, getU32, Keys, setU32 } from "./storage";
import { MAX_PERIOD } from "./transaction";
import { Writer } from "./writer";

/** A multiplier is in eighths, and so eight steps double it. */
export const BASE_MULTIPLIER: u32 = 8;

/** A short block leaves a queue, which should cost nothing. */
const GRACE: i32 = 10;
/** At nine tenths of capacity, one lost slot is followed by nine full blocks. */
const SLOT_CREDIT: i32 = 10;
const MOST_CREDIT: i32 = 200;
const MOST_PRESSURE: i32 = 90;
const RELIEF: i32 = 8;
/** The queue that lost slots leave grows old, so the blocks that drain it need not be busy. */
const CREDIT_SPENT: i32 = 1;

/** What a block left, laid out as it is stored. */
@unmanaged
export class Price {
  step: u32;
  /** How many blocks have changed the step. It tells a newer price from an older, even a lower one. */
  changes: u32;

  static after(number: u32): Price {
    return changetype<Price>(getOrZeros(Keys.price(number), offsetof<Price>()));
  }
}

export function multiplierOf(step: u32): u32 {
  return (BASE_MULTIPLIER + (step % BASE_MULTIPLIER)) << (step / BASE_MULTIPLIER);
}

/** The greatest step whose multiplier is at most this. */
export function stepOf(multiplier: u64): u32 {
  const doublings = clz<u64>(BASE_MULTIPLIER) - clz<u64>(multiplier);
  return u32(BASE_MULTIPLIER * doublings + (multiplier >> doublings)) - BASE_MULTIPLIER;
}

/** What a block's current transactions took. */
@unmanaged
export class Demand {
  transactions: u32;
  bytes: u64;
  fuel: u64;

  add(length: u32, fuel: u64): void {
    this.transactions++;
    this.bytes += length;
    this.fuel += fuel;
  }

  fills(params: Params): bool {
    return (
      nearly(this.transactions, params.maxTransactions, 64) ||
      nearly(this.bytes, params.maxBodyBytes, 16) ||
      nearly(this.fuel, params.blockFuel, 16)
    );
  }
}

/** Until the price first changes, this writes nothing that admission reads. */
export function movePrice(number: u32, isBusy: bool, lostSlots: u64): void {
  const blocks = i32(pace());
  const step = u32(max(movePressure(isBusy, lostSlots, blocks) / blocks - GRACE, 0));
  const before = Price.after(number - 1);
  const changes = before.changes + u32(step != before.step);
  if (changes == 0) return;
  set(Keys.price(number), new Writer(offsetof<Price>()).u32(step).u32(changes).written());
  if (number > MAX_PERIOD) clear(Keys.price(number - MAX_PERIOD));
  if (step != before.step) setUnless(Keys.multiplier(), multiplierOf(step), BASE_MULTIPLIER);
}

function movePressure(isBusy: bool, lostSlots: u64, paceBlocks: i32): i32 {
  const before = i32(getU32(Keys.pressure()));
  const credit = SLOT_CREDIT * i32(min<u64>(lostSlots, MOST_CREDIT * paceBlocks));
  const credited = max(before - credit, -MOST_CREDIT * paceBlocks);
  const after = isBusy
    ? min(credited + 1, MOST_PRESSURE * paceBlocks)
    : credited - max(-CREDIT_SPENT, min(credited, RELIEF));
  if (after != before) setUnless(Keys.pressure(), after, 0);
  return after;
}

function nearly(used: u64, limit: u64, parts: u64): bool {
  return limit > 0 && used >= limit - limit / parts;
}

function setUnless(key: Span, value: u32, absent: u32): void {
  if (value == absent) {
    clear(key);
  } else {
    setU32(key, value);
  }
}
