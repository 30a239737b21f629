/** The held heartbeats of the current set, and how they lead the clocks (S7.2, B1). */

import { ZERO_CHALLENGE, type Header, type Key } from "../codec/block.js";
import { textOf, TRUSTED, type Heartbeat } from "../codec/votes.js";
import { STALL_UNITS, type Clock } from "./clock.js";
import type { ValidatorSet } from "./set.js";
import { STALE_UNITS } from "./slots.js";
import type { Turns } from "./turns.js";

export const KEEP_UNITS = 4;
/** Of one member: a pair's two, and a twin's. */
const HELD_PER_SLOT = 3;
/** B7 allows this much for a sender whose clock is behind. */
const ECHO_MILLIS = 2000;

type Held = Heartbeat & { atTimer: number };

export class Heartbeats {
  readonly byMember = new Map<Key, Held[]>();
  /** S7: those of incoming keys. They count for little (S6.2, S7.3), and so are kept apart. */
  private readonly callsByKey = new Map<Key, Held[]>();
  /** The members that have had one held, in this process (S13.2). */
  readonly everHeld = new Set<Key>();

  constructor(
    private readonly clock: Clock,
    private set: ValidatorSet,
    private readonly node: { isIncoming(key: Key): boolean; readonly signers: unknown[] },
    private readonly turns: Turns,
  ) {}

  get all(): Held[] {
    return [...this.byMember.values()].flat();
  }

  get calls(): Held[] {
    return [...this.callsByKey.values()].flat();
  }

  /** Its calls, if it is not a member. */
  of(key: Key): Held[] {
    return this.tableOf(key).get(key) ?? [];
  }

  private tableOf(key: Key): Map<Key, Held[]> {
    return this.set.has(key) ? this.byMember : this.callsByKey;
  }

  /** B7: those whose challenges a child of that block echoes. */
  toEcho(parent: Header): Held[] {
    const least = parent.slot - Math.floor(ECHO_MILLIS / this.clock.slots.millis);
    return this.all.filter(({ slot, challenge }) => slot >= least && challenge !== ZERO_CHALLENGE);
  }

  /** All but the signature, so that a heartbeat that is already held costs no check. */
  wants(beat: Heartbeat): boolean {
    if (!this.isNear(beat) || !(this.set.has(beat.key) || this.node.isIncoming(beat.key)))
      return false;
    // One from far ahead, which anyone can replay, must not hide one that agrees.
    const rivals = this.of(beat.key).filter((held) => {
      return held.slot >= beat.slot && (this.agrees(held) || !this.agrees(beat));
    });
    const isBeside = (held: Held) => held.slot === beat.slot && textOf(held) !== textOf(beat);
    return rivals.length < HELD_PER_SLOT && rivals.every(isBeside);
  }

  hold(beat: Heartbeat): void {
    if (!this.wants(beat)) return;
    if (this.set.has(beat.key)) {
      this.everHeld.add(beat.key);
      // Not for an untrusted one, or a standby would take a working key's turns away.
      if (beat.standing === TRUSTED) this.turns.noteSilence(beat.key);
    }
    const kept = this.of(beat.key).filter((held) => {
      return held.slot >= beat.slot || (this.agrees(held) && !this.agrees(beat));
    });
    this.tableOf(beat.key).set(beat.key, [...kept, { ...beat, atTimer: this.clock.timer }]);
  }

  changeSet(next: ValidatorSet): void {
    this.set = next;
    this.callsByKey.clear();
    for (const key of this.byMember.keys()) if (!next.has(key)) this.byMember.delete(key);
  }

  /** Drops those that are old or no longer near. Returns true if the others then move the clock. */
  keepTime(): boolean {
    const { clock } = this;
    for (const [key, held] of [...this.byMember, ...this.callsByKey]) {
      const kept = held.filter(
        (it) => this.isNear(it) && clock.unitsSince(it.atTimer) < KEEP_UNITS,
      );
      if (kept.length > 0) this.tableOf(key).set(key, kept);
      else this.tableOf(key).delete(key);
    }
    if (!clock.isLed) return false;
    const slots = [...this.byMember.values()]
      .map((held) => Math.max(...held.map(({ slot }) => slot)))
      .sort((a, b) => b - a);
    const reached = slots.at(this.set.f) ?? -1;
    const isFarAhead =
      reached < clock.slot - clock.slots.perUnit &&
      slots.length >= this.set.t &&
      clock.hasStoodFor(STALE_UNITS);
    if (reached <= clock.slot && !isFarAhead) return false;
    clock.setTo(reached);
    return true;
  }

  /** B1.3: t members bear out the current slot. */
  get quorumAgrees(): boolean {
    return this.byMember.size >= this.set.t && this.members((it) => this.agrees(it)) >= this.set.t;
  }

  /** How many members have such a heartbeat held. */
  members(accepts: (beat: Heartbeat) => boolean): number {
    return [...this.byMember.values()].filter((held) => held.some(accepts)).length;
  }

  /** N7: the highest round of the current set that more than f members give as theirs, or 0. */
  get gatheredRound(): number {
    const counts = new Map<number, number>();
    for (const held of this.byMember.values()) {
      const rounds = held.filter(({ setId }) => setId === this.set.id).map(({ round }) => round);
      for (const round of new Set(rounds)) counts.set(round, (counts.get(round) ?? 0) + 1);
    }
    return Math.max(0, ...[...counts.keys()].filter((round) => counts.get(round)! > this.set.f));
  }

  agrees(beat: Heartbeat): boolean {
    return this.isCloseTo(this.clock.slot, beat);
  }

  isNear(beat: Heartbeat): boolean {
    const { slot, slots, wall, isSittingOut, isLed, finalizedSlot } = this.clock;
    if (slot < 0) return false;
    return (
      this.isCloseTo(slot, beat) ||
      (isSittingOut && this.isCloseTo(slots.at(wall), beat)) ||
      ((isLed || this.relaysAny) && beat.slot >= finalizedSlot)
    );
  }

  /** In a stall a sentry must pass heartbeats on, whatever its own clock says (N8). */
  private get relaysAny(): boolean {
    return this.node.signers.length === 0 && this.clock.hasStoodFor(STALL_UNITS);
  }

  private isCloseTo(slot: number, beat: Heartbeat): boolean {
    return slot >= 0 && this.clock.isNear(beat.slot, slot);
  }
}
