import { Account, MIN_BALANCE } from "./accounts";
import { Amount } from "./amount";
import { AccountId, sameAccount } from "./bytes";
import { Event, Events, Result } from "./events";

export function transfer(
  sender: AccountId,
  dest: AccountId,
  value: Amount,
  keepAlive: bool,
  events: Events,
): Result {
  const from = new Account(sender);
  if (!from.exists || value.exceeds(from.free)) return Result.InsufficientBalance;
  return move(from, dest, value, keepAlive, events);
}

export function transferAll(
  sender: AccountId,
  dest: AccountId,
  keepAlive: bool,
  events: Events,
): Result {
  const from = new Account(sender);
  if (!from.exists) return Result.InsufficientBalance;
  const value = mustLive(from, keepAlive) ? from.spendable() : from.free.clone();
  return move(from, dest, value, keepAlive, events);
}

function mustLive(account: Account, keepAlive: bool): bool {
  return keepAlive || !account.reserved.isZero();
}

function move(
  from: Account,
  dest: AccountId,
  value: Amount,
  keepAlive: bool,
  events: Events,
): Result {
  if (value.isZero() || sameAccount(from.id, dest)) return Result.Ok;
  from.free.subtract(value);
  const dies = from.free.isBelow(MIN_BALANCE);
  if (dies && mustLive(from, keepAlive)) return Result.Expendability;

  const to = new Account(dest);
  if (!to.canReceive(value)) return Result.ExistentialDeposit;
  to.credit(value, events);
  events.emit(Event.Transfer).accountId(from.id).accountId(dest).amount(value);

  if (dies) {
    from.reap(events);
  } else {
    from.save();
  }
  return Result.Ok;
}
