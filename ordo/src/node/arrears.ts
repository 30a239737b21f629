/** A node that a quorum has left behind rests, so that it has its CPU for importing (N13). */

import type { Consensus } from "../consensus/consensus.js";
import { STALE_UNITS } from "../consensus/slots.js";
import type { TreeBlock } from "../consensus/tree.js";
import { report } from "../report.js";

export const BEHIND_UNITS = 2;
/** Long enough to fetch the next justification. */
const LINGER_UNITS = 2;
/** A client waits out the rest, unless F is older than 5U and this. */
const NEARLY_THERE_MILLIS = 10_000;

export function isFarInArrears({ clock, isInArrears, slots, tree }: Consensus): boolean {
  const ageMillis = clock.now - slots.start(tree.finalized.header.slot);
  return isInArrears && ageMillis > STALE_UNITS * slots.U + NEARLY_THERE_MILLIS;
}

export class Arrears {
  private untilTimer = -Infinity;

  constructor(private readonly consensus: Consensus) {}

  /** Only its own work counts, so a justification whose blocks nobody has makes no node rest. */
  review(importing: TreeBlock | undefined): void {
    const { consensus } = this;
    const { clock, slots, tree } = consensus;
    const marked = consensus.marked.map(({ header }) => header.number);
    const behind = Math.max(tree.provenNumber, ...marked) - tree.head.header.number;
    if (importing?.isBacked && behind > slots.inSlots(BEHIND_UNITS)) {
      this.untilTimer = clock.timer + LINGER_UNITS * slots.U;
    }
    const isInArrears = clock.timer < this.untilTimer;
    if (isInArrears === consensus.isInArrears) return;
    consensus.isInArrears = isInArrears;
    if (isInArrears) return report(`${behind} blocks behind a quorum: it only imports for now`);
    consensus.listenAnew();
  }
}
