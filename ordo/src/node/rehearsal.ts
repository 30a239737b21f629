/**
 * Between blocks, a validator's executing thread runs the pool's transactions on the head. The next
 * block, whoever builds it, then has little left to run or to read. See
 * journal/decisions/ordo/ordo-rehearsal.md.
 */

import { orDropped } from "../chain/states.js";
import type { Body, Hash, Header } from "../core/codec/block.js";
import { isSmall } from "../pool/arrivals.js";
import type { Core } from "./core.js";

/** Fewer are not worth waking the thread for. */
const LEAST_AT_ONCE = 32;

/** Fewer make a state in a few milliseconds. */
const LEAST_FOR_HEAD_START = 128;
/** A busy node looks at least so often. */
const TICK_MILLIS = 25;
/** Before any has been timed, and at most, so that one pause does not end them for good. */
const [FIRST_MILLIS_EACH, MAX_MILLIS_EACH] = [0.04, 0.1];

export class Rehearsal {
  private parent?: Header;
  /** Those that have become ready since it last sent some. */
  private readonly newcomers = new Set<Hash>();
  /** How many it has sent for that parent, and how many a block is likely to hold. */
  private count = 0;
  private most = 0;
  private isRunning = false;
  /** For which it last made a head start, and what that took for each transaction. */
  private headStart = {
    parent: undefined as Header | undefined,
    slot: 0,
    millisEach: FIRST_MILLIS_EACH,
  };

  constructor(private readonly node: Pick<Core, "chain" | "pool">) {
    node.pool.on("status", (hash, status) => {
      if (status === "ready" && this.count + this.newcomers.size < this.most)
        this.newcomers.add(hash);
    });
  }

  /** It is no job of the executor's, since the thread drops it for any other. */
  async goOn(head: Header, most: number, areNewcomersLate = false): Promise<void> {
    if (this.isRunning || (areNewcomersLate && head === this.parent)) return;
    this.most = most;
    const transactions = this.next(head);
    if (transactions.length === 0) return;
    this.count += transactions.length;
    this.isRunning = true;
    await this.node.chain.rehearse(head, transactions.filter(isSmall)).catch(orDropped);
    this.isRunning = false;
  }

  /**
   * For an author, as late as lets it end before its slot. In every block, what it stores in
   * vain would cost too much disk. It does nothing unless it is time.
   */
  async makeHeadStart(
    head: Header,
    slot: number,
    leftMillis: number,
    isAuthor: () => boolean,
  ): Promise<void> {
    const { count, headStart: last } = this;
    if (this.isRunning || head !== this.parent || count < LEAST_FOR_HEAD_START) return;
    const neededMillis = count * last.millisEach;
    const isTime = leftMillis < neededMillis + TICK_MILLIS && leftMillis > neededMillis / 2;
    if (!isTime || (last.parent === head && last.slot === slot)) return;
    Object.assign(last, { parent: head, slot });
    if (!isAuthor()) return;
    const startMillis = performance.now();
    this.isRunning = true;
    await this.node.chain.makeHeadStart(head).catch(orDropped);
    this.isRunning = false;
    const millisEach = Math.min((performance.now() - startMillis) / count, MAX_MILLIS_EACH);
    last.millisEach = (last.millisEach + millisEach) / 2;
  }

  private next(head: Header): Body {
    const { pool } = this.node;
    const isNew = head !== this.parent;
    if ((isNew ? pool.readyCount : this.newcomers.size) < LEAST_AT_ONCE) return [];
    if (isNew) this.count = 0;
    const entries = isNew
      ? pool.select(this.most).next()
      : [...this.newcomers].flatMap((hash) => pool.entry(hash) ?? []);
    this.parent = head;
    this.newcomers.clear();
    return entries.map(({ transaction }) => transaction);
  }
}
