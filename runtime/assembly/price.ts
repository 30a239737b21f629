// The price rises while blocks are full, and falls four times as fast when they are not.

import { clear, Span } from "./host";
import { Params } from "./params";
import { getU32, Keys, setU32 } from "./storage";

/** A multiplier is in eighths. */
export const BASE_MULTIPLIER: u32 = 8;

/** One empty slot leaves some nine full blocks at the target load, and that should cost nothing. */
const GRACE_BLOCKS: u32 = 10;
const BLOCKS_TO_DOUBLE: u32 = 8;
const MAX_DOUBLINGS: u32 = 10;
const RELIEF: u32 = 4;

/** What a block's transactions took, and what they paid. */
@unmanaged
export class Usage {
  transactions: u32;
  bytes: u64;
  fuel: u64;

  fills(params: Params): bool {
    return (
      nearly(this.transactions, params.maxTransactions, 64) ||
      nearly(this.bytes, params.maxBodyBytes, 16) ||
      nearly(this.fuel, params.blockFuel, 16)
    );
  }
}

export function multiplier(): u32 {
  return max(BASE_MULTIPLIER, getU32(Keys.multiplier()));
}

/** Admission reads only the multiplier, so nothing that it reads changes at the base price. */
export function adjustPrice(isFull: bool): void {
  const before = getU32(Keys.pressure());
  const most = GRACE_BLOCKS + BLOCKS_TO_DOUBLE * MAX_DOUBLINGS;
  const pressure = isFull ? min(before + 1, most) : before - min(before, RELIEF);
  if (pressure == before) return;
  setUnless(Keys.pressure(), pressure, 0);
  const steps = pressure - min(pressure, GRACE_BLOCKS);
  const eighths = (BASE_MULTIPLIER + (steps % BLOCKS_TO_DOUBLE)) << (steps / BLOCKS_TO_DOUBLE);
  setUnless(Keys.multiplier(), eighths, BASE_MULTIPLIER);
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
