/**
 * Where U is longer than a slot, an honest block may be late. A running node waits a little for it,
 * since a fork wastes a block or a round. A script does not.
 */

import type { TreeBlock } from "./tree.js";
import type { View } from "./view.js";

/** B7: a block on the head would lose to one that is not yet imported. */
export function awaitsParent({ clock, slots, tree }: View): boolean {
  const isOnItsWay = ({ header: { slot }, status }: TreeBlock) =>
    slot < clock.slot &&
    (clock.slot - slot) * slots.millis < slots.U &&
    (status === "header" || status === "whole");
  return 2 * clock.millisIntoSlot < slots.millis && tree.head.children.some(isOnItsWay);
}

/** F9's rule 12: a backup's block, or one that passes over a slot, may have a better rival. */
export function awaitsRival(
  { clock, slots, tree }: View,
  { author, header, parent }: TreeBlock,
): boolean {
  if (slots.perUnit === 1 || header.slot !== clock.slot || !parent) return false;
  const turn = tree.turnOf(author, parent);
  const mayLose = turn > 0 || parent.header.slot < header.slot - 1;
  return mayLose && clock.now < slots.window(header.slot, turn + 1);
}
