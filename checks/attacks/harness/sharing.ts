import type { BlockAttack } from "./bench.js";
import type { Attack } from "./scene.js";

type AnyAttack = Attack | BlockAttack;

export function layoutOf(attack: Attack) {
  return attack.layout ?? "ordo-in-the-middle";
}

/**
 * Whether the short form of the next attack can run on the network of the earlier ones.
 * One that ran there before would send the same bytes again, and meet what it had left.
 */
function canShareNetwork(earlier: AnyAttack[], next: AnyAttack): boolean {
  const last = earlier.at(-1);
  if (!last || earlier.includes(next) || "build" in last || "build" in next) return false;
  return (
    Boolean(last.elections) === Boolean(next.elections) &&
    layoutOf(last) === layoutOf(next) &&
    last.leastSlotMillis === next.leastSlotMillis
  );
}

/** The attacks in their order, cut wherever their short forms need another network. */
export function byNetwork(attacks: AnyAttack[]): AnyAttack[][] {
  const groups: AnyAttack[][] = [];
  for (const attack of attacks) {
    if (!canShareNetwork(groups.at(-1) ?? [], attack)) groups.push([]);
    groups.at(-1)!.push(attack);
  }
  return groups;
}
