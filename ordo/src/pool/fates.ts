/**
 * What used a sender's nonce (R1.2). An account's nonce never falls, so Ordo finds the block by
 * bisection among the states that it has, and needs no index.
 */

import { unlessDropped } from "../chain/states.js";
import {
  hashesOf,
  type Hash,
  type Header,
  type Key,
  type Transaction,
} from "../core/codec/block.js";
import { hashOf } from "../core/crypto.js";
import type { Core } from "../node/core.js";
import { Recent } from "../core/recent.js";
import type { Steps } from "../steps.js";

/** So many blocks are searched by hash, as far as they hold so many. */
const [RECENT_BLOCKS, RECENT_TRANSACTIONS] = [16, 2 ** 15];

export type Use = { transaction: Hash; block: Header; index: number };

export class Fates {
  /** For each block, the index of each sender and nonce. */
  private readonly places = new Recent<Map<string, number>>(2 ** 15, ({ size }) => size + 1);
  private readonly hashes = new Recent<Set<Hash>>(2 ** 16, ({ size }) => size + 1);
  /** From the head down, as it was when they were last searched. */
  private recent: { block: Header; hashes: Set<Hash> }[] = [];

  constructor(private readonly node: Pick<Core, "chain" | "store" | "told">) {}

  /** The same as `blockHolding`, among the last few, but it runs no program. */
  recentBlockHolding(hash: Hash): Header | undefined {
    if (this.recent[0]?.block !== this.node.told.head) this.recent = [...this.recentBlocks()];
    return this.recent.find(({ hashes }) => hashes.has(hash))?.block;
  }

  private *recentBlocks() {
    const { store, told } = this.node;
    let [block, room] = [told.head, RECENT_TRANSACTIONS];
    for (let count = 0; count < RECENT_BLOCKS && block.number > store.states.oldest; count++) {
      const hashes = this.hashesIn(block);
      yield { block, hashes };
      if ((room -= hashes.size) < 0) break;
      block = store.header(block.parentHash)!;
    }
  }

  private hashesIn({ hash }: Header): Set<Hash> {
    return this.hashes.obtain(hash, () => new Set(hashesOf(this.node.store.body(hash)!)));
  }

  /** The block of the head's chain that holds these very bytes. */
  blockHolding(transaction: Transaction): Header | undefined {
    const { chain, told } = this.node;
    const recent = this.recentBlockHolding(hashOf(transaction));
    if (recent) return recent;
    const name = chain.identify(told.head, transaction);
    const block = name && this.blockUsing(name.sender, name.nonce, told.head);
    return block && this.hashesIn(block).has(hashOf(transaction)) ? block : undefined;
  }

  /** For a nonce that is used at F. Gives nothing if that was long ago, or by no transaction. */
  findingUse(sender: Key, nonce: number): Steps<Use | undefined> {
    return unlessDropped(this.searching(sender, nonce));
  }

  private *searching(sender: Key, nonce: number): Steps<Use | undefined> {
    const { chain, store, told } = this.node;
    const block = this.blockUsing(sender, nonce, told.finalized);
    if (!block) return undefined;
    const body = store.body(block.hash)!;
    let places = this.places.obtain(block.hash, () => undefined);
    if (!places) {
      const named = new Map<string, number>();
      const parent = store.header(block.parentHash)!;
      for (const [index, transaction] of body.entries()) {
        const name = chain.identify(parent, transaction);
        if (name) named.set(`${name.sender}/${name.nonce}`, index);
        yield;
      }
      places = this.places.obtain(block.hash, () => named);
    }
    const index = places.get(`${sender}/${nonce}`);
    return index === undefined ? undefined : { transaction: hashOf(body[index]), block, index };
  }

  /** It is probably recent, so the first steps down are short. */
  private blockUsing(sender: Key, nonce: number, top: Header): Header | undefined {
    const isUsedAt = (block: Header) => (this.node.chain.nonce(block, sender) ?? 0) > nonce;
    if (!isUsedAt(top)) return undefined;
    const { oldest } = this.node.store.states;
    let [used, unusedNumber] = [top, oldest - 1];
    for (let step = 1; used.number > unusedNumber + 1; step *= 2) {
      const middle = Math.floor((unusedNumber + used.number) / 2);
      const block = this.ancestor(used, Math.max(used.number - step, middle));
      if (isUsedAt(block)) used = block;
      else unusedNumber = block.number;
    }
    return used.number > oldest ? used : undefined;
  }

  private ancestor(block: Header, number: number): Header {
    const { store, told } = this.node;
    if (number <= told.finalized.number) return store.header(store.finalizedHash(number)!)!;
    while (block.number > number) block = store.header(block.parentHash)!;
    return block;
  }
}
