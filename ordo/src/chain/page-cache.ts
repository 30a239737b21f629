/** Reading the entries of stored states. Any thread can, since none ever changes. */

import { toHex } from "../core/codec/scale.js";
import { Recent } from "../core/recent.js";
import { digest, fromBinary, type Binary } from "../core/trie/node.js";
import { findIn, isIntact, PAGE_BYTES, pageNumberOf } from "../core/trie/pages.js";
import type { Entries } from "../core/trie/trie.js";
import { SharedPages } from "./shared-pages.js";

const CACHE_BYTES = 2 ** 24;

export const PAGES = "page/";
export const pageKey = (number: number) => PAGES + number.toString(16).padStart(10, "0");

/** A view would keep all the pages of its block. */
function apart(page: Buffer): Buffer {
  const copy = Buffer.allocUnsafeSlow(page.length);
  copy.set(page);
  return copy;
}

export class PageCache {
  private readonly shared: SharedPages;
  /** Oversized pages by their numbers, and entries by their hashes. */
  private readonly others = new Recent<Buffer, number | Binary>(
    CACHE_BYTES,
    (it) => 250 + it.length,
  );

  /** All threads take the numbers of new pages from `lastPage`. */
  constructor(
    memory: SharedArrayBuffer,
    private readonly lastPage: BigInt64Array,
    private readonly get: (key: Binary) => Buffer | undefined,
  ) {
    this.shared = new SharedPages(memory);
  }

  add(pages: Map<number, Buffer>): void {
    for (const [number, page] of pages) this.keep(number, page);
  }

  entries(lacking: (what: string) => never): Entries {
    const readEntry = (hash: Binary): Buffer => {
      const entry = this.get(hash);
      if (entry && digest(entry) === hash) return entry;
      return lacking(`the trie entry ${toHex(fromBinary(hash))}`);
    };
    const readPage = (number: number) => {
      const page = this.get(pageKey(number));
      return page && isIntact(page, number) ? this.keep(number, page) : lacking(pageKey(number));
    };
    return {
      find: (address, place) => {
        if (this.shared.find(address, place)) return;
        const number = pageNumberOf(address);
        findIn(this.others.obtain(number, () => undefined) ?? readPage(number), address, place);
      },
      newPage: () => Number(Atomics.add(this.lastPage, 0, 1n)) + 1,
      byHash: (hash) => this.others.obtain(hash, () => readEntry(hash)),
    };
  }

  private keep(number: number, page: Buffer): Buffer {
    if (page.length > PAGE_BYTES) this.others.obtain(number, () => apart(page));
    else this.shared.add(number, page);
    return page;
  }
}
