/**
 * The budget for live headers that no execution has borne out (F10). One member can seal a large
 * header for every slot since F, and with a made-up set can be the author of them all.
 */

import { hasEmptyBody } from "../codec/block.js";
import type { Consensus } from "./consensus.js";
import type { TreeBlock } from "./tree-block.js";
import { REACH_BYTES } from "./tree.js";

const BUDGET_BYTES = 2 ** 24;
/** What is left after dropping, so that it is not done again for each new header. */
const LEFT_BYTES = (3 / 4) * BUDGET_BYTES;

/** A body is on disk, and counts for enough that fewer than 2,048 are. */
const BODY_BYTES = 8192;

const hasBody = ({ header, status }: TreeBlock) => status !== "header" && !hasEmptyBody(header);
/** With roughly what it takes to hold a block at all. */
const bytesOf = (block: TreeBlock) =>
  block.header.bytes.length + 1024 + (hasBody(block) ? BODY_BYTES : 0);
const isProven = ({ announcer }: TreeBlock) => (announcer?.status ?? "valid") === "valid";

/** Who answers for a block. A member can announce any number of authors of its own. */
export const holderOf = (block: TreeBlock) =>
  isProven(block) ? block.author : `for ${block.changeBelow!.author}`;

/** The blocks that should be dropped, each with its descendants. */
export function surplus(node: Consensus): TreeBlock[] {
  const doubtful = doubtfulBlocks(node);
  if (doubtful.reduce((sum, block) => sum + bytesOf(block), 0) <= BUDGET_BYTES) return [];
  const needed = neededBlocks(node);
  const spare = doubtful.filter((block) => !needed.has(block));
  // Of one author's, the newest that could be executed next stay longest, and then the lowest.
  const isNext = ({ parent, status }: TreeBlock) =>
    parent!.status === "valid" && status === "header";
  const totals = new Map<string, number>();
  let left = LEFT_BYTES;
  return [...spare.filter(isNext).reverse(), ...spare.filter((block) => !isNext(block))]
    .map((block) => {
      const holder = holderOf(block);
      totals.set(holder, (totals.get(holder) ?? 0) + bytesOf(block));
      return { block, total: totals.get(holder)! };
    })
    .sort((a, b) => Number(isProven(b.block)) - Number(isProven(a.block)) || a.total - b.total)
    .flatMap(({ block }) => ((left -= bytesOf(block)) < 0 ? [block] : []));
}

/** Those that are not whole, or are rejected or withheld, and all above those. Parents come first. */
function doubtfulBlocks({ tree }: Consensus): TreeBlock[] {
  const doubtful = new Set(tree.rejected);
  for (const block of tree.unexecuted) {
    const { status, parent } = block;
    if (status === "header" || block.haltsExecution || doubtful.has(parent!)) doubtful.add(block);
  }
  return [...doubtful];
}

/** Those that votes, marks or the node's own disks need, with their ancestors. */
export function neededBlocks({ tree, rounds }: Consensus): Set<TreeBlock> {
  const voted = [...rounds.polls]
    .flatMap(([round, polls]) => (round <= rounds.current + 1 ? polls : []))
    .flatMap(({ targets }) => [...targets.values()])
    .flatMap(({ hash, number }) => (tree.mayReach(number) && tree.live.get(hash)) || [])
    .filter(({ bytesAboveFinalized }) => bytesAboveFinalized <= REACH_BYTES);
  const pinned = [...tree.live.values()].filter(({ header, isBacked, isSaved }) => {
    return isBacked || isSaved || tree.reloaded.has(header.hash);
  });
  const needed = new Set([...voted, ...pinned, ...tree.marks.keys()]);
  for (const { parent } of needed) if (parent) needed.add(parent);
  return needed;
}
