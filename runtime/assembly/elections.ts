// Each epoch's last block hands over to the set that was elected an epoch ago, and elects the next.
// Only the set in force can finalize its successor, so a set with no quorum would stop finality for
// good. Every rule here is there to keep that from happening.

import {
  ACCOUNT_ID_SIZE,
  addressOf,
  lengthOf,
  sameAccount,
  sameBytes,
  span,
  startsWith,
} from "./bytes";
import { Event, Events } from "./events";
import { clear, malloc, set, Span } from "./host";
import { MAX_SEATS, Seats } from "./seats";
import { Rules, SERVING, Staker, VotingKey } from "./stakers";
import { ABSENT, get, getU32, Keys, nextKey } from "./storage";

/** Bounds the election's fuel, however many wait and however deep their keys lie. */
const MAX_CANDIDATES_READ: u32 = 128;

/** Returns the encoded set that this block announces, or `ABSENT`. */
export function elect(number: u32, slot: u64, rules: Rules, events: Events): Span {
  const serving = get(Keys.validators());
  if (isHeldByStall(new Seats(serving), number, rules.period)) return ABSENT;

  const stored = get(Keys.elected());
  const election = new Election(
    new Seats(stored == ABSENT ? serving : stored),
    number,
    rules,
    events,
  );
  election.ejectOffenders();
  const isReady = election.seats.hasQuorumPresent(number, rules.period);
  const incoming = isReady ? election.seats.encode() : serving;
  if (isReady) election.startLocks(slot);
  election.evictSilent();
  if (isReady) election.changeSeats();
  election.save();

  if (sameBytes(incoming, serving)) return ABSENT;
  set(Keys.validators(), incoming);
  events.emit(Event.NewValidators).u32((lengthOf(incoming) - 1) / ACCOUNT_ID_SIZE);
  return incoming;
}

/**
 * Reports name finalized blocks, so in a stall every key looks silent. Elections wait for one more
 * epoch after it, or the first quorum to report could evict all the others.
 */
function isHeldByStall(serving: Seats, number: u32, period: u32): bool {
  if (!serving.hasQuorumPresent(number, period)) {
    set(Keys.stalled(), span(0, 0));
    return true;
  }
  if (get(Keys.stalled()) == ABSENT) return false;
  clear(Keys.stalled());
  return true;
}

@unmanaged
class Election {
  /** Keys that have lost their seats, and whose last term is not over. */
  private leaving: Seats = new Seats(get(Keys.leaving()));
  /** The owner of each seat, read once. */
  private owners: usize = malloc(MAX_SEATS * sizeof<usize>());
  private changesLeft: u32;

  constructor(
    public seats: Seats,
    private number: u32,
    private rules: Rules,
    private events: Events,
  ) {
    for (let index: u32 = 0; index < seats.count; index++) {
      this.setOwner(index, new Staker(seats.at(index).owner));
    }
  }

  ejectOffenders(): void {
    for (let index = this.seats.count; index-- > 0;) {
      if (this.ownerOf(index).incident != 0) this.vacate(index);
    }
  }

  startLocks(slot: u64): void {
    for (let index: u32 = 0; index < this.leaving.count; index++) {
      const key = this.leaving.at(index);
      key.freeAt = slot + this.rules.lock;
      key.save();
      const owner = new Staker(key.owner);
      if (!owner.seated) {
        owner.freeAt = key.freeAt;
        owner.save();
      }
    }
    this.leaving.count = 0;
  }

  evictSilent(): void {
    const before = this.seats.count;
    for (let index = before; index-- > 0;) {
      if (this.seats.at(index).isSilent(this.number, this.rules.period)) this.vacate(index);
    }
    if (this.seats.count < before) this.events.emit(Event.Evicted).u32(before - this.seats.count);
  }

  changeSeats(): void {
    this.changesLeft = this.safeChanges();
    for (let index = this.seats.count; index-- > 0 && this.changesLeft > 0;) {
      this.followOwnersWish(index);
    }
    this.seatCandidates();
  }

  save(): void {
    set(Keys.elected(), this.seats.encode());
    set(Keys.leaving(), this.leaving.encode());
  }

  /** So few that the set keeps its quorum if every key that is new, or in doubt, falls silent. */
  private safeChanges(): u32 {
    let doubtful: u32 = 0;
    for (let index: u32 = 0; index < this.seats.count; index++) {
      const key = this.seats.at(index);
      doubtful += u32(
        !key.isPresent(this.number, this.rules.period) || !key.isProven(this.rules.period),
      );
    }
    const spare = max(1, this.seats.spare());
    return doubtful >= spare ? 0 : min(spare - doubtful, (this.seats.count + 7) / 8);
  }

  /** An owner may have stepped down, or registered another key. */
  private followOwnersWish(index: u32): void {
    const owner = this.ownerOf(index);
    if (!owner.hasKey()) {
      this.changesLeft -= u32(this.vacate(index));
    } else if (!sameAccount(owner.key, this.seats.at(index).id)) {
      const successor = new VotingKey(owner.key);
      if (!this.isRunning(successor)) return;
      this.leaving.add(this.seats.at(index));
      this.seat(index, successor, owner);
    }
  }

  /** The trie keeps the queue in order, greatest stake first. */
  private seatCandidates(): void {
    const prefix = Keys.rankings().written();
    const limit = min(getU32(Keys.validatorCount()), MAX_SEATS);
    let place = prefix;
    for (let read: u32 = 0; read < MAX_CANDIDATES_READ && this.changesLeft > 0; read++) {
      place = nextKey(place);
      if (!startsWith(place, prefix)) return;
      const candidate = new Staker(addressOf(place) + lengthOf(place) - ACCOUNT_ID_SIZE);
      const key = new VotingKey(candidate.key);
      if (this.isRunning(key) && !this.findSeat(key, candidate, limit)) return;
      candidate.leaveQueue();
    }
  }

  private findSeat(key: VotingKey, candidate: Staker, limit: u32): bool {
    let index = this.seats.count;
    if (index < limit) {
      this.seats.add(key);
    } else {
      index = this.poorest();
      if (!candidate.stake.exceeds(this.ownerOf(index).stake)) return false;
      this.dismiss(index);
    }
    this.seat(index, key, candidate);
    return true;
  }

  private poorest(): u32 {
    let poorest: u32 = 0;
    for (let index: u32 = 1; index < this.seats.count; index++) {
      if (!this.ownerOf(index).stake.exceeds(this.ownerOf(poorest).stake)) poorest = index;
    }
    return poorest;
  }

  private isRunning(key: VotingKey): bool {
    return key.seen != 0 && key.isPresent(this.number, this.rules.period);
  }

  private seat(index: u32, key: VotingKey, owner: Staker): void {
    key.since = this.number;
    key.freeAt = SERVING;
    key.save();
    owner.seated = true;
    owner.freeAt = SERVING;
    owner.save();
    this.seats.replace(index, key);
    this.setOwner(index, owner);
    this.changesLeft--;
  }

  /** The last seat is never given up. */
  private vacate(index: u32): bool {
    if (this.seats.count == 1) return false;
    this.dismiss(index);
    this.seats.remove(index);
    this.setOwner(index, this.ownerOf(this.seats.count));
    return true;
  }

  private dismiss(index: u32): void {
    const owner = this.ownerOf(index);
    owner.seated = false;
    owner.save();
    this.leaving.add(this.seats.at(index));
  }

  private ownerOf(index: u32): Staker {
    return load<Staker>(this.owners + index * sizeof<usize>());
  }

  private setOwner(index: u32, owner: Staker): void {
    store<Staker>(this.owners + index * sizeof<usize>(), owner);
  }
}
