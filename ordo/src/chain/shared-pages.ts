/**
 * The pages that any thread has made or read lately, in memory that all share. A page has the place
 * that its number ends in, so new ones push out the oldest. No thread waits for another: a reader copies
 * an entry, and then looks whether its place was written meanwhile. See journal/decisions/ordo/ordo-less-work.md.
 */

import { EMPTY } from "../core/codec/scale.js";
import type { Address } from "../core/trie/node.js";
import { endOfEntry, MOST_FOLLOWING_BYTES, offsetOf, PAGE_BYTES } from "../core/trie/pages.js";
import { pageNumberOf, type Place } from "../core/trie/pages.js";

/** A place's version, which is odd while it is written, and then its lap. */
const STATE_BYTES = 8;
/** Entries are copied into these, one after another. */
const SLAB_BYTES = 2 ** 16;

/** `places` is a power of two. Those that are never written take no memory. */
export const memoryForPages = (places: number) =>
  new SharedArrayBuffer(places * (PAGE_BYTES + STATE_BYTES));

export class SharedPages {
  private readonly places: number;
  private readonly bytes: Buffer;
  private readonly words: Int32Array;
  private readonly states: Int32Array;
  private slab: Buffer = EMPTY;
  private slabWords: Int32Array = new Int32Array(0);
  private usedWords = 0;

  constructor(memory: SharedArrayBuffer) {
    this.places = memory.byteLength / (PAGE_BYTES + STATE_BYTES);
    this.bytes = Buffer.from(memory, 0, this.places * PAGE_BYTES);
    this.words = new Int32Array(memory, 0, this.bytes.length / 4);
    this.states = new Int32Array(memory, this.bytes.length);
  }

  /** For one of at most `PAGE_BYTES`. It gives up if another thread is writing there. */
  add(number: number, page: Buffer): void {
    const { states } = this;
    const index = number & (this.places - 1);
    const version = Atomics.load(states, 2 * index);
    if (version & 1 || states[2 * index + 1] === this.lapOf(number)) return;
    if (Atomics.compareExchange(states, 2 * index, version, version + 1) !== version) return;
    states[2 * index + 1] = this.lapOf(number);
    this.bytes.set(page, index * PAGE_BYTES);
    Atomics.store(states, 2 * index, version + 2);
  }

  /** Returns false if its page is not here. */
  find(address: Address, place: Place): boolean {
    const { states, words } = this;
    const number = pageNumberOf(address);
    const index = number & (this.places - 1);
    const version = Atomics.load(states, 2 * index);
    if (version & 1 || states[2 * index + 1] !== this.lapOf(number)) return false;

    if (this.slabWords.length - this.usedWords < PAGE_BYTES / 4) this.takeSlab();
    const { slabWords, usedWords } = this;
    const start = index * PAGE_BYTES + offsetOf(address);
    const wanted = endOfEntry(this.bytes, start) + MOST_FOLLOWING_BYTES;
    const end = (Math.min(wanted, (index + 1) * PAGE_BYTES) + 3) >> 2;
    let to = usedWords;
    for (let from = start >> 2; from < end; from++) slabWords[to++] = words[from];
    // A processor may put the reads above after a mere load.
    if (Atomics.or(states, 2 * index, 0) !== version) return false;

    this.usedWords = to;
    place.source = this.slab;
    place.at = 4 * usedWords + (start & 3);
    return true;
  }

  /** Never 0, which an empty place has. */
  private lapOf(number: number): number {
    return Math.floor(number / this.places) + 1;
  }

  private takeSlab(): void {
    this.slab = Buffer.allocUnsafeSlow(SLAB_BYTES);
    this.slabWords = new Int32Array(this.slab.buffer);
    this.usedWords = 0;
  }
}
