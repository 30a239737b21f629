/**
 * Rolls (S7.3). A silent key resumes only on heartbeats that were signed after its process began.
 * While no block is made, a heartbeat shows that by naming a roll which lists the process's challenge.
 */

import { ZERO_CHALLENGE, type Challenge, type Hash, type Key } from "../codec/block.js";
import { encode, prefixed, u64 } from "../codec/scale.js";
import { foldOf, MAX_ROLL, TRUSTED, type Beat, type Heartbeat, type Roll } from "../codec/votes.js";
import { blake2b } from "../crypto.js";
import { KEEP_UNITS } from "./heartbeats.js";
import { PREFIX_LENGTH } from "./tree.js";
import type { View } from "./view.js";

const HELD_PER_PERIOD = 3;
const MAX_HELD = 32;

const MakerSeed = prefixed("tessera/roll", u64);

type Held = Roll & { fold: Challenge; period: number; atTimer: number };

const namedBy = ({ head }: Beat): Challenge => `0x${head.slice(PREFIX_LENGTH)}`;

const waitingIn = (beats: Heartbeat[]) =>
  beats
    .filter(({ standing, challenge }) => standing === TRUSTED && challenge !== ZERO_CHALLENGE)
    .map(({ challenge }) => challenge);

export class Rolls {
  private held: Held[] = [];

  constructor(private readonly node: View & { readonly isRunning: boolean }) {}

  get all(): readonly Roll[] {
    return this.held;
  }

  /** All but the signature. */
  wants({ heartbeat, values }: Roll): boolean {
    const { heartbeats, slots } = this.node;
    if (!heartbeats.isNear(heartbeat)) return false;
    const [period, fold] = [slots.periodOf(heartbeat.slot), namedBy(heartbeat)];
    const rivals = this.held.filter((it) => it.period === period);
    if (rivals.length >= HELD_PER_PERIOD || rivals.some((it) => it.fold === fold)) return false;
    if (this.isFull && this.distanceOf({ heartbeat }) >= this.distanceOf(this.furthest))
      return false;
    return heartbeat.key === this.makerOf(period) && foldOf(values) === fold;
  }

  hold(roll: Roll): void {
    const { clock, slots } = this.node;
    if (!this.wants(roll)) return;
    if (this.isFull) this.held.splice(this.held.indexOf(this.furthest), 1);
    const [period, fold] = [slots.periodOf(roll.heartbeat.slot), namedBy(roll.heartbeat)];
    this.held.push({ ...roll, fold, period, atTimer: clock.timer });
  }

  dropStale(): void {
    const { clock, heartbeats } = this.node;
    this.held = this.held.filter(
      (it) => heartbeats.isNear(it.heartbeat) && clock.unitsSince(it.atTimer) < KEEP_UNITS,
    );
  }

  /** The list, if that key is to make a roll when it beats for that slot. */
  toMake(key: Key, slot: number): Challenge[] | undefined {
    const { clock, heartbeats, set, slots, tree } = this.node;
    const period = slots.periodOf(clock.slot);
    if (slots.periodOf(slot) !== period || heartbeats.byMember.size < set.t) return undefined;
    if (this.held.some((it) => it.period === period) || key !== this.makerOf(period))
      return undefined;
    const isEchoed = (value: Challenge) => tree.head.header.echo?.includes(value);
    return this.isPlain || waitingIn(heartbeats.all).every(isEchoed) ? undefined : this.list;
  }

  private get list(): Challenge[] {
    const { all, calls } = this.node.heartbeats;
    return [...new Set(waitingIn([...all, ...calls]))].sort().slice(0, MAX_ROLL);
  }

  /** A node of version 0.2.0 cannot find the head of a heartbeat that names a roll. */
  private get isPlain(): boolean {
    const { clock, slots, tree } = this.node;
    const period = slots.periodOf(clock.slot);
    return period % 2 === 1 && [period, period - 1].includes(slots.periodOf(tree.head.header.slot));
  }

  /** N8: a maker's heartbeat among these, with the list that this node would have made. It may name another. */
  workOut(heartbeats: Heartbeat[]): Roll | undefined {
    const { clock, slots } = this.node;
    const periods = [-1, 0, 1].map((step) => Math.max(slots.periodOf(clock.slot) + step, 0));
    const makers = new Map(periods.map((period) => [period, this.makerOf(period)]));
    const heartbeat = heartbeats.find((beat) => {
      const period = slots.periodOf(beat.slot);
      const isNamed = (held: Held) => held.period === period && held.fold === namedBy(beat);
      return makers.get(period) === beat.key && !this.held.some(isNamed);
    });
    const values = heartbeat ? this.list : [];
    return heartbeat && values.length > 0 ? { heartbeat, values } : undefined;
  }

  /** The `head` of a heartbeat. It names the roll that it makes, or else the latest. */
  headField(made?: Challenge[]): Hash {
    const { clock, heartbeats, slots, tree } = this.node;
    const { hash } = tree.head.header;
    if (this.isPlain) return hash;
    const [latest] = this.held
      .filter((it) => heartbeats.agrees(it.heartbeat) && it.period <= slots.periodOf(clock.slot))
      .sort((a, b) => b.period - a.period || (a.fold < b.fold ? -1 : 1));
    const fold = made ? foldOf(made) : latest?.fold;
    return fold ? hash.slice(0, PREFIX_LENGTH) + fold.slice(2) : hash;
  }

  /** Gives a test of whether a heartbeat names a fresh roll (S8). */
  namingFresh(): (beat: Beat) => boolean {
    const fresh = this.held.filter(({ values }) => values.some((it) => this.node.tree.isNew(it)));
    return (beat) => fresh.some(({ fold }) => fold === namedBy(beat));
  }

  private makerOf(period: number): Key {
    const { keys } = this.node.set;
    const drawn = blake2b(encode(MakerSeed, period)).readBigUInt64LE();
    return keys[Number(drawn % BigInt(keys.length))];
  }

  private get isFull(): boolean {
    return this.node.isRunning && this.held.length >= MAX_HELD;
  }

  private get furthest(): Held {
    return this.held.reduce((a, b) => (this.distanceOf(b) > this.distanceOf(a) ? b : a));
  }

  private distanceOf({ heartbeat }: { heartbeat: Beat }): number {
    return Math.abs(heartbeat.slot - this.node.clock.slot);
  }
}
