/** Scripts about passes: how they count (F2), and when a key that has resumed casts them (S8.1). */

import { byKey, FIRST, PASSED_PREVOTE, PREVOTE, SECOND, T, timeOf, UNTRUSTED } from "./story.js";
import { NO_TERM, Story, type Block, type Stories } from "./story.js";

const OTHERS = [1, 2, 3];

/** Member 0 starts in slot 3 with this fresh head, resumes in round 1, and passes its prevote. */
function resumed(s: Story, head: Block, ...below: Block[]): Story {
  const signed = s.passedPrevotes([0], 1, s.genesis);
  s.start({ own: [0], now: timeOf(3) }, { signed: s.asks([0], 3) }).valid(...below, head);
  return s.tick(3, 2 * T).heartbeats(s.beats(OTHERS, 3, { head }), { voting: [0], signed });
}

/** The others end round 1 with that estimate, and member 0 passes on. */
function passingOn(s: Story, estimate: Block): Story {
  const signed = [...s.passedPrecommits([0], 1, s.genesis), ...s.passedPrevotes([0], 2, estimate)];
  return s.votes(s.passes(OTHERS, 1, estimate), { round: 2, signed });
}

const votingInNext = (s: Story, head: Block) => ({
  set: 1,
  voting: [0],
  signed: s.prevotes([0], 1, head, 1),
});

/** The change block below the fresh head is finalized, after these votes of round 1. */
function changedAfter(votesFor: "nothing" | "genesis" | "change", stays: boolean): Stories[string] {
  return (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [0, 1, 2, 4] });
    const head = s.fresh(change, 2);
    resumed(s, head, change);
    if (votesFor !== "nothing") passingOn(s, votesFor === "genesis" ? genesis : change);
    return s.finalize(change, 3, stays ? votingInNext(s, head) : { set: 1, voting: [] });
  };
}

export const PASSES: Stories = {
  "F2: passes end a round, and finalize nothing": (s, genesis, a) =>
    s
      .tick(1)
      .valid(a)
      .votes(s.passes(OTHERS, 1, a), { round: 2, finalized: genesis }),

  "F2: votes and passes are counted together, but a mark takes t precommits": (s, genesis, a) => {
    s.tick(1).valid(a);
    s.votes([...s.both([1, 2], 1, a), ...s.passedPrevotes([3], 1, a)], { round: 1 });
    s.votes(s.passedPrecommits([3], 1, a), { round: 2, finalized: genesis });
    return s.votes(s.precommits([3], 1, a), { finalized: a });
  },

  "F2: a vote and a pass for one target count once": (s, _, a) => {
    s.tick(1).valid(a);
    return s.votes([...s.both([1, 2], 1, a), ...s.passes([1, 2], 1, a)], { round: 1 });
  },

  "F2: a vote and a pass for two targets make an equivocator": (s, genesis, a) => {
    const rival = s.child(genesis, 1, { rank: 1 });
    s.start({ own: [0] }).tick(1, 2 * T);
    s.give(a, "valid", { signed: s.prevotes([0], 1, a) }).valid(rival);
    s.votes([...s.prevotes([1], 1, a), ...s.prevotes([2], 1, rival)]);
    return s.votes(s.passedPrevotes([2], 1, genesis), { signed: s.precommits([0], 1, a) });
  },

  "F7: passes make no justification": (s, genesis, a) => {
    const passes = s.passedPrecommits(OTHERS, 1, a);
    s.tick(1).valid(a);
    return s.justify(s.justification(1, a, passes), { finalized: genesis });
  },

  "S3: a pass in the log takes the place of that vote, and is held": (s, genesis, a) => {
    s.start({ own: [0], log: { votes: [[PASSED_PREVOTE, 1, genesis]] } });
    s.tick(1).valid(a);
    return s.votes(s.prevotes([1, 2], 1, genesis), { signed: s.precommits([0], 1, genesis) });
  },

  "S6.1: its own pass silences a key whose log has a vote for the same target": (s, _, a) => {
    s.start({ own: [0], log: { votes: [[PREVOTE, 1, a]] } });
    return s.votes(s.passedPrevotes([0], 1, a), { voting: [] });
  },

  "S7: a key that is ahead says untrusted, until its node gets there": (s, genesis) => {
    const signed = s.asks([0], 1, { standing: UNTRUSTED });
    s.start({ own: [0], now: timeOf(1), log: { floor: 2 } }, { signed });
    s.votes(s.both(OTHERS, 1, genesis), { round: 2 });
    return s.tick(2, 3 * T, { signed: s.asks([0], 2, { round: 2 }) });
  },

  "S8.1: a resumed key passes twice, for the estimate, and then votes": (s, genesis, a) => {
    const head = s.fresh(a, 2);
    resumed(s, head, a);
    s.votes(s.prevotes(OTHERS, 1, a), { signed: s.passedPrecommits([0], 1, genesis) });
    s.votes(s.precommits([1, 2], 1, a), { round: 2, signed: s.passedPrevotes([0], 2, a) });
    s.votes(s.passedPrevotes([1, 2], 2, a), { signed: s.passedPrecommits([0], 2, a) });
    s.votes(s.passedPrecommits([1, 2], 2, a), { round: 3, finalized: genesis });
    return s.tick(3, 4 * T - 1).tick(3, 4 * T, { signed: s.prevotes([0], 3, head) });
  },

  "S8.1: a primary that passes proposes nothing": (s, genesis, a) => {
    const head = s.fresh(a, 2);
    s.start({ own: [2], now: timeOf(2) }, { signed: s.asks([2], 2) }).valid(a, head);
    s.votes(s.passes([0, 1, 3], 1, a), { round: 2, finalized: genesis });
    s.tick(3, 3 * T, { signed: s.asks([2], 3, { head, round: 2 }) });
    return s.heartbeats(s.beats([0, 1], 3, { head, round: 2 }), {
      voting: [2],
      signed: s.passedPrevotes([2], 2, a),
    });
  },

  "S8.1: a machine that is restored with its mirror does not prevote again": (s, genesis, a) => {
    const head = s.child(a, 2, { echo: [SECOND] });
    s.start({ own: [0] }).tick(1);
    s.give(a, "valid", { signed: s.prevotes([0], 1, a) });
    const signed = s.asks([0], 2, { challenge: SECOND });
    s.restart(timeOf(2, 2 * T), { chain: "empty", log: {} }, { signed }).valid(a, head);
    s.heartbeats(s.beats(OTHERS, 2, { head }));
    return s.tick(2, 4 * T, { voting: [0], signed: s.passedPrevotes([0], 1, genesis) });
  },

  "S8.1: a key that votes and one that passes sign in the order of their keys": () => {
    const s = new Story(7);
    const [own, others] = [byKey([0, 1]), [2, 3, 4, 5, 6]];
    const [voter, passer] = own;
    const head = s.child(s.genesis, 1, { echo: [FIRST, s.claim(passer, 0, SECOND)] });
    const view = { head, round: 2 };
    s.start({ own, log: { floor: 1, term: NO_TERM } })
      .tick(1)
      .valid(head);
    s.votes(s.passes(others, 1, head), {
      voting: [voter],
      signed: s.asks([passer], 1, { ...view, standing: UNTRUSTED }),
    });
    s.heartbeats(s.beats(others, 1, { ...view, challenge: s.withdrawal(passer, 0, SECOND) }));
    const claiming = s.asks([passer], 1, { ...view, challenge: s.claim(passer, 1) });
    s.tick(1, 2 * T, { signed: [...claiming, ...s.prevotes([voter], 2, head)] });
    s.tick(1, 4 * T, { voting: own, signed: s.passedPrevotes([passer], 2, head) });
    const signed = [...s.precommits([voter], 2, head), ...s.passedPrecommits([passer], 2, head)];
    return s.votes(s.prevotes(others, 2, head), { signed });
  },

  "S8.1: a change of set silences a resumed key": changedAfter("nothing", false),
  "S8.1: unless a round has ended with an estimate that is F": changedAfter("genesis", true),
  "S8.1: an estimate that is the change block does not clear it": changedAfter("change", false),

  "S8.1: an estimate that is no change block does": (s, _, a) => {
    const change = s.child(a, 2, { announce: [0, 1, 2, 4] });
    const head = s.fresh(change, 3);
    return passingOn(resumed(s, head, a, change), a).finalize(change, 3, votingInNext(s, head));
  },

  "S8.1: so does a fresh change block, and the key votes in the new set": (s, genesis) => {
    const change = s.fresh(genesis, 1, { announce: [0, 1, 2, 4] });
    const head = s.fresh(change, 2);
    return resumed(s, head, change).finalize(change, 1, votingInNext(s, head));
  },
};
