/** What keeps a key from sealing beside a standby that has taken it over (S4). */

import type { Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import { comparePositions, type Position } from "./set.js";
import { LEASE_SLOTS } from "./slots.js";

const FAILBACK_SLOTS = 20;
/** `LEASE`, less the slots in which a silent signer goes unnoticed (G8.2). */
const UNSERVED_SLOTS = 13;

/** G8.2: the keys that no standby can have taken over, as far as a node has come. */
export type Steady = Position & { finalizedSlot: number; keys: Key[] };

/** It goes by key, since it outlasts a signer's new run. */
export class Lease {
  private readonly votedAt = new Map<Key, Position>();
  private readonly passedAtTimer = new Map<Key, number>();
  private readonly votingSinceTimer = new WeakMap<Signer, number>();
  /** G8.2: since when the node has had no connection to its signer. */
  private unservedSinceTimer?: number;
  /** The partner's last word on this connection. */
  partners?: Steady;

  constructor(private readonly node: Consensus) {}

  /** For each new vote that this process signs, or wishes. */
  noteVote(key: Key, position: Position): void {
    const isServed = this.unservedSinceTimer === undefined;
    if (isServed && !this.hasVoted(key, position)) this.votedAt.set(key, position);
  }

  /** When a connection to the signer brings its first Keys, or ends. */
  noteService(isServed: boolean): void {
    this.unservedSinceTimer = isServed ? undefined : this.node.clock.timer;
    this.partners = undefined;
  }

  /** G8.2, between any two firings. If the partner never left, there is no standby to wait for. */
  review(): void {
    const { clock, position, signers, tree } = this.node;
    const { partners, votingSinceTimer } = this;
    for (const signer of signers) {
      if (!signer.voting) votingSinceTimer.delete(signer);
      else if (!votingSinceTimer.has(signer)) votingSinceTimer.set(signer, clock.timer);
    }
    if (!partners || comparePositions(partners, position) < 0) return;
    if (partners.finalizedSlot < tree.finalized.header.slot) return;
    for (const key of partners.keys) this.passedAtTimer.delete(key);
  }

  /** Once no rule is left to fire. */
  get steady(): Steady {
    const { clock, position, signers, tree } = this.node;
    const keys = signers
      .filter((it) => clock.slotsSince(this.votingSinceTimer.get(it) ?? Infinity) >= FAILBACK_SLOTS)
      .map(({ key }) => key)
      .filter((key) => !this.waits(key));
    return { ...position, finalizedSlot: tree.finalized.header.slot, keys };
  }

  /** Just before the node goes by the end of that round. If a key missed it, another may have it. */
  noteEnd(ended: Position): void {
    const { clock, heartbeats, position, set, signers } = this.node;
    const isHere = (beat: Heartbeat) =>
      heartbeats.agrees(beat) && comparePositions(beat, position) <= 0;
    const isUnserved = clock.slotsSince(this.unservedSinceTimer ?? Infinity) >= UNSERVED_SLOTS;
    if (!(this.hasRunOut || isUnserved) || heartbeats.members(isHere) >= set.t) return;
    for (const { key, voting } of signers) {
      if (voting && !this.hasVoted(key, ended)) this.passedAtTimer.set(key, clock.timer);
    }
  }

  /** In the current slot. */
  allows({ key, voting }: Signer): boolean {
    const { heartbeats, position, set } = this.node;
    if (this.waits(key)) return false;
    // A node that is cut off must stop before a standby can seal with its key.
    const backs = (beat: Heartbeat) =>
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      (set.has(key) ? comparePositions(beat, position) <= 0 : beat.setId <= set.id);
    return !voting || !this.hasRunOut || heartbeats.members(backs) > set.f;
  }

  /** A standby that was cut off just as this node came back still has its own lease. */
  private waits(key: Key): boolean {
    return this.node.clock.slotsSince(this.passedAtTimer.get(key) ?? -Infinity) < FAILBACK_SLOTS;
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
