/** Tells clients what becomes of the transactions that they watch (R2). */

import type { Hash } from "../codec/block.js";
import type { Progress } from "../pool/accepted.js";
import type { Node } from "../node/node.js";
import type { Subscriber } from "./session.js";

export function watcher({ accepted }: Pick<Node, "accepted">) {
  const watches = new Map<Hash, { last: Progress; subscribers: Set<Subscriber> }>();

  accepted.on("progress", (hash, progress, isLast) => {
    const watch = watches.get(hash);
    if (!watch || watch.last === progress) return;
    watch.last = progress;
    if (isLast) watches.delete(hash);
    for (const subscriber of watch.subscribers) subscriber.notify(() => progress, isLast);
  });

  /** For a transaction that has just been accepted. */
  return (subscriber: Subscriber, hash: Hash) => {
    const { progress: last, ending } = accepted.standing(hash);
    subscriber.notify(() => last);
    if (ending) subscriber.notify(() => ending, true);
    const watch = watches.get(hash) ?? { last, subscribers: new Set() };
    watches.set(hash, watch);
    watch.subscribers.add(subscriber);
    return () => {
      watch.subscribers.delete(subscriber);
      if (watch.subscribers.size === 0 && watches.get(hash) === watch) watches.delete(hash);
    };
  };
}
