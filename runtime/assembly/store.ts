// User storage. Keys and values are stored as they are sent, each after its length, and every
// stored byte holds a deposit.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { AccountId, lengthOf, startsWith } from "./bytes";
import { Event, Events, Result } from "./events";
import { clear, set, Span } from "./host";
import { ABSENT, get, Keys, nextKey } from "./storage";

const DEPOSIT_PER_BYTE: u64 = 1_000_000;
const CLEARS_PER_WRITE = 7;

export function put(owner: AccountId, userKey: Span, value: Span): Result {
  const key = Keys.userData(owner, userKey);
  const held = depositFor(key, get(key));
  clearAtFullPrice(key);
  set(key, value);
  return changeDeposit(owner, held, depositFor(key, value));
}

export function remove(owner: AccountId, userKey: Span): Result {
  const key = Keys.userData(owner, userKey);
  const held = depositFor(key, get(key));
  clearAtFullPrice(key);
  return changeDeposit(owner, held, 0);
}

export function clearFrom(owner: AccountId, start: Span, most: u32, events: Events): Result {
  const prefix = Keys.userData(owner, ABSENT);
  let key = Keys.userData(owner, start);
  let held: u64 = 0;
  let cleared: u32 = 0;
  while (cleared < most && startsWith(key, prefix)) {
    const value = get(key);
    if (value != ABSENT) {
      held += depositFor(key, value);
      clearAtFullPrice(key);
      cleared++;
    }
    if (cleared < most) key = nextKey(key);
  }
  events.emit(Event.Cleared).accountId(owner).u32(cleared);
  return changeDeposit(owner, held, 0);
}

/**
 * An owner chooses its keys, and so can put ten full branches above each item without paying a toll
 * (spec H5). A write stores those again. Repeating the call is how a program pays for that, and
 * multiplies any toll by as much.
 */
function clearAtFullPrice(key: Span): void {
  for (let i = 0; i < CLEARS_PER_WRITE; i++) clear(key);
}

function depositFor(key: Span, value: Span): u64 {
  return value == ABSENT ? 0 : DEPOSIT_PER_BYTE * (lengthOf(key) + lengthOf(value));
}

function changeDeposit(owner: AccountId, held: u64, needed: u64): Result {
  if (needed == held) return Result.Ok;
  const account = new Account(owner);
  if (!account.exists) return Result.InsufficientBalance;
  if (needed < held) {
    account.release(Amount.of(held - needed));
  } else {
    const more = Amount.of(needed - held);
    if (more.exceeds(account.spendable())) return Result.InsufficientBalance;
    account.reserve(more);
  }
  account.save();
  return Result.Ok;
}
