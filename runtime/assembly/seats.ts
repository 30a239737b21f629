import { ACCOUNT_ID_SIZE, AccountId, sameAccount } from "./bytes";
import { malloc, Span } from "./host";
import { Reader } from "./reader";
import { Staker, VotingKey } from "./stakers";
import { getU32, Keys } from "./storage";
import { Writer } from "./writer";

/** Spec E4. */
const MAX_SEATS: u32 = 1000;
const MAX_COUNT_SIZE: u32 = 2;

/** The most seats that a set may have. */
export function capacity(): u32 {
  return min(getU32(Keys.validatorCount()), MAX_SEATS);
}

/** The most of this many members that may fail: f of spec F1. */
export function tolerated(members: u32): u32 {
  return (members - 1) / 3;
}

/** A voting key and its owner. Each is read once, since reads are most of an election's fuel. */
@unmanaged
export class Seat {
  /** Whether it is in the set in force, and in the next. */
  isInBoth: bool = false;
  /** Whether the election that is being held gave it. */
  isNew: bool = false;

  constructor(
    public key: VotingKey,
    private cachedOwner: Staker | null = null,
  ) {}

  get owner(): Staker {
    if (!this.cachedOwner) this.cachedOwner = new Staker(this.key.owner);
    return changetype<Staker>(this.cachedOwner);
  }

  /** Starts the lock, for the owner too unless it goes on with another key. */
  release(freeAt: u64, ownerStays: bool): void {
    this.key.freeAt = freeAt;
    this.key.save();
    if (ownerStays) return;
    this.owner.freeAt = freeAt;
    this.owner.seated = false;
    this.owner.save();
  }
}

/** A list of seats, the oldest first. */
@unmanaged
export class Seats {
  count: u32;
  private seats: usize = malloc(MAX_SEATS * sizeof<usize>());

  /** From a stored `Vec<Key>`, which may be absent. A key that `known` has is the same seat in both. */
  static read(stored: Span, known: Seats): Seats {
    const seats = new Seats();
    const list = new Reader(stored);
    for (let left = list.compact(MAX_SEATS); left > 0; left--) {
      const id = list.accountId();
      const seat = known.find(id, seats.count);
      if (seat) seat.isInBoth = true;
      seats.add(seat ? seat : new Seat(new VotingKey(id)));
    }
    return seats;
  }

  at(index: u32): Seat {
    return load<Seat>(this.seats + index * sizeof<usize>());
  }

  add(seat: Seat): void {
    store<Seat>(this.seats + this.count++ * sizeof<usize>(), seat);
  }

  remove(index: u32): void {
    this.count--;
    for (; index < this.count; index++) {
      store<Seat>(this.seats + index * sizeof<usize>(), this.at(index + 1));
    }
  }

  /** An election moves a seat only a little towards the front, so few steps find it. */
  private find(key: AccountId, from: u32): Seat | null {
    for (let step: u32 = 0; step < this.count; step++) {
      const seat = this.at((from + step) % this.count);
      if (sameAccount(seat.key.id, key)) return seat;
    }
    return null;
  }

  has(key: AccountId): bool {
    return this.find(key, 0) != null;
  }

  hasOwner(owner: AccountId): bool {
    for (let index: u32 = 0; index < this.count; index++) {
      if (sameAccount(this.at(index).key.owner, owner)) return true;
    }
    return false;
  }

  encode(): Span {
    const list = new Writer(MAX_COUNT_SIZE + this.count * ACCOUNT_ID_SIZE).compact(this.count);
    for (let index: u32 = 0; index < this.count; index++) {
      list.accountId(this.at(index).key.id);
    }
    return list.written();
  }
}
