/** An author runs what is pooled just before its slot, so that only the latest are left for it (X11). */

import { authors } from "../core/execution/schedule.js";
import { drawFor } from "../core/execution/stake.js";
import type { Header } from "../core/codec/block.js";
import type { Duty } from "../core/consensus/consensus.js";
import { Builder } from "./builder.js";
import type { Core } from "./core.js";

/** Fewer take only a few milliseconds. */
const LEAST_TRANSACTIONS = 64;
/** The other places are left for whatever ranks highest when the slot begins. */
const PART_OF_PLACES = 7 / 8;

export class EarlyBlock {
  private parent?: Header;
  private builder?: Builder;

  constructor(private readonly node: Pick<Core, "chain" | "consensus" | "pool" | "store">) {}

  /** Gives the work, if there is any. */
  beginIfDue(): Promise<void> | undefined {
    const { chain, consensus, pool, store } = this.node;
    const { clock, slots, tree } = consensus;
    const parent = tree.head.header;
    if (this.parent === parent) return undefined;
    this.builder = undefined;
    const leadMillis = Math.min(slots.T, slots.millis) / 2;
    if (parent.slot !== clock.slot || clock.millisIntoSlot < slots.millis - leadMillis)
      return undefined;
    this.parent = parent;
    if (pool.entries.size < LEAST_TRANSACTIONS) return undefined;
    const slot = clock.slot + 1;
    const [author] = consensus.turns.order(
      authors(store.genesis, tree.head.nextAuthors, parent, slot),
      slot,
    );
    const signer = consensus.signer(author);
    if (!signer?.pair || !signer.voting) return undefined;
    const draw = drawFor(store.state(parent), store.genesis.hash, slot, signer.pair);
    this.builder = new Builder(chain.executing, { parent, slot, author, draw });
    const most = Math.floor(PART_OF_PLACES * store.params.maxTransactions);
    return this.builder.fill(pool, most, slots.millis - clock.millisIntoSlot);
  }

  /** What was begun for that duty, unless it leaves little room, or holds one that has left the pool. */
  takeFor({ parent, slot, signer }: Omit<Duty, "rank">, most: number): Builder | undefined {
    const { builder, node } = this;
    this.builder = undefined;
    if (!builder || builder.body.length > most) return undefined;
    const { order, address, hashes, partUsed } = builder;
    const isSame =
      order.parent === parent.header && order.slot === slot && order.author === signer.key;
    // Its parent may have been dropped since, and stored anew in other pages (F10).
    if (!isSame || address !== node.store.state(parent.header).address) return undefined;
    const isPooled = hashes.every((hash) => node.pool.entry(hash));
    return partUsed <= PART_OF_PLACES && isPooled ? builder : undefined;
  }
}
