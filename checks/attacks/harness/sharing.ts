import type { BlockAttack } from "./bench.js";
import type { Attack } from "./scene.js";

export function layoutOf(attack: Attack) {
  return attack.layout ?? "ordo-in-the-middle";
}

/** Whether the short form of the next attack can run on the network of the last. */
export function canShareNetwork(last: Attack | BlockAttack, next: Attack | BlockAttack): boolean {
  if ("build" in last || "build" in next) return false;
  return Boolean(last.elections) === Boolean(next.elections) && layoutOf(last) === layoutOf(next);
}
