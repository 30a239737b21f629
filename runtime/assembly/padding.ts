// A block is bounded by the fuel that its calls use, and not by what they pay for. So a call that would
// make much work for little fuel uses more. It reads a key that nothing writes, which takes almost no time.

import { get, Keys } from "./storage";

/** For a batch's report of an item. With the next, a byte of events takes 1,000, so `end` can hold them all. */
export function padItem(): void {
  pad(1);
}

/** For an event that comes with no write. */
export function padEvent(): void {
  pad(4);
}

/** For looking up an account of the sender's choice, so that a block does no more of that than one of transfers. */
export function padLookup(): void {
  pad(10);
}

function pad(reads: u32): void {
  const key = Keys.digest();
  for (let left = reads; left > 0; left--) {
    get(key);
  }
}
