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

export class Rehearsal {
  private parent?: Header;
  /** Those that have become ready since it last sent some. */
  private readonly newcomers = new Set<Hash>();
  /** How many more a block could hold. */
  private places = 0;
  private isRunning = false;

  constructor(private readonly node: Pick<Core, "chain" | "pool" | "store">) {
    node.pool.on("status", (hash, status) => {
      if (status === "ready" && this.newcomers.size < this.places) this.newcomers.add(hash);
    });
  }

  /** It is no job of the executor's, since the thread drops it for any other. */
  async goOn(head: Header, areNewcomersLate = false): Promise<void> {
    if (this.isRunning || (areNewcomersLate && head === this.parent)) return;
    const transactions = this.next(head);
    if (transactions.length === 0) return;
    this.places -= transactions.length;
    this.isRunning = true;
    await this.node.chain.rehearse(head, transactions.filter(isSmall)).catch(orDropped);
    this.isRunning = false;
  }

  private next(head: Header): Body {
    const { pool, store } = this.node;
    const isNew = head !== this.parent;
    if ((isNew ? pool.readyCount : this.newcomers.size) < LEAST_AT_ONCE) return [];
    if (isNew) this.places = store.params.maxTransactions;
    const entries = isNew
      ? pool.select(this.places).next()
      : [...this.newcomers].flatMap((hash) => pool.entry(hash) ?? []);
    this.parent = head;
    this.newcomers.clear();
    return entries.map(({ transaction }) => transaction);
  }
}
