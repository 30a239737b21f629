// The candidates that have answered this roll call, greatest stake first. Answers are free, so the
// queue is only as long as an election can use, and an answer that cannot enter it is refused.

import { Amount } from "./amount";
import { ACCOUNT_ID_SIZE, AccountId, copy, sameAccount, span } from "./bytes";
import { clear, malloc, set } from "./host";
import { Reader } from "./reader";
import { get, Keys } from "./storage";
import { Writer } from "./writer";

/** Of one kind, in one election. */
export const MOST_CHANGES: u32 = 32;

/** A place is `stake: u128, Account`. */
const PLACE_SIZE: u32 = 48;

/** A view of `Staking.Queue`. Each change is stored at once. */
@unmanaged
export class Queue {
  count: u32;
  private places: usize;

  constructor() {
    const stored = new Reader(get(Keys.queue()));
    const count = u32(stored.compact(MOST_CHANGES));
    this.count = count;
    this.places = malloc((MOST_CHANGES + 1) * PLACE_SIZE);
    copy(this.places, stored.take(count * PLACE_SIZE), count * PLACE_SIZE);
  }

  accountAt(index: u32): AccountId {
    return this.placeAt(index) + offsetof<Amount>();
  }

  hasRoomFor(stake: Amount): bool {
    return this.count < MOST_CHANGES || stake.exceeds(this.stakeAt(this.count - 1));
  }

  /** Goes behind every stake that is as great, and may push the last out. */
  join(id: AccountId, stake: Amount): void {
    this.removeAt(this.indexOf(id));
    let index = this.count;
    for (; index > 0 && stake.exceeds(this.stakeAt(index - 1)); index--) {
      copy(this.placeAt(index), this.placeAt(index - 1), PLACE_SIZE);
    }
    copy(this.placeAt(index), changetype<usize>(stake), offsetof<Amount>());
    copy(this.accountAt(index), id, ACCOUNT_ID_SIZE);
    this.count = min(this.count + 1, MOST_CHANGES);
    this.save();
  }

  /**
   * Returns false if it has to stay. A full queue may have turned others away, and those who filled
   * it could otherwise withdraw, and so keep everyone out at no cost.
   */
  leave(id: AccountId): bool {
    const index = this.indexOf(id);
    if (index == this.count) return true;
    if (this.count == MOST_CHANGES) return false;
    this.removeAt(index);
    this.save();
    return true;
  }

  private placeAt(index: u32): usize {
    return this.places + index * PLACE_SIZE;
  }

  private stakeAt(index: u32): Amount {
    return Amount.at(this.placeAt(index));
  }

  /** `count` if it has no place. */
  private indexOf(id: AccountId): u32 {
    let index: u32 = 0;
    while (index < this.count && !sameAccount(this.accountAt(index), id)) index++;
    return index;
  }

  private removeAt(index: u32): void {
    if (index == this.count) return;
    this.count--;
    copy(this.placeAt(index), this.placeAt(index + 1), (this.count - index) * PLACE_SIZE);
  }

  private save(): void {
    const places = span(this.places, this.count * PLACE_SIZE);
    const value = new Writer(1 + this.count * PLACE_SIZE).compact(this.count).raw(places);
    if (this.count > 0) set(Keys.queue(), value.written());
    else clear(Keys.queue());
  }
}
