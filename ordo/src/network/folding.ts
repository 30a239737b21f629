/** Carrying challenges into a block for the nodes that cannot do it themselves (N12). */

import type { Challenge } from "../core/codec/block.js";
import { foldOf } from "../core/codec/votes.js";
import { asCarried } from "../core/consensus/commitments.js";
import type { Node } from "../node/node.js";
import { sample } from "./addresses.js";
import { MAX_FOLDED, MAX_HOPS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const ASKED_PEERS = 3;
/** Each hop may wait U. */
const ROUTE_UNITS = 5;
/** A block that comes later than this is followed by one that echoes a newer value. */
const VALUE_UNITS = 16;
/** For one fold, from each peer that it was sent to. More could use up this node's own allowance. */
const MAX_PASSED_LISTS = 8;
const MAX_STRANGERS_LISTS = 4;
const LATE_FOLD_MILLIS = 1500;

/** The few that are asked to carry a value: members first, and then vetted peers. Those may be silent, so the last is any other. */
export function chooseCarriers(peers: Peer[]): Peer[] {
  const shuffled = sample(peers, peers.length);
  shuffled.sort((a, b) => +b.isMember - +a.isMember || +b.isVetted - +a.isVetted);
  const preferred = shuffled.splice(0, ASKED_PEERS - 1);
  return [...preferred, ...sample(shuffled, 1)];
}

/** A fold that was sent on, the folds that came back for it, and who waits for them. */
interface Route {
  readonly atTimer: number;
  readonly folds: Set<Challenge>;
  readonly peers: Peer[];
  /** Those that it was sent to, and how many more lists each may send back. */
  readonly asked: Map<Peer, number>;
}

export class Folding {
  private readonly asking = new Map<Peer, Message<"challenge">>();
  /** When each value that folds this node's challenge was learnt. */
  private readonly learnt = new Map<Challenge, number>();
  private routes: Route[] = [];
  private hasFolded = false;
  private foldedSlot?: number;
  /** For how many U in a row it has sent its challenge. */
  askingUnits = 0;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
  ) {
    peers.on("challenge", this.takeChallenge.bind(this));
    peers.on("folded", this.takeFolded.bind(this));
    peers.on("unit", () => this.onUnit());
    peers.on("turn", () => this.fold());
    peers.on("joined", (peer) => {
      if (peers.connected.size <= ASKED_PEERS || peer.isMember || peer.dialled) this.ask([peer]);
    });
  }

  onUnit(): void {
    const { clock, tree } = this.node.consensus;
    this.routes = this.routes.filter(({ atTimer }) => clock.unitsSince(atTimer) < ROUTE_UNITS);
    for (const [value, atTimer] of this.learnt) {
      if (clock.unitsSince(atTimer) < VALUE_UNITS) continue;
      this.learnt.delete(value);
      tree.freshValues.delete(value);
    }
    this.hasFolded = false;
    this.fold();
    this.ask(chooseCarriers([...this.peers.connected]));
    this.askingUnits = this.node.consensus.needsEcho && clock.slot >= 0 ? this.askingUnits + 1 : 0;
  }

  takeChallenge(peer: Peer, message: Message<"challenge">): void {
    this.asking.set(peer, message);
    peer.awaitsFold = true;
    this.fold();
  }

  takeFolded(peer: Peer, message: Message<"folded">): void {
    if (peer.allowance.foldedLists-- <= 0) return;
    const { list } = message;
    const fold = foldOf(list);
    if (list.some((value) => this.node.tree.freshValues.has(value))) this.learn(fold);
    for (const { folds, peers, asked } of this.routes) {
      if (!asked.get(peer) || folds.has(fold) || !list.some((value) => folds.has(value))) continue;
      asked.set(peer, asked.get(peer)! - 1);
      folds.add(fold);
      for (const waiting of peers) waiting.send(message);
    }
  }

  private ask(peers: Peer[]): void {
    if (!this.node.consensus.needsEcho) return;
    const { challenge } = this.node.consensus;
    for (const peer of peers) peer.send({ type: "challenge", challenge, hops: MAX_HOPS });
  }

  private learn(fold: Challenge): void {
    this.learnt.set(fold, this.node.consensus.clock.timer);
    this.node.tree.freshValues.add(fold);
  }

  /** A member has one heartbeat in a slot, so in a long one it waits for all who will ask. */
  private get mayFold(): boolean {
    const { beaters, clock, slots } = this.node.consensus;
    if (beaters.length === 0 || slots.millis <= LATE_FOLD_MILLIS) return !this.hasFolded;
    const leftMillis = slots.millis - clock.millisIntoSlot;
    return clock.slot !== this.foldedSlot && leftMillis <= Math.max(LATE_FOLD_MILLIS, slots.U / 4);
  }

  private fold(): void {
    const { consensus } = this.node;
    if (this.asking.size === 0 || !this.mayFold) return;
    for (const peer of this.asking.keys()) if (peer.closedBy) this.asking.delete(peer);
    if (this.asking.size === 0) return;
    [this.hasFolded, this.foldedSlot] = [true, consensus.clock.slot];
    const asking = sample(this.asking, MAX_FOLDED - 1);
    this.asking.clear();
    const list = [consensus.challenge, ...asking.map(([, { challenge }]) => challenge)];
    const peers = asking.map(([peer]) => peer);
    const fold = foldOf(list);
    this.learn(fold);
    for (const peer of peers) {
      peer.send({ type: "folded", list });
      peer.awaitsFold = false;
    }

    const hops = Math.max(...asking.map(([, { hops }]) => hops)) - 1;
    const [carrier] = consensus.beaters;
    if (carrier) {
      carrier.fold = asCarried(fold);
      this.node.wake();
    } else if (hops >= 0) {
      const asked = new Map(
        chooseCarriers([...this.peers.connected]).map((peer) => [
          peer,
          peer.isVetted ? MAX_PASSED_LISTS : MAX_STRANGERS_LISTS,
        ]),
      );
      this.routes.push({ atTimer: consensus.clock.timer, folds: new Set([fold]), peers, asked });
      for (const peer of asked.keys()) peer.send({ type: "challenge", challenge: fold, hops });
    }
  }
}
