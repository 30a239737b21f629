/** What keeps a key from sealing beside a standby that has taken it over (S4). */

import type { Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import { comparePositions, type Position } from "./set.js";
import { LEASE_SLOTS } from "./slots.js";

const FAILBACK_SLOTS = 20;

/** It goes by key, since it outlasts a signer's new run. */
export class Lease {
  private readonly votedAt = new Map<Key, Position>();
  private readonly passedAtTimer = new Map<Key, number>();

  constructor(private readonly node: Consensus) {}

  /** For each new vote that this process signs, or wishes. */
  noteVote(key: Key, position: Position): void {
    if (!this.hasVoted(key, position)) this.votedAt.set(key, position);
  }

  /** Just before the node goes by the end of that round. If a key missed it, another may have it. */
  noteEnd(ended: Position): void {
    const { clock, heartbeats, position, set, signers } = this.node;
    const isHere = (beat: Heartbeat) =>
      heartbeats.agrees(beat) && comparePositions(beat, position) <= 0;
    if (!this.hasRunOut || heartbeats.members(isHere) >= set.t) return;
    for (const { key, voting } of signers) {
      if (voting && !this.hasVoted(key, ended)) this.passedAtTimer.set(key, clock.timer);
    }
  }

  /** In the current slot. */
  allows({ key, voting }: Signer): boolean {
    const { clock, heartbeats, position, set } = this.node;
    // A standby that was cut off just as this node came back still has its own lease.
    if (clock.slotsSince(this.passedAtTimer.get(key) ?? -Infinity) < FAILBACK_SLOTS) return false;
    // A node that is cut off must stop before a standby can seal with its key.
    const backs = (beat: Heartbeat) =>
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      (set.has(key) ? comparePositions(beat, position) <= 0 : beat.setId <= set.id);
    return !voting || !this.hasRunOut || heartbeats.members(backs) > set.f;
  }

  private get hasRunOut(): boolean {
    return this.node.slot >= this.node.tree.finalized.header.slot + LEASE_SLOTS;
  }

  /** At that position, or past it. */
  private hasVoted(key: Key, position: Position): boolean {
    const last = this.votedAt.get(key);
    return !!last && comparePositions(last, position) >= 0;
  }
}
