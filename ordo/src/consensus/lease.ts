/** What keeps a key from signing beside a standby that has taken it over (S4, S4.1, G8.2). */

import type { Header, Key } from "../codec/block.js";
import { isPass, UNTRUSTED, type Ballot, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import { STALL_AGE } from "./clock.js";
import type { Consensus } from "./consensus.js";
import { comparePositions, type Position } from "./set.js";
import { LEASE_SLOTS } from "./slots.js";

const FAILBACK_SLOTS = 20;
/** By how much `STANDBY` is longer than `NEAR` (S5). */
const STANDBY_PAST_NEAR_SLOTS = 2;
/** `LEASE`, less the slots in which a silent signer goes unnoticed (G8.2). */
const UNSERVED_SLOTS = 13;

/** G8.2: the keys that no standby can have taken over, as far as a node has come. */
export type Steady = Position & { finalizedSlot: number; keys: Key[] };

const isAtLeast = (a: Position | undefined, b: Position) => !!a && comparePositions(a, b) >= 0;

/** It goes by key, since it outlasts a signer's new run. */
export class Lease {
  private leaseSlot = 0;
  private readonly votedAt = new Map<Key, Position>();
  private readonly asideAtTimer = new Map<Key, number>();
  private readonly passesTo = new Map<Key, Position>();
  /** The keys that yield, with when each last began to. */
  private readonly passedAtTimer = new Map<Key, number>();
  private readonly votingSinceTimer = new WeakMap<Signer, number>();
  /** G8.2: since when the node has had no connection to its signer. */
  private unservedSinceTimer?: number;
  /** The partner's last word on this connection. */
  partners?: Steady;

  constructor(private readonly node: Consensus) {}

  /** The node has followed the voting itself. Justifications keep F recent, but hide a standby. */
  renew(): void {
    this.leaseSlot = this.node.tree.finalized.header.slot;
  }

  /** For each new vote that this process signs, or wishes. */
  noteVote(key: Key, ballot: Ballot): void {
    if (this.unservedSinceTimer !== undefined) return;
    if (!isAtLeast(this.votedAt.get(key), ballot)) this.votedAt.set(key, ballot);
    if (!isPass(ballot.kind)) this.asideAtTimer.delete(key);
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
    const isSteady = (signer: Signer) =>
      clock.slotsSince(this.votingSinceTimer.get(signer) ?? Infinity) >= FAILBACK_SLOTS &&
      !this.passedAtTimer.has(signer.key);
    const keys = signers.filter(isSteady).map(({ key }) => key);
    return { ...position, finalizedSlot: tree.finalized.header.slot, keys };
  }

  /**
   * Just before the node goes by the end of that round, on that block. If a key missed it,
   * another may have it.
   */
  noteEnd(ended: Position, block: Header, endsSet = false): void {
    const { clock, heartbeats, position, set, signers, slots, tree } = this.node;
    // A machine that was suspended wakes in its old slot, since its timer stood still. So may
    // its wall clock have, but each block since F took a slot.
    const finalized = tree.finalized.header;
    const countedSlot = finalized.slot + block.number - finalized.number;
    const wokenSlot = Math.min(block.slot, Math.max(slots.at(clock.wall), countedSlot));
    const lagSlots = Math.max(clock.slot, wokenSlot) - this.leaseSlot;
    const unservedSlots = clock.slotsSince(this.unservedSinceTimer ?? Infinity);
    const isHere = (beat: Heartbeat) =>
      heartbeats.agrees(beat) && comparePositions(beat, position) <= 0;
    const isLate = lagSlots >= STALL_AGE || unservedSlots >= 0;
    const wasAway = isLate && heartbeats.members(isHere) < set.t;
    const wasLongAway = lagSlots >= LEASE_SLOTS || unservedSlots >= UNSERVED_SLOTS;
    const next = endsSet
      ? { setId: ended.setId + 1, round: 1 }
      : { setId: ended.setId, round: ended.round + 1 };
    for (const { key, voting } of signers) {
      if (wasAway && voting && !isAtLeast(this.votedAt.get(key), ended)) {
        this.asideAtTimer.set(key, clock.timer);
        if (wasLongAway || this.passedAtTimer.has(key)) this.yieldFor(key, block);
      }
      if (!this.hasStoodBy(this.asideAtTimer.get(key) ?? -Infinity)) this.passFrom(key, next);
    }
  }

  /** The key has rejoined with an untrusted log, and so may itself be a standby (S5). */
  noteTakeover(key: Key): void {
    this.passFrom(key, this.node.position);
    this.beginYielding(key);
  }

  beginYielding(key: Key): void {
    this.passedAtTimer.set(key, this.node.clock.timer);
  }

  /** The log notes it too, so that a restart does not end the wait. A pair has G8.3 instead. */
  yieldFor(key: Key, block: Header): void {
    this.beginYielding(key);
    const { pair, log } = this.node.signer(key)!;
    if (!pair || !log.trusted || log.hasYielded) return;
    const floor = log.slots.at(-1) ?? 1;
    // Clocks that were far ahead would bar the key for as long.
    if (floor > block.slot + LEASE_SLOTS) return;
    log.recordSlots([], floor);
    this.node.logsChanged = true;
  }

  /** Just after F has moved. By that block's slot, any other process's lease may have ended. */
  noteFinality(): void {
    const { clock, slots, tree } = this.node;
    const ageMillis = clock.now - slots.start(tree.finalized.header.slot);
    for (const [key, sinceTimer] of this.passedAtTimer) {
      if (clock.slotsSince(sinceTimer + ageMillis) >= FAILBACK_SLOTS)
        this.passedAtTimer.delete(key);
    }
  }

  /** Whether `STANDBY` has passed. */
  hasStoodBy(sinceTimer: number): boolean {
    const { clock } = this.node;
    return clock.slotsSince(sinceTimer) >= clock.nearSlots + STANDBY_PAST_NEAR_SLOTS;
  }

  /** At the node's position. */
  passes(key: Key): boolean {
    return isAtLeast(this.passesTo.get(key), this.node.position);
  }

  /** Whether it may seal in the current slot. */
  allows({ key, voting }: Signer): boolean {
    const { clock, set, tree } = this.node;
    const sinceTimer = this.passedAtTimer.get(key);
    // A node that is cut off must stop before a standby can seal with its key.
    if (sinceTimer === undefined)
      return !voting || clock.slot < this.leaseSlot + LEASE_SLOTS || this.isBacked(set.has(key));
    // A standby that was cut off just as this node came back still has its own lease.
    if (clock.slotsSince(sinceTimer) < FAILBACK_SLOTS) return false;
    return clock.slotsSince(tree.headAtTimer) >= STALL_AGE && this.isBacked(set.has(key));
  }

  /** How many members back a key (S4). */
  backers(isMember: boolean): number {
    const { heartbeats, position, set } = this.node;
    const backs = (beat: Heartbeat) =>
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      (isMember ? comparePositions(beat, position) <= 0 : beat.setId <= set.id);
    return heartbeats.members(backs);
  }

  /** A change block may be final elsewhere, and the next set may not need those who are here. */
  isBacked(isMember: boolean): boolean {
    const { position, rounds, set, tree } = this.node;
    const isChangeInSight = [
      rounds.estimate(position.round - 1),
      rounds.ghost(position.round),
    ].some((block) => block !== tree.finalized && block?.header.announcement);
    return this.backers(isMember) >= (isChangeInSight ? set.t : set.f + 1);
  }

  private passFrom(key: Key, { setId, round }: Position): void {
    const last = { setId, round: round + 1 };
    if (!isAtLeast(this.passesTo.get(key), last)) this.passesTo.set(key, last);
  }
}
