// What a transaction costs, and where that goes.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { AccountId, addressOf, span } from "./bytes";
import { Event, Events } from "./events";
import { clear, set, Span } from "./host";
import { ABSENT, get, getOrZeros, getU32, Keys } from "./storage";

const AMOUNT_SIZE: u32 = 16;
const TOTALS_SIZE: u32 = 2 * AMOUNT_SIZE;
const INHERITED_OFFSET: u32 = 0;
const COLLECTED_OFFSET: u32 = AMOUNT_SIZE;

/** The fee follows the weight, not the fuel used, so a sender knows it before signing. */
export function baseFee(length: u32, weight: u64): u64 {
  return 150_000_000 + 200_000 * u64(length) + 120 * weight;
}

/**
 * What a mortal transaction's sender agreed to. A chain that leaves the first program stores until
 * when that one's quotes hold, so that the upgrade raises no fee that was signed.
 */
export function signedBaseFee(birth: u32, length: u32, weight: u64): u64 {
  return birth < getU32(Keys.oldFeesUntil())
    ? 100_000_000 + 100_000 * u64(length) + 100 * weight
    : baseFee(length, weight);
}

/** Pays the author the tips and half of the rest. The other half is burned, so that filling one's own block costs something. */
export function settleFees(fees: Amount, tips: Amount, author: AccountId, events: Events): void {
  increase(Keys.feeTotals(), TOTALS_SIZE, COLLECTED_OFFSET, fees);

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

/** Takes over the first program's total, if the state still has one. */
export function migrateFees(): void {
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
