/** Scripts about a term whose block was given up (S13.4). */

import { FIRST, SECOND, T, timeOf, UNTRUSTED, VOTING } from "./story.js";
import type { Log, Stories, Story } from "./story.js";
import { filled, join, uint } from "./vector.js";

const OTHERS = [1, 2, 3];
const NONE = { claims: [] };
const GIVEN_UP = join(uint(130, 4), filled(12, 1));

/** Key 4 is no member, so only its claims show. With a trusted log it draws as soon as it may. */
function candidate(s: Story, log: Log = {}): Story {
  return s.start({ own: [4], now: timeOf(3), log: { term: GIVEN_UP, ...log } }, NONE);
}

/** Key 4 catches up from below its term, past an earlier claim. A restart then shows its trust. */
function rereading(isTermCounted: boolean): Stories[string] {
  return (s, genesis) => {
    const term = s.claim(4, 1, SECOND);
    const earlier = s.child(genesis, 1, { echo: [s.claim(4, 0, SECOND)] });
    const head = s.child(earlier, 2, { echo: isTermCounted ? [FIRST, term] : [FIRST] });
    candidate(s, { term }).valid(earlier, head).finalize(head, 1, { caught_up: true });
    return s.restart(timeOf(3), {}, isTermCounted ? { claims: [s.claim(4, 2, SECOND)] } : NONE);
  };
}

export const LOST_TERMS: Stories = {
  "S13.4: a term above the chain falls once the node is caught up": (s, _, a) => {
    const head = s.fresh(a, 2);
    candidate(s).valid(a, head).finalize(a, 1, NONE);
    return s.finalize(head, 2, { caught_up: true, claims: [s.claim(4, 2)] });
  },

  "S13.4: or once the key has resumed": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    const claim = s.claim(0, 1);
    const beat = s.asks([0], 1, { head, standing: VOTING, challenge: claim });
    s.start({ own: [0], now: timeOf(1), log: { term: GIVEN_UP } }, { signed: s.asks([0], 1) });
    s.valid(head).tick(1, 2 * T, NONE);
    return s.heartbeats(s.beats(OTHERS, 1, { head }), {
      voting: [0],
      claims: [claim],
      signed: [...beat, ...s.passedPrevotes([0], 1, genesis)],
    });
  },

  "S13.4: but only past the log's floor": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    candidate(s, { floor: 1 }).valid(head).finalize(head, 1, NONE);
    return s.votes(s.both(OTHERS, 1, head), { round: 2, claims: [s.claim(4, 1)] });
  },

  "S13.4: the key is then admitted by a lesser claim, and gives way to a standby": (s, genesis) => {
    const a = s.fresh(genesis, 1);
    const b = s.claiming(a, 2, 4, 1);
    const c = s.child(b, 3, { echo: [s.claim(4, 2, SECOND)] });
    candidate(s)
      .valid(a)
      .votes(s.both(OTHERS, 1, a));
    s.valid(b).votes(s.both(OTHERS, 2, b), { admitted: [4] });
    return s.valid(c).votes(s.both(OTHERS, 3, c), { voting: [], ...NONE });
  },

  "S13.4: a standby's claim that the term had hidden costs the log its trust": (s, genesis) => {
    const claimed = s.child(genesis, 1, { echo: [s.claim(0, 0, SECOND)] });
    const head = s.fresh(claimed, 2);
    const lost = { head, standing: UNTRUSTED };
    s.start({ own: [0], now: timeOf(2), log: { term: GIVEN_UP } }, { signed: s.asks([0], 2) });
    s.valid(claimed, head).finalize(claimed, 1).finalize(head, 2, NONE);
    const signed = s.asks([0], 3, { ...lost, challenge: SECOND });
    return s.restart(timeOf(3), {}, { signed });
  },

  "S13.4: a term that the chain counts stays, and hides earlier claims": rereading(true),
  "S13.4: one that the chain has passed, and does not count, falls": rereading(false),

  "S13.4: it falls only to the blocks from the disk, whose claims stay hidden": (s, genesis) => {
    const stored = s.claiming(genesis, 1, 4, 0);
    const head = s.child(stored, 2, { echo: [SECOND] });
    candidate(s).valid(stored).restart(timeOf(3), {}, NONE);
    return s.valid(head).finalize(head, 1, { caught_up: true, claims: [s.claim(4, 2, SECOND)] });
  },
};
