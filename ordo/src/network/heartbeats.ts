/** Relaying heartbeats (N8). Nothing shows a node that it has missed one, so each takes every path. */

import type { Key } from "../core/codec/block.js";
import { byteLength, ensure } from "../core/codec/scale.js";
import { heartbeatMessage, type Heartbeat } from "../core/codec/votes.js";
import { checked } from "../core/checks.js";
import type { Node } from "../node/node.js";
import { frame } from "./link.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** Of one key, to one peer. */
const MOST_PER_UNIT = 6;
const MOST_PER_MESSAGE = 1000;

export class HeartbeatGossip {
  /** For each peer, the held ones that it is not known to have, and how many of each key it was sent in this U. */
  private readonly accounts = new WeakMap<Peer, { owed: Set<Heartbeat>; sent: Map<Key, number> }>();

  constructor(
    private readonly node: Pick<Node, "on" | "consensus" | "wake">,
    private readonly peers: Pick<Peers, "on" | "connected">,
  ) {
    node.on("beat", (heartbeat) => this.noteHeld(heartbeat));
    peers.on("status", this.onStatus.bind(this));
    peers.on("heartbeats", this.take.bind(this));
    peers.on("unit", () => peers.connected.forEach((peer) => this.accountOf(peer).sent.clear()));
  }

  private accountOf(peer: Peer) {
    const account = this.accounts.get(peer) ?? { owed: new Set<Heartbeat>(), sent: new Map() };
    this.accounts.set(peer, account);
    return account;
  }

  private asHeld({ key, signature }: Heartbeat): Heartbeat | undefined {
    return this.node.consensus.heartbeats.of(key).find((it) => it.signature.equals(signature));
  }

  private noteHeld(heartbeat: Heartbeat, from?: Peer): void {
    const held = this.asHeld(heartbeat);
    if (!held) return;
    for (const peer of this.peers.connected) {
      if (peer !== from && peer.status.round > 0) this.accountOf(peer).owed.add(held);
    }
  }

  private onStatus(peer: Peer, earlier?: Message<"status">): void {
    const { round, setId } = peer.status;
    if (round === 0) return this.accountOf(peer).owed.clear();
    if (earlier && earlier.round > 0 && earlier.setId === setId) return;
    const { all, calls } = this.node.consensus.heartbeats;
    this.accountOf(peer).owed = new Set([...all, ...calls]);
  }

  take(peer: Peer, { heartbeats }: Pick<Message<"heartbeats">, "heartbeats">): void {
    const { consensus } = this.node;
    const messageOf = (it: Heartbeat) => heartbeatMessage(consensus.genesis.hash, it);
    for (const [heartbeat, isSigned] of checked(this.wanted(peer, heartbeats), messageOf)) {
      if (!consensus.heartbeats.wants(heartbeat)) continue;
      ensure(consensus.takeHeartbeat(heartbeat, isSigned), "a heartbeat has a bad signature");
      this.noteHeld(heartbeat, peer);
      this.node.wake();
    }
  }

  /** Lazily, so that repeats within one message do not each cost a check. Most are held already. */
  private *wanted(peer: Peer, heartbeats: Heartbeat[]): Generator<Heartbeat> {
    const { owed } = this.accountOf(peer);
    for (const heartbeat of heartbeats) {
      const held = this.asHeld(heartbeat);
      if (held) owed.delete(held);
      else if (this.node.consensus.heartbeats.wants(heartbeat)) yield heartbeat;
    }
  }

  /** At least at each tick. */
  flush(): void {
    for (const peer of this.peers.connected) {
      for (const due = this.takeDue(peer); due.length > 0;) {
        const message = frame({ type: "heartbeats", heartbeats: due.splice(0, MOST_PER_MESSAGE) });
        peer.allowance.wantedBytes -= byteLength(message.frames);
        peer.send(message);
      }
    }
  }

  private takeDue(peer: Peer): Heartbeat[] {
    const { owed, sent } = this.accountOf(peer);
    const mustWait = peer.isClogged || peer.allowance.wantedBytes <= 0;
    const due = [];
    for (const heartbeat of owed) {
      const count = sent.get(heartbeat.key) ?? 0;
      if (this.asHeld(heartbeat) !== heartbeat) {
        owed.delete(heartbeat);
      } else if (!mustWait && count < MOST_PER_UNIT) {
        owed.delete(heartbeat);
        sent.set(heartbeat.key, count + 1);
        due.push(heartbeat);
      }
    }
    return due;
  }
}
