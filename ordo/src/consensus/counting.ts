/** Which claims of one key a chain counts (S13.1). */

import type { Challenge, Header } from "../codec/block.js";
import { baseOf } from "../signing/claim.js";
import type { Slots } from "./slots.js";
import type { TreeBlock } from "./tree.js";

export class Counting {
  /** F's entry is made before it loses its parent, so it covers all since the process started. */
  private readonly byChain = new WeakMap<TreeBlock, Challenge[]>();

  constructor(
    private readonly slots: Slots,
    private readonly isClaim: (value: Challenge) => boolean,
    start: TreeBlock,
  ) {
    this.byChain.set(start, []);
  }

  /** Whether a block of that number would count the claim. */
  isInWindow(claim: Challenge, number: number): boolean {
    const base = baseOf(claim);
    return number > base && number <= base + this.slots.claimWindow;
  }

  ofBlock({ echo = [], number }: Header): Challenge[] {
    return echo.filter((value) => this.isInWindow(value, number) && this.isClaim(value));
  }

  /** For F or a live block. */
  ofChain(top: TreeBlock): Challenge[] {
    const unread = [];
    let block = top;
    for (; !this.byChain.has(block); block = block.parent!) unread.push(block);
    let claims = this.byChain.get(block)!;
    for (const next of unread.reverse()) {
      const added = this.ofBlock(next.header).filter((claim) => !claims.includes(claim));
      if (added.length > 0) claims = [...claims, ...added];
      this.byChain.set(next, claims);
    }
    return claims;
  }
}
