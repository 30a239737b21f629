// P34: an accepted payment may expire only if faults left it too few blocks to get into.

import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";

/** So many chances are enough, though authors may have just restarted, or the load be past capacity. */
const AMPLE_CHANCES = 24;
/** These are enough if each block from its acceptance to its expiry was one. */
const FEW_CHANCES = 4;
/** A node that is well calls a block final this soon after the block is first seen. */
const PROMPT_MILLIS = 3000;

/** For one that has expired. */
export function hadEnoughChances(evidence: Evidence, submission: Line): boolean {
  const blocks = evidence.finality.chain
    .slice(submission.birth + 1, submission.lastBlock + 1)
    .filter(({ seen }) => seen > submission.time);
  const chances = blocks.filter((block) => isChance(evidence, submission, block)).length;
  return chances >= AMPLE_CHANCES || (chances >= FEW_CHANCES && chances === blocks.length);
}

/** Its nonce was the next, and its node was following finality, with no way to or from it cut. */
function isChance({ runs, blocks, finality }: Evidence, submission: Line, block: Block): boolean {
  const { node, sender, nonce } = submission;
  const parent = blocks.get(block.parent)!;
  const cuts = runs.linesOf("cut");
  const wasCut = cuts.some(
    ({ nodes, time }, at) =>
      nodes.includes(node) && time < block.seen && (cuts[at + 1]?.time ?? Infinity) > parent.seen,
  );
  return (
    !wasCut &&
    parent.state?.nonceOf(sender) === nonce &&
    finality.reachedAt(node, block.number, 0) < block.seen + PROMPT_MILLIS
  );
}
