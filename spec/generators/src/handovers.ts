/** Scripts about a set that may have ended unawares, and about the next set's keys (S4, S7). */

import { authored, byKey, NO_TERM, T } from "./story.js";
import type { Block, Stories, Story } from "./story.js";

/** Of a set of four, only this one is in the next. */
const STAYER = 0;
const NEXT = [STAYER, 4, 5, 6];
const LEAVERS = [1, 2, 3];

/** The first slot past every lease in which that key has the first rank. */
function turnOf(s: Story, key: number, parent: Block): number {
  let slot = 17;
  while (s.author(slot, 0, parent.set) !== key) {
    slot++;
  }
  return slot;
}

/** The node has heard no vote, and all others have precommitted a change block. */
function named(s: Story, genesis: Block): Story {
  const change = s.child(genesis, 1, { announce: NEXT });
  const slot = turnOf(s, STAYER, genesis);
  const challenge = s.commitment(change);
  s.start({ own: [STAYER], log: { floor: 1, lastSlot: slot - 1, term: NO_TERM } }).tick(1);
  s.give(change, "header").tick(slot, 0, { signed: s.beats([STAYER], slot) });
  s.heartbeats(s.beats([...LEAVERS, 4, 5, 6], slot, { head: change, challenge }), { signed: [] });
  return s.votes(s.prevotes(LEAVERS, 1, change), { signed: [] });
}

/** Key 4 is voting, and is in the set after the next. */
function piledUp(s: Story, genesis: Block): Story {
  const first = s.child(genesis, 1, { announce: [5] });
  const head = s.child(first, 2, { announce: [4] });
  const block = s.child(head, 17);
  s.start({ own: [4], log: { lastSlot: 16 } })
    .tick(2)
    .valid(first, head);
  s.tick(16, 0, { signed: s.beats([4], 16, { head }) });
  const signed = [{ header: block.bytes }, ...s.beats([4], 17, { head: block })];
  return s.heartbeats(s.beats(byKey(LEAVERS), 16, { head })).tick(17, 0, { signed });
}

export const HANDOVERS: Stories = {
  "S4: a quorum that has precommitted a change block backs nobody": named,
  "S4: change blocks that are only in the head's chain stop no seal of a later set's key": piledUp,
  "S4: nor a member's": (s, genesis) => {
    const head = s.child(genesis, 1, { announce: NEXT });
    const slot = turnOf(s, STAYER, head);
    s.start({ own: [STAYER], log: { floor: 1, lastSlot: slot - 1 } }).tick(1);
    s.valid(head).tick(slot, 0, { signed: s.beats([STAYER], slot, { head }) });
    return s.heartbeats(s.beats([1, 2], slot, { head }), authored(s.child(head, slot)));
  },

  "S7: a key of the next set calls, though a later set authors": (s, genesis) => {
    const first = s.child(genesis, 1, { announce: [4] });
    const head = s.child(first, 2, { announce: [5] });
    s.start({ own: [4] })
      .tick(2)
      .valid(first, head);
    return s.tick(4, 3 * T, { signed: s.beats([4], 4, { head }) });
  },
  "S7: and though only the ghost announces it": (s, genesis) => {
    const ghost = s.child(genesis, 1, { announce: [4] });
    s.start({ own: [4] })
      .tick(1)
      .give(ghost, "header")
      .tick(4, 3 * T, { signed: [] });
    return s.votes(s.prevotes(LEAVERS, 1, ghost), { signed: s.beats([4], 4) });
  },
};
