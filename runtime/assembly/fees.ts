// Fees, which are all that differs between the first two versions of the program.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { AccountId, addressOf, span } from "./bytes";
import { Event, Events } from "./events";
import { clear, set, Span } from "./host";
import { pace } from "./params";
import { ABSENT, get, getOrZeros, getU32, Keys, setU32 } from "./storage";

/** A quote holds for a transaction that is born within this many paces of it. */
const QUOTE_PACES: u32 = 8;

const AMOUNT_SIZE: u32 = 16;
const TOTALS_SIZE: u32 = 2 * AMOUNT_SIZE;
const INHERITED_OFFSET: u32 = 0;
const COLLECTED_OFFSET: u32 = AMOUNT_SIZE;

/** The fee follows the weight, not the fuel used, so a sender knows it before signing. */
export function baseFee(version: u32, length: u32, weight: u64): u64 {
  return version == 1
    ? 100_000_000 + 100_000 * u64(length) + 100 * weight
    : 150_000_000 + 200_000 * u64(length) + 120 * weight;
}

/** Whose base fee a mortal transaction pays. The build defines `PROGRAM_VERSION`. */
export function feeVersionFor(birth: u32): u32 {
  return PROGRAM_VERSION == 1 || birth < getU32(Keys.oldFeesUntil()) ? 1 : PROGRAM_VERSION;
}

/**
 * Keeps this version's fees for what it may have quoted. Its successor's migration would be too late,
 * since pools ask the successor before it has run a block (spec X7).
 */
export function honourQuotes(lastBlock: u32): void {
  if (PROGRAM_VERSION == 1) setU32(Keys.oldFeesUntil(), lastBlock + QUOTE_PACES * pace());
}

/** Pays the author the tips and half of the rest. The other half is burned, so that filling one's own block costs something. */
export function settleFees(fees: Amount, tips: Amount, author: AccountId, events: Events): void {
  if (PROGRAM_VERSION == 1) {
    increase(Keys.feeTotal(), AMOUNT_SIZE, 0, fees);
  } else {
    increase(Keys.feeTotals(), TOTALS_SIZE, COLLECTED_OFFSET, fees);
  }

  const reward = fees.clone();
  reward.add(tips);
  reward.scale(1, 2);
  const burned = fees.clone();
  const account = new Account(author);
  if (account.canReceive(reward)) {
    account.credit(reward, events);
    events.emitAmount(Event.Deposit, author, reward);
    burned.subtract(reward);
  }
  events.emit(Event.FeesBurned).amount(burned);
}

/** The old value's presence is the trigger, so versions may follow each other in any order. */
export function migrateFees(): void {
  if (PROGRAM_VERSION == 1) return;
  const total = get(Keys.feeTotal());
  if (total == ABSENT) return;
  increase(Keys.feeTotals(), TOTALS_SIZE, INHERITED_OFFSET, Amount.at(addressOf(total)));
  clear(Keys.feeTotal());
}

function increase(key: Span, size: u32, offset: u32, by: Amount): void {
  const value = getOrZeros(key, size);
  Amount.at(value + offset).add(by);
  set(key, span(value, size));
}
