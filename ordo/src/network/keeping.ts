/** Keeping the transactions of a peer's clients, and giving them back (N15.2 to N15.4). */

import { CHECKS_AHEAD } from "../core/checks.js";
import type { Hash, Key, Transaction } from "../core/codec/block.js";
import { decode, fromHex, toHex, u64 } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import type { Node } from "../node/node.js";
import { isSmall, weightOf } from "../pool/arrivals.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { originOf } from "./addresses.js";
import { MAX_TRANSACTIONS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** While one peer has this much waiting, its next KeepFor is ignored. */
const MAX_WAITING_BYTES = 2 ** 24;

const PAGE_BYTES = 2 ** 18;
/** Of the nonces in one KeptOf. */
export const MAX_RUN = 256;

/** With this name, and the identity as its `from`, a GetKept asks for that identity's heir. */
export const probeName = (identity: Key) => toHex(fromHex(identity).subarray(0, 16));

type Ask = { transactions: Transaction[]; name: string };

export const weightOfAll = (all: Transaction[]) => all.reduce((sum, one) => sum + weightOf(one), 0);

export class Keeping {
  /** Each peer's messages, the first of which is being worked on. */
  private readonly queues = new Map<Peer, Ask[]>();

  constructor(
    private readonly node: Pick<Node, "accepted" | "consensus" | "pool">,
    private readonly peers: Pick<Peers, "on" | "status">,
  ) {
    peers.on("keepFor", this.takeKeep.bind(this));
    peers.on("getKept", this.giveBack.bind(this));
    peers.on("getKeptOf", this.answerByAccount.bind(this));
  }

  private takeKeep(peer: Peer, ask: Ask): void {
    const { transactions } = ask;
    if (transactions.length === 0 || peer.keepingBytes >= MAX_WAITING_BYTES) return;
    peer.keepingBytes += weightOfAll(transactions);
    if (this.queues.get(peer)?.push(ask)) return;
    this.queues.set(peer, [ask]);
    // Strangers take turns in one share, so that no number of them can starve the rest (N14).
    void inSlices(this.working(peer), SHARES.pool, peer.isVetted ? "keep" : "strangers' keep");
  }

  private *working(peer: Peer): Steps<void> {
    const queue = this.queues.get(peer)!;
    for (; queue.length > 0; queue.shift()) {
      const hashes = yield* this.keeping(peer, queue[0]);
      peer.keepingBytes -= weightOfAll(queue[0].transactions);
      if (hashes.length === 0 || peer.closedBy) continue;
      void this.node.accepted.saved().then(() => peer.send({ type: "kept", hashes }));
    }
    this.queues.delete(peer);
  }

  *keeping(peer: Peer, { transactions, name }: Ask): Steps<Hash[]> {
    const { consensus, pool } = this.node;
    const hashes = [];
    // Copies, since each may be a small part of a large message.
    const copies = transactions.map((transaction) => Buffer.from(transaction));
    for (const [index, transaction] of copies.entries()) {
      if (peer.closedBy || !consensus.answersClients || consensus.diverged) break;
      const ahead = index % CHECKS_AHEAD === 0 ? copies.slice(index, index + CHECKS_AHEAD) : [];
      for (const next of ahead)
        if (!pool.entry(hashOf(next))) pool.foresee(next, `peer ${peer.origin}`);
      const taken = this.take(peer, transaction, name);
      if ("hash" in taken) hashes.push(taken.hash);
      yield;
    }
    return hashes;
  }

  take(peer: Peer, transaction: Transaction, owner?: string) {
    // All its clients share a peer's limits, so large ones must not use up those of small ones.
    const size = isSmall(transaction) ? "small" : "large";
    const origin = `${size} of peer ${originOf(peer.remote.host)}`;
    return this.node.accepted.accept(transaction, { origin, isOwn: false, owner });
  }

  private answerByAccount(peer: Peer, { account, nonce }: Message<"getKeptOf">): void {
    const { table, review } = this.node.accepted;
    if (peer.isClogged || peer.allowance.wantedBytes <= 0) return;
    const first = decode(u64, fromHex(nonce));
    const transactions: Transaction[] = [];
    let bytes = 0;
    while (transactions.length < MAX_RUN && bytes <= PAGE_BYTES) {
      const leader = review.leaderOf(
        table.record({ sender: account, nonce: first + transactions.length }),
      );
      if (!leader) break;
      transactions.push(table.read(leader));
      bytes += leader.length;
    }
    const { summary } = table.marks;
    peer.allowance.wantedBytes -= bytes + summary.length;
    peer.send(this.peers.status());
    peer.send({ type: "keptOf", account, nonce, transactions, summary });
  }

  private giveBack(peer: Peer, { name, from }: Message<"getKept">): void {
    const { table, heirOf } = this.node.accepted;
    if (peer.isClogged || peer.allowance.wantedBytes <= 0) return;
    if (heirOf.includes(from) && name === probeName(from)) {
      return void peer.send({ type: "keptPage", name, from, transactions: [], next: from });
    }
    const transactions: Transaction[] = [];
    let next: Hash | null = null;
    let bytes = 0;
    for (const kept of table.keptFor(name, from)) {
      if (bytes > PAGE_BYTES || transactions.length === MAX_TRANSACTIONS) {
        next = kept.hash;
        break;
      }
      transactions.push(table.read(kept));
      bytes += kept.length;
    }
    peer.allowance.wantedBytes -= bytes;
    // The page leaves out what is final here, so the peer must know how far that goes.
    peer.send(this.peers.status());
    peer.send({ type: "keptPage", name, from, transactions, next });
  }
}
