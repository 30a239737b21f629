/**
 * The states of valid blocks. Each block has pages of its own, so its state can be dropped with it
 * (F10). Formats 1 and 2 have no pages: they hold each entry under its hash, where it stays.
 */

import type { Hash, Header } from "../core/codec/block.js";
import { EMPTY, toHex, u64 } from "../core/codec/scale.js";
import { Recent } from "../core/recent.js";
import type { Steps } from "../steps.js";
import type { Update } from "../core/trie/edit.js";
import { digest, fromBinary, NO_ADDRESS, type Address, type Binary } from "../core/trie/node.js";
import { isIntact, PAGE_BYTES } from "../core/trie/pages.js";
import { Trie, type Entries } from "../core/trie/trie.js";
import type { Database } from "./database.js";

/** A page has the place that its number ends in, so new ones push out the oldest. */
const CACHED_PAGES = 2 ** 14;
const CACHE_BYTES = 2 ** 24;
const WALKED_BYTES = 2 ** 20;
const LAST_PAGE = "last-page";
const OLDEST = "oldest-state";
/** A folder that lacks it is an archive, as all were in earlier releases. */
const PRUNES = "prunes";

export const [PAGES, STATES] = ["page/", "state/"];
export const pageKey = (number: number) => PAGES + number.toString(16).padStart(10, "0");

export type Stored = Pick<Header, "hash" | "number" | "stateRoot"> & { address: Address };

/** A state was dropped while it was being read (F10). That is no fault of the disk. */
class DroppedState extends Error {}
/** Or it is too old (N11). */
export class PrunedState extends DroppedState {}

/** Gives nothing if a state that the steps read is dropped meanwhile. */
export function* unlessDropped<T>(steps: Steps<T>): Steps<T | undefined> {
  try {
    return yield* steps;
  } catch (error) {
    if (!(error instanceof DroppedState)) throw error;
  }
}

export class States {
  private readonly numbers = new Float64Array(CACHED_PAGES);
  private readonly pages = Array<Buffer>(CACHED_PAGES).fill(EMPTY);
  /** Oversized pages by their numbers, and entries by their hashes. */
  private readonly cache = new Recent<Buffer, number | Binary>(
    CACHE_BYTES,
    (it) => 250 + it.length,
  );
  private readonly tries = new Recent<Trie>(16);
  /** The blocks above F that this process was the first to store. The others wait to be pruned. */
  private readonly droppable = new Map<Hash, { number: number; pages: number[] }>();
  lastPage: number;
  /** No block with a lower number has its state. */
  oldest: number;

  constructor(
    private readonly database: Database,
    private readonly isValid: (block: Hash) => boolean,
  ) {
    this.lastPage = database.read(u64, LAST_PAGE) ?? 0;
    this.oldest = database.read(u64, OLDEST) ?? 0;
  }

  get isArchive(): boolean {
    return !this.database.read(u64, PRUNES);
  }

  set isArchive(isArchive: boolean) {
    this.database.write(u64, PRUNES, Number(!isArchive));
  }

  letGoBelow(number: number): void {
    this.oldest = Math.max(this.oldest, number);
    this.database.write(u64, OLDEST, this.oldest);
  }

  /** Damage can hide a key, and new pages must never replace old ones. */
  async check(): Promise<void> {
    const [later] = await this.database.keys(PAGES, pageKey(this.lastPage), 1);
    if (later) throw this.database.damage(`${LAST_PAGE} is missing or old`);
  }

  of(header: Header): Trie {
    this.requireRecent(header.number);
    return this.tries.obtain(header.hash, () => {
      const stored = this.find(header);
      return new Trie(stored.stateRoot, stored.address, this.entries(stored));
    });
  }

  /** For reading it once, whole, which would wash out the cache. */
  forWalk(stored: Stored): Trie {
    const pages = new Recent<Buffer, number>(WALKED_BYTES, ({ length }) => length);
    const entries = this.entries(stored, (number, load) =>
      pages.obtain(number, () => load(number)),
    );
    return new Trie(stored.stateRoot, stored.address, entries);
  }

  find({ hash, number, stateRoot }: Omit<Stored, "address">): Stored {
    return {
      hash,
      number,
      stateRoot,
      address: this.database.read(u64, STATES + hash) ?? NO_ADDRESS,
    };
  }

  private requireRecent(number: number): void {
    if (number < this.oldest) throw new PrunedState(`its oldest state is of block ${this.oldest}`);
  }

  /** One that was dropped may have been stored again since, in other pages. */
  private requireStored(stored: Stored): void {
    this.requireRecent(stored.number);
    if (this.isValid(stored.hash) && this.find(stored).address === stored.address) return;
    throw new DroppedState(`${stored.hash} was dropped`);
  }

  entries(stored?: Stored, cached = this.page.bind(this)): Entries {
    const { cache, database } = this;
    const lacking = (what: string): never => {
      if (stored) this.requireStored(stored);
      throw database.damage(`${what} is missing or altered`);
    };
    function readEntry(hash: Binary): Buffer {
      const entry = database.get(hash);
      if (entry && digest(entry) === hash) return entry;
      return lacking(`the trie entry ${toHex(fromBinary(hash))}`);
    }
    function readPage(number: number): Buffer {
      const page = database.get(pageKey(number));
      return page && isIntact(page, number) ? page : lacking(pageKey(number));
    }
    return {
      page: (number) => cached(number, readPage),
      newPage: () => ++this.lastPage,
      byHash: (hash) => cache.obtain(hash, () => readEntry(hash)),
    };
  }

  private page(number: number, load: (number: number) => Buffer): Buffer {
    const place = number & (CACHED_PAGES - 1);
    if (this.numbers[place] === number) return this.pages[place];
    const page = this.cache.obtain(number, () => undefined) ?? load(number);
    if (page.length > PAGE_BYTES) return this.cache.obtain(number, () => page);
    this.numbers[place] = number;
    return (this.pages[place] = page);
  }

  putPages(pages: Update["pages"]): void {
    for (const [number, page] of pages) {
      this.database.put(pageKey(number), page);
      this.page(number, () => page);
    }
    this.database.write(u64, LAST_PAGE, this.lastPage);
  }

  /** If the block was stored before, its children may still use the pages of that time. */
  put({ hash, number }: Header, update: Pick<Update, "address" | "pages">, isFirst: boolean): void {
    this.putPages(update.pages);
    this.database.write(u64, STATES + hash, update.address);
    this.tries.delete(hash);
    const earlier = isFirst && number > 0 ? [] : this.droppable.get(hash)?.pages;
    if (earlier) this.droppable.set(hash, { number, pages: [...earlier, ...update.pages.keys()] });
  }

  canDrop(block: Hash): boolean {
    return this.droppable.has(block);
  }

  /** Its descendants must go too. */
  drop(block: Hash): void {
    for (const number of this.droppable.get(block)!.pages) this.database.delete(pageKey(number));
    this.database.delete(STATES + block);
    this.droppable.delete(block);
    this.tries.delete(block);
  }

  keepUpTo(finalizedNumber: number): void {
    for (const [block, { number }] of this.droppable) {
      if (number <= finalizedNumber) this.droppable.delete(block);
    }
  }
}
