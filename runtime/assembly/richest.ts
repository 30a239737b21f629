// The greatest stakes among an incident's offenders, greatest first. A penalty needs no others, since
// a third of the seats already costs everything.

import { Amount } from "./amount";
import { span } from "./bytes";
import { set } from "./host";
import { Reader } from "./reader";
import { get, Keys } from "./storage";
import { Writer } from "./writer";

const STAKE_SIZE: u32 = 16;
const MAX_COUNT_SIZE: u32 = 4;

/** A view of `Staking.Richest`, as it was read. */
@unmanaged
export class Richest {
  count: u32;
  private stakes: usize;

  constructor(private incident: u32) {
    const stored = new Reader(get(Keys.richest(incident)));
    const count = u32(stored.compact(u32.MAX_VALUE));
    this.count = count;
    this.stakes = stored.take(count * STAKE_SIZE);
  }

  at(index: u32): Amount {
    return Amount.at(this.stakes + index * STAKE_SIZE);
  }

  /** Stores the list with this stake in its place, which may push the last out. */
  saveWith(stake: Amount, most: u32): void {
    let place: u32 = 0;
    while (place < this.count && !stake.exceeds(this.at(place))) place++;
    if (place == most) return;

    const count = min(this.count + 1, most);
    const value = new Writer(MAX_COUNT_SIZE + count * STAKE_SIZE).compact(count);
    value.raw(span(this.stakes, place * STAKE_SIZE)).amount(stake);
    value.raw(span(this.stakes + place * STAKE_SIZE, (count - place - 1) * STAKE_SIZE));
    set(Keys.richest(this.incident), value.written());
  }
}
