/** Keeping the transactions of a peer's clients, as if they were this node's own (N15). */

import type { Hash, Transaction } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { isSmall, weightOf } from "../pool/arrivals.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { originOf } from "./addresses.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** While one peer has this much waiting, its next Keep is ignored. */
const MAX_WAITING_BYTES = 2 ** 24;

const weightOfAll = (all: Transaction[]) => all.reduce((sum, one) => sum + weightOf(one), 0);

export class Keeping {
  /** Each peer's messages, the first of which is being worked on. */
  private readonly queues = new Map<Peer, Transaction[][]>();

  constructor(
    private readonly node: Pick<Node, "accepted" | "consensus">,
    peers: Pick<Peers, "on">,
  ) {
    peers.on("keep", this.takeKeep.bind(this));
  }

  private takeKeep(peer: Peer, { transactions }: Message<"keep">): void {
    if (transactions.length === 0 || peer.keepingBytes >= MAX_WAITING_BYTES) return;
    peer.keepingBytes += weightOfAll(transactions);
    if (this.queues.get(peer)?.push(transactions)) return;
    this.queues.set(peer, [transactions]);
    // Strangers take turns in one share, so that no number of them can starve the rest (N14).
    void inSlices(this.working(peer), SHARES.pool, peer.isVetted ? "keep" : "strangers' keep");
  }

  private *working(peer: Peer): Steps<void> {
    const queue = this.queues.get(peer)!;
    for (; queue.length > 0; queue.shift()) {
      const hashes = yield* this.keeping(peer, queue[0]);
      peer.keepingBytes -= weightOfAll(queue[0]);
      if (hashes.length === 0 || peer.closedBy) continue;
      void this.node.accepted.saved().then(() => peer.send({ type: "kept", hashes }));
    }
    this.queues.delete(peer);
  }

  *keeping(peer: Peer, transactions: Transaction[]): Steps<Hash[]> {
    const { accepted, consensus } = this.node;
    const address = originOf(peer.remote.host);
    const hashes = [];
    for (const transaction of transactions) {
      if (peer.closedBy || !consensus.answersClients || consensus.diverged) break;
      // All its clients share a peer's limits, so large ones must not use up those of small ones.
      const origin = `${isSmall(transaction) ? "small" : "large"} of peer ${address}`;
      // A copy, since it may be a small part of a large message.
      if (!accepted.accept(Buffer.from(transaction), origin)) hashes.push(hashOf(transaction));
      yield;
    }
    return hashes;
  }
}
