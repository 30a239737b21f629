/** The subscriptions of R2. */

import { isDeepStrictEqual } from "node:util";
import type { Header } from "../core/codec/block.js";
import { encode, toHex } from "../core/codec/scale.js";
import { Justification } from "../core/codec/votes.js";
import type { Node } from "../node/node.js";
import { Followers } from "./followers.js";
import { headerJson, storageChanges } from "./methods.js";
import { asKeys } from "./params.js";
import { submit } from "./payments.js";
import type { Topic } from "./session.js";
import { watcher } from "./watches.js";
import { runtimeVersion } from "./version.js";

export function topics(node: Node): Record<string, Topic> {
  const followers = new Followers(node);
  const watch = watcher(node);
  const newHeads: Topic = {
    notification: "chain_newHead",
    start: (subscriber) => followers.add(subscriber, { head: headerJson }),
  };
  return {
    chain_subscribeNewHeads: newHeads,
    chain_subscribeNewHead: newHeads,
    chain_subscribeAllHeads: { ...newHeads, notification: "chain_allHead" },
    chain_subscribeFinalizedHeads: {
      notification: "chain_finalizedHead",
      start: (subscriber) => followers.add(subscriber, { finalized: headerJson }),
    },
    grandpa_subscribeJustifications: {
      notification: "grandpa_justifications",
      start: (subscriber) =>
        followers.add(subscriber, { justified: (it) => toHex(encode(Justification, it)) }),
    },
    state_subscribeRuntimeVersion: {
      notification: "state_runtimeVersion",
      start(subscriber) {
        let last: unknown;
        function versionIfNew(head: Header) {
          const earlier = last;
          last = runtimeVersion(node, head);
          return isDeepStrictEqual(earlier, last) ? undefined : last;
        }
        return followers.add(subscriber, { head: versionIfNew });
      },
    },
    state_subscribeStorage: {
      notification: "state_storage",
      start(subscriber, param) {
        const keys = asKeys(param);
        let last: Header | undefined;
        function* changesIfAny(head: Header) {
          const earlier = last;
          last = head;
          const result = yield* storageChanges(node, head, keys, earlier);
          return !earlier || result.changes.length > 0 ? result : undefined;
        }
        return followers.add(subscriber, { head: changesIfAny });
      },
    },
    author_submitAndWatchExtrinsic: {
      notification: "author_extrinsicUpdate",
      unsubscribe: "author_unwatchExtrinsic",
      start(subscriber, param) {
        const { taken, confirmed } = submit(node, subscriber.attempt, param);
        subscriber.opensAfter(confirmed);
        return watch(subscriber, taken);
      },
    },
  };
}
