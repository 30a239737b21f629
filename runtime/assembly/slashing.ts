// The price of signing twice: little for a lone accident, and everything when a third do it.

import { Account } from "./accounts";
import { Amount } from "./amount";
import { lengthOf } from "./bytes";
import { parentSlot } from "./clock";
import { Event, Events } from "./events";
import { set } from "./host";
import { Reader } from "./reader";
import { Richest } from "./richest";
import { Seats } from "./seats";
import { Rules, Staker, VotingKey } from "./stakers";
import { get, getOrZeros, getU32, Keys, setU32 } from "./storage";
import { Writer } from "./writer";

/** As a staker's incident: the penalty is paid in full. */
export const SETTLED: u32 = u32.MAX_VALUE;

const INCIDENT_SIZE: u32 = 32;

/** Offences that follow each other closely. It has no fixed end for a group to straddle. */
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
  return parentSlot() < key.freeAt && new Staker(key.owner).incident == 0;
}

export function punish(key: VotingKey, events: Events): void {
  const slot = parentSlot();
  const lock = new Rules().lock;
  const staker = new Staker(key.owner);
  staker.dropKey();
  staker.incident = countOffender(slot, lock, staker.stake);
  staker.freeAt = max(staker.freeAt, slot + lock);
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
  const owed = penalty(staker.incident, stake);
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
 * An offender cannot be punished again, so the incident stays open while one has a seat. Otherwise a
 * third could each offend alone, keep their seats by stalling the elections, and then act together.
 */
export function prolongIncident(seats: Seats, slot: u64): void {
  const id = getU32(Keys.lastIncident());
  if (id == 0 || !seats.hasOffenderOf(id)) return;
  const incident = Incident.read(id);
  incident.lastSlot = slot;
  incident.save(id);
}

/** Returns the incident that the offender belongs to. */
function countOffender(slot: u64, lock: u64, stake: Amount): u32 {
  let id = getU32(Keys.lastIncident());
  let incident = Incident.read(id);
  if (id == 0 || slot >= incident.lastSlot + lock / 2) {
    setU32(Keys.lastIncident(), ++id);
    const validators = get(Keys.validators());
    incident = Incident.read(id);
    incident.seats = max(1, u32(new Reader(validators).compact(lengthOf(validators))));
  }
  incident.lastSlot = slot;
  incident.offenders++;
  incident.staked.add(stake);
  incident.save(id);
  new Richest(id).saveWith(stake, incident.seats / 3 + 1);
  return id;
}
