/** Carrying challenges into a block for the nodes that cannot do it themselves (N12). */

import type { Challenge } from "../codec/block.js";
import { encode, toHex } from "../codec/scale.js";
import { blake2b } from "../crypto.js";
import type { Node } from "../node/node.js";
import { sample } from "./addresses.js";
import { FoldedList, MAX_FOLDED, MAX_HOPS, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const ASKED_PEERS = 3;
const ROUTE_SLOTS = 2;
/** A block that comes later than this is followed by one that echoes a newer value. */
const VALUE_SLOTS = 16;
/** Of each peer, in a slot. */
const MAX_USED_LISTS = 32;

function foldOf(list: Challenge[]): Challenge {
  return toHex(blake2b(encode(FoldedList, list)).subarray(0, 16));
}

/** A fold that was sent on, the folds that came back for it, and who waits for them. */
interface Route {
  readonly atTimer: number;
  readonly folds: Set<Challenge>;
  readonly peers: Peer[];
}

export class Folding {
  private readonly asking = new Map<Peer, Message<"challenge">>();
  private readonly usedLists = new Map<Peer, number>();
  /** When each value that folds this node's challenge was learnt. */
  private readonly learnt = new Map<Challenge, number>();
  private routes: Route[] = [];
  private hasFolded = false;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
  ) {
    peers.on("challenge", this.takeChallenge.bind(this));
    peers.on("folded", this.takeFolded.bind(this));
    peers.on("slot", () => this.onSlot());
    peers.on("joined", (peer) => {
      if (peers.connected.size <= ASKED_PEERS || !peer.isStranger) this.ask([peer]);
    });
  }

  onSlot(): void {
    const { clock, tree } = this.node.consensus;
    this.routes = this.routes.filter(({ atTimer }) => clock.slotsSince(atTimer) < ROUTE_SLOTS);
    for (const [value, atTimer] of this.learnt) {
      if (clock.slotsSince(atTimer) < VALUE_SLOTS) continue;
      this.learnt.delete(value);
      tree.freshValues.delete(value);
    }
    this.usedLists.clear();
    this.hasFolded = false;
    this.fold();
    this.ask(this.choosePeers());
  }

  takeChallenge(peer: Peer, message: Message<"challenge">): void {
    this.asking.set(peer, message);
    this.fold();
  }

  takeFolded(peer: Peer, message: Message<"folded">): void {
    const used = this.usedLists.get(peer) ?? 0;
    if (used >= MAX_USED_LISTS) return;
    this.usedLists.set(peer, used + 1);
    const { list } = message;
    const fold = foldOf(list);
    if (list.some((value) => this.node.tree.freshValues.has(value))) this.learn(fold);
    for (const { folds, peers } of this.routes) {
      if (folds.has(fold) || !list.some((value) => folds.has(value))) continue;
      folds.add(fold);
      for (const waiting of peers) waiting.send(message);
    }
  }

  private ask(peers: Peer[]): void {
    const { needsEcho, challenge } = this.node.consensus;
    if (!needsEcho) return;
    for (const peer of peers) peer.send({ type: "challenge", challenge, hops: MAX_HOPS });
  }

  private choosePeers(): Peer[] {
    const shuffled = sample(this.peers.connected, this.peers.connected.size);
    return shuffled.sort((a, b) => +a.isStranger - +b.isStranger).slice(0, ASKED_PEERS);
  }

  private learn(fold: Challenge): void {
    this.learnt.set(fold, this.node.consensus.clock.timer);
    this.node.tree.freshValues.add(fold);
  }

  private fold(): void {
    const { consensus } = this.node;
    if (this.hasFolded || this.asking.size === 0) return;
    this.hasFolded = true;
    const asking = sample(this.asking, MAX_FOLDED - 1);
    this.asking.clear();
    const list = [consensus.challenge, ...asking.map(([, { challenge }]) => challenge)];
    const peers = asking.map(([peer]) => peer);
    const fold = foldOf(list);
    this.learn(fold);
    for (const peer of peers) peer.send({ type: "folded", list });

    const hops = Math.max(...asking.map(([, { hops }]) => hops)) - 1;
    const [carrier] = consensus.beaters;
    if (carrier) {
      carrier.fold = fold;
      this.node.wake();
    } else if (hops >= 0) {
      this.routes.push({ atTimer: consensus.clock.timer, folds: new Set([fold]), peers });
      for (const peer of this.choosePeers())
        peer.send({ type: "challenge", challenge: fold, hops });
    }
  }
}
