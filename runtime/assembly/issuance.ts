// The total issuance. Only a block's `begin` and `end` touch it, so transactions share no key.
//
// A chain that lacks it takes a census: each block adds a few accounts to a sum, in the order of their
// keys, and the block's events keep the sum true for those that are already counted.

import { balanceIn } from "./accounts";
import { Amount } from "./amount";
import {
  ACCOUNT_ID_SIZE,
  AccountId,
  addressOf,
  compare,
  indicesAt,
  lengthOf,
  span,
  startsWith,
} from "./bytes";
import { Event } from "./events";
import { blake2_128, clear, set, Span } from "./host";
import { Params } from "./params";
import { Reader } from "./reader";
import { ABSENT, get, getOrZeros, Keys, nextKey, PREFIX_SIZE, SHORT_HASH_SIZE } from "./storage";
import { Writer } from "./writer";

const AMOUNT_SIZE: u32 = 16;
const MAX_COUNT_SIZE: u32 = 2;
const FIRST_VERSION_WITH_TOTAL: u32 = 6;
const VERSION_OFFSET: u32 = 40;
const MOST_COUNTED: u64 = 250;
/** Five times what counting an account takes, which leaves room for tolls (spec H5). */
const FUEL_PER_ACCOUNT: u64 = 400_000;

@unmanaged
class Census {
  sum: Amount = new Amount();
  /** The last key that was counted. */
  last: Span;

  constructor(stored: Span) {
    if (stored == ABSENT) {
      this.last = Keys.accounts();
    } else {
      const input = new Reader(stored);
      this.sum = Amount.at(input.take(AMOUNT_SIZE));
      this.last = input.bytes();
    }
  }

  /** Says whether it has now counted every account. */
  advance(accounts: u64): bool {
    const prefix = Keys.accounts();
    for (let left = accounts; left > 0; left--) {
      const key = nextKey(this.last);
      if (!startsWith(key, prefix)) return true;
      this.sum.add(balanceIn(get(key)));
      this.last = key;
    }
    return false;
  }

  credit(id: AccountId, amount: Amount): void {
    if (this.hasCounted(id)) this.sum.add(amount);
  }

  debit(id: AccountId, amount: Amount): void {
    if (this.hasCounted(id)) this.sum.subtract(amount);
  }

  save(): void {
    const out = new Writer(AMOUNT_SIZE + MAX_COUNT_SIZE + lengthOf(this.last)).amount(this.sum);
    set(Keys.census(), out.compact(lengthOf(this.last)).raw(this.last).written());
  }

  private hasCounted(id: AccountId): bool {
    // A whole key for each event would fill the memory, and the hash almost always decides.
    const hash = span(blake2_128(span(id, ACCOUNT_ID_SIZE)), SHORT_HASH_SIZE);
    const suffixSize = min(lengthOf(this.last) - PREFIX_SIZE, SHORT_HASH_SIZE);
    const order = compare(hash, span(addressOf(this.last) + PREFIX_SIZE, suffixSize));
    return (order == 0 ? compare(Keys.account(id), this.last) : order) <= 0;
  }
}

/** In `begin`, where no key is yet removed that `next_key` would have to skip (spec H3). */
export function countAccounts(params: Params): void {
  const last = get(Keys.lastBlock());
  // An earlier program burns money and leaves these as they were.
  if (last != ABSENT && load<u32>(addressOf(last), VERSION_OFFSET) < FIRST_VERSION_WITH_TOTAL) {
    clear(Keys.totalIssuance());
    clear(Keys.census());
  }
  if (get(Keys.totalIssuance()) != ABSENT) return;
  const census = new Census(get(Keys.census()));
  if (census.advance(max(min(params.beginFuel / FUEL_PER_ACCOUNT, MOST_COUNTED), 1))) {
    set(Keys.totalIssuance(), new Writer(AMOUNT_SIZE).amount(census.sum).written());
    clear(Keys.census());
  } else {
    census.save();
  }
}

/** Follows the money in one block's events. */
@unmanaged
export class Issuance {
  census: Census | null = null;
  private burned: Amount = new Amount();

  constructor() {
    const stored = get(Keys.census());
    if (stored != ABSENT) this.census = new Census(stored);
  }

  /** Given where an event's index bytes are. Fees are noted apart. */
  note(at: usize): void {
    const event = indicesAt(at);
    const fields = at + sizeof<u16>();
    const amount = Amount.at(fields + ACCOUNT_ID_SIZE);
    const isLoss = event == Event.DustLost || event == Event.Slashed;
    if (isLoss) this.burned.add(amount);
    if (event == Event.FeesBurned) this.burned.add(Amount.at(fields));

    const census = this.census;
    if (!census) return;
    if (isLoss) census.debit(fields, amount);
    if (event == Event.Deposit) census.credit(fields, amount);
    if (event == Event.Transfer) {
      const moved = Amount.at(fields + 2 * ACCOUNT_ID_SIZE);
      census.debit(fields, moved);
      census.credit(fields + ACCOUNT_ID_SIZE, moved);
    }
  }

  save(): void {
    const census = this.census;
    if (census) {
      census.save();
    } else if (!this.burned.isZero()) {
      const key = Keys.totalIssuance();
      const total = getOrZeros(key, AMOUNT_SIZE);
      Amount.at(total).subtract(this.burned);
      set(key, span(total, AMOUNT_SIZE));
    }
  }
}
