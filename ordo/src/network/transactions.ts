/** Fetching the transactions that peers offer, and serving those that they ask for (N9). */

import { copyOf } from "../core/bytes.js";
import { hashesOf, shortId, type Header, type Transaction } from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import type { Node } from "../node/node.js";
import { isSmall } from "../pool/arrivals.js";
import { Inquiry } from "./inquiry.js";
import { frame } from "./link.js";
import { MAX_TRANSACTIONS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const SIGHTING_UNITS = 4;
const MAX_BATCH_BYTES = 2 ** 20;

/** What is known of a short id that was heard of lately. Its first holder's allowance pays for it. */
interface Sighting {
  readonly id: string;
  readonly unit: number;
  /** The peers that say they have it. */
  readonly holders: Peer[];
  arrivedMillis?: number;
  /** Unless it came unasked. */
  fetchedFrom?: Peer;
  /** While it is awaited. Those that have been asked for together share one. */
  inquiry?: Inquiry;
}

export class TransactionGossip {
  /** Oldest first. They expire, so that a transaction that was refused gets another chance. */
  private readonly sightings = new Map<string, Sighting>();
  /** In the order in which their waits end. */
  private readonly awaited = new Map<Inquiry, Sighting[]>();

  constructor(
    private readonly node: Node,
    peers: Peers,
  ) {
    peers.on("haveTransactions", this.takeOffer.bind(this));
    peers.on("wantTransactions", (peer, { ids }) => this.sendTransactions(peer, ids));
    peers.on("transactions", this.takeTransactions.bind(this));
    peers.on("lap", () => this.askOthers());
    peers.on("unit", (unit) => this.onUnit(unit));
    node.pool.on("added", ({ id }, isLocal) => {
      if (peers.isFed && !isLocal) peers.emit("pooled", this.sightings.get(id)?.fetchedFrom);
    });
    node.on("head", ({ retracted, enacted }) => {
      // N9: what returns from a block that lost is new again.
      for (const id of this.recentIds(retracted)) this.forget(id);
      // A node that rests is offered nothing.
      const now = performance.now();
      for (const id of node.relays ? this.recentIds(enacted) : []) this.arrive(id, undefined, now);
    });
  }

  private *recentIds(headers: Header[]): Generator<string> {
    const { consensus, store } = this.node;
    for (const { hash, slot } of headers) {
      if (slot < consensus.slot - consensus.slots.inSlots(2 * SIGHTING_UNITS)) continue;
      yield* hashesOf(store.body(hash)!).map(shortId);
    }
  }

  private sight(id: string, holder?: Peer): Sighting | undefined {
    let sighting = this.sightings.get(id);
    if (!sighting) {
      if (holder && --holder.allowance.newIds < 0) return;
      const unit = this.node.consensus.clock.timerUnit;
      sighting = {
        id,
        unit,
        holders: [],
        arrivedMillis: undefined,
        fetchedFrom: undefined,
        inquiry: undefined,
      };
      this.sightings.set(id, sighting);
    }
    if (holder && !sighting.holders.includes(holder)) sighting.holders.push(holder);
    return sighting;
  }

  /** Notes that a transaction is here, and need not be fetched. */
  arrive(id: string, from?: Peer, now = performance.now()): void {
    const sighting = this.sight(id, from);
    if (!sighting) return;
    if (sighting.inquiry) sighting.fetchedFrom = from;
    sighting.inquiry = undefined;
    sighting.arrivedMillis ??= now;
  }

  /** For a block's transaction: how long it has been here. Peers probably lack the newest. */
  ageOf(id: string, now: number): number {
    const arrivedMillis = this.sightings.get(id)?.arrivedMillis;
    if (arrivedMillis) return now - arrivedMillis;
    return this.node.pool.entries.has(id) ? Infinity : 0;
  }

  /** Peers are added to it until the sighting lapses. */
  holdersOf(id: string): Peer[] {
    return this.sightings.get(id)?.holders ?? [];
  }

  takeOffer(peer: Peer, { ids }: Message<"haveTransactions">): void {
    const { pool } = this.node;
    /** For each inquiry that these ids are in: the one that follows it, if this peer is asked. */
    const successors = new Map<Inquiry | undefined, Inquiry | undefined>();
    const wanted = ids.filter((id) => {
      const sighting = this.sight(id, peer);
      pool.arrivals.hasten(id, peer.origin);
      if (!sighting || sighting.arrivedMillis) return false;
      const { inquiry } = sighting;
      if (!successors.has(inquiry)) successors.set(inquiry, this.askNext(inquiry, [peer]).next);
      const next = successors.get(inquiry);
      if (!next || pool.find(id)) return false;
      this.await(sighting, next);
      return true;
    });
    this.sendIds(peer, "wantTransactions", wanted);
  }

  /** Each is asked once. The earlier inquiry stays as it is, since other transactions may share it. */
  private askNext(earlier: Inquiry | undefined, holders: Peer[]) {
    const { slots } = this.node.consensus;
    const unasked = holders.filter((it) => !earlier?.hasAsked(it) && !earlier?.isCoveredFor(it));
    const next = earlier?.copy() ?? new Inquiry(slots);
    const asked = next.next(unasked, 2 * slots.T);
    return { asked, next: asked.length > 0 ? next : undefined };
  }

  private await(sighting: Sighting, inquiry: Inquiry): void {
    sighting.inquiry = inquiry;
    if (!this.awaited.get(inquiry)?.push(sighting)) this.awaited.set(inquiry, [sighting]);
  }

  askOthers(): void {
    const wanted = new Map<Peer, string[]>();
    for (const [inquiry, sightings] of this.awaited) {
      if (!inquiry.isOverdue) break;
      this.awaited.delete(inquiry);
      for (const sighting of sightings.filter((it) => it.inquiry === inquiry)) {
        const { id, holders } = sighting;
        const { asked, next } = this.askNext(inquiry, holders);
        for (const peer of asked) if (!wanted.get(peer)?.push(id)) wanted.set(peer, [id]);
        // If all its holders have failed, it was probably made up.
        if (next) this.await(sighting, next);
        else this.forget(id);
      }
    }
    for (const [peer, ids] of wanted) this.sendIds(peer, "wantTransactions", ids);
  }

  takeTransactions(peer: Peer, { transactions }: Message<"transactions">): void {
    const { arrivals, entries } = this.node.pool;
    const now = performance.now();
    for (const transaction of transactions) {
      const hash = hashOf(transaction);
      const id = shortId(hash);
      const sighting = this.sightings.get(id);
      const isNew = !sighting?.arrivedMillis && !entries.has(id);
      // A copy, since it may be a small part of a large message. With no room, another peer is asked.
      if (isNew && !arrivals.add(hash, copyOf(transaction), peer.origin, sighting?.id ?? id))
        continue;
      this.arrive(id, peer, now);
      for (const { origin } of sighting?.holders ?? []) arrivals.hasten(id, origin);
    }
  }

  private forget(id: string): void {
    const sighting = this.sightings.get(id);
    if (sighting) sighting.inquiry = undefined;
    this.sightings.delete(id);
  }

  onUnit(unit: number): void {
    for (const [id, sighting] of this.sightings) {
      if (sighting.unit > unit - SIGHTING_UNITS) break;
      sighting.inquiry = undefined;
      this.sightings.delete(id);
    }
  }

  sendIds(peer: Peer, type: "haveTransactions" | "wantTransactions", ids: string[]): void {
    while (ids.length > 0) peer.send({ type, ids: ids.splice(0, MAX_TRANSACTIONS) });
  }

  sendTransactions(peer: Peer, ids: string[]): void {
    if (ids.length === 0) return;
    const { entries } = this.node.pool;
    const held = ids.map((id) => entries.get(id)?.transaction).filter((it) => !!it);
    for (const transactions of batches(held.filter(isSmall))) {
      if (peer.isClogged || peer.allowance.wantedBytes <= 0) break;
      peer.allowance.wantedBytes -= byteLength(transactions);
      peer.send({ type: "transactions", transactions });
    }
    for (const transactions of batches(held.filter((it) => !isSmall(it)))) {
      if (!peer.hasRoomForBulk || peer.allowance.bulkBytes <= 0) break;
      peer.allowance.bulkBytes -= byteLength(transactions);
      peer.send({ ...frame({ type: "transactions", transactions }), isBulk: true });
    }
  }
}

export function* batches(transactions: Transaction[]): Generator<Transaction[]> {
  while (transactions.length > 0) {
    let bytes = 0;
    const end = transactions.findIndex(({ length }) => (bytes += length) > MAX_BATCH_BYTES);
    yield transactions.splice(0, Math.min(end < 0 ? Infinity : end, MAX_TRANSACTIONS));
  }
}
