/**
 * How one key asks the chain for its term, and gives way to another process (S13 to S17). A claim
 * that is final admits the key. Another's greater claim in the last estimate silences it.
 */

import type { Challenge } from "../codec/block.js";
import { baseOf, ClaimSecret, compareClaims, runOf } from "../signing/claim.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import { Counting } from "./counting.js";
import { hasRejoinWaitEnded, rejoinNow } from "./returning.js";
import { comparePositions, type Position } from "./set.js";
import type { TreeBlock } from "./tree.js";

/** S13's constants, in units of U. */
const TERM_LEASE_UNITS = 6;
const ABSENCE_UNITS = 16;
const QUIET_UNITS = 2;
const QUIET_MOVES = 2;

/** One of the steps of F9's rule 6, ready to be taken. */
type Step = () => void;

export class Claimant {
  claim?: Challenge;
  private claimAnchor?: Position;
  /** The last claim that it withdrew. It has the withdrawal only until it draws again. */
  private withdrawn?: { claim: Challenge; isLatest: boolean };
  private quiet = { sinceTimer: 0, moves: 0 };
  private isReplaced = false;
  private waitUntilTimer?: number;
  private barredToSlot = 0;
  private readonly secret: ClaimSecret;
  private readonly counting: Counting;

  constructor(
    private readonly node: Consensus,
    private readonly signer: Signer,
  ) {
    this.secret = new ClaimSecret(signer.pair!, node.genesis.hash);
    const isClaim = (value: Challenge) => this.secret.isClaim(value);
    this.counting = new Counting(node.slots, isClaim, node.tree.finalized);
  }

  /** What it wants echoed: its claim, or else its withdrawal (S7.1, N12.1). */
  get value(): Challenge | undefined {
    const { withdrawn, node } = this;
    if (this.claim || !withdrawn?.isLatest) return this.claim;
    const lastNumber = baseOf(withdrawn.claim) + node.slots.claimWindow;
    const isOfUse = node.tree.finalized.header.number < lastNumber;
    return isOfUse ? this.secret.withdrawal(withdrawn.claim) : undefined;
  }

  /** S13.1 */
  isFenced(block: TreeBlock): boolean {
    return this.counting.ofChain(block).some((claim) => this.isForeign(claim));
  }

  private isForeign(claim: Challenge): boolean {
    const { log, admitted } = this.signer;
    const isOthers = runOf(claim) !== this.node.tree.run && log.exceedsTerm(claim);
    return isOthers && (admitted || !log.knows(claim));
  }

  /** S17 */
  allowsSeal(parent: TreeBlock): boolean {
    const { clock, lease, rounds, set, slots, tree } = this.node;
    const { key, voting } = this.signer;
    const finalized = tree.finalized.header;
    const ghost = rounds.ghost(rounds.current);
    if (clock.timer < (this.waitUntilTimer ?? Infinity)) return false;
    if (clock.slot <= this.barredToSlot) return false;
    if (this.isFenced(parent) || (ghost && this.isFenced(ghost))) return false;
    if (voting && clock.slot <= finalized.slot + slots.inSlots(TERM_LEASE_UNITS)) return true;
    if (!voting || clock.isLed || finalized.number === 0) return lease.backers(key) >= set.t;
    return lease.isBacked(key);
  }

  /** S16: no run came before a launch. */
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

  dropClaim(): void {
    this.claim = this.claimAnchor = undefined;
  }

  /** S15, just before F moves to that block. */
  giveWayIfDue(next: TreeBlock): void {
    const { counting, signer } = this;
    // This also reads the chain, which cannot be done once F has moved.
    if (counting.ofChain(next).length === 0 || signer.contested) return;
    const moved = [...next.chain()].slice(0, -1);
    const counted = moved.flatMap(({ header }) => counting.ofBlock(header));
    if (!counted.some((claim) => this.isForeign(claim) && !signer.log.knows(claim))) return;
    this.isReplaced = signer.wasAdmitted;
    this.node.logsChanged ||= signer.log.trusted;
    signer.doubt();
  }

  /** S13.2 and S14, when F has moved by a mark at that position. */
  noteMove(mark: Position, hasFollowed: boolean): void {
    if (hasFollowed) this.quiet.moves++;
    const counted = this.counting.ofChain(this.node.tree.finalized);
    if (this.claim && counted.includes(this.claim)) this.claimAnchor ??= mark;
  }

  /** The first that applies, in S18's order. */
  dueStep(estimate: TreeBlock): Step | undefined {
    const { signer } = this;
    if (signer.contested) return this.withdrawing();
    if (signer.voting && this.isFenced(estimate)) return () => signer.fallSilent();
    if (this.isAdmissionDue) return () => this.admit();
    return (
      this.dropping() ??
      this.withdrawing() ??
      this.takingBack(estimate) ??
      this.drawing() ??
      this.waiting()
    );
  }

  /** S14 */
  get isAdmissionDue(): boolean {
    const { claimAnchor, node, signer } = this;
    if (!claimAnchor || comparePositions(node.position, claimAnchor) <= 0) return false;
    return (
      !this.isOutbid(node.tree.finalized) && (signer.voting || hasRejoinWaitEnded(node, signer))
    );
  }

  private admit(): void {
    const { clock, slots, tree } = this.node;
    const { signer } = this;
    if (!signer.voting) {
      this.waitUntilTimer = clock.timer + TERM_LEASE_UNITS * slots.U;
      this.barredToSlot = tree.finalized.header.slot + slots.inSlots(TERM_LEASE_UNITS);
    }
    signer.log.raiseTerm(this.claim!);
    rejoinNow(this.node, signer, this.claimAnchor!);
    this.isReplaced = false;
    this.dropClaim();
  }

  private isOutbid(block: TreeBlock): boolean {
    return this.counting.ofChain(block).some((other) => compareClaims(other, this.claim!) > 0);
  }

  /** S13.2 */
  private dropping(): Step | undefined {
    const { claim, counting } = this;
    const { head } = this.node.tree;
    if (!claim) return undefined;
    if (this.isOutbid(head)) return () => this.standBack();
    const mayCount =
      counting.ofChain(head).includes(claim) || counting.isInWindow(claim, head.header.number + 1);
    return mayCount ? undefined : () => this.dropClaim();
  }

  /** S15.1 */
  private withdrawing(): Step | undefined {
    const { clock, slots, tree } = this.node;
    const { contested, log, wasVoting } = this.signer;
    if (wasVoting || log.trusted || this.claimAnchor) return undefined;
    const claim = log.claims.find((it) => runOf(it) === tree.run);
    if (!claim || claim === this.withdrawn?.claim) return undefined;
    if (!contested && clock.finalityAge < slots.inSlots(ABSENCE_UNITS)) return undefined;
    return () => {
      this.withdrawn = { claim, isLatest: true };
      this.standBack();
    };
  }

  /** S15.1 */
  private takingBack(estimate: TreeBlock): Step | undefined {
    const { heartbeats, tree } = this.node;
    const { log } = this.signer;
    if (!this.isFenced(tree.head) && !this.isFenced(estimate)) return undefined;
    const claims = heartbeats.all
      .flatMap(({ challenge }) => this.secret.withdrawnBy(challenge) ?? [])
      .filter((claim) => log.exceedsTerm(claim) && !log.knows(claim));
    return claims.length > 0 ? () => this.record(claims) : undefined;
  }

  /** S13.2 */
  private drawing(): Step | undefined {
    const { signer, withdrawn } = this;
    const { slot, tree } = this.node;
    if (signer.admitted || this.claim || slot < 0 || !this.hasWaitedToDraw()) return undefined;
    const claim = this.secret.claim(tree.head.header.number, tree.run);
    if (!signer.log.exceedsTerm(claim)) return undefined;
    if (withdrawn && compareClaims(withdrawn.claim, claim) >= 0) return undefined;
    return () => {
      this.claim = claim;
      if (withdrawn) withdrawn.isLatest = false;
      this.record([claim]);
    };
  }

  /** These waits let a second process hear that the key is at work, and leave it there. */
  private hasWaitedToDraw(): boolean {
    const { clock, heardAtTimer = Infinity, set, slots, tree } = this.node;
    const { key, log, voting } = this.signer;
    if (log.trusted && !this.isFenced(tree.head)) {
      return voting || !set.has(key) || clock.timer >= heardAtTimer + 2 * slots.T;
    }
    const quietUnits = (clock.timer - this.quiet.sinceTimer) / slots.U;
    if (this.quiet.moves < QUIET_MOVES || quietUnits < QUIET_UNITS) return false;
    return !this.isReplaced || (set.has(key) && quietUnits >= ABSENCE_UNITS);
  }

  /** S16 */
  private waiting(): Step | undefined {
    const { clock, lease, set, slots, tree } = this.node;
    const { key, log, voting } = this.signer;
    if (this.waitUntilTimer !== undefined || !log.trusted) return undefined;
    if (!voting && lease.backers(key) < set.t) return undefined;
    const lastSlot = tree.head.header.slot + slots.inSlots(TERM_LEASE_UNITS);
    return () => (this.waitUntilTimer = clock.timer + slots.start(lastSlot + 1) - clock.now);
  }

  private record(claims: Challenge[]): void {
    this.signer.log.recordClaims(claims);
    this.node.logsChanged = true;
  }

  private standBack(): void {
    this.dropClaim();
    this.beginQuiet();
  }

  private beginQuiet(): void {
    this.quiet = { sinceTimer: this.node.clock.timer, moves: 0 };
  }
}
