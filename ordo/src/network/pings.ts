/** Timing the round trip to each peer (N16), so that near ones are asked. */

import { randomBytes } from "node:crypto";
import { toHex } from "../core/codec/scale.js";
import type { Node } from "../node/node.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** A node that is fed has its near peers, and asks few others for anything (N17). */
const [PING_UNITS, FED_PING_UNITS] = [2, 8];
/** The least of these counts, since either side may have been busy. */
const LAST_TRIPS = 3;

type Timing = { value?: string; sentMillis: number; trips: number[] };

export class Pings {
  private readonly timings = new WeakMap<Peer, Timing>();

  constructor(
    private readonly node: Pick<Node, "consensus" | "relays">,
    private readonly peers: Pick<Peers, "on" | "isFed">,
  ) {
    peers.on("ping", (peer, ping) => this.take(peer, ping));
    for (const event of ["joined", "turn"] as const)
      peers.on(event, (peer) => this.sendIfDue(peer));
  }

  private sendIfDue(peer: Peer): void {
    if (!this.node.relays || !peer.knows("pings")) return;
    const { sentMillis = -Infinity, trips = [] } = this.timings.get(peer) ?? {};
    const units = this.peers.isFed && trips.length === LAST_TRIPS ? FED_PING_UNITS : PING_UNITS;
    if (performance.now() < sentMillis + units * this.node.consensus.slots.U) return;
    const value = toHex(randomBytes(8));
    this.timings.set(peer, { value, sentMillis: performance.now(), trips });
    peer.send({ type: "ping", value, isAnswer: false });
  }

  private take(peer: Peer, { value, isAnswer }: Message<"ping">): void {
    if (!isAnswer) return peer.send({ type: "ping", value, isAnswer: true });
    const timing = this.timings.get(peer);
    if (timing?.value !== value) return;
    timing.value = undefined;
    timing.trips = [...timing.trips, performance.now() - timing.sentMillis].slice(-LAST_TRIPS);
    peer.roundTripMillis = Math.min(...timing.trips);
  }
}
