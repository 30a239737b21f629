/** Fetching the transactions that peers offer, and serving those that they ask for (N9). */

import { shortId } from "../codec/block.js";
import { byteLength } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { MAX_TRANSACTIONS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const MAX_SIGHTINGS = 131_072;
const SIGHTING_SLOTS = 4;
const MAX_BATCH_BYTES = 2 ** 20;

/** What is known of a short id that was heard of lately. */
interface Sighting {
  readonly slot: number;
  /** The peers that have it, in the order in which they are asked. */
  readonly holders: Peer[];
  asked: number;
  dueMillis: number;
  arrivedMillis?: number;
}

export class TransactionGossip {
  /** Oldest first. They expire, so that a transaction that was refused gets another chance. */
  private readonly sightings = new Map<string, Sighting>();
  private readonly awaited = new Map<string, Sighting>();

  constructor(
    private readonly node: Node,
    peers: Peers,
  ) {
    peers.on("haveTransactions", this.takeOffer.bind(this));
    peers.on("wantTransactions", (peer, { ids }) => this.sendTransactions(peer, ids));
    peers.on("transactions", this.takeTransactions.bind(this));
    peers.on("lap", () => this.askOthers());
    peers.on("slot", (slot) => this.onSlot(slot));
  }

  private sight(id: string, holder?: Peer): Sighting | undefined {
    let sighting = this.sightings.get(id);
    if (!sighting) {
      if (this.sightings.size >= MAX_SIGHTINGS || (holder && --holder.allowance.newIds < 0)) return;
      sighting = { slot: this.node.consensus.clock.timerSlot, holders: [], asked: 0, dueMillis: 0 };
      this.sightings.set(id, sighting);
    }
    if (holder && !sighting.holders.includes(holder)) sighting.holders.push(holder);
    return sighting;
  }

  /** Notes that a transaction is here, and says for how long it has been. */
  arrive(id: string, from?: Peer): number {
    const sighting = this.sight(id, from);
    this.awaited.delete(id);
    return sighting ? performance.now() - (sighting.arrivedMillis ??= performance.now()) : Infinity;
  }

  /** For a block's transaction: whether it came so lately that peers probably lack it. */
  isFresh(id: string): boolean {
    const isOld = !this.sightings.get(id)?.arrivedMillis && this.node.pool.entries.has(id);
    return this.arrive(id) < this.node.consensus.slots.T / 2 && !isOld;
  }

  isHeldBy(peer: Peer, id: string): boolean {
    return !!this.sightings.get(id)?.holders.includes(peer);
  }

  takeOffer(peer: Peer, { ids }: Message<"haveTransactions">): void {
    const wanted = ids.filter((id) => {
      const sighting = this.sight(id, peer);
      if (!sighting || sighting.arrivedMillis || this.awaited.has(id)) return false;
      return !this.node.pool.find(id) && this.nextHolder(id, sighting) === peer;
    });
    this.sendIds(peer, "wantTransactions", wanted);
  }

  /** The next peer to ask, which is then awaited. */
  private nextHolder(id: string, sighting: Sighting): Peer | undefined {
    const { slots } = this.node.consensus;
    if (sighting.asked === sighting.holders.length) return void this.awaited.delete(id);
    sighting.dueMillis = attentiveMillis() + slots.backOff(2 * slots.T, sighting.asked);
    this.awaited.set(id, sighting);
    return sighting.holders[sighting.asked++];
  }

  askOthers(): void {
    const now = attentiveMillis();
    const wanted = new Map<Peer, string[]>();
    for (const [id, sighting] of this.awaited) {
      const peer = sighting.dueMillis <= now && this.nextHolder(id, sighting);
      if (peer && !wanted.get(peer)?.push(id)) wanted.set(peer, [id]);
    }
    for (const [peer, ids] of wanted) this.sendIds(peer, "wantTransactions", ids);
  }

  takeTransactions(peer: Peer, { transactions }: Message<"transactions">): void {
    const { arrivals, entries } = this.node.pool;
    for (const transaction of transactions) {
      const hash = hashOf(transaction);
      const id = shortId(hash);
      const isNew = !this.sightings.get(id)?.arrivedMillis && !entries.has(id);
      // A copy, since it may be a small part of a large message. With no room, another peer is asked.
      if (!isNew || arrivals.add(hash, Buffer.from(transaction), peer.origin))
        this.arrive(id, peer);
    }
  }

  onSlot(slot: number): void {
    for (const [id, sighting] of this.sightings) {
      if (sighting.slot > slot - SIGHTING_SLOTS) break;
      this.sightings.delete(id);
      this.awaited.delete(id);
    }
  }

  sendIds(peer: Peer, type: "haveTransactions" | "wantTransactions", ids: string[]): void {
    while (ids.length > 0) peer.send({ type, ids: ids.splice(0, MAX_TRANSACTIONS) });
  }

  sendTransactions(peer: Peer, ids: string[]): void {
    const held = ids.flatMap((id) => this.node.pool.entries.get(id)?.transaction ?? []);
    while (held.length > 0 && !peer.isClogged && peer.allowance.wantedBytes > 0) {
      let bytes = 0;
      const end = held.findIndex(({ length }) => (bytes += length) > MAX_BATCH_BYTES);
      const transactions = held.splice(0, Math.min(end < 0 ? Infinity : end, MAX_TRANSACTIONS));
      peer.allowance.wantedBytes -= byteLength(transactions);
      peer.send({ type: "transactions", transactions });
    }
  }
}
