/** Relaying rolls (N8). Nobody asks for one, since the next period brings another. */

import { byteLength, ensure } from "../core/codec/scale.js";
import type { Roll } from "../core/codec/votes.js";
import type { Node } from "../node/node.js";
import type { HeartbeatGossip } from "./heartbeats.js";
import { frame } from "./link.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

export class RollGossip {
  constructor(
    private readonly node: Node,
    private readonly peers: Pick<Peers, "on" | "connected">,
    private readonly heartbeats: Pick<HeartbeatGossip, "take">,
  ) {
    node.on("roll", (roll) => this.send(roll));
    peers.on("roll", (peer, { heartbeat, values }) => this.take(peer, { heartbeat, values }));
    // A node of version 0.2.0 passes on the maker's heartbeat, but no roll.
    peers.on("heartbeats", (_, { heartbeats }) => {
      const roll = node.consensus.rolls.workOut(heartbeats);
      if (roll) this.hold(roll);
    });
  }

  private take(from: Peer, roll: Roll): void {
    this.heartbeats.take(from, { heartbeats: [roll.heartbeat] });
    this.hold(roll, from);
  }

  private hold(roll: Roll, from?: Peer): void {
    const { consensus } = this.node;
    if (!consensus.rolls.wants(roll)) return;
    ensure(consensus.takeRoll(roll), "a roll has a bad signature");
    this.send(roll, from);
    this.node.wake();
  }

  private send(roll: Roll, from?: Peer): void {
    const message = frame({ type: "roll", ...roll });
    for (const peer of this.peers.connected) {
      const follows = peer.status.round > 0 && peer.knows("rolls");
      if (peer === from || !follows || peer.allowance.wantedBytes <= 0) continue;
      peer.allowance.wantedBytes -= byteLength(message.frames);
      peer.send(message);
    }
  }
}
