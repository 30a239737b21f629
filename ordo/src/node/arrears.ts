/** A node that a quorum has left behind rests, so that it has its CPU for importing (N13). */

import type { Consensus } from "../core/consensus/consensus.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { report } from "../report.js";
import { attentiveMillis } from "../steps.js";

const BEHIND_UNITS = 2;
/** A justification costs t signatures, so one for so many blocks is enough. */
const PROVEN_AT_ONCE = 32;
/** Long enough to fetch the next justification. */
const LINGER_UNITS = 2;
/** Long enough to fetch the next bodies. */
const IDLE_UNITS = 5;

/**
 * The least F of a peer whose justification is wanted at once. Only that shows how far behind the node
 * is, so the next must come before it has imported up to the last.
 */
export function numberWorthProving({ marked, slots, tree }: Consensus): number {
  if (marked.some(({ header }) => header.announcement)) return Infinity;
  const head = tree.head.header.number;
  const known = Math.max(head, ...marked.map(({ header }) => header.number));
  return known + 1 + Math.max(slots.inSlots(BEHIND_UNITS), Math.min(known - head, PROVEN_AT_ONCE));
}

export class Arrears {
  private untilMillis = -Infinity;
  private highestDecided = 0;

  /** The rest must not lapse while the node is still working through old messages. */
  constructor(
    private readonly consensus: Consensus,
    private readonly now = attentiveMillis,
  ) {}

  /** A decided block may have been given up (S12), so only a higher one, or importing, prolongs the rest. */
  review(importing: TreeBlock | undefined): void {
    const { consensus } = this;
    const { slots, tree } = consensus;
    const now = this.now();
    const decided = Math.max(tree.provenNumber, ...consensus.marked.map((it) => it.header.number));
    const behind = decided - tree.head.header.number;
    if (behind <= slots.inSlots(BEHIND_UNITS)) {
      // Above so recent a head, no block can be far enough to bring the rest back.
      const isRecent = consensus.slot - tree.head.header.slot <= slots.inSlots(BEHIND_UNITS);
      this.untilMillis = Math.min(this.untilMillis, now + (isRecent ? 0 : LINGER_UNITS * slots.U));
    } else if (importing?.isBacked || decided > this.highestDecided) {
      this.untilMillis = now + IDLE_UNITS * slots.U;
    }
    this.highestDecided = Math.max(this.highestDecided, decided);
    const isInArrears = now < this.untilMillis;
    if (isInArrears === consensus.isInArrears) return;
    consensus.isInArrears = isInArrears;
    if (isInArrears) return report(`${behind} blocks behind a quorum: it only imports for now`);
    report("it no longer only imports");
    consensus.listenAnew();
  }
}
