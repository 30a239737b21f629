// An election makes a few changes to the set in force. Each kind of change has an allowance of its
// own, so none can starve another, and all of them together have a bound on their fuel.

import { sameAccount } from "./bytes";
import { Event, Events } from "./events";
import { clear, set } from "./host";
import { MOST_CHANGES, Queue } from "./queue";
import { RollCall } from "./roll";
import { capacity, Seat, Seats, tolerated } from "./seats";
import { SERVING, Staker, VotingKey } from "./stakers";
import { ABSENT, get, Keys } from "./storage";

@unmanaged
export class Election {
  private allowance: u32;
  /** How many of the seats are doubtful. */
  private doubtful: u32;
  private placesTaken: u32;

  constructor(
    private seats: Seats,
    private roll: RollCall,
    private queue: Queue,
  ) {
    this.allowance = min((seats.count + 7) / 8, MOST_CHANGES);
    for (let index: u32 = 0; index < seats.count; index++) {
      this.doubtful += u32(roll.isDoubtful(seats.at(index).key));
    }
  }

  hold(events: Events): void {
    // After a stall every key looks silent, and the first quorum to answer would evict the rest.
    if (get(Keys.stalled()) == ABSENT) this.evict(events);
    else clear(Keys.stalled());
    this.retire();
    this.admit();
    this.rotate();
    this.recordNewSeats();
    set(Keys.elected(), this.seats.encode());
  }

  /**
   * Only for a candidate. A smaller set bears fewer faulty members, and a silent key may be an honest
   * one that they have cut off.
   */
  private evict(events: Events): void {
    let evicted: u32 = 0;
    for (let index: u32 = 0; index < this.seats.count && evicted < this.allowance;) {
      if (this.roll.isSilent(this.seats.at(index).key)) {
        const candidate = this.nextCandidate();
        if (!candidate) break;
        this.remove(index);
        this.seatNewcomer(candidate);
        evicted++;
      } else index++;
    }
    if (evicted > 0) events.emit(Event.Evicted).u32(evicted);
  }

  private retire(): void {
    for (let index: u32 = 0, left = this.allowance; index < this.seats.count && left > 0;) {
      const seat = this.seats.at(index);
      if (!seat.owner.hasKey() && this.canSpare(seat.key)) {
        this.remove(index);
        left--;
      } else index++;
    }
  }

  private canSpare(key: VotingKey): bool {
    if (!this.roll.isPresent(key)) return true;
    const others = this.seats.count - 1;
    return others > 0 && this.doubtful - u32(this.roll.isDoubtful(key)) <= tolerated(others);
  }

  /** So few that the set keeps its quorum if every key that is new, or in doubt, falls silent. */
  private admit(): void {
    const spare = i32(max(1, tolerated(this.seats.count))) - i32(this.doubtful);
    const most = capacity();
    for (let left = min(i32(this.allowance), spare); left > 0; left--) {
      const candidate = this.nextCandidate();
      if (!candidate) return;
      if (this.seats.count >= most) {
        const poorest = this.poorest();
        if (!candidate.stake.exceeds(this.seats.at(poorest).owner.stake)) return;
        this.remove(poorest);
      }
      this.seatNewcomer(candidate);
    }
  }

  private nextCandidate(): Staker | null {
    while (this.placesTaken < this.queue.count) {
      const candidate = new Staker(this.queue.accountAt(this.placesTaken++));
      // An offender keeps its place in the queue, but not its key.
      if (this.roll.isPresent(new VotingKey(candidate.key))) return candidate;
    }
    return null;
  }

  private seatNewcomer(candidate: Staker): void {
    const key = new VotingKey(candidate.key);
    key.since = this.roll.election;
    this.seat(key, candidate);
    this.doubtful++;
  }

  private poorest(): u32 {
    let poorest: u32 = 0;
    for (let index: u32 = 1; index < this.seats.count; index++) {
      const stake = this.seats.at(index).owner.stake;
      if (!stake.exceeds(this.seats.at(poorest).owner.stake)) poorest = index;
    }
    return poorest;
  }

  /** A new key adds no doubt: its owner could as well have let the old one fall silent. */
  private rotate(): void {
    for (let index: u32 = 0, left = this.allowance; index < this.seats.count && left > 0;) {
      const old = this.seats.at(index);
      const successor = this.successorOf(old);
      if (successor) {
        successor.since = old.key.since;
        this.remove(index);
        this.seat(successor, old.owner);
        left--;
      } else index++;
    }
  }

  private successorOf(seat: Seat): VotingKey | null {
    if (!seat.owner.hasKey() || sameAccount(seat.owner.key, seat.key.id)) return null;
    const key = new VotingKey(seat.owner.key);
    return this.roll.isPresent(key) ? key : null;
  }

  private remove(index: u32): void {
    this.doubtful -= u32(this.roll.isDoubtful(this.seats.at(index).key));
    this.seats.remove(index);
  }

  private seat(key: VotingKey, owner: Staker): void {
    const seat = new Seat(key, owner);
    seat.isNew = true;
    this.seats.add(seat);
  }

  /** Last, since a newcomer can still be outbid, and only a key of a stored list is ever released. */
  private recordNewSeats(): void {
    for (let index: u32 = 0; index < this.seats.count; index++) {
      const seat = this.seats.at(index);
      if (!seat.isNew) continue;
      seat.key.freeAt = SERVING;
      seat.key.save();
      seat.owner.freeAt = SERVING;
      seat.owner.seated = true;
      seat.owner.save();
    }
  }
}
