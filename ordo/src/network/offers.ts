/** Offering pooled transactions to each peer that wants them (N9). */

import Heap from "tinyqueue";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import {
  ABOVE_ALL,
  higher,
  highestFirst,
  inLastPlaces,
  lower,
  type Priority,
} from "../core/execution/priority.js";
import type { Entry } from "../pool/pool.js";
import { roleOf, ROOT } from "./parents.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import type { TransactionGossip } from "./transactions.js";

/** Of the overdue transactions, to each peer that it dials (N5). */
const MAX_HANDED_ON = 256;

declare module "../pool/pool.js" {
  interface Entry {
    /** The latest that was made of it. */
    offer?: Offer;
  }
}

interface Offer {
  /** How many were made before it. */
  readonly serial: number;
  /** These two spare a search of the pool, and of the sightings, for each peer. */
  readonly entry: Entry;
  readonly holders: Peer[];
  /** The lowest on the way to it, in a block's first places and in its last (X11). */
  readonly rank: Priority;
  readonly lastRank: Priority;
  /** Among equals: when it became ready, or else its nonce. Either keeps a sender's in order. */
  readonly order: number;
  /** How many of its sender's were to run before it, if it was ready. */
  readonly depth?: number;
  /** What the node's own clients submitted is sent unasked, the first time. */
  readonly isLocal: boolean;
  /** Slots that it has stayed for while blocks had room. */
  waited: number;
}

/** These go even to a peer that wants no offers. */
const isDirect = ({ isLocal, waited }: Offer) => isLocal || waited >= STALE_UNITS;

/** An offer in one peer's queue, where it stands in three orders until it is taken from one. */
type Place = { readonly offer: Offer; isTaken: boolean };

const byRank = ({ offer: a }: Place, { offer: b }: Place) =>
  highestFirst(a.rank, b.rank) || a.order - b.order;
const byLastRank = ({ offer: a }: Place, { offer: b }: Place) =>
  highestFirst(a.lastRank, b.lastRank) || a.order - b.order;
const byDepth = ({ offer: a }: Place, { offer: b }: Place) =>
  a.depth! - b.depth! || a.order - b.order;
const isWanted = ({ offer }: Pick<Place, "offer">, least: Priority) =>
  higher(offer.rank, 0n) >= least || offer.lastRank >= inLastPlaces(least);

/** Every other offer goes to senders in turn, since a long run of high tips may never be paid. */
class Lane {
  private readonly ranked = new Heap<Place>([], byRank);
  private readonly lastRanked = new Heap<Place>([], byLastRank);
  private readonly inTurn = new Heap<Place>([], byDepth);
  /** Their turn came when they were not wanted. */
  private passedOver: Place[] = [];
  /** Most are offered as they came, or never wanted, so they are put in order only at need. */
  unsorted: Offer[] = [];

  get length(): number {
    return (
      this.unsorted.length +
      Math.max(
        this.ranked.length,
        this.lastRanked.length,
        this.inTurn.length + this.passedOver.length,
      )
    );
  }

  sortIn(offer: Offer): void {
    const place = { offer, isTaken: false };
    this.ranked.push(place);
    this.lastRanked.push(place);
    if (offer.depth !== undefined) this.inTurn.push(place);
  }

  highest(least: Priority): Place | undefined {
    const tops = [this.ranked, this.lastRanked].flatMap((heap) => {
      while (heap.peek()?.isTaken) heap.pop();
      return heap.peek() ?? [];
    });
    return tops.find((place) => isWanted(place, least));
  }

  nextInTurn(least: Priority): Place | undefined {
    for (let place; (place = this.inTurn.peek()); this.inTurn.pop()) {
      if (place.isTaken) continue;
      if (isWanted(place, least)) return place;
      this.passedOver.push(place);
    }
    return undefined;
  }

  /** Gives another turn to those that have come to be wanted. */
  review(least: Priority): void {
    const waiting = this.passedOver.filter(({ isTaken }) => !isTaken);
    this.passedOver = waiting.filter((place) => !isWanted(place, least));
    for (const place of waiting) if (isWanted(place, least)) this.inTurn.push(place);
  }
}

/** What one peer has yet to be offered, and how many it was in this slot. */
class Queue {
  private readonly relayed = new Lane();
  private readonly direct = new Lane();
  /** Most peers want no offers, so those to relay stay in the common list, from this one on, until it does. */
  private nextSerial = 0;
  offered = 0;
  /** It starts with all that is pooled. */
  private isNew = true;

  get length(): number {
    return this.relayed.length + this.direct.length;
  }

  pushDirect(offer: Offer): void {
    this.direct.unsorted.push(offer);
  }

  /** Takes in those of all offers that it has not seen, as far as they were pooled by then. */
  follow(all: Offer[], pooledByMillis: number): void {
    let at = all.findLastIndex(({ serial }) => serial < this.nextSerial) + 1;
    for (; at < all.length && all[at].entry.pooledMillis <= pooledByMillis; at++) {
      if (!isDirect(all[at])) this.relayed.unsorted.push(all[at]);
      this.nextSerial = all[at].serial + 1;
    }
  }

  hasNothingFor({ offers }: Peer["wants"]): boolean {
    return !this.isNew && this.direct.length === 0 && (!offers || this.relayed.length === 0);
  }

  /** Those that the peer wants and can use, until it has been offered `most`. */
  take(
    { offers, leastPriority: least }: Peer["wants"],
    most: number,
    isOfUse: (offer: Offer) => boolean,
  ): Offer[] {
    if (least === null || this.offered >= most) return [];
    const lanes = offers ? [this.direct, this.relayed] : [this.direct];
    for (const lane of lanes) lane.unsorted = lane.unsorted.filter(isOfUse);
    const fits = lanes.reduce((sum, { unsorted }) => sum + unsorted.length, this.offered) <= most;
    const mayGoAsTheyCame = fits && !this.isNew && !lanes.some((lane) => lane.highest(least));
    this.isNew = false;
    const taken: Offer[] = [];
    for (const lane of lanes) {
      for (const offer of lane.unsorted.splice(0)) {
        if (mayGoAsTheyCame && isWanted({ offer }, least)) taken.push(offer);
        else lane.sortIn(offer);
      }
    }
    this.offered += taken.length;
    for (let offer; this.offered < most && (offer = this.pop(lanes, least));) {
      if (!isOfUse(offer)) continue;
      taken.push(offer);
      this.offered++;
    }
    return taken;
  }

  private pop(lanes: Lane[], least: Priority): Offer | undefined {
    const [highest] = lanes.flatMap((lane) => lane.highest(least) ?? []).sort(byRank);
    if (!highest) return undefined;
    const turning = this.offered % 2 === 1 ? lanes : [];
    const [place = highest] = turning.flatMap((lane) => lane.nextInTurn(least) ?? []).sort(byDepth);
    place.isTaken = true;
    return place.offer;
  }

  beginSlot({ leastPriority }: Peer["wants"]): void {
    this.offered = 0;
    for (const lane of [this.direct, this.relayed]) lane.review(leastPriority ?? ABOVE_ALL);
  }
}

export class Offers {
  /** Oldest first. Those that have left the pool go once in each U. */
  private all: Offer[] = [];
  private readonly queues = new WeakMap<Peer, Queue>();
  /** Direct ones. They go into the queues together, which is quicker than one by one. */
  private readonly fresh: Offer[] = [];
  private upward?: NodeJS.Timeout;
  private slotMillis = performance.now();
  private count = 0;
  /** In a row. */
  private unitsWithRoom = 0;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    private readonly gossip: TransactionGossip,
  ) {
    peers.on("joined", this.joined.bind(this));
    // A node with no room sends no Wants, but takes these.
    peers.on("joined", (peer) => peer.dialled && gossip.sendTransactions(peer, this.overdue()));
    peers.on("turn", (peer) => this.flush(peer));
    peers.on("unit", () => this.onUnit());
    peers.on("slot", () => this.onSlot());
    node.pool.on("added", (entry, isLocal) => this.add(entry, isLocal));
    // It ranked below every priority while it waited for a lower nonce.
    node.pool.on("status", (_, status, entry) => {
      if (status === "ready" && entry.offer?.rank === -1n && entry.rank > 0) this.add(entry, false);
    });
  }

  private add(entry: Entry, isLocal: boolean): void {
    const { id, rank, priority, nonce, account } = entry;
    const serial = this.count++;
    const order = rank < 0 ? nonce : serial;
    // Never below that of the one before it, which may still wait, so that they stay in order.
    const earlier =
      nonce > account.nonce ? account.run[nonce - account.nonce - 1]?.offer : undefined;
    const least = earlier?.depth ?? 0;
    const depth = rank < 0 ? undefined : Math.max(nonce - account.nonce, least);
    const lastRank = rank < 0 ? 0n : lower(inLastPlaces(priority), earlier?.lastRank ?? ABOVE_ALL);
    if (isLocal) this.gossip.arrive(id);
    const holders = this.gossip.holdersOf(id);
    const offer = { serial, entry, holders, rank, lastRank, order, depth, isLocal, waited: 0 };
    this.all.push((entry.offer = offer));
    if (!isLocal) return;
    this.fresh.push(offer);
    this.upward ??= setTimeout(() => this.sendUp(), this.node.consensus.slots.T / 100);
  }

  /** N17.2: its clients' transactions do not wait for a tick. */
  private sendUp(): void {
    this.upward = undefined;
    for (const peer of this.peers.connected) if (peer.given > 0) this.flush(peer);
  }

  /** N5: some that are ready, and that blocks with room have passed over slot after slot. */
  overdue(): string[] {
    const { pool } = this.node;
    const ids = [];
    for (const { entry, waited } of this.unitsWithRoom >= STALE_UNITS ? this.all : []) {
      const isReady = waited >= STALE_UNITS && entry.isPooled && entry.rank >= 0;
      if (isReady && !pool.mayBeStale(entry)) ids.push(entry.id);
      if (ids.length === MAX_HANDED_ON) break;
    }
    return ids;
  }

  private enqueueFresh(): void {
    if (this.fresh.length === 0) return;
    const fresh = this.fresh.splice(0);
    for (const peer of this.peers.connected) {
      const queue = this.queues.get(peer);
      if (queue) for (const offer of fresh) queue.pushDirect(offer);
    }
  }

  joined(peer: Peer): void {
    this.enqueueFresh();
    const queue = new Queue();
    for (const offer of this.all) if (isDirect(offer)) queue.pushDirect(offer);
    this.queues.set(peer, queue);
  }

  onUnit(): void {
    const { chain, pool, tree } = this.node;
    const hasRoom = !chain.isFull(tree.head.header);
    this.unitsWithRoom = hasRoom ? this.unitsWithRoom + 1 : 0;
    this.all = this.all.filter((offer) => offer.entry.isPooled && offer.entry.offer === offer);
    for (const offer of this.all) {
      if (pool.mayBeStale(offer.entry)) continue;
      // After 5U, 10 more, 20 more and so on.
      if (hasRoom && Math.log2(++offer.waited / STALE_UNITS + 1) % 1 === 0) this.fresh.push(offer);
    }
  }

  onSlot(): void {
    const { store } = this.node;
    this.enqueueFresh();
    for (const peer of this.peers.connected) {
      const queue = this.queues.get(peer)!;
      queue.beginSlot(peer.wants);
      // Most of it has left the pool unwanted, so the peer starts afresh.
      if (queue.length > 2 * this.all.length + store.params.maxTransactions) this.joined(peer);
    }
    this.slotMillis = performance.now();
  }

  /**
   * Half of a slot's offers are spread over it, so that a late high tip still finds room. With
   * `isRelaying` unset, those that peers have brought since the last flush wait for the next.
   */
  flush(peer: Peer, isRelaying = true): void {
    const { pool, store, consensus } = this.node;
    this.enqueueFresh();
    const queue = this.queues.get(peer)!;
    if (peer.wants.offers && isRelaying) {
      // N17.2: by then the trees have mostly brought it there.
      const mayWait = peer.isFed && peer.given === 0 && roleOf(peer) !== ROOT;
      queue.follow(this.all, mayWait ? performance.now() - consensus.slots.T / 5 : Infinity);
    }
    if (queue.hasNothingFor(peer.wants)) return;
    const passed = Math.min((performance.now() - this.slotMillis) / consensus.slots.millis, 1);
    const most = Math.floor(store.params.maxTransactions * (1 + passed));
    const isOfUse = ({ entry, holders, waited }: Offer) => {
      if (!entry.isPooled) return false;
      // N17.2: what one parent has, the trees have.
      if (waited === 0)
        return (
          !holders.includes(peer) && !(peer.given > 0 && holders.some(({ given }) => given > 0))
        );
      // Its sighting may have lapsed by now.
      if (this.gossip.holdersOf(entry.id).includes(peer)) return false;
      return waited < STALE_UNITS || !pool.mayBeStale(entry);
    };
    const taken = queue.take(peer.wants, peer.isClogged ? 0 : most, isOfUse);
    const [ids, own]: string[][] = [[], []];
    for (const { entry, isLocal, waited } of taken) {
      (isLocal && waited < STALE_UNITS ? own : ids).push(entry.id);
    }
    this.gossip.sendIds(peer, "haveTransactions", ids);
    this.gossip.sendTransactions(peer, own);
  }
}
