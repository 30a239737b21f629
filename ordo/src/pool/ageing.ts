/** How long a kept transaction waits, and which blocks count toward that (R5). */

import { REACH } from "../consensus/tree.js";
import type { Host } from "./accepted.js";

const REFUSED_BLOCKS = 64;
export const LIFETIME_BLOCKS = 8192;
/** The refusals that any transfer can end (X3). */
export const LACK_OF_FUNDS = ["account", "fee"];

/** R5: for how many blocks of refusals one that is old, or nobody's, is kept, if this is the last. */
export function patienceFor(reason: string): number {
  return LACK_OF_FUNDS.includes(reason) ? Infinity : REFUSED_BLOCKS;
}

/** R5: any other head would judge by an old state. In a stall a restarted node has no better. */
export function hasRecentHead({ consensus, told }: Host): boolean {
  return consensus.answersClients || told.head.slot >= consensus.slot - 1;
}

/** R5: whether the blocks just finalized count. A stall's, or old ones, could hold nothing kept here. */
export function areTimely({ consensus, told: { head, finalized } }: Host, count: number): boolean {
  const lowest = finalized.number - count + 1;
  const isLate = head.number > lowest + REACH || consensus.slot > finalized.slot + REACH;
  return consensus.answersClients && !isLate;
}
