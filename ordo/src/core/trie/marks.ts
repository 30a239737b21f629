/** Finds the pages that states use. */

import type { Steps } from "../steps.js";
import { nibblesOf, type Nibbles } from "./nibbles.js";
import { NO_ADDRESS, type Address, type Node } from "./node.js";
import { pageNumberOf } from "./pages.js";
import type { Trie } from "./trie.js";

/** So many bits fit in an integer that V8 does not box. */
const WORD_BITS = 30;

/** `key` leads to the end of the node's partial key. */
type Place = { trie: Trie; node: Node; key: Nibbles };

const topOf = (trie?: Trie) => trie?.top && { trie, node: trie.top, key: nibblesOf(trie.top) };

const addressOfChild = ({ node }: Place, nibble: number) =>
  node.has(nibble) ? node.addressOf(node.indexOf(nibble)) : NO_ADDRESS;

function childOf({ trie, node, key }: Place, nibble: number): Place {
  const child = trie.child(node, nibble);
  return { trie, node: child, key: key + nibble.toString(16) + nibblesOf(child) };
}

/** Goes down towards that key, until it is as deep. */
function towards(key: Nibbles, place?: Place): Place | undefined {
  while (place && place.key.length < key.length) {
    const nibble = parseInt(key[place.key.length], 16);
    place = place.node.has(nibble) ? childOf(place, nibble) : undefined;
  }
  return place;
}

export class Marks {
  /** All pages after the last count as used. */
  constructor(
    private readonly lastPage: number,
    readonly words = new Map<number, number>(),
  ) {}

  isUsed(page: number): boolean {
    const word = this.words.get(Math.floor(page / WORD_BITS)) ?? 0;
    return page > this.lastPage || (word & (1 << (page % WORD_BITS))) !== 0;
  }

  /** It skips what the state shares with one that is `marked` already. */
  *marking(state: Trie, marked?: Trie): Steps<void> {
    const top = topOf(state);
    if (top) yield* this.markingBelow(top, topOf(marked));
  }

  /** An entry with no address has nothing in pages below it. */
  private *markingBelow(place: Place, marked?: Place): Steps<void> {
    const { node, key } = place;
    this.mark(node.address);
    if (node.isHashed) this.mark(node.valueAddress);
    if (!node.bitmap) return;
    const twin = towards(key, marked);
    if (twin?.node.address === node.address) return;
    for (let nibble = 0; nibble < 16; nibble++) {
      const address = addressOfChild(place, nibble);
      if (!address || address === (twin && addressOfChild(twin, nibble))) continue;
      yield* this.markingBelow(childOf(place, nibble), twin);
    }
    yield;
  }

  private mark(address: Address): void {
    const page = pageNumberOf(address);
    if (this.isUsed(page)) return;
    const word = Math.floor(page / WORD_BITS);
    this.words.set(word, (this.words.get(word) ?? 0) | (1 << (page % WORD_BITS)));
  }
}
