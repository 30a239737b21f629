/** The subscriptions of R2. */

import { isDeepStrictEqual } from "node:util";
import type { Hash, Header } from "../codec/block.js";
import { encode, toHex } from "../codec/scale.js";
import { Justification } from "../codec/votes.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { headerJson, requireOpenPool, runtimeVersion, storageChanges, submit } from "./methods.js";
import { asKeys, asTransaction } from "./params.js";
import type { Subscriber, Topic } from "./session.js";

/** Called with the state of things now, and at each change, but only when caught up (S9). */
interface Follower {
  head?(head: Header): void;
  finalized?(headers: Header[], justification?: Justification): void;
}

export function topics(node: Node): Record<string, Topic> {
  const follow = followers(node);
  const newHeads: Topic = {
    notification: "chain_newHead",
    start: ({ notify }) => follow({ head: (head) => notify(() => headerJson(head)) }),
  };
  return {
    chain_subscribeNewHeads: newHeads,
    chain_subscribeNewHead: newHeads,
    chain_subscribeFinalizedHeads: {
      notification: "chain_finalizedHead",
      start: ({ notify }) =>
        follow({ finalized: (headers) => headers.forEach((it) => notify(() => headerJson(it))) }),
    },
    grandpa_subscribeJustifications: {
      notification: "grandpa_justifications",
      start: ({ notify }) =>
        follow({ finalized: (_, it) => notify(() => it && toHex(encode(Justification, it))) }),
    },
    state_subscribeRuntimeVersion: {
      notification: "state_runtimeVersion",
      start({ notify }) {
        let last: unknown;
        function versionIfNew(head: Header) {
          const earlier = last;
          last = runtimeVersion(node, head);
          return isDeepStrictEqual(earlier, last) ? undefined : last;
        }
        return follow({ head: (head) => notify(() => versionIfNew(head)) });
      },
    },
    state_subscribeStorage: {
      notification: "state_storage",
      start({ notify }, param) {
        const keys = asKeys(param);
        let last: Header | undefined;
        function* changesIfAny(head: Header) {
          const earlier = last;
          last = head;
          const result = yield* storageChanges(node, head, keys, earlier);
          return !earlier || result.changes.length > 0 ? result : undefined;
        }
        return follow({ head: (head) => notify(() => changesIfAny(head)) });
      },
    },
    author_submitAndWatchExtrinsic: {
      notification: "author_extrinsicUpdate",
      unsubscribe: "author_unwatchExtrinsic",
      start: watcher(node),
    },
  };
}

function followers(node: Node): (follower: Follower) => () => void {
  const active = new Set<Follower>();
  const silent = new Set<Follower>();
  function begin(follower: Follower, justification?: Justification): void {
    follower.head?.(node.told.head);
    follower.finalized?.([node.told.finalized], justification);
    active.add(follower);
  }
  node.on("head", ({ head }) => active.forEach((follower) => follower.head?.(head)));
  node.on("finalized", (headers, justification) => {
    for (const follower of active) follower.finalized?.(headers, justification);
    if (!node.consensus.caughtUp) return;
    for (const follower of silent) begin(follower, justification);
    silent.clear();
  });
  return (follower) => {
    if (node.consensus.caughtUp) begin(follower);
    else silent.add(follower);
    return () => void (active.delete(follower) || silent.delete(follower));
  };
}

/** Follows transactions from the pool into blocks, out of them again, and to finality. */
function watcher(node: Node): Topic["start"] {
  const watches = new Map<Hash, Map<Subscriber, unknown>>();

  function tell(hash: Hash, status: unknown, isLast: boolean): void {
    const subscribers = watches.get(hash);
    for (const [subscriber, earlier] of subscribers ?? []) {
      if (status !== earlier) subscriber.notify(() => status);
      subscribers!.set(subscriber, status);
      if (isLast) subscriber.end();
    }
  }
  function tellBlocks(headers: Header[], event: string): void {
    for (const { hash } of watches.size > 0 ? headers : []) {
      for (const transaction of node.store.body(hash)!) {
        tell(hashOf(transaction), { [event]: hash }, event === "finalized");
      }
    }
  }
  node.pool.on("status", (hash, status) => {
    // A peer may offer a transaction that is in a block already, and the pool then refuses it.
    const [last] = watches.get(hash)?.values() ?? [];
    if (Object.hasOwn(last ?? {}, "inBlock") && !node.pool.status(hash)) return;
    tell(hash, status, status !== "ready" && status !== "future");
  });
  node.on("head", ({ retracted, enacted }) => {
    tellBlocks(retracted, "retracted");
    tellBlocks(enacted, "inBlock");
  });
  node.on("finalized", (headers) => tellBlocks(headers, "finalized"));

  return (subscriber, param) => {
    requireOpenPool(node);
    const transaction = asTransaction(param);
    const hash = hashOf(transaction);
    if (!node.pool.status(hash)) submit(node, transaction);
    const subscribers = watches.get(hash) ?? new Map();
    const status = node.pool.status(hash);
    watches.set(hash, subscribers.set(subscriber, status));
    subscriber.notify(() => status);
    return () => {
      subscribers.delete(subscriber);
      if (subscribers.size === 0) watches.delete(hash);
    };
  };
}
