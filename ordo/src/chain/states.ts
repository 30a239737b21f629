/**
 * The states of valid blocks. Each block has pages of its own, so its state can be dropped with it
 * (F10). Formats 1 and 2 have no pages: they hold each entry under its hash, where it stays.
 */

import type { Hash, Header, Params } from "../core/codec/block.js";
import { u64 } from "../core/codec/scale.js";
import { Recent } from "../core/recent.js";
import type { Steps } from "../steps.js";
import type { Update } from "../core/trie/edit.js";
import { NO_ADDRESS, type Address } from "../core/trie/node.js";
import { Trie, type Entries } from "../core/trie/trie.js";
import type { Database } from "./database.js";
import { PageCache, pageKey, PAGES } from "./page-cache.js";
import { memoryForPages } from "./shared-pages.js";

export { pageKey, PAGES };

const LAST_PAGE = "last-page";
const OLDEST = "oldest-state";
/** A folder that lacks it is an archive, as all were in earlier releases. */
const PRUNES = "prunes";

export const STATES = "state/";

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

/** The same, for a job of another thread. */
export function orDropped(error: unknown): undefined {
  if (!(error instanceof DroppedState)) throw error;
}

/** Of 2 KiB each. A payment adds less than one, so they hold 16 s of full blocks, within these bounds. */
function pagesToCache({ maxTransactions, slotMillis }: Params): number {
  const power = Math.ceil(Math.log2((16_000 * maxTransactions) / slotMillis));
  return 2 ** Math.min(Math.max(power, 14), 16);
}

export class States {
  /** Holds the number of the last page, for all threads. */
  readonly counter = new BigInt64Array(new SharedArrayBuffer(8));
  readonly cachedPages: SharedArrayBuffer;
  private readonly cache: PageCache;
  private readonly newest = new Map<number, Update["pages"]>();
  private readonly tries = new Recent<Trie>(16);
  /** The blocks above F that this process was the first to store. The others wait to be pruned. */
  private readonly droppable = new Map<Hash, { number: number; pages: number[] }>();
  /** No block with a lower number has its state. */
  oldest: number;

  constructor(
    private readonly database: Database,
    private readonly isValid: (block: Hash) => boolean,
    params: Params,
  ) {
    this.cachedPages = memoryForPages(pagesToCache(params));
    this.cache = new PageCache(this.cachedPages, this.counter, (it) => database.get(it));
    this.counter[0] = BigInt(database.read(u64, LAST_PAGE) ?? 0);
    this.oldest = database.read(u64, OLDEST) ?? 0;
  }

  get lastPage(): number {
    return Number(Atomics.load(this.counter, 0));
  }

  /** The pages that other threads cannot find in the database yet, by their first numbers. */
  get unwritten(): ReadonlyMap<number, Update["pages"]> {
    for (const first of this.newest.keys()) {
      if (!this.database.isUnwritten(pageKey(first))) this.newest.delete(first);
    }
    return this.newest;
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

  /** Throws the reason why that part of a state cannot be read. */
  lack(what: string, stored?: Stored): never {
    if (stored) this.requireStored(stored);
    throw this.database.damage(`${what} is missing or altered`);
  }

  entries(stored?: Stored): Entries {
    return this.cache.entries((what) => this.lack(what, stored));
  }

  putPages(pages: Update["pages"]): void {
    const [first] = pages.keys();
    if (first && !this.unwritten.has(first)) this.newest.set(first, pages);
    for (const [number, page] of pages) this.database.put(pageKey(number), page);
    this.cache.add(pages);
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
