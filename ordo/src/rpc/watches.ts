/** Tells clients what becomes of the transactions that they watch (R2.1). */

import type { Hash } from "../core/codec/block.js";
import type { Node } from "../node/node.js";
import type { Taken } from "../pool/accepted.js";
import type { Progress } from "../pool/review.js";
import type { Kept } from "../pool/kept.js";
import { asWork } from "./clients.js";
import type { Subscriber } from "./session.js";

/** Libraries fetch a block before they report it, and the winner must be heard of first. */
const LEAST_USURPED_MILLIS = 2000;

export function watcher(node: Pick<Node, "on" | "accepted" | "consensus" | "pool">) {
  const { accepted, consensus, pool } = node;
  const watches = new Map<Hash, { last?: Progress; subscribers: Set<Subscriber> }>();

  function tell(hash: Hash, progress: Progress): void {
    const watch = watches.get(hash);
    if (!watch || watch.last === progress) return;
    watch.last = progress;
    for (const subscriber of watch.subscribers) subscriber.notify(() => progress);
  }

  function end(hash: Hash, ending: () => unknown, delayMillis = 0): void {
    const watch = watches.get(hash);
    if (!watch) return;
    watches.delete(hash);
    const notify = () => watch.subscribers.forEach((it) => it.notify(ending, true));
    if (delayMillis > 0) setTimeout(notify, delayMillis).unref();
    else notify();
  }

  function* findingUsurper({ sender, nonce }: Kept) {
    const use = yield* accepted.fates.findingUse(sender, nonce);
    return use ? { usurped: use.transaction } : "dropped";
  }

  accepted.on("progress", tell);
  accepted.on("stranded", (hash) => end(hash, () => "dropped"));
  accepted.on("closed", (kept, closing) => {
    if (closing !== "used") return end(kept.hash, () => closing);
    const delayMillis = Math.max(consensus.slots.U, LEAST_USURPED_MILLIS);
    end(kept.hash, () => asWork(findingUsurper(kept)), delayMillis);
  });
  // The transactions stay kept, for a node that is patched.
  node.on("diverged", () => {
    for (const hash of watches.keys()) {
      const { block } = accepted.table.byHash.get(hash)!;
      if (block) tell(hash, { retracted: block });
      end(hash, () => "dropped");
    }
  });

  /** For a transaction that has just been taken. Returns what ends the subscription. */
  return (subscriber: Subscriber, { hash, finalIn }: Taken) => {
    const block = finalIn ?? accepted.table.byHash.get(hash)!.block;
    const last = block ? { inBlock: block } : pool.status(hash);
    if (last) subscriber.notify(() => last);
    if (finalIn) {
      subscriber.notify(() => ({ finalized: finalIn }), true);
      return () => {};
    }
    const watch = watches.get(hash) ?? { subscribers: new Set() };
    watches.set(hash, Object.assign(watch, { last }));
    watch.subscribers.add(subscriber);
    return () => {
      watch.subscribers.delete(subscriber);
      if (watch.subscribers.size === 0 && watches.get(hash) === watch) watches.delete(hash);
    };
  };
}
