/** Taking the place of a node that has gone, so that what is kept for it has two copies again (N15.5). */

import type { Node } from "../node/node.js";
import type { Kept } from "../pool/kept.js";
import { lastBlockOf } from "../pool/review.js";
import { LIFETIME_BLOCKS } from "../pool/rooms.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { PAGE_BYTES } from "./keeping.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const [ABSENCE_UNITS, ABSENCE_MILLIS] = [4, 2000];
const NAMES_PER_CONNECTION = 8;

export class Adopting {
  /** Those that have come on each connection, the latest last. */
  private readonly names = new Map<Peer, Set<string>>();
  /** The names that are present, each with the timer when it was last seen on a connection. */
  private readonly present = new Map<string, number>();
  private caughtUpAtTimer?: number;
  /** Settles when none is under way. */
  pass?: Promise<void>;

  constructor(
    private readonly node: Pick<Node, "accepted" | "consensus" | "told">,
    peers: Pick<Peers, "on">,
  ) {
    peers.on("keepFor", (peer, { name }) => this.noteName(peer, name));
    peers.on("getKept", (peer, { name }) => this.noteName(peer, name));
    peers.on("unit", () => this.onUnit());
  }

  private noteName(peer: Peer, name: string): void {
    const names = this.names.get(peer) ?? new Set();
    names.delete(name);
    this.names.set(peer, names.add(name));
    const [oldest = name] = names;
    if (names.size > NAMES_PER_CONNECTION) names.delete(oldest);
  }

  private notePresent(): void {
    for (const [peer, names] of this.names) {
      for (const name of names) this.present.set(name, this.node.consensus.clock.timer);
      if (peer.closedBy) this.names.delete(peer);
    }
  }

  private onUnit(): void {
    const { caughtUp, clock, slots } = this.node.consensus;
    const isLongAgo = (atTimer: number) =>
      clock.timer >= atTimer + ABSENCE_UNITS * slots.U + ABSENCE_MILLIS;
    this.notePresent();
    for (const [name, atTimer] of this.present) if (isLongAgo(atTimer)) this.present.delete(name);
    if (caughtUp) this.caughtUpAtTimer ??= clock.timer;
    if (!isLongAgo(this.caughtUpAtTimer ?? Infinity)) return;
    this.pass ??= inSlices(this.adopting(), SHARES.pool, "adopting").then(() => {
      this.pass = undefined;
    });
  }

  private *adopting(): Steps<void> {
    const { review, table } = this.node.accepted;
    // This may begin later than it was asked for, and a name may have come since.
    this.notePresent();
    const orphans = [];
    let lastingBytes = 0;
    for (const kept of table.byHash.values()) {
      if (kept.isOwn) lastingBytes += this.isLasting(kept) ? kept.length : 0;
      else if (!kept.owners.some((name) => this.present.has(name))) orphans.push(kept);
    }
    for (const kept of orphans) {
      yield;
      if (review.hasEnded) return;
      const isLasting = this.isLasting(kept);
      // Such ones could otherwise go from keeper to keeper for ever.
      if (kept.isOwn || kept.hearsay || (isLasting && lastingBytes >= PAGE_BYTES)) continue;
      if (review.leaderOf(table.record(kept)) !== kept) continue;
      if (isLasting) lastingBytes += kept.length;
      this.node.accepted.adopt(kept);
    }
  }

  private isLasting(kept: Kept): boolean {
    return lastBlockOf(kept) > this.node.told.head.number + LIFETIME_BLOCKS;
  }
}
