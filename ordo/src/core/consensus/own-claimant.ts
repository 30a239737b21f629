/** The claims of a key that this process holds, with its secret and its log (S13 to S15). */

import { ZERO_CHALLENGE, type Challenge } from "../codec/block.js";
import { baseOf, ClaimSecret, compareClaims, runOf, termAbove } from "../signing/claim.js";
import { Claimant, type Step } from "./claimant.js";
import type { Counted } from "./counting.js";
import type { TreeBlock } from "./tree-block.js";

/** Only a script gives it (C5). */
const GREATEST_TERM = `0x${"ff".repeat(16)}`;

export class OwnClaimant extends Claimant {
  private readonly secret = new ClaimSecret(this.signer.pair!, this.node.genesis.hash);

  pick(candidates: Challenge[]): Counted[] {
    const claims = candidates.filter((value) => this.secret.isClaim(value));
    return claims.map((claim) => ({ key: this.signer.key, claim }));
  }

  override dueStep(estimate: TreeBlock): Step | undefined {
    return this.falling(estimate) ?? super.dueStep(estimate);
  }

  /** S13.4: a term whose block was given up would hide a standby's claim. */
  private falling(estimate: TreeBlock): Step | undefined {
    const { node, signer } = this;
    const { log } = signer;
    if (signer.admitted || !(signer.voting || node.caughtUp)) return undefined;
    if (log.term === ZERO_CHALLENGE || log.term === GREATEST_TERM) return undefined;
    const blocks = [node.tree.head, estimate];
    if (!log.isAboveFloor(node.position) || blocks.some((it) => this.bearsOutTerm(it))) return;
    return () => {
      const height = Math.max(...blocks.map(({ oldHeight }) => oldHeight));
      log.term = height > 0 ? termAbove(height) : ZERO_CHALLENGE;
      node.logsChanged = true;
      this.takeFinal(this.countedBy(node.tree.finalized));
    };
  }

  private bearsOutTerm(block: TreeBlock): boolean {
    const { term } = this.signer.log;
    const reachesTerm = (it: Challenge) =>
      runOf(it) === runOf(term) && compareClaims(it, term) >= 0;
    return block.oldHeight > baseOf(term) || this.countedBy(block).some(reachesTerm);
  }

  protected get drawnBase(): number {
    const claim = this.signer.log.claims.find((it) => runOf(it) === this.node.tree.run);
    return claim ? baseOf(claim) : -1;
  }

  protected drawingAt(base: number): Step | undefined {
    const claim = this.secret.claim(base, this.node.tree.run);
    if (!this.signer.log.exceedsTerm(claim)) return undefined;
    return () => {
      this.claim = claim;
      this.record([claim]);
    };
  }

  protected withdrawAt(base: number): void {
    this.withdrawal = this.secret.withdrawal(this.secret.claim(base, this.node.tree.run));
  }

  protected takingBack(fences: Challenge[]): Step | undefined {
    const { log } = this.signer;
    if (fences.length === 0) return undefined;
    const claims = this.node.heartbeats.all
      .flatMap(({ challenge }) => this.secret.withdrawnBy(challenge) ?? [])
      .filter((claim) => log.lacks(claim));
    return claims.length > 0 ? () => this.record(claims) : undefined;
  }

  protected beginTerm(claim: Challenge): void {
    this.signer.log.raiseTerm(claim);
  }

  protected noteOvertaken(): void {
    this.signer.mayRegainTrust ||= this.signer.log.trusted;
    this.node.logsChanged ||= this.signer.log.trusted;
  }

  private record(claims: Challenge[]): void {
    this.signer.log.recordClaims(claims);
    this.node.logsChanged = true;
  }
}
