/**
 * Lets old states go (N11), by deleting the pages that no other state uses. Nothing is moved or
 * counted, so a pass may be cut off anywhere. See journal/bugs/fixed/ordo-disk-grows-for-ever.md.
 */

import type { Hash } from "../core/codec/block.js";
import { Slots } from "../core/consensus/slots.js";
import { report } from "../report.js";
import { inSlices, type Share, type Steps } from "../steps.js";
import { Marks } from "../core/trie/marks.js";
import { pageNumberOf } from "../core/trie/pages.js";
import { Thread } from "../threads/thread.js";
import { memoryForPages } from "./shared-pages.js";
import { orDropped, pageKey, PAGES, STATES, type Stored } from "./states.js";
import type { ChainStore } from "./store.js";

/** N11 asks for 256. But a nonce's fate is found by the states, and clients are promised this many. */
const KEPT_UNITS = 4800;
const KEYS_AT_ONCE = 1000;
/** A stop must wait for so many pages. */
const COMPACTED_AT_ONCE = 2 ** 15;

/** The marking thread reads each page about once, so it leaves the other threads' cache alone. */
const MARKING_PAGES = 2 ** 12;
const MARKING = { substitutes: [], givesReceipts: false, isHumble: true };
/** A stop must wait for so many slices of it. */
const SLICES_AT_ONCE = 8;

type Held = Stored & { parentHash: Hash };

export class Pruning {
  private isStopped = false;
  /** Settles when none is under way. */
  pass?: Promise<void>;

  constructor(
    private readonly store: ChainStore,
    private readonly share?: Share,
    private readonly keptBlocks = new Slots(store.params).inSlots(KEPT_UNITS),
  ) {}

  /** A pass reads all that is kept, so it waits until as much again can go. */
  beginIfDue(): void {
    const { finalized, states } = this.store;
    if (states.isArchive || finalized.number < states.oldest + 2 * this.keptBlocks) return;
    if (!this.isStopped) this.pass ??= this.prune().then(() => (this.pass = undefined));
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await this.pass;
  }

  async prune(): Promise<void> {
    const { finalized, states } = this.store;
    states.letGoBelow(finalized.number - this.keptBlocks);
    const held = await this.listStates();
    const oldestHash = this.store.finalizedHash(states.oldest);
    const oldest = held.find(({ hash }) => hash === oldestHash);
    if (!oldest) return;

    // A state that is not in the list adds only later pages to those of one that is.
    const lastPage = pageNumberOf(oldest.address);
    const thread = new Thread(this.store, {
      ...MARKING,
      cachedPages: memoryForPages(MARKING_PAGES),
    });
    const marks = await this.mark(thread, lastPage, oldest, held).finally(() => thread.stop());
    if (this.isStopped) return;
    await this.sweep(marks, pageKey(lastPage));
    if (!this.isStopped) report(`let go of the states before block ${states.oldest}`);
  }

  /**
   * All that stay and are stored by now, final or not, with parents first. Keys come in the order of
   * hashes, so a later state could be listed without its parent, and would then cost a long walk.
   */
  private async listStates(): Promise<Held[]> {
    const { database, states } = this.store;
    const { lastPage } = states;
    const held: Held[] = [];
    await database.flush();
    await this.forEachKey(STATES, `${STATES}~`, (hash) => {
      const header = this.store.header(hash);
      // It was dropped just now.
      if (!header) return;
      if (header.number < states.oldest) database.delete(STATES + hash);
      else held.push({ ...states.find(header), parentHash: header.parentHash });
    });
    return held
      .filter(({ address }) => pageNumberOf(address) <= lastPage)
      .sort((a, b) => a.number - b.number);
  }

  /** On another thread, since it costs half as much as importing those blocks did. */
  private async mark(thread: Thread, lastPage: number, oldest: Held, held: Held[]): Promise<Marks> {
    const { share } = this;
    const marked = new Map<Hash, Held>();
    const markOne = async (state: Held, earlier?: Held) => {
      await thread.run(state, "beginMarking", lastPage, state, earlier);
      for (let isDone = false; !isDone && !this.isStopped;) {
        if (share) await new Promise<void>((resolve) => share.run(resolve));
        isDone = await thread.run(state, "mark", SLICES_AT_ONCE * (share?.sliceMillis ?? 1));
      }
      marked.set(state.hash, state);
    };
    await markOne(oldest);
    // If a parent is dropped meanwhile, so is its child (F10).
    for (const state of held) {
      if (!this.isStopped)
        await markOne(state, marked.get(state.parentHash) ?? oldest).catch(orDropped);
    }
    return new Marks(lastPage, await thread.run(oldest, "marked"));
  }

  /** Left to itself, LevelDB seldom comes back to old pages, and so would not free their space. */
  private async sweep(marks: Marks, end: string): Promise<void> {
    const { database } = this.store;
    const starts: string[] = [];
    let count = 0;
    await this.forEachKey(PAGES, end, (number) => {
      if (count++ % COMPACTED_AT_ONCE === 0) starts.push(PAGES + number);
      if (!marks.isUsed(parseInt(number, 16))) database.delete(PAGES + number);
    });
    for (const [index, start] of starts.entries()) {
      if (!this.isStopped && start < end) await database.compact(start, starts[index + 1] ?? end);
    }
  }

  /** `visit` is given what follows the prefix. It may see some keys beyond the end. */
  private async forEachKey(prefix: string, end: string, visit: (rest: string) => void) {
    const { database } = this.store;
    function* visiting(keys: string[]): Steps<void> {
      for (const key of keys) yield visit(key.slice(prefix.length));
    }
    for (let last = prefix; last < end && !this.isStopped;) {
      const keys = await database.keys(prefix, last, KEYS_AT_ONCE);
      await this.run(visiting(keys));
      await database.keepUp();
      last = keys.at(-1) ?? end;
    }
  }

  private run(steps: Steps<void>): Promise<void> {
    return inSlices(this.untilStopped(steps), this.share);
  }

  private *untilStopped(steps: Steps<void>): Steps<void> {
    while (!this.isStopped && !steps.next().done) yield;
  }
}
