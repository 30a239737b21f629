/** Whether this node must pass on votes and transactions, and whom it asks to (N13.1). */

import { comparePositions } from "../core/consensus/set.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import { NO_WAY } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const NEED_UNITS = 20;
/** A ready transaction that is still here after so long may be known to no other node. */
const WAITING_UNITS = 2;
const CENTRAL_PEERS = 8;
const ASKED_PEERS = 3;

export class Routes {
  private readonly told = new WeakMap<Peer, Peer["route"]>();
  /** The peers whose copies it keeps. Once one has gone, they are this node's to pass on. */
  private readonly owners = new Set<Peer>();
  private neededAtUnit = -Infinity;
  /** When a peer that asks, or does not relay, last sent transactions. */
  private handedAtUnit = -Infinity;
  private moved;
  /** When it last had no need and was not asked, or its position moved. */
  private contentAtTimer = 0;
  /** It has waited for votes in vain, so its way to the members is none. */
  private isStuck = false;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    hasOverdue: () => boolean,
  ) {
    this.moved = { ...node.consensus.position, unit: -Infinity };
    node.on("needed", () => {
      this.noteNeed();
      if (!node.relays) this.review();
    });
    node.accepted.on("owned", () => this.noteNeed());
    peers.on("route", (peer, route) => (peer.route = route));
    peers.on("transactions", ({ route, status }) => {
      if (route.asks || status.round === 0) this.handedAtUnit = node.consensus.clock.timerUnit;
    });
    peers.on("unit", () => (this.mayHoldOnlyCopy() || hasOverdue()) && this.noteNeed());
    peers.on("joined", () => this.review());
    peers.on("keepFor", (peer) => this.owners.add(peer));
    if (node.accepted.table.byHash.size > 0) this.noteNeed();
  }

  /** What came from a block that lost, or by gossip, is known to others too. */
  private mayHoldOnlyCopy(): boolean {
    const { pool, accepted, consensus } = this.node;
    const wasHanded = consensus.clock.timerUnit <= this.handedAtUnit + STALE_UNITS;
    return pool
      .readyFor(WAITING_UNITS * consensus.slots.U)
      .some((hash) => wasHanded || accepted.table.byHash.has(hash));
  }

  private noteNeed(): void {
    this.neededAtUnit = this.node.consensus.clock.timerUnit;
  }

  review(): void {
    const { node, peers } = this;
    const { clock, diverged, expiry, isInArrears, signers } = node.consensus;
    for (const peer of this.owners) if (peer.closedBy && this.owners.delete(peer)) this.noteNeed();
    const all = [...peers.connected];
    const wasAsked = (peer: Peer) => Number(!!this.told.get(peer)?.asks);
    const nearest = all
      .filter(({ isVetted }) => isVetted)
      .sort((a, b) => a.route.distance - b.route.distance || wasAsked(b) - wasAsked(a))
      .slice(0, ASKED_PEERS);
    const hasKey = signers.length > 0 || !!node.pairing;
    const hasNeed = hasKey || clock.timerUnit <= this.neededAtUnit + NEED_UNITS;
    const isAsked = all.some((peer) => peer.route.asks);
    this.noteProgress(hasNeed || isAsked);
    const isOut = diverged || expiry.hasExpired || isInArrears;
    const byPeers = Math.min((nearest.at(0)?.route.distance ?? NO_WAY) + 1, NO_WAY);
    const distance = isOut || this.isStuck ? NO_WAY : this.isCentral(all) ? 0 : byPeers;
    const isLost = distance === NO_WAY || peers.isIgnored;
    const chosen = hasKey || isLost ? all : nearest;
    if (!node.relays) node.restedMillis = performance.now();
    node.relays = !isInArrears && (hasNeed || isAsked || distance === NO_WAY);
    // Those who ask then turn to a quicker member, if they have one.
    const given = Math.max(distance, Number(node.load.standsAside));
    for (const peer of all) {
      const isOnTheWay = hasNeed || (isAsked && peer.route.distance < distance);
      const isChosen = distance > 0 && isOnTheWay && chosen.includes(peer);
      const asks = !isOut && (this.isStuck || isChosen);
      const told = this.told.get(peer);
      if (told?.distance === given && told.asks === asks) continue;
      this.told.set(peer, { distance: given, asks });
      peer.send({ type: "route", distance: given, asks });
    }
  }

  private noteProgress(wantsVotes: boolean): void {
    const { clock, position } = this.node.consensus;
    const hasMoved = comparePositions(position, this.moved) !== 0;
    if (hasMoved) this.moved = { ...position, unit: clock.timerUnit };
    // A node that is catching up enters each set's first round too.
    const hasFollowed = hasMoved && position.round > 1;
    if (hasFollowed || !wantsVotes) this.contentAtTimer = clock.timer;
    const hasWaited = clock.timer >= this.contentAtTimer + STALE_UNITS * clock.slots.U;
    this.isStuck = !hasFollowed && (this.isStuck || hasWaited);
  }

  private isCentral(peers: Peer[]): boolean {
    const { clock, set, signers } = this.node.consensus;
    const isMoving = clock.timerUnit < this.moved.unit + STALE_UNITS;
    if (!isMoving || !signers.some(({ key }) => set.has(key))) return false;
    const members = peers.filter(({ isMember }) => isMember);
    const origins = new Set(members.map(({ origin }) => origin));
    if (this.node.config.discovery && origins.size >= CENTRAL_PEERS) return true;
    const keys = signers.map(({ key }) => key).concat(...members.map((it) => it.greeting!.keys));
    return new Set(keys.filter((key) => set.has(key))).size >= set.t;
  }
}
