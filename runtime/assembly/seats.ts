import { ACCOUNT_ID_SIZE } from "./bytes";
import { malloc, Span } from "./host";
import { Reader } from "./reader";
import { VotingKey } from "./stakers";
import { Writer } from "./writer";

/** Spec E4. */
export const MAX_SEATS: u32 = 1000;
/** Room for a whole set of keys that have left, with the one that replaces it. */
const CAPACITY: u32 = 2 * MAX_SEATS;
const MAX_COUNT_SIZE: u32 = 2;

/** A list of voting keys, with what the state holds about each. */
@unmanaged
export class Seats {
  count: u32;
  private keys: usize = malloc(CAPACITY * sizeof<usize>());

  /** From a stored `Vec<Key>`, which may be absent. */
  constructor(stored: Span) {
    const list = new Reader(stored);
    for (let left = list.compact(CAPACITY); left > 0; left--) {
      this.add(new VotingKey(list.accountId()));
    }
  }

  at(index: u32): VotingKey {
    return load<VotingKey>(this.keys + index * sizeof<usize>());
  }

  add(key: VotingKey): void {
    this.replace(this.count++, key);
  }

  replace(index: u32, key: VotingKey): void {
    store<VotingKey>(this.keys + index * sizeof<usize>(), key);
  }

  /** The last key takes its place, so that few indices change. */
  remove(index: u32): void {
    this.replace(index, this.at(--this.count));
  }

  /** The most members that may fail: f of spec F1. */
  spare(): u32 {
    return (this.count - 1) / 3;
  }

  hasQuorumPresent(number: u32, period: u32): bool {
    let absent: u32 = 0;
    for (let index: u32 = 0; index < this.count; index++) {
      absent += u32(!this.at(index).isConfirmed(number, period));
    }
    return this.count > 0 && absent <= this.spare();
  }

  encode(): Span {
    const list = new Writer(MAX_COUNT_SIZE + this.count * ACCOUNT_ID_SIZE).compact(this.count);
    for (let index: u32 = 0; index < this.count; index++) {
      list.accountId(this.at(index).id);
    }
    return list.written();
  }
}
