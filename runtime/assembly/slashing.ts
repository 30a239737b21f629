// The price of signing twice: little for a lone accident, and everything when a third do it.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { lengthOf } from "./bytes";
import { lockTime } from "./clock";
import { Event, Events } from "./events";
import { set } from "./host";
import { MOST_CHANGES } from "./queue";
import { Reader } from "./reader";
import { Richest } from "./richest";
import { Seats } from "./seats";
import { Rules, Staker, VotingKey } from "./stakers";
import { get, getOrZeros, getU32, Keys } from "./storage";
import { Writer } from "./writer";

/** As a staker's incident: the penalty is paid in full. */
export const SETTLED: u32 = u32.MAX_VALUE;

const INCIDENT_SIZE: u32 = 32;

/**
 * Offenders that count as having acted together. One begins with each quarter of a lock and lasts for
 * two, so a group that straddles the end of one is whole in the next, and no offender can stretch any.
 */
@unmanaged
class Incident {
  lastSlot: u64;
  offenders: u32;
  seats: u32;

  /** What its offenders had staked, together. */
  get staked(): Amount {
    return Amount.at(changetype<usize>(this) + offsetof<Incident>());
  }

  static read(id: u32): Incident {
    return changetype<Incident>(getOrZeros(Keys.incident(id), INCIDENT_SIZE));
  }

  save(id: u32): void {
    const value = new Writer(INCIDENT_SIZE).u64(this.lastSlot).u32(this.offenders).u32(this.seats);
    set(Keys.incident(id), value.amount(this.staked).written());
  }
}

export function isLiable(key: VotingKey): bool {
  return lockTime() < key.freeAt && new Staker(key.owner).incident == 0;
}

export function punish(key: VotingKey, events: Events): void {
  const now = lockTime();
  const lock = new Rules().lock;
  const staker = new Staker(key.owner);
  staker.dropKey();
  joinOpenIncidents(staker, olderOpenIncident(now, lock), now);
  staker.freeAt = max(staker.freeAt, now + lock);
  events.emit(Event.Offended).accountId(staker.id).accountId(key.id);

  const account = new Account(staker.id);
  settlePenalty(account, staker, events);
  if (account.exists) account.save();
  staker.save();
}

/** Burns what is owed by now. Later offenders raise it, so it is settled again on leaving. */
export function settlePenalty(account: Account, staker: Staker, events: Events): void {
  const stake = staker.stake.clone();
  stake.add(staker.slashed);
  let owed = penalty(staker.incident, stake);
  const last = getU32(Keys.lastIncident());
  if (staker.incident > last) {
    owed = greater(owed, penalty(staker.incident + 1, stake));
    if (overlapsLastIncident(staker.incident)) owed = greater(owed, penalty(last, stake));
  }
  if (!owed.exceeds(staker.slashed)) return;

  owed.subtract(staker.slashed);
  staker.slashed.add(owed);
  staker.stake.subtract(owed);
  account.reserved.subtract(owed);
  events.emitAmount(Event.Slashed, staker.id, owed);
}

/**
 * Heads can be cheap, so no offender adds more to another's penalty than it staked. The richest few
 * count as heads and the rest as their stakes, and the split that costs least decides.
 */
function penalty(id: u32, stake: Amount): Amount {
  const incident = Incident.read(id);
  const richest = new Richest(id);
  const rest = incident.staked.clone();
  let least = byHeads(stake, incident.offenders, incident.seats);
  for (let heads: u32 = 1; heads <= richest.count; heads++) {
    rest.subtract(richest.at(heads - 1));
    const cost = byHeads(stake, heads, incident.seats);
    cost.add(rest);
    if (least.exceeds(cost)) least = cost;
  }
  return least;
}

function byHeads(stake: Amount, heads: u32, seats: u32): Amount {
  const share = min(3 * heads - 2, seats);
  const cost = stake.clone();
  cost.scale(share * share, seats * seats);
  return cost;
}

/**
 * An offender cannot be punished again, so it counts for as long as it has a seat. Otherwise a third
 * could each offend alone, keep their seats by hindering the elections, and then act together.
 */
export function recountSeated(
  serving: Seats,
  elected: Seats,
  now: u64,
  lock: u64,
  events: Events,
): void {
  const open = olderOpenIncident(now, lock);
  const count = serving.count + elected.count;
  for (let index: u32 = 0, left = MOST_CHANGES; index < count && left > 0; index++) {
    const seat = index < serving.count ? serving.at(index) : elected.at(index - serving.count);
    const staker = seat.owner;
    if (staker.incident == 0 || staker.incident >= open) continue;
    // Its record is about to forget an incident that has closed.
    const account = new Account(staker.id);
    settlePenalty(account, staker, events);
    if (account.exists) account.save();
    joinOpenIncidents(staker, open, now);
    staker.save();
    left--;
  }
}

/** The next is open too. Ids up to `LastIncident` are those of earlier programs. */
function olderOpenIncident(now: u64, lock: u64): u32 {
  const id = now / max<u64>(lock / 4, 1) + getU32(Keys.lastIncident()) + 1;
  return u32(min<u64>(id, SETTLED - 2));
}

/** An earlier program's last incident stays open for a while, so that the upgrade splits no group. */
function overlapsLastIncident(id: u32): bool {
  const last = getU32(Keys.lastIncident());
  const lock = new Rules().lock;
  return last != 0 && id < olderOpenIncident(Incident.read(last).lastSlot + lock / 2, lock);
}

function greater(first: Amount, second: Amount): Amount {
  return second.exceeds(first) ? second : first;
}

function joinOpenIncidents(staker: Staker, older: u32, now: u64): void {
  const stake = staker.stake.clone();
  stake.add(staker.slashed);
  const last = getU32(Keys.lastIncident());
  if (staker.incident < last && overlapsLastIncident(older)) {
    const incident = Incident.read(last);
    addOffender(incident, last, incident.lastSlot, stake);
  }
  const latestJoined = staker.incident + u32(staker.incident > last);
  for (let id = max(older, latestJoined + 1); id <= older + 1; id++) {
    const incident = Incident.read(id);
    if (incident.offenders == 0) incident.seats = seatsInForce();
    addOffender(incident, id, now, stake);
  }
  staker.incident = older;
}

function seatsInForce(): u32 {
  const validators = get(Keys.validators());
  return max(1, u32(new Reader(validators).compact(lengthOf(validators))));
}

function addOffender(incident: Incident, id: u32, now: u64, stake: Amount): void {
  incident.lastSlot = now;
  incident.offenders++;
  incident.staked.add(stake);
  incident.save(id);
  new Richest(id).saveWith(stake, incident.seats / 3 + 1);
}
