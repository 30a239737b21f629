/**
 * The budget for valid blocks that have lost (F10). In a long stall a faulty author can fill one in
 * each of its slots, and pays no fee for it.
 */

import type { Consensus } from "./consensus.js";
import { holderOf, neededBlocks, surplus } from "./surplus.js";
import type { TreeBlock } from "./tree-block.js";
import type { BlockTree } from "./tree.js";

const KEPT_LOSERS = 64;

function mayNeedDropping({ live, unexecuted, head, finalized }: BlockTree): boolean {
  const onHeadsChain = head.header.number - finalized.header.number;
  return live.size - unexecuted.size - onHeadsChain >= KEPT_LOSERS;
}

/** The valid blocks that should be dropped. The caller drops each, which has no valid child, in turn. */
export function* surplusLosers(node: Consensus, canGo: (block: TreeBlock) => boolean) {
  const { tree, duty } = node;
  if (!mayNeedDropping(tree)) return;
  const valid = [...tree.live.values()].filter(({ status }) => status === "valid");
  const leading = [...leaders(node).values(), ...tree.stumps.values()];
  const kept = new Set([...neededBlocks(node), ...leading, tree.head, duty?.parent]);
  for (const block of valid) if (!canGo(block)) kept.add(block);
  for (const block of kept) kept.add(block?.parent);
  const losers = valid.filter((block) => !kept.has(block));
  const totals = new Map<string, number>();
  for (const { author } of losers) totals.set(author, (totals.get(author) ?? 0) + 1);
  const isTip = ({ children }: TreeBlock) => children.every(({ status }) => status !== "valid");
  const tips = new Set(losers.filter(isTip));
  for (let left = losers.length; left > KEPT_LOSERS; left--) {
    const loser = [...tips].reduce((a, b) =>
      totals.get(b.author)! > totals.get(a.author)! ? b : a,
    );
    yield loser;
    tips.delete(loser);
    totals.set(loser.author, totals.get(loser.author)! - 1);
    if (!kept.has(loser.parent) && isTip(loser.parent!)) tips.add(loser.parent!);
  }
}

/**
 * Each author's best block, if that is better than the head. Headers cost a faulty author nothing,
 * so it could make any number of forks lead. A fork that an honest author is on needs only that one.
 */
function leaders({ tree, set, slot, slots }: Consensus): Map<string, TreeBlock> {
  const best = new Map<string, TreeBlock>();
  for (const block of tree.live.values()) {
    const { author, header } = block;
    const holder = set.has(author) ? author : holderOf(block);
    const rival = best.get(holder) ?? tree.head;
    if (header.slot <= slot + slots.perUnit && tree.isBetter(header, rival.header))
      best.set(holder, block);
  }
  return best;
}

/**
 * Keeps the live headers within their budget, and gives those that went. A better fork may be longer
 * than that, so its lower part goes on leading, and is executed while the rest is fetched again.
 */
export function dropSurplus(node: Consensus): Set<TreeBlock> {
  const { tree } = node;
  const spare = surplus(node);
  const tops = spare.length > 0 ? [...tree.stumps, ...leaders(node)] : [];
  const dropped = tree.drop(spare);
  for (const [holder, top] of tops.filter(([, top]) => dropped.has(top))) {
    let stump = top;
    while (dropped.has(stump)) stump = stump.parent!;
    tree.stumps.set(holder, stump);
  }
  return dropped;
}
