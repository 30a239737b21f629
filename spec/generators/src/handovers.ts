/** Scripts about a set that may have ended unawares, and the next set's say in a seal (S4, S7). */

import { authored, byKey, NO_TERM, T, UNTRUSTED } from "./story.js";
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

/** The old quorum backs the key, and then one of the next set calls. */
function decided(round: 1 | 2, call: object, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const head = s.child(genesis, 1, { announce: NEXT });
    const slot = turnOf(s, STAYER, head);
    s.start({ own: [STAYER], log: { floor: round, lastSlot: slot - 1 } }).tick(1);
    s.valid(head).votes(s.prevotes(LEAVERS, 1, head));
    if (round === 2) {
      s.votes([...s.precommits([1, 2], 1, head), ...s.precommits([3], 1, genesis)], { round });
    }
    s.tick(slot, 0, { signed: s.beats([STAYER], slot, { head, round }) });
    s.heartbeats(s.beats(LEAVERS, slot, { head, round }), { signed: [] });
    const outcome = seals ? authored(s.child(head, slot)) : { signed: [] };
    return s.heartbeats(s.beats([4], slot, { head, round, ...call }), outcome);
  };
}

/** The node has heard no vote, and two others have precommitted a block that announces that set. */
function named(announce: number[], seals: boolean): Stories[string] {
  return (s, genesis) => {
    const change = s.child(genesis, 1, { announce });
    const slot = turnOf(s, STAYER, genesis);
    const challenge = s.commitment(change);
    s.start({ own: [STAYER], log: { floor: 1, lastSlot: slot - 1, term: NO_TERM } }).tick(1);
    s.give(change, "header").tick(slot, 0, { signed: s.beats([STAYER], slot) });
    const outcome = seals
      ? authored(s.child(genesis, slot, { echo: [challenge] }))
      : { signed: [] };
    return s.heartbeats(s.beats([1, 2], slot, { head: change, challenge }), outcome);
  };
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
  s.heartbeats(s.beats(byKey(LEAVERS), 16, { head, round: 9 })).tick(17, 0, { signed: [] });
  const signed = [{ header: block.bytes }, ...s.beats([4], 17, { head: block })];
  return s.heartbeats(s.beats([5], 17, { head }), { signed });
}

export const HANDOVERS: Stories = {
  "S4: a ghost that is a change block bars a key until over f of its set back it": decided(
    1,
    {},
    true,
  ),
  "S4: so does the last estimate": decided(2, {}, true),
  "S4: a call of a later set lifts no bar": decided(1, { set: 1 }, false),
  "S4: nor does an untrusted one": decided(1, { standing: UNTRUSTED }, false),
  "S4: nor one that is neither abreast nor informed": (s, genesis, ...chain) =>
    decided(2, { round: 1, head: genesis }, false)(s, genesis, ...chain),
  "S4: a quorum's commitments must name no block that bars the key": named(NEXT, false),
  "S4: they may name a change block whose set backs it": named([STAYER, 1, 4, 5], true),
  "S4: the lowest change block in the head's chain bars a key that is no member": piledUp,
  "S4: but not a member's": (s, genesis) => {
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
