// What an account can do with its stake. Elections are in elections.ts.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { AccountId } from "./bytes";
import { lockTime } from "./clock";
import { Context } from "./context";
import { Event, Events, Result } from "./events";
import { Queue } from "./queue";
import { Seat, Seats } from "./seats";
import { isSigned, Scheme, statement } from "./signatures";
import { settlePenalty, SETTLED } from "./slashing";
import { MIN_BOND, Rules, SERVING, Staker, VotingKey } from "./stakers";
import { get, Keys } from "./storage";

export function bond(sender: AccountId, value: Amount, events: Events): Result {
  const account = new Account(sender);
  if (!account.exists || value.exceeds(account.spendable())) return Result.InsufficientBalance;
  const staker = new Staker(sender);
  if (staker.incident != 0) return Result.Ejected;

  account.reserve(value);
  staker.stake.add(value);
  events.emitAmount(Event.Bonded, sender, value);
  return save(account, staker);
}

export function unbond(sender: AccountId, value: Amount, events: Events): Result {
  const account = new Account(sender);
  if (!account.exists) return Result.InsufficientBalance;
  const staker = new Staker(sender);
  if (staker.hasKey() || lockTime() < staker.freeAt) return Result.Locked;
  if (staker.incident != 0 && staker.incident != SETTLED) {
    settlePenalty(account, staker, events);
    staker.incident = SETTLED;
  }

  // Asking for too much takes what there is, since a penalty may just have lowered the stake.
  const freed = value.exceeds(staker.stake) ? staker.stake.clone() : value;
  staker.stake.subtract(freed);
  account.release(freed);
  events.emitAmount(Event.Unbonded, sender, freed);
  return save(account, staker);
}

/** The proof keeps an account from claiming somebody else's key, and with it their rewards. */
export function register(
  sender: AccountId,
  id: AccountId,
  proof: usize,
  context: Context,
  events: Events,
): Result {
  const staker = new Staker(sender);
  if (staker.incident != 0) return Result.Ejected;
  // Otherwise one great stake could leave and return for ever, and use up every admission.
  if (!staker.hasKey() && lockTime() < staker.freeAt) return Result.Locked;
  if (!staker.mayStand()) return Result.StakeTooSmall;
  const key = new VotingKey(id);
  if (key.isRegistered) return Result.KeyTaken;
  const claim = statement("tessera/owns", context).accountId(sender).written();
  if (!isSigned(Scheme.Ed25519, proof, claim, id)) return Result.BadProof;
  if (!new Queue().leave(sender)) return Result.Locked;

  key.owner = sender;
  key.save();
  staker.key = id;
  staker.save();
  events.emit(Event.Registered).accountId(sender).accountId(id);
  return Result.Ok;
}

export function stepDown(sender: AccountId, events: Events): Result {
  const staker = new Staker(sender);
  if (!staker.hasKey()) return Result.NoKey;
  if (!new Queue().leave(sender)) return Result.Locked;
  staker.dropKey();
  staker.save();
  events.emit(Event.SteppedDown).accountId(sender);
  return Result.Ok;
}

/**
 * For a key that an earlier program left serving with no seat. It gets a whole lock, since one
 * that was running may have been overwritten.
 */
export function release(id: AccountId): Result {
  const key = new VotingKey(id);
  if (key.freeAt != SERVING) return Result.NotStuck;
  const serving = Seats.read(get(Keys.validators()), new Seats());
  const elected = Seats.read(get(Keys.elected()), serving);
  if (serving.has(id) || elected.has(id)) return Result.NotStuck;

  const ownerStays = serving.hasOwner(key.owner) || elected.hasOwner(key.owner);
  new Seat(key).release(lockTime() + new Rules().lock, ownerStays);
  return Result.Ok;
}

function save(account: Account, staker: Staker): Result {
  if (staker.stake.isZero()) {
    staker.remove();
  } else if (staker.stake.isBelow(MIN_BOND)) {
    return Result.StakeTooSmall;
  } else {
    staker.save();
  }
  account.save();
  return Result.Ok;
}
