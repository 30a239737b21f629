/** Which of the needs that no peer says it can meet are pursued now. Faulty members can make thousands. */

import { sample } from "./addresses.js";
import type { Need } from "./inquiry.js";

/** Of the blocks that votes name, and as many of all else. */
const GUESSES_PER_PASS = 8;

/**
 * A voted block is drawn by drawing one of the members whose targets are lacking. So a faulty member
 * has one share of the requests however many blocks it makes up, and a real block has all its voters'.
 */
export function drawGuesses(needs: Need[]): Need[] {
  const byMember = new Map<number, Need[]>();
  for (const need of needs) {
    for (const member of need.targets?.flatMap(({ votes }) => [...votes.keys()]) ?? []) {
      if (!byMember.get(member)?.push(need)) byMember.set(member, [need]);
    }
  }
  const voted = sample(byMember.values(), GUESSES_PER_PASS).flatMap((named) => sample(named, 1));
  const others = needs.filter(({ targets }) => !targets?.length);
  return sample(new Set([...voted, ...sample(others, GUESSES_PER_PASS)]), Infinity);
}
