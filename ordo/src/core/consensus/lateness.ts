/**
 * Where U is longer than a slot, an honest block may be late. A running node waits a little for it,
 * since a fork wastes a block or a round. A script does not.
 */

import type { TreeBlock } from "./tree-block.js";
import type { View } from "./view.js";

/** B7: a block on the head would lose to one that is not yet imported. */
export function awaitsParent({ clock, slots, tree }: View): boolean {
  const isOnItsWay = ({ header: { slot }, status }: TreeBlock) =>
    slot < clock.slot &&
    (clock.slot - slot) * slots.millis < slots.U &&
    (status === "header" || status === "whole");
  return 2 * clock.millisIntoSlot < slots.millis && tree.head.children.some(isOnItsWay);
}

/** F9's rule 12 */
export function awaitsRival(node: View, candidate: TreeBlock): boolean {
  return node.slots.perUnit > 1 && (mayGetRival(node, candidate) || hasRivalReady(node, candidate));
}

/** A backup's block until the next turn, and one that passes over a slot until then or the slot's middle. */
function mayGetRival({ clock, slots, tree }: View, block: TreeBlock): boolean {
  const { header, parent } = block;
  if (header.slot !== clock.slot || !parent) return false;
  const turn = tree.turnOf(block);
  const passesOver = parent.header.slot < header.slot - 1;
  const mayLose = turn > 0 || (passesOver && 2 * clock.millisIntoSlot < slots.millis);
  return mayLose && clock.now < slots.window(header.slot, turn + 1);
}

function hasRivalReady({ clock, tree }: View, candidate: TreeBlock): boolean {
  return [...tree.unexecuted].some(
    (block) =>
      [clock.slot, clock.slot - 1].includes(block.header.slot) &&
      block.isReady &&
      tree.isBetter(block.header, candidate.header) &&
      !block.reaches(candidate),
  );
}
