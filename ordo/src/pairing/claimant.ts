/** The claims of a key whose secret and log are with the signer (G13.1). */

import { ZERO_CHALLENGE, type Challenge } from "../core/codec/block.js";
import { Claimant, type Step } from "../core/consensus/claimant.js";
import type { Consensus } from "../core/consensus/consensus.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { Recent } from "../core/recent.js";
import { baseOf, compareClaims, runOf } from "../core/signing/claim.js";
import type { Signer } from "../core/signing/signer.js";
import type { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

const REMEMBERED_WITHDRAWALS = 256;

export class PairClaimant extends Claimant {
  /** By which the signer last said that no wait is needed. */
  private covered = ZERO_CHALLENGE;
  /** The claim that last admitted the key, since the start. */
  private admittedBy?: Challenge;
  /** For taking it back. */
  private overtakenBy?: Challenge;
  /** Its backlog has not been read to the end. */
  isUnchecked = false;
  /** G14: since the start. It has no backlog, and stays unchecked until it is admitted. */
  hasCome = false;
  /** What its backlog counts, and so every chain. */
  private backlog: Challenge[] = [];
  private greatestBase = -1;
  private unanswered?: { base: number; withdraw: boolean };
  private checked = new Recent<true>(REMEMBERED_WITHDRAWALS);

  constructor(
    node: Consensus,
    signer: Signer,
    private readonly line: SignerLine,
    private readonly read: (values: Challenge[]) => void,
  ) {
    super(node, signer);
  }

  /** At a start, and at the end of a connection. */
  reset(): void {
    this.signer.fallSilent();
    this.dropClaim();
    this.admittedBy = this.withdrawal = undefined;
    this.greatestBase = this.withdrawnBase = -1;
    this.checked = new Recent(REMEMBERED_WITHDRAWALS);
    this.isUnchecked = this.hasCome = false;
    this.backlog = [];
  }

  /** A key that learns of a standby only so is like one that has restarted, and is not replaced. */
  takeBacklog(claims: Challenge[]): void {
    this.backlog = [...new Set([...this.backlog, ...claims])];
    this.giveWayTo(claims);
  }

  protected override countedBy(block: TreeBlock): Challenge[] {
    return super.countedBy(block).concat(this.backlog);
  }

  override get trustsLog(): boolean {
    return super.trustsLog && !this.isUnchecked;
  }

  takeTerm({ term, claims, covered }: SignerMessage<"terms">["terms"][number]): void {
    const log = Object.assign(this.signer.log, { term, claims });
    this.covered = covered;
    const claim = this.overtakenBy;
    if (claim && (log.knows(claim) || !log.exceedsTerm(claim))) this.overtakenBy = undefined;
  }

  takeDrawn({ value, withdraw }: SignerMessage<"drawn">): void {
    const { unanswered } = this;
    const isAnswer = unanswered?.base === baseOf(value) && unanswered.withdraw === withdraw;
    if (!isAnswer || runOf(value) !== this.node.tree.run) return;
    this.unanswered = undefined;
    if (withdraw) this.withdrawal = value;
    else this.claim = value;
  }

  override dropClaim(): void {
    super.dropClaim();
    this.unanswered = undefined;
  }

  /** The signer's term may be the partner's, which must not hide a standby from an admitted key. */
  protected override get term(): Challenge {
    const { admittedBy = ZERO_CHALLENGE, signer } = this;
    return signer.admitted || signer.log.exceedsTerm(admittedBy) ? admittedBy : signer.log.term;
  }

  override hasWaitedToSeal(slot: number): boolean {
    return (
      (this.signer.admitted && this.admittedBy === this.covered) || super.hasWaitedToSeal(slot)
    );
  }

  /** A node is not told of a launch. */
  protected override endOfWait(): number {
    const { clock, slots, tree } = this.node;
    return tree.head.header.number === 0 ? clock.timer + 2 * slots.T : super.endOfWait();
  }

  protected get drawnBase(): number {
    return this.greatestBase;
  }

  protected drawingAt(base: number): Step | undefined {
    if (this.unanswered?.withdraw === false) return undefined;
    return () => {
      this.greatestBase = Math.max(this.greatestBase, base);
      this.ask(base, false);
    };
  }

  protected withdrawAt(base: number): void {
    this.ask(base, true);
  }

  /** Only the signer can tell a withdrawal. Its next Terms shows whether this was one. */
  protected takingBack(fencing: Challenge[]): Step | undefined {
    const fences = fencing.concat(this.overtakenBy ?? []);
    if (fences.length === 0) return undefined;
    const mayWithdraw = (value: Challenge) =>
      fences.some((claim) => claim !== value && compareClaims(claim, value) === 0) &&
      !this.checked.obtain(value, () => undefined);
    const value = this.node.heartbeats.all.map(({ challenge }) => challenge).find(mayWithdraw);
    if (!value) return undefined;
    return () => {
      this.checked.obtain(value, () => true);
      this.read([value]);
    };
  }

  protected beginTerm(claim: Challenge): void {
    this.admittedBy = claim;
    this.isUnchecked = this.hasCome = false;
    this.overtakenBy = undefined;
    this.line.send({ type: "admitted", key: this.signer.key, claim });
  }

  protected noteOvertaken(claim: Challenge): void {
    this.overtakenBy = claim;
    this.line.send({ type: "overtaken", key: this.signer.key, claim });
  }

  private ask(base: number, withdraw: boolean): void {
    this.unanswered = { base, withdraw };
    this.line.send({ type: "draw", key: this.signer.key, base, withdraw });
  }
}
