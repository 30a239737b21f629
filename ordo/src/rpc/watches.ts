/** Follows transactions from the pool into blocks, out of them again, and to finality (R2). */

import type { Hash, Header, Key, Transaction } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import type { Subscriber } from "./session.js";

interface Watch {
  readonly hash: Hash;
  readonly transaction: Transaction;
  readonly sender: Key;
  readonly nonce: number;
  readonly subscribers: Set<Subscriber>;
  status: string | object;
}

export function watcher(node: Pick<Node, "on" | "pool" | "chain" | "store" | "told">) {
  const { pool, chain, store, told } = node;
  const watches = new Map<Hash, Watch>();
  /** Those whose nonce a rival holds on the head's chain. Only finality can settle them. */
  const outrun = new Set<Watch>();

  function tell(watch: Watch | undefined, status: Watch["status"], isLast: boolean): void {
    if (!watch) return;
    outrun.delete(watch);
    for (const subscriber of status === watch.status ? [] : watch.subscribers) {
      subscriber.notify(() => status);
      if (isLast) subscriber.end();
    }
    watch.status = status;
    if (isLast) watches.delete(watch.hash);
  }
  function tellBlocks(headers: Header[], event: string): void {
    for (const { hash } of watches.size > 0 ? headers : []) {
      for (const transaction of store.body(hash)!) {
        tell(watches.get(hashOf(transaction)), { [event]: hash }, event === "finalized");
      }
    }
  }
  const isUsed = ({ sender, nonce }: Watch, at: Header) => chain.nonce(at, sender) > nonce;

  pool.on("status", (hash, status) => {
    const watch = watches.get(hash);
    // A peer may offer a transaction that is in a block already, and the pool then refuses it.
    if (!watch || Object.hasOwn(Object(watch.status), "inBlock")) return;
    if (status === "dropped" && isUsed(watch, told.head)) outrun.add(watch);
    else tell(watch, status, status !== "ready" && status !== "future");
  });
  node.on("head", ({ retracted, enacted }) => {
    tellBlocks(retracted, "retracted");
    tellBlocks(enacted, "inBlock");
    if (retracted.length > 0) for (const watch of outrun) pool.reconsider(watch);
  });
  node.on("finalized", (headers) => {
    tellBlocks(headers, "finalized");
    for (const watch of outrun) if (isUsed(watch, told.finalized)) tell(watch, "invalid", true);
  });

  /** For a transaction that is pooled. */
  return (subscriber: Subscriber, hash: Hash) => {
    const { transaction, nonce, account } = pool.entry(hash)!;
    const status = pool.status(hash)!;
    const fields = { hash, transaction, sender: account.key, nonce, status };
    const watch = watches.get(hash) ?? { ...fields, subscribers: new Set() };
    watches.set(hash, watch);
    watch.subscribers.add(subscriber);
    subscriber.notify(() => status);
    return () => {
      watch.subscribers.delete(subscriber);
      if (watch.subscribers.size > 0) return;
      outrun.delete(watch);
      if (watches.get(hash) === watch) watches.delete(hash);
    };
  };
}
