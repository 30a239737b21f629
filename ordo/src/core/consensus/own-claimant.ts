/** The claims of a key that this process holds, with its secret and its log (S13 to S15). */

import type { Challenge } from "../codec/block.js";
import { baseOf, ClaimSecret, runOf } from "../signing/claim.js";
import { Claimant, type Step } from "./claimant.js";
import type { Counted } from "./counting.js";

export class OwnClaimant extends Claimant {
  private readonly secret = new ClaimSecret(this.signer.pair!, this.node.genesis.hash);

  pick(candidates: Challenge[]): Counted[] {
    const claims = candidates.filter((value) => this.secret.isClaim(value));
    return claims.map((claim) => ({ key: this.signer.key, claim }));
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
