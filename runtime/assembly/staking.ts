import { Account } from "./accounts";
import { Amount } from "./amount";
import {
  ACCOUNT_ID_SIZE,
  AccountId,
  addressOf,
  lengthOf,
  sameAccount,
  span,
  startsWith,
} from "./bytes";
import { Event, Events, Result } from "./events";
import { clear, set, Span } from "./host";
import { Reader } from "./reader";
import { ABSENT, get, getU32, Keys, nextKey } from "./storage";
import { Writer } from "./writer";

const MIN_STAKE: u64 = 1_000_000_000_000;
/** Spec E4. */
const MAX_VALIDATORS: u32 = 1000;
const MAX_COUNT_SIZE: u32 = 2;

export function bond(sender: AccountId, value: Amount, events: Events): Result {
  const account = new Account(sender);
  if (!account.exists || value.exceeds(account.spendable())) return Result.InsufficientBalance;
  const oldStake = account.reserved.clone();
  account.free.subtract(value);
  account.reserved.add(value);
  events.emitAmount(Event.Bonded, sender, value);
  return restake(account, oldStake);
}

export function unbond(sender: AccountId, value: Amount, events: Events): Result {
  const account = new Account(sender);
  if (!account.exists) return Result.InsufficientBalance;
  if (value.exceeds(account.reserved)) return Result.NotBonded;
  const oldStake = account.reserved.clone();
  account.reserved.subtract(value);
  account.free.add(value);
  events.emitAmount(Event.Unbonded, sender, value);
  return restake(account, oldStake);
}

function restake(account: Account, oldStake: Amount): Result {
  const stake = account.reserved;
  if (!stake.isZero() && stake.isBelow(MIN_STAKE)) return Result.StakeTooSmall;
  if (!oldStake.isZero()) clear(Keys.ranking(oldStake, account.id));
  if (!stake.isZero()) set(Keys.ranking(stake, account.id), span(0, 0));
  account.save();
  return Result.Ok;
}

/** The encoded set that this block announces, or `ABSENT`. */
export function electIfDue(number: u32, events: Events): Span {
  const epochLength = getU32(Keys.epochLength());
  if (epochLength == 0 || number % epochLength != 0) return ABSENT;

  const elected = topStakers(min(getU32(Keys.validatorCount()), MAX_VALIDATORS));
  const count = lengthOf(elected) / ACCOUNT_ID_SIZE;
  if (count == 0 || areTheValidators(elected)) return ABSENT;

  const validators = new Writer(MAX_COUNT_SIZE + lengthOf(elected)).compact(count).raw(elected);
  set(Keys.validators(), validators.written());
  events.emit(Event.NewValidators).u32(count);
  return validators.written();
}

/** Costs the same however many have bonded, because the trie keeps them sorted. */
function topStakers(seats: u32): Span {
  const elected = new Writer(seats * ACCOUNT_ID_SIZE);
  const prefix = Keys.rankings().written();
  let key = prefix;
  for (let seat: u32 = 0; seat < seats; seat++) {
    key = nextKey(key);
    if (!startsWith(key, prefix)) break;
    elected.accountId(addressOf(key) + lengthOf(key) - ACCOUNT_ID_SIZE);
  }
  return elected.written();
}

/** A new order alone is no change: every change costs the network a justification, kept for ever. */
function areTheValidators(elected: Span): bool {
  const validators = new Reader(get(Keys.validators()));
  validators.compact(MAX_VALIDATORS);
  if (validators.remaining() != lengthOf(elected)) return false;
  while (validators.remaining() > 0) {
    if (!contains(elected, validators.accountId())) return false;
  }
  return true;
}

function contains(ids: Span, id: AccountId): bool {
  const end = addressOf(ids) + lengthOf(ids);
  for (let at = addressOf(ids); at < end; at += ACCOUNT_ID_SIZE) {
    if (sameAccount(at, id)) return true;
  }
  return false;
}
