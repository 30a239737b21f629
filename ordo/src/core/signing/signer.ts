/** One of the node's keys, with its log and its way back from silence (S2, S6, S7). */

import { ZERO_CHALLENGE, type Challenge, type Hash, type Key } from "../codec/block.js";
import {
  heartbeatMessage,
  textOf,
  TRUSTED,
  UNTRUSTED,
  VOTING,
  voteMessage,
} from "../codec/votes.js";
import type { Ballot, Beat, Heartbeat, Vote } from "../codec/votes.js";
import type { Claimant } from "../consensus/claimant.js";
import type { Clock } from "../consensus/clock.js";
import type { View } from "../consensus/view.js";
import type { Position } from "../consensus/set.js";
import type { KeyPair } from "../crypto.js";
import type { SigningLog } from "./log.js";

const REMEMBERED_BEATS = 64;
/** S8 asks for 8. */
const REMEMBERED_VALUES = 64;
/** For how long a key listens, or yields, after it has heard a twin. */
const TWIN_UNITS = 2;

export class Signer {
  readonly key: Key;
  /** It is admitted, or has resumed (S2). */
  voting = false;
  admitted = false;
  /** In this process. */
  wasVoting = false;
  wasAdmitted = false;
  wasDoubted = false;
  /** Its part in S13 to S16, from its start on. */
  claimant?: Claimant;
  /** Where S8 made it voting. It is cleared once no earlier run can have been in a later set. */
  resumed?: { at: Position; isCleared: boolean };
  lastBeat?: Beat;
  /** Since when its heartbeats have shown it to any twin (S6.2). */
  shownAtTimer?: number;
  private heardTwinAtTimer = -Infinity;
  private outrankedAtTimer = -Infinity;
  /** G8.1, S5: when a pair's node last started, or the key came. */
  startTimer = 0;
  /** Set until the operator has been told. */
  isUsedElsewhere = false;
  /** S15.1: only a claim has cost its log its trust, and that may yet be withdrawn. */
  mayRegainTrust = false;
  /** The last that one of its heartbeats carried. */
  private sentClaim?: Challenge;
  /** For its heartbeats to carry: a fold (N12), and another key's claim (N12.1). */
  fold?: Challenge;
  carried?: Challenge;
  /** Which of those its last heartbeat had. */
  private lastCarried?: "fold" | "carried";
  /** What this process's heartbeats said, oldest first. */
  private readonly ownBeats = new Set<string>();
  /** The values that they carried, the latest last (S8). */
  readonly ownValues = new Set<Challenge>();

  /** There is no `pair` if a signer holds the key (G2). It says which Beats are `strangers` (G8.1). */
  constructor(
    readonly pair: KeyPair | undefined,
    readonly log: SigningLog,
    private readonly strangers = new Set<string>(),
  ) {
    this.key = log.key;
  }

  /** S7: `untrusted` tells the others not to count on this key's position, or on its log. */
  standingAt({ clock, position }: View): number {
    const claimant = this.claimant!;
    if (!claimant.trustsLog || this.log.isAheadOf(position) || this.yields(clock)) return UNTRUSTED;
    if (claimant.fencesInSight.length > 0) return UNTRUSTED;
    return this.voting ? VOTING : TRUSTED;
  }

  /** S8.1: a machine that was restored may have voted in these two rounds, and forgotten it. */
  passesAt({ setId, round }: Position): boolean {
    return this.resumed?.at.setId === setId && round <= this.resumed.at.round + 1;
  }

  sign(ballot: Ballot): Vote {
    return { ...ballot, key: this.key, signature: this.pair!.sign(voteMessage(ballot)) };
  }

  beat(genesis: Hash, beat: Beat): Heartbeat {
    return { ...beat, key: this.key, signature: this.pair!.sign(heartbeatMessage(genesis, beat)) };
  }

  /** S7.1: what it carries for others takes turns, and must not replace a claim that is on its way. */
  get toCarry(): Challenge | undefined {
    if (this.claimant?.awaitsEcho) return undefined;
    return this.lastCarried === "fold" ? (this.carried ?? this.fold) : (this.fold ?? this.carried);
  }

  get hasUnsentClaim(): boolean {
    const { claim } = this.claimant!;
    return !!claim && claim !== this.sentClaim;
  }

  /** For each heartbeat that it signs, or asks a signer for. */
  noteBeat(beat: Beat, timer: number): void {
    const { ownBeats, ownValues } = this;
    this.lastBeat = beat;
    this.lastCarried = (["fold", "carried"] as const).find((it) => this[it] === beat.challenge);
    if (this.lastCarried) this[this.lastCarried] = undefined;
    if (beat.challenge === this.claimant!.claim) this.sentClaim = beat.challenge;
    this.shownAtTimer = beat.standing === UNTRUSTED ? undefined : (this.shownAtTimer ?? timer);
    ownValues.delete(beat.challenge);
    if (beat.challenge !== ZERO_CHALLENGE) ownValues.add(beat.challenge);
    if (ownValues.size > REMEMBERED_VALUES) ownValues.delete(ownValues.values().next().value!);
    ownBeats.add(textOf(beat));
    if (ownBeats.size > REMEMBERED_BEATS) ownBeats.delete(ownBeats.values().next().value!);
  }

  /** S6.2: it gives a twin the time to answer, and signs nothing while it hears one. */
  isListening({ clock: { timer }, set, slots }: View): boolean {
    if (this.admitted) return false;
    const answerMillis = 2 * (set.has(this.key) ? slots.T : slots.U);
    return (
      timer < (this.shownAtTimer ?? Infinity) + answerMillis ||
      timer < this.heardTwinAtTimer + TWIN_UNITS * slots.U
    );
  }

  /** S6.2: both twins would listen for ever, so one steps back. */
  yields(clock: Clock): boolean {
    return clock.unitsSince(this.outrankedAtTimer) < TWIN_UNITS;
  }

  /** For a heartbeat of this key that has just come to be held (S6.2), or to be a stranger's (G8.1). */
  hear(beat: Heartbeat, { clock, heartbeats, tree }: View): void {
    if (beat.standing === UNTRUSTED || !heartbeats.agrees(beat) || !this.isOthers(beat)) return;
    this.heardTwinAtTimer = clock.timer;
    if (this.admitted) return;
    this.isUsedElsewhere ||= !!tree.headOf(beat)?.isFresh;
    if (clock.isNew(beat.slot, this.startTimer) && !this.outranks(beat))
      this.outrankedAtTimer = clock.timer;
  }

  private outranks({ standing, challenge }: Beat): boolean {
    if (this.voting !== (standing === VOTING)) return this.voting;
    return !!this.lastBeat && this.lastBeat.challenge > challenge;
  }

  /** Whether another process signed this heartbeat of the key (S7.1). */
  isOthers(beat: Beat): boolean {
    const text = textOf(beat);
    return this.pair ? !this.ownBeats.has(text) : this.strangers.has(text);
  }

  startVoting(): void {
    this.log.trusted = true;
    this.voting = this.wasVoting = true;
  }

  /** S14 */
  admit(): void {
    this.startVoting();
    this.admitted = this.wasAdmitted = true;
    this.outrankedAtTimer = -Infinity;
    this.mayRegainTrust = false;
    this.resumed = undefined;
  }

  /** S6.1: a vote of this key that the log does not know shows that the log is old. */
  notice(vote: Vote): boolean {
    if (!this.pair || !this.log.isAboveFloor(vote) || this.log.holds(vote)) return false;
    if (!this.log.find(vote)) this.log.record(vote);
    this.mayRegainTrust = false;
    this.doubt();
    return true;
  }

  /** Its log stays as it is. */
  fallSilent(): void {
    this.voting = this.admitted = false;
    this.shownAtTimer = this.resumed = undefined;
    this.claimant?.noteSilence();
  }

  /** Another process has used the key. */
  doubt(): void {
    if (this.pair) this.log.trusted = false;
    this.wasDoubted = this.isUsedElsewhere = true;
    this.fallSilent();
  }
}
