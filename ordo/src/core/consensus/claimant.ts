/**
 * How one key asks the chain for its term, and gives way to another process (S13 to S16). A claim
 * that is final admits the key. Another's greater claim in the last estimate silences it.
 * What takes the claim secret is left to a subclass, since a pair's node must ask its signer.
 */

import type { Challenge, Key } from "../codec/block.js";
import type { KeyPair } from "../crypto.js";
import { compareClaims, runOf } from "../signing/claim.js";
import type { SigningLog } from "../signing/log.js";
import { STALL_UNITS, type Clock } from "./clock.js";
import { isInWindow, type Counted, type Move } from "./counting.js";
import { comparePositions, type Position } from "./set.js";
import { ABSENCE_UNITS, LEASE_UNITS } from "./slots.js";
import type { TreeBlock } from "./tree-block.js";
import type { View } from "./view.js";

/** How far past the confirmed clock a key that has lost its log seals nothing. */
const LOST_LOG_UNITS = 16;
const QUIET_UNITS = 2;
const QUIET_MOVES = 2;

/** One of the steps of F9's rule 6, ready to be taken. */
export type Step = () => void;

/** The key that it claims for. */
interface Holder {
  readonly key: Key;
  readonly pair: KeyPair | undefined;
  readonly log: SigningLog;
  readonly voting: boolean;
  readonly admitted: boolean;
  readonly wasVoting: boolean;
  readonly wasAdmitted: boolean;
  mayRegainTrust: boolean;
  yields(clock: Clock): boolean;
  admit(): void;
  fallSilent(): void;
  doubt(): void;
}

export abstract class Claimant {
  claim?: Challenge;
  private anchor?: Position;
  /** The base of the last claim that it withdrew. It has the withdrawal only until it draws again. */
  protected withdrawnBase = -1;
  protected withdrawal?: Challenge;
  private quiet = { sinceTimer: 0, moves: 0 };
  private isReplaced = false;
  private waitUntilTimer?: number;
  private barredToSlot = 0;
  /** Every firing asks, and a chain counts a claim of each of the node's keys. */
  private readonly ownByChain = new WeakMap<Counted[], Challenge[]>();

  constructor(
    protected readonly node: View,
    public signer: Holder,
  ) {}

  /** The base of the greatest claim of this run that it has drawn, or -1. */
  protected abstract get drawnBase(): number;
  /** Nothing if it cannot draw that claim. */
  protected abstract drawingAt(base: number): Step | undefined;
  protected abstract withdrawAt(base: number): void;
  /** S15.1, given the fences in sight. */
  protected abstract takingBack(fences: Challenge[]): Step | undefined;
  protected abstract beginTerm(claim: Challenge): void;
  /** F has passed that foreign claim, which the log does not know. */
  protected abstract noteOvertaken(claim: Challenge): void;

  /** What a foreign claim is greater than. */
  protected get term(): Challenge {
    return this.signer.log.term;
  }

  /** As S5, S7 and S13.2 take it. */
  get trustsLog(): boolean {
    return this.signer.log.trusted;
  }

  /** What it wants echoed: its claim, or else its withdrawal (S7.1, N12.1). */
  get value(): Challenge | undefined {
    const { slots, tree } = this.node;
    const isOfUse = tree.finalized.header.number < this.withdrawnBase + 2 * slots.claimWindow;
    return this.claim ?? (isOfUse ? this.withdrawal : undefined);
  }

  /** It has a claim that the head's chain does not count. */
  get awaitsEcho(): boolean {
    return !!this.claim && !this.countedBy(this.node.tree.head).includes(this.claim);
  }

  /** S13.1 */
  isFenced(block: TreeBlock): boolean {
    return this.fences([block]).length > 0;
  }

  /** S7, S15.1: the claims that fence the head, E(r-1) or g(r). */
  get fencesInSight(): Challenge[] {
    return this.fences(this.node.inSight);
  }

  private fences(blocks: (TreeBlock | undefined)[]): Challenge[] {
    const fences = [];
    for (const block of blocks) {
      if (!block) continue;
      for (const claim of this.countedBy(block)) if (this.isForeign(claim)) fences.push(claim);
    }
    return fences;
  }

  protected countedBy(block: TreeBlock): Challenge[] {
    const counted = this.node.counting!.ofChain(block)!;
    let own = this.ownByChain.get(counted);
    if (!own) this.ownByChain.set(counted, (own = this.ownAmong(counted)));
    return own;
  }

  private ownAmong(counted: Counted[]): Challenge[] {
    return counted.filter(({ key }) => key === this.signer.key).map(({ claim }) => claim);
  }

  private isForeign(claim: Challenge): boolean {
    const { log, admitted } = this.signer;
    if (claim === this.term) return false;
    const isOthers = runOf(claim) !== this.node.tree.run && compareClaims(claim, this.term) > 0;
    return isOthers && (admitted || !log.knows(claim));
  }

  /** S5 */
  hasWaitedToSeal(slot: number): boolean {
    const { timer } = this.node.clock;
    return timer >= (this.waitUntilTimer ?? Infinity) && slot > this.barredToSlot;
  }

  /** S5: no run came before a launch. */
  noteLaunch(): void {
    this.waitUntilTimer = -Infinity;
  }

  noteSilence(): void {
    this.waitUntilTimer = undefined;
    this.beginQuiet();
  }

  noteJoining(): void {
    if (this.isReplaced) this.beginQuiet();
  }

  /** F has moved by a round that the node followed. */
  noteFollowed(): void {
    this.quiet.moves++;
  }

  dropClaim(): void {
    this.claim = this.anchor = undefined;
  }

  /** S15's first case, and S14's claim anchor. */
  takeMove({ mark, counted }: Move): void {
    const claims = this.ownAmong(counted);
    if (this.claim && claims.includes(this.claim)) this.anchor ??= mark;
    this.takeFinal(claims);
  }

  protected takeFinal(claims: Challenge[]): void {
    if (this.giveWayTo(claims)) this.isReplaced = this.signer.wasAdmitted;
  }

  /** Returns whether one of these final claims has overtaken the key. */
  protected giveWayTo(claims: Challenge[]): boolean {
    const { log } = this.signer;
    const unknown = claims.filter(
      (it) => this.isForeign(it) && log.exceedsTerm(it) && !log.knows(it),
    );
    if (unknown.length === 0) return false;
    this.noteOvertaken(unknown.sort(compareClaims).at(-1)!);
    this.signer.doubt();
    return true;
  }

  /** The first that applies, in S16's order. */
  dueStep(estimate: TreeBlock): Step | undefined {
    const { signer } = this;
    if ((signer.voting && this.isFenced(estimate)) || this.isHeldByKnownClaims)
      return () => signer.fallSilent();
    if (this.isAdmissionDue) return () => this.admit();
    return (
      this.dropping() ??
      this.withdrawing() ??
      this.takingBack(this.fencesInSight) ??
      this.regaining() ??
      this.drawing() ??
      this.waiting()
    );
  }

  /** S15: those fence no silent key, and in a stall the others may need this one to vouch (S8). */
  private get isHeldByKnownClaims(): boolean {
    const { clock, rounds, tree } = this.node;
    if (!this.signer.admitted || !clock.hasStoodFor(STALL_UNITS)) return false;
    const fences = this.fences([tree.head, rounds.ghost(rounds.current)]);
    return fences.length > 0 && fences.every((claim) => this.signer.log.knows(claim));
  }

  /** S14 */
  get isAdmissionDue(): boolean {
    const { anchor, node } = this;
    if (!anchor || comparePositions(node.position, anchor) <= 0) return false;
    return !this.isOutbid(node.tree.finalized);
  }

  private admit(): void {
    const { clock, slots, tree } = this.node;
    const { signer } = this;
    // No process came before a launch, so none can have a lease.
    if (!signer.voting && this.waitUntilTimer !== -Infinity) {
      this.waitUntilTimer = clock.timer + LEASE_UNITS * slots.U;
      this.barredToSlot = tree.finalized.header.slot + slots.inSlots(LEASE_UNITS);
    }
    this.beginTerm(this.claim!);
    signer.log.raiseFloor(this.anchor!);
    if (!signer.log.trusted) {
      signer.log.recordSlots([], slots.at(clock.confirmed) + slots.inSlots(LOST_LOG_UNITS));
    }
    signer.admit();
    this.node.logsChanged = true;
    this.isReplaced = false;
    this.dropClaim();
  }

  private isOutbid(block: TreeBlock): boolean {
    return this.countedBy(block).some((other) => compareClaims(other, this.claim!) > 0);
  }

  /** S13.2 */
  private dropping(): Step | undefined {
    const { claim } = this;
    const { slots, tree } = this.node;
    if (!claim) return undefined;
    if (this.isOutbid(tree.head)) return () => this.standBack();
    const mayCount = !this.awaitsEcho || isInWindow(slots, claim, tree.head.header.number + 1);
    return mayCount ? undefined : () => this.dropClaim();
  }

  /** S15.1 */
  private withdrawing(): Step | undefined {
    const { clock } = this.node;
    const { log, wasVoting } = this.signer;
    const base = this.drawnBase;
    if (wasVoting || log.trusted || this.anchor || base <= this.withdrawnBase) return undefined;
    if (!clock.hasStoodFor(ABSENCE_UNITS)) return undefined;
    return () => {
      this.withdrawnBase = base;
      this.standBack();
      this.withdrawAt(base);
    };
  }

  /** S15.1 */
  private regaining(): Step | undefined {
    const { node, signer } = this;
    if (!signer.mayRegainTrust || this.isFenced(node.tree.finalized)) return undefined;
    return () => {
      signer.mayRegainTrust = false;
      signer.log.trusted = node.logsChanged = true;
    };
  }

  /** S13.2 */
  private drawing(): Step | undefined {
    const { slot, tree } = this.node;
    const base = tree.head.header.number;
    if (this.signer.admitted || this.claim || slot < 0 || base <= this.withdrawnBase) return;
    const draw = this.hasWaitedToDraw() && this.drawingAt(base);
    if (!draw) return undefined;
    return () => {
      this.withdrawal = undefined;
      draw();
    };
  }

  /** These waits let a second process hear that the key is at work, and leave it there. */
  private hasWaitedToDraw(): boolean {
    const { clock, heardAtTimer = Infinity, set, slots, tree } = this.node;
    const { key, voting } = this.signer;
    if (this.trustsLog && !this.isFenced(tree.head) && !this.signer.yields(clock)) {
      return voting || !set.has(key) || clock.timer >= heardAtTimer + 2 * slots.T;
    }
    const quietUnits = (clock.timer - this.quiet.sinceTimer) / slots.U;
    if (this.quiet.moves < QUIET_MOVES || quietUnits < QUIET_UNITS) return false;
    return !this.isReplaced || quietUnits >= ABSENCE_UNITS;
  }

  /** S5 */
  private waiting(): Step | undefined {
    if (this.waitUntilTimer !== undefined || !this.trustsLog || !this.signer.voting)
      return undefined;
    return () => (this.waitUntilTimer = this.endOfWait());
  }

  protected endOfWait(): number {
    const { clock, slots, tree } = this.node;
    const lastSlot = tree.head.header.slot + slots.inSlots(LEASE_UNITS);
    return clock.timer + Math.max(slots.start(lastSlot + 1) - clock.now, 2 * slots.T);
  }

  private standBack(): void {
    this.dropClaim();
    this.beginQuiet();
  }

  beginQuiet(): void {
    this.quiet = { sinceTimer: this.node.clock.timer, moves: 0 };
  }
}
