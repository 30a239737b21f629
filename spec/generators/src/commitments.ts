/** Scripts about the heartbeats of keys that have precommitted in a stall (S7.1, S4). */

import { authored, byKey, NO_TERM, SECOND, T, UNTRUSTED } from "./story.js";
import type { Block, Stories, Story } from "./story.js";

const othersThan = (own: number) => byKey([0, 1, 2, 3]).filter((member) => member !== own);

const echoing = (s: Story, parent: Block, target: Block) =>
  authored(s.child(parent, 8, { echo: [s.commitment(target)] }));

/** F is in slot 1 when the first author of slot 8 comes to it. Gives the other members. */
function pastItsLease(s: Story, a: Block, ...above: Block[]): number[] {
  const own = s.author(8);
  s.start({ own: [own], log: { floor: 1, lastSlot: 7, term: NO_TERM } }).tick(1);
  s.valid(a, ...above).finalize(a, 1);
  s.tick(8, 0, { signed: s.beats([own], 8, { head: above.at(-1) ?? a }) });
  return othersThan(own);
}

/** All others have precommitted a block that the node lacks. Its header comes, and its prevotes. */
function backedByAQuorum(isFenced: boolean): Stories[string] {
  return (s, _, a) => {
    const others = pastItsLease(s, a);
    const head = s.child(a, 2, isFenced ? { echo: [s.claim(s.author(8), 1, SECOND)] } : {});
    s.heartbeats(s.beats(others, 8, { head, challenge: s.commitment(head) }), { signed: [] });
    s.give(head, "header", { signed: [] });
    return s.votes(s.prevotes(others, 1, head), isFenced ? { signed: [] } : echoing(s, a, head));
  };
}

/** Member 0 precommits that block of slot 1, and the round goes no further. */
function precommitting(s: Story, block: Block): Story {
  s.start({ own: [0], log: { term: NO_TERM } }).tick(1);
  s.give(block, "valid", { signed: s.prevotes([0], 1, block) });
  return s.votes(s.prevotes([1, 2], 1, block), { signed: s.precommits([0], 1, block) });
}

export const COMMITMENTS: Stories = {
  "S7.1: every heartbeat after a precommit names it, until the round ends": (s, _, a) => {
    const committed = { head: a, challenge: s.commitment(a) };
    precommitting(s, a).tick(4, 0, { signed: s.beats([0], 4, committed) });
    s.votes(s.precommits([1, 2], 1, a), { finalized: a, round: 2 });
    return s.tick(9, 3 * T, { signed: s.beats([0], 9, { head: a, round: 2 }) });
  },
  "S7.1: also once its target is final": (s, _, a) => {
    const signed = s.beats([0], 9, { head: a, challenge: s.commitment(a) });
    precommitting(s, a).finalize(a, 1, { finalized: a, round: 1 });
    return s.tick(9, 3 * T, { signed });
  },
  "S7.1: once F has passed the target it names F, however recent that is": (s, _, a) => {
    const b = s.child(a, 2);
    const signed = s.asks([0], 2, { head: b, challenge: s.commitment(b, SECOND) });
    precommitting(s, a).tick(2).valid(b).finalize(b, 2, { finalized: b, round: 1 });
    return s.restart(s.timeOf(2), {}, { signed });
  },
  "S7.1: and has the run, unless the key is admitted": (s, _, a) => {
    const signed = s.asks([0], 9, { head: a, challenge: s.commitment(a, SECOND) });
    return precommitting(s, a).restart(s.timeOf(9), {}, { signed });
  },
  "S7: a key says untrusted while only the ghost is fenced": (s, genesis) => {
    const ghost = s.child(genesis, 1, { echo: [s.claim(0, 0, SECOND)] });
    s.start({ own: [0], log: { floor: 1, term: NO_TERM } }).tick(1);
    s.give(ghost, "header").votes(s.prevotes([1, 2, 3], 1, ghost));
    return s.tick(4, 0, { signed: s.beats([0], 4, { standing: UNTRUSTED }) });
  },

  "S4: a quorum's commitments must name the ghost's chain": backedByAQuorum(false),
  "S4: which must not be fenced": backedByAQuorum(true),
  "S4: so must one backer's": (s, _, a) => {
    const head = s.child(a, 2);
    const others = pastItsLease(s, a, head);
    s.heartbeats(s.beats([others[0]], 8, { head, challenge: s.commitment(head) }), { signed: [] });
    return s.votes(s.prevotes(others, 1, head), echoing(s, head, head));
  },
};
