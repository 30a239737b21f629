/**
 * Which bodies a running node fetches, and executes first (F10). Faulty members' votes can make it
 * hold any number of one author's headers, but a vote counts without its target's body.
 */

import { hasEmptyBody } from "../codec/block.js";
import { CLOCK_SPREAD_MILLIS } from "./clock.js";
import type { Consensus } from "./consensus.js";
import type { TreeBlock } from "./tree-block.js";
import type { BlockTree } from "./tree.js";

const BODIES_PER_AUTHOR_AND_SLOT = 2;
/** No honest author fills a block half as far above F (B7). */
const FILLED_BLOCKS = 2048;
/** Past this many off the head's chain, no more are taken that lose: they would only be dropped. */
const LOSING_BLOCKS = 64;

const needsTurn = ({ earlierRivals, hasHadTurn, isBacked }: TreeBlock) =>
  earlierRivals >= BODIES_PER_AUTHOR_AND_SLOT && !hasHadTurn && !isBacked;
/** N6: any member can announce authors of its own, so they count only once that is executed. */
const hasProvenAuthor = ({ announcer }: TreeBlock) => (announcer?.status ?? "valid") === "valid";

/** It is backed, or its author's only block for the slot. */
export const isUndoubted = (block: TreeBlock) => block.isBacked || block.rivals.count === 1;

export function wantsBody({ clock, slots, tree }: Consensus, block: TreeBlock): boolean {
  if (block.status !== "header" || !hasProvenAuthor(block)) return false;
  if (block.isBacked) return true;
  if (fillsDisk(tree, block)) return false;
  const soonMillis = clock.now + Math.max(slots.U, CLOCK_SPREAD_MILLIS);
  const isSoon = slots.start(block.header.slot) <= soonMillis;
  return isSoon && !needsTurn(block) && block.firstNotValid!.status !== "rejected";
}

/** In a long stall a faulty author can fill a valid block in each of its slots, and pays no fee. */
function fillsDisk(tree: BlockTree, { header, isLeading }: TreeBlock): boolean {
  const highest = Math.max(tree.finalized.header.number + FILLED_BLOCKS, tree.provenNumber);
  if (header.number > highest && !hasEmptyBody(header)) return true;
  return tree.hasManyLosers && !isLeading && !tree.isBetter(header, tree.head.header);
}

/** Once every T, since an honest chain may have to overtake the head from far below. */
export function noteLosers(node: Consensus): void {
  const { tree } = node;
  const bare = [...tree.unexecuted].filter(({ status }) => status === "header");
  const onHeadsChain = tree.head.header.number - tree.finalized.header.number;
  tree.hasManyLosers = tree.live.size - bare.length - onHeadsChain >= LOSING_BLOCKS;
  const leading = leadingBlocks(node);
  for (const block of bare) block.isLeading = leading.has(block);
}

/** Which of the ready blocks to execute next. Faulty authors can seal more than there is time for. */
export function nextToExecute(node: Consensus, ready: TreeBlock[]): TreeBlock | undefined {
  const { tree, slot, slots } = node;
  const urgent = ready.filter(({ isBacked, earlierRivals, header }) => {
    return isBacked || (earlierRivals === 0 && header.slot >= slot - slots.perUnit);
  });
  return (
    tree.best(urgent, (block) => !tree.isEarly(block) && isUndoubted(block)) ??
    tree.best(urgent, (block) => !tree.isEarly(block)) ??
    urgent.at(0) ??
    heaviest(node, ready)
  );
}

/** Whether a block in execution holds up one that would become the head, and itself leads to none. */
export function isInTheWay(node: Consensus, block: TreeBlock, ready: TreeBlock[]): boolean {
  const { tree } = node;
  const isBetter = ({ header }: TreeBlock) => tree.isBetter(header, tree.head.header);
  const next = isBetter(block) ? undefined : nextToExecute(node, ready);
  return !!next && isBetter(next) && !tree.isEarly(next) && !leadingBlocks(node).has(block);
}

/** By the authors' first blocks among it and its descendants, of which a faulty author has few. */
function heaviest({ tree, slot, slots }: Consensus, blocks: TreeBlock[]): TreeBlock | undefined {
  if (blocks.length < 2) return blocks.at(0);
  const weights = new Map<TreeBlock, number>();
  const weightOf = (block: TreeBlock) => weights.get(block) ?? 0;
  for (const block of [...tree.unexecuted].reverse()) {
    const isFirst = block.earlierRivals === 0 && hasProvenAuthor(block);
    weights.set(
      block,
      weightOf(block) + Number(isFirst && block.header.slot <= slot + slots.perUnit),
    );
    weights.set(block.parent!, weightOf(block.parent!) + weightOf(block));
  }
  return blocks.reduce((a, b) => (weightOf(b) > weightOf(a) ? b : a));
}

/** The blocks that lead, or led, to one which is better than the head, and of no later slot than the next. */
function leadingBlocks({ tree, slot, slots }: Consensus): Set<TreeBlock> {
  const leading = new Set(tree.stumps.values());
  for (const block of [...tree.unexecuted].reverse()) {
    const { header } = block;
    if (header.slot <= slot + slots.perUnit && tree.isBetter(header, tree.head.header))
      leading.add(block);
    if (leading.has(block)) leading.add(block.parent!);
  }
  return leading;
}

/** Once every T, since an honest chain may run through a third block. */
export function giveTurns(node: Consensus): void {
  const leading = leadingBlocks(node);
  const waiting = [...node.tree.unexecuted].filter((block) => {
    return needsTurn(block) && block.parent!.status === "valid" && leading.has(block);
  });
  for (const block of [waiting.at(0), heaviest(node, waiting)]) if (block) block.hasHadTurn = true;
}

/** Finds the blocks that are backed. */
export function noteBacking({ tree, rounds, set }: Consensus): void {
  for (const block of tree.marks.keys()) back(block);
  for (const { targets, byMember } of [...rounds.polls.values()].flat()) {
    const backers = new Map<TreeBlock, Set<number>>();
    for (const { hash, votes } of byMember.size > set.f ? targets.values() : []) {
      for (const block of unbacked(tree.live.get(hash))) {
        const members = backers.get(block) ?? new Set();
        for (const member of votes.keys()) members.add(member);
        backers.set(block, members);
      }
    }
    for (const [block, { size }] of backers) if (size > set.f) back(block);
  }
}

/** With its ancestors. */
export function back(top: TreeBlock): void {
  for (const block of unbacked(top)) block.isBacked = true;
}

/** A block and its ancestors, until one is backed or valid. */
function* unbacked(top?: TreeBlock): Generator<TreeBlock> {
  for (const block of top?.chain() ?? []) {
    if (block.isBacked || block.status === "valid") return;
    yield block;
  }
}
