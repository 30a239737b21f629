/** One of the node's keys, with its log and its way back from silence (S2, S5, S6). */

import type { Challenge, Hash, Key } from "../codec/block.js";
import type { Hex } from "../codec/scale.js";
import {
  heartbeatMessage,
  hexOf,
  TRUSTED,
  UNTRUSTED,
  VOTING,
  voteMessage,
} from "../codec/votes.js";
import type { Ballot, Beat, Heartbeat, Vote } from "../codec/votes.js";
import type { Claimant } from "../consensus/claimant.js";
import type { Clock } from "../consensus/clock.js";
import type { Consensus } from "../consensus/consensus.js";
import type { Position } from "../consensus/set.js";
import type { KeyPair } from "../crypto.js";
import type { SigningLog } from "./log.js";

const REMEMBERED_BEATS = 64;

export class Signer {
  readonly key: Key;
  /** It is admitted, or has resumed (S2). */
  voting = false;
  admitted = false;
  /** In this process. */
  wasVoting = false;
  wasAdmitted = false;
  /** Its part in S13 to S16, from its start on. */
  claimant?: Claimant;
  contested = false;
  /** Where S8 made it voting. It is cleared once no earlier run can have been in a later set. */
  resumed?: { at: Position; isCleared: boolean };
  lastBeatSlot?: number;
  /** When it first signed a heartbeat that names a fresh head, which a twin would see (S6.2). */
  shownAtTimer?: number;
  /** That heartbeat's slot, what it and the later ones of this process said, and G8.1's last slot. */
  private showing?: { slot: number; beats: Set<Hex>; latestSlot: number };
  /** No run came before this one, so any heartbeat shows it, and any other is a twin's (S6.2). */
  isLaunched = false;
  /** When a foreign heartbeat of it was last held. Its own next one drops that (S4). */
  foreignAtTimer = -Infinity;
  joined?: { setId: number; atTimer: number };
  /** S6.4: since when it has been calling, and its first and last call since then. */
  calling?: { sinceTimer: number; calledAtTimer?: number; lastSlot?: number };
  /** For its heartbeats to carry: a fold (N12), and another key's claim (N12.1). */
  fold?: Challenge;
  carried?: Challenge;
  /** Which of those its last heartbeat had. */
  private lastCarried?: "fold" | "carried";
  /** Held votes of this key that its log did not know. */
  unknownVotes: Vote[] = [];
  /** What this process's heartbeats said, oldest first. */
  private readonly ownBeats = new Set<Hex>();
  private hasActed = false;

  /** There is no `pair` if a signer holds the key (G2). It says which Beats are `strangers` (G8.1). */
  constructor(
    readonly pair: KeyPair | undefined,
    readonly log: SigningLog,
    private readonly strangers = new Set<Hex>(),
  ) {
    this.key = log.key;
  }

  /** S7: `untrusted` tells the others not to count on this key's position, or on its log. */
  standingAt({ position, rounds }: Consensus): number {
    if (!this.log.trusted || this.log.isAheadOf(position)) return UNTRUSTED;
    if (this.claimant!.isFenced(rounds.estimate(position.round - 1))) return UNTRUSTED;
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

  /** For each heartbeat that it signs, or asks a signer for. */
  noteBeat(beat: Beat, isHeadFresh: boolean, timer: number): void {
    this.lastBeatSlot = beat.slot;
    this.lastCarried = (["fold", "carried"] as const).find((it) => this[it] === beat.challenge);
    if (this.lastCarried) this[this.lastCarried] = undefined;
    if ((isHeadFresh || this.isLaunched) && this.shownAtTimer === undefined) {
      this.shownAtTimer = timer;
      this.showing = { slot: beat.slot, beats: new Set(), latestSlot: beat.slot };
    }
    this.ownBeats.add(hexOf(beat));
    if (!this.hasActed) return void this.showing?.beats.add(hexOf(beat));
    // Until the key has acted, a heartbeat that it had forgotten would contest it.
    for (const own of this.ownBeats) {
      if (this.ownBeats.size > REMEMBERED_BEATS) this.ownBeats.delete(own);
    }
  }

  /** S6.4: unlike a member's heartbeat, a call shows nothing. */
  noteCall(beat: Beat, timer: number): void {
    this.calling!.calledAtTimer ??= timer;
    this.calling!.lastSlot = beat.slot;
    this.ownBeats.add(hexOf(beat));
  }

  /** It has acted: from its first vote or seal on, it is the other process that must give way. */
  noteSigning(): void {
    this.hasActed = true;
  }

  /** S2 */
  noteLaunch(): void {
    this.isLaunched = true;
    this.shownAtTimer = -Infinity;
  }

  get isShownByLaunch(): boolean {
    return this.shownAtTimer === -Infinity;
  }

  /** It must show itself anew, and gives way to a twin that answers. */
  forgetShowing(): void {
    this.shownAtTimer = this.showing = undefined;
    this.hasActed = false;
  }

  /** S6.2, when the set changes and it is not a member of both. */
  beginAgain(joined: Signer["joined"]): void {
    this.forgetShowing();
    this.joined = joined;
    this.calling = undefined;
  }

  /** S6.2: any of these may have hidden the key's showing, or a twin's answer to it. */
  showAgainIfDue(agreeing: Heartbeat[]): void {
    const { showing } = this;
    if (!showing || this.hasActed) return;
    const isEarlier = (hex: Hex) => this.ownBeats.has(hex) && !showing.beats.has(hex);
    const mayHide = (beat: Beat) =>
      beat.slot >= showing.slot && (this.isOthers(beat) || isEarlier(hexOf(beat)));
    if (agreeing.some(mayHide)) this.shownAtTimer = this.showing = undefined;
  }

  /** G8.1: the partner's heartbeat of a later slot may have hidden a twin's answer. */
  listenOnIfDue(agreeing: Heartbeat[], clock: Clock): void {
    const { showing } = this;
    if (this.pair || !showing || this.hasListened(clock)) return;
    const partners = agreeing.filter((it) => !this.ownBeats.has(hexOf(it)) && !this.isOthers(it));
    const slot = Math.max(...partners.map((it) => it.slot));
    if (slot <= showing.latestSlot) return;
    showing.latestSlot = slot;
    this.shownAtTimer = clock.timer;
  }

  hasListened({ timer, slots }: Clock): boolean {
    return this.shownAtTimer !== undefined && timer >= this.shownAtTimer + 2 * slots.T;
  }

  /** Whether another process signed this heartbeat of the key (S7.1). */
  isOthers(beat: Beat): boolean {
    const hex = hexOf(beat);
    return this.pair ? !this.ownBeats.has(hex) : this.strangers.has(hex);
  }

  /** S6.3 */
  isForeign(beat: Beat): boolean {
    const isNew = beat.setId >= (this.joined?.setId ?? 0);
    return !this.hasActed && isNew && this.isOthers(beat);
  }

  startVoting(): void {
    this.log.trusted = true;
    this.voting = this.wasVoting = true;
  }

  /** S14 */
  admit(): void {
    this.startVoting();
    this.admitted = this.wasAdmitted = true;
    this.resumed = undefined;
  }

  /** S6.1: a vote of this key that the log does not know shows that the log is old. */
  notice(vote: Vote): boolean {
    if (!this.pair || !this.log.isAboveFloor(vote) || this.log.holds(vote)) return false;
    if (!this.log.find(vote)) this.log.record(vote);
    this.unknownVotes.push(vote);
    this.doubt();
    return true;
  }

  contest(): void {
    this.contested = true;
    this.claimant?.dropClaim();
    this.doubt();
  }

  /** Its log stays as it is. */
  fallSilent(): void {
    this.voting = this.admitted = false;
    this.resumed = undefined;
    this.claimant?.noteSilence();
  }

  /** Another process has used the key. */
  doubt(): void {
    if (this.pair) this.log.trusted = false;
    this.fallSilent();
  }
}
