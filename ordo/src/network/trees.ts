/**
 * A leaf's part in the trees (N17.1): whether it relies on its parents, and what it tells each peer.
 * Ordo takes no other role (N17.3). See journal/decisions/ordo/ordo-trees.md.
 */

import { comparePositions } from "../core/consensus/set.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { sample } from "./addresses.js";
import { ALL, Parents } from "./parents.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const WITNESSES = 3;
const WITNESS_UNITS = 4;
/** For how long it keeps to the mesh once it has lost a parent, and once its round has stood still. */
const [LOSS_UNITS, STANDSTILL_UNITS, LONGEST_PAUSE_UNITS] = [2, 8, 128];
/** A standstill so soon after it was fed again doubles the pause. */
const RELAPSE_UNITS = 8;

export class Trees {
  readonly parents: Parents;
  private readonly told = new WeakMap<Peer, string>();
  /** Oldest first. */
  private witnesses: Peer[] = [];
  private isUsed = false;
  private moved;
  private fedAtTimer = -Infinity;
  private pausedToTimer = 0;
  private standstillUnits = 0;

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    now = attentiveMillis,
  ) {
    this.moved = { ...node.consensus.position, timer: -Infinity };
    this.parents = new Parents(node, peers, () => this.pause(LOSS_UNITS), now);
    peers.on("joined", (peer) => this.tell(peer));
    peers.on("tree", (peer, tree) => {
      [peer.tree, peer.isFed, peer.isQuiet] = [tree, tree.isFed, tree.isQuiet];
      if (peer.takes > 0) this.review();
    });
    peers.on("lap", () => (this.isUsed = this.hasUseForTrees));
    peers.on("unit", (unit) => {
      if (unit % WITNESS_UNITS === 0) this.witnesses.shift();
      if (this.isUsed) this.parents.scout(unit);
    });
  }

  /** Where its peers make a quorum, the mesh takes one hop. */
  private get hasUseForTrees(): boolean {
    const { config, consensus, relays } = this.node;
    if (!config.trees || !config.discovery || !relays || consensus.diverged) return false;
    const keys = [...this.peers.connected].flatMap(({ greeting }) => greeting!.keys);
    const proved = new Set([...keys, ...consensus.signers.map(({ key }) => key)]);
    return [...proved].filter((key) => consensus.set.has(key)).length < consensus.set.t;
  }

  /** At each tick. */
  review(): void {
    const { peers, parents } = this;
    parents.review(this.isUsed);
    const isFed = this.mayBeFed();
    if (isFed && !peers.isFed) this.fedAtTimer = this.node.consensus.clock.timer;
    peers.isFed = isFed;
    this.drawWitnesses();
    for (const peer of peers.connected) this.tell(peer);
  }

  private mayBeFed(): boolean {
    const { consensus } = this.node;
    const { clock, position, signers, slots } = consensus;
    if (comparePositions(position, this.moved) !== 0)
      this.moved = { ...position, timer: clock.timer };
    // A tick early, since it looks no more often.
    const hasStood = clock.timer >= this.moved.timer + slots.millis + 2 * slots.T - slots.T / 10;
    if (hasStood && this.peers.isFed) {
      const isRelapse = clock.timer < this.fedAtTimer + RELAPSE_UNITS * slots.U;
      const units = Math.max(isRelapse ? 2 * this.standstillUnits : 0, STANDSTILL_UNITS);
      this.pause((this.standstillUnits = Math.min(units, LONGEST_PAUSE_UNITS)));
    }
    if (hasStood || clock.timer < this.pausedToTimer) return false;
    const { asked } = this.parents;
    // A parent's word is not enough, or bad ones could hold the node one after another.
    const areGood = asked.some(({ given }) => given === ALL) && asked.some((it) => it.wasTimely);
    return areGood && signers.every((it) => it.voting && !it.isListening(consensus));
  }

  private pause(units: number): void {
    const { clock, slots } = this.node.consensus;
    this.pausedToTimer = Math.max(this.pausedToTimer, clock.timer + units * slots.U);
  }

  private drawWitnesses(): void {
    const { connected, isFed } = this.peers;
    const mayWitness = (peer: Peer) =>
      isFed && !peer.closedBy && peer.isVetted && peer.status.round > 0 && peer.takes === 0;
    const witnesses = (this.witnesses = this.witnesses.filter(mayWitness));
    if (isFed && witnesses.length < WITNESSES) {
      // A member can open many connections, which have one origin.
      for (const peer of sample([...connected].filter(mayWitness), connected.size)) {
        const isNew = witnesses.every(({ origin }) => origin !== peer.origin);
        if (isNew && witnesses.length < WITNESSES) witnesses.push(peer);
      }
    }
    for (const peer of connected) peer.isWitness = witnesses.includes(peer);
  }

  private tell(peer: Peer): void {
    const { isFed } = this.peers;
    const { takes, isWitness, route } = peer;
    const isQuiet = isFed && takes === 0 && !isWitness && !route.asks;
    const text = `${isFed}/${isQuiet}/${takes}/${isWitness}`;
    if (this.told.get(peer) === text) return;
    const isFirst = !this.told.has(peer);
    this.told.set(peer, text);
    if (peer.knows("trees"))
      peer.send({ type: "tree", role: 0, isFed, isQuiet, room: 0, takes, gives: 0, roots: [] });
    if (!isFirst) this.peers.emit("placed", peer);
  }
}
