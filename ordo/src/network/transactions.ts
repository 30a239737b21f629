/** Offering and fetching transactions (N9). */

import { shortId, type Body, type Transaction } from "../codec/block.js";
import { STALL_SLOTS } from "../consensus/slots.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { MAX_TRANSACTIONS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";

const MAX_SIGHTINGS = 131_072;
const MAX_BATCH_BYTES = 2 ** 20;
const MAX_BACKLOG_BYTES = 2 ** 23;

/** What is known of a short id that was heard of lately. */
interface Sighting {
  readonly slot: number;
  /** The peers that have it. While it is awaited, those that were not yet asked. */
  holders: Peer[];
  askedMillis: number;
  arrivedMillis?: number;
}

function* batches<T>(items: T[], bytesOf: (item: T) => number = () => 0): Generator<T[]> {
  for (let start = 0, end = 0; start < items.length; start = end) {
    const last = Math.min(items.length, start + MAX_TRANSACTIONS);
    for (let bytes = 0; end < last && bytes < MAX_BATCH_BYTES;) bytes += bytesOf(items[end++]);
    yield items.slice(start, end);
  }
}

export class TransactionGossip {
  /** Oldest first. They expire, so that a transaction that was refused gets another chance. */
  private readonly sightings = new Map<string, Sighting>();
  private readonly awaited = new Map<string, Sighting>();
  private readonly unoffered: { id: string; isLocal: boolean }[] = [];
  private pooledEarlier: string[] = [];
  private offeredInSlot = 0;

  constructor(
    private readonly node: Node,
    private readonly peers: Set<Peer>,
  ) {
    node.pool.on("added", (hash, isLocal) => this.unoffered.push({ id: shortId(hash), isLocal }));
  }

  private sight(id: string): Sighting {
    let sighting = this.sightings.get(id);
    if (!sighting) {
      sighting = { slot: this.node.consensus.clock.timerSlot, holders: [], askedMillis: -Infinity };
      if (this.sightings.size < MAX_SIGHTINGS) this.sightings.set(id, sighting);
    }
    return sighting;
  }

  private arrive(id: string): Sighting {
    const sighting = this.sight(id);
    sighting.arrivedMillis ??= performance.now();
    this.awaited.delete(id);
    return sighting;
  }

  /** Notes a block's transactions, and says for how long each has been here. */
  noteBody(body: Body): { id: string; ageMillis: number }[] {
    return body.map((transaction) => {
      const id = shortId(hashOf(transaction));
      const isOld = !this.sightings.has(id) && this.node.pool.entries.has(id);
      const ageMillis = performance.now() - this.arrive(id).arrivedMillis!;
      return { id, ageMillis: isOld ? Infinity : ageMillis };
    });
  }

  takeOffer(peer: Peer, { ids }: Message<"haveTransactions">): void {
    const wanted = [];
    for (const id of ids) {
      if (!this.sightings.has(id) && --peer.allowance.newIds < 0) continue;
      const sighting = this.sight(id);
      const isHere = sighting.arrivedMillis !== undefined || this.node.pool.find(id);
      if (!isHere && !this.awaited.has(id) && this.sightings.has(id)) {
        sighting.askedMillis = performance.now();
        this.awaited.set(id, sighting);
        wanted.push(id);
      } else if (!sighting.holders.includes(peer)) {
        sighting.holders.push(peer);
      }
    }
    if (wanted.length > 0) peer.send({ type: "wantTransactions", ids: wanted });
  }

  takeWant(peer: Peer, { ids }: Message<"wantTransactions">): void {
    const held = ids.flatMap((id) => this.node.pool.entries.get(id)?.transaction ?? []);
    const paid = held.filter(({ length }) => (peer.allowance.wantedBytes -= length) >= 0);
    this.sendTransactions(peer, paid);
  }

  takeTransactions(peer: Peer, { transactions }: Message<"transactions">): void {
    const { arrivals, entries } = this.node.pool;
    for (const transaction of transactions) {
      const hash = hashOf(transaction);
      const id = shortId(hash);
      const isNew = this.sightings.get(id)?.arrivedMillis === undefined && !entries.has(id);
      // A copy, since it may be a small part of a large message. With no room, another peer is asked.
      if (isNew && !arrivals.add(hash, Buffer.from(transaction), peer.origin)) continue;
      if (!this.sightings.has(id) && --peer.allowance.newIds < 0) continue;
      const { holders } = this.arrive(id);
      if (!holders.includes(peer)) holders.push(peer);
    }
  }

  joined(peer: Peer): void {
    this.offer(peer, [...this.node.pool.entries.keys()]);
  }

  /** What the node's own clients submitted is sent unasked. */
  flush(): void {
    const { entries } = this.node.pool;
    const added = this.unoffered.splice(0).filter(({ id }) => entries.has(id));
    const own = added.filter(({ isLocal }) => isLocal).map(({ id }) => id);
    const relayed = added.filter(({ isLocal }) => !isLocal).map(({ id }) => id);
    const transactions = own.map((id) => entries.get(id)!.transaction);
    const holders = relayed.map((id) => this.sight(id).holders);
    for (const id of own) this.arrive(id);
    for (const peer of added.length > 0 ? this.peers : []) {
      const lacking = relayed.filter((_, index) => !holders[index].includes(peer));
      this.sendTransactions(peer, transactions);
      this.offer(peer, lacking);
    }
    this.askOthers();
  }

  private askOthers(): void {
    const overdueMillis = performance.now() - 2 * this.node.consensus.slots.T;
    const wanted = new Map<Peer, string[]>();
    for (const [id, sighting] of this.awaited) {
      if (sighting.askedMillis > overdueMillis) break;
      this.awaited.delete(id);
      const peer = sighting.holders.shift();
      if (!peer) continue;
      sighting.askedMillis = performance.now();
      this.awaited.set(id, sighting);
      (wanted.get(peer) ?? wanted.set(peer, []).get(peer)!).push(id);
    }
    for (const [peer, all] of wanted) {
      for (const ids of batches(all)) peer.send({ type: "wantTransactions", ids });
    }
  }

  onSlot(slot: number): void {
    for (const [id, sighting] of this.sightings) {
      if (sighting.slot > slot - 3) break;
      this.sightings.delete(id);
      this.awaited.delete(id);
    }
    if (slot < this.offeredInSlot + STALL_SLOTS) return;
    const { entries } = this.node.pool;
    const lingering = this.pooledEarlier.filter((id) => entries.has(id));
    for (const peer of this.peers) this.offer(peer, lingering);
    this.pooledEarlier = [...entries.keys()];
    this.offeredInSlot = slot;
  }

  private offer(peer: Peer, all: string[]): void {
    if (peer.backlogBytes > MAX_BACKLOG_BYTES) return;
    for (const ids of batches(all)) peer.send({ type: "haveTransactions", ids });
  }

  private sendTransactions(peer: Peer, all: Transaction[]): void {
    for (const transactions of batches(all, ({ length }) => length)) {
      if (peer.backlogBytes > MAX_BACKLOG_BYTES) return;
      peer.send({ type: "transactions", transactions });
    }
  }
}
