/** Reading the entries of stored states. Each thread does so by itself, since none ever changes. */

import { EMPTY, toHex } from "../core/codec/scale.js";
import { Recent } from "../core/recent.js";
import { digest, fromBinary, type Binary } from "../core/trie/node.js";
import { isIntact, PAGE_BYTES } from "../core/trie/pages.js";
import type { Entries } from "../core/trie/trie.js";

const CACHE_BYTES = 2 ** 24;

export const PAGES = "page/";
export const pageKey = (number: number) => PAGES + number.toString(16).padStart(10, "0");

type Load = (number: number) => Buffer;

export class PageCache {
  /** A page has the place that its number ends in, so new ones push out the oldest. */
  private readonly numbers: Float64Array;
  private readonly pages: Buffer[];
  /** Oversized pages by their numbers, and entries by their hashes. */
  private readonly others = new Recent<Buffer, number | Binary>(
    CACHE_BYTES,
    (it) => 250 + it.length,
  );

  /** `places` is a power of two. All threads take the numbers of new pages from `lastPage`. */
  constructor(
    places: number,
    private readonly lastPage: BigInt64Array,
    private readonly get: (key: Binary) => Buffer | undefined,
  ) {
    this.numbers = new Float64Array(places);
    this.pages = Array<Buffer>(places).fill(EMPTY);
  }

  add(pages: Map<number, Buffer>): void {
    for (const [number, page] of pages) this.obtain(number, () => page);
  }

  entries(lacking: (what: string) => never): Entries {
    const readEntry = (hash: Binary): Buffer => {
      const entry = this.get(hash);
      if (entry && digest(entry) === hash) return entry;
      return lacking(`the trie entry ${toHex(fromBinary(hash))}`);
    };
    const readPage: Load = (number) => {
      const page = this.get(pageKey(number));
      return page && isIntact(page, number) ? page : lacking(pageKey(number));
    };
    return {
      page: (number) => this.obtain(number, readPage),
      newPage: () => Number(Atomics.add(this.lastPage, 0, 1n)) + 1,
      byHash: (hash) => this.others.obtain(hash, () => readEntry(hash)),
    };
  }

  private obtain(number: number, load: Load): Buffer {
    const place = number & (this.pages.length - 1);
    if (this.numbers[place] === number) return this.pages[place];
    const page = this.others.obtain(number, () => undefined) ?? load(number);
    if (page.length > PAGE_BYTES) return this.others.obtain(number, () => page);
    this.numbers[place] = number;
    return (this.pages[place] = page);
  }
}
