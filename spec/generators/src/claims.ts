/** Scripts about drawing a claim, and being admitted by it (S13, S14). */

import { FENCES } from "./fences.js";
import { LOST_TERMS } from "./lost-terms.js";
import {
  authored,
  byKey,
  FIRST,
  lateLaunch,
  NO_TERM,
  onFreshChain,
  SECOND,
  T,
  tell,
  timeOf,
  unknown,
  UNTRUSTED,
  VOTING,
} from "./story.js";
import type { Block, Log, Stories, Story } from "./story.js";
import { filled, join, uint, type Vector } from "./vector.js";

const OTHERS = [1, 2, 3];
const NONE = { claims: [] };

/** Key 4 is no member, so it signs nothing, and only its claims show. It starts in that slot. */
function candidate(s: Story, slot: number, log: Log | null = {}, claims?: Buffer[]): Story {
  return s.start(
    { own: [4], now: timeOf(slot), log: log && { term: NO_TERM, ...log } },
    { claims },
  );
}

/** Member 0 starts in slot 1 with a trusted log, and beats at once. */
function member(s: Story): Story {
  const opening = { own: [0], now: timeOf(1), log: { term: NO_TERM } };
  return s.start(opening, { ...NONE, signed: s.asks([0], 1) });
}

/** Member 0 draws a claim, and beats with it at once. */
function drawing(s: Story, slot: number, challenge: Buffer, view = {}) {
  return { claims: [challenge], signed: s.asks([0], slot, { ...view, challenge }) };
}

/** Member 0 resumes in slot 1 by that fresh head, draws, and passes. */
function resuming(s: Story, head: Block): Story {
  const { claims, signed: beats } = drawing(s, 1, s.claim(0, 1), { head, standing: VOTING });
  const signed = [...beats, ...s.passedPrevotes([0], 1, s.genesis)];
  member(s)
    .valid(head)
    .tick(1, 2 * T);
  return s.heartbeats(s.beats(OTHERS, 1, { head }), { voting: [0], claims, signed });
}

/** Key 4 has no log, and F moves to two blocks in that way. 2U then pass. */
function afterMoves(move: (s: Story, block: Block) => void, draws: boolean): Stories[string] {
  return (s, _, a, b) => {
    candidate(s, 3, null, []).valid(a, b);
    for (const block of [a, b]) move(s, block);
    s.tick(5, -1, { ...NONE, finalized: b });
    return s.tick(5, 0, draws ? { claims: [s.claim(4, 2)] } : NONE);
  };
}

/** Key 4 has drawn at genesis. The block of that number echoes its claim, and is finalized. */
function echoedAt(number: number, counts: boolean): Stories[string] {
  return (s, genesis) => {
    const below = s.chain(genesis, 1, number - 1);
    const echoing = s.claiming(below.at(-1)!, number, 4, 0, { announce: genesis.set });
    // The echoing block comes first, so no head is ever too high for the claim but that one.
    candidate(s, 70).valid(echoing, ...below.toReversed());
    const outcome = counts ? { admitted: [4], ...NONE } : { claims: [s.claim(4, number)] };
    return s.finalize(echoing, 1, { admitted: [], ...outcome });
  };
}

const DRAWING: Stories = {
  "S13.2: a launched key claims in slot 0, and beats until it is admitted": (s, genesis) => {
    const claim = s.claim(0, 0);
    const head = s.claiming(genesis, 1, 0, 0);
    const beat = s.beats([0], 1, { head, challenge: claim });
    const opening = { own: [0], admitted: false, log: { term: NO_TERM } };
    s.start(opening, { voting: [0], admitted: [], ...NONE });
    s.tick(0, 0, { claims: [claim], signed: s.beats([0], 0, { challenge: claim }) }).tick(1);
    s.give(head, "valid", { signed: [...beat, ...s.prevotes([0], 1, head)] });
    const signed = s.precommits([0], 1, head);
    s.votes(s.both(OTHERS, 1, head), { round: 2, admitted: [0], ...NONE, signed });
    return s.tick(2, 5 * T);
  },

  "S13.2: a key that is no member draws at once, with the head's number": (s, _, a, b) => {
    candidate(s, 2, {}, [s.claim(4, 0)]).valid(a, b);
    return s.restart(timeOf(2), {}, { claims: [s.claim(4, 2, SECOND)] });
  },

  "S13.2: each key draws its own": (s) => {
    const [first, second] = byKey([4, 5]);
    const claims = [s.claim(first, 0), s.claim(second, 0)];
    return s.start({ own: [4, 5], now: timeOf(1), log: { term: NO_TERM } }, { claims });
  },

  "S13.2: no key draws before slot 0": (s) =>
    candidate(s, -1, {}, []).tick(0, 0, { claims: [s.claim(4, 0)] }),

  "S13.2: a claim must be greater than the term, whose tag does not count": (s, _, a) => {
    const term = join(s.claim(4, 0).subarray(0, 10), filled(6));
    return candidate(s, 1, { term }, []).give(a, "valid", { claims: [s.claim(4, 1)] });
  },

  "S13: bases are compared as numbers": (s, _, a) =>
    candidate(s, 1, { term: join(uint(256, 4), filled(12)) }, []).give(a, "valid", NONE),

  "S13.2: a member draws 2T after it has heard t members, itself included": (s, genesis) => {
    member(s).votes(s.prevotes([1], 9, genesis));
    s.tick(1, 2 * T, NONE).heartbeats(s.beats([2], 1));
    s.tick(1, 4 * T - 1, NONE).tick(1, 4 * T, drawing(s, 1, s.claim(0, 0)));
    return s.tick(2, 3 * T, { signed: s.asks([0], 2, { challenge: s.claim(0, 0) }) });
  },

  "S13.2: a member that was heard stays so when its heartbeat is dropped": (s, genesis) => {
    member(s).heartbeats(s.beats([1], 1));
    s.tick(6, 3 * T, { signed: s.asks([0], 6) }).votes(s.prevotes([2], 1, genesis));
    return s.tick(6, 5 * T, drawing(s, 6, s.claim(0, 0)));
  },

  "S13.2: no vote from its disk is heard, even if it comes again": (s, genesis) => {
    const signed = s.asks([0], 1, { challenge: SECOND });
    member(s).votes(s.prevotes([1, 2], 1, genesis));
    s.restart(timeOf(1), {}, { signed }).votes(s.prevotes([1, 2], 1, genesis));
    s.tick(1, 2 * T, NONE).votes(s.precommits([1, 2], 1, genesis));
    return s.tick(1, 4 * T, drawing(s, 1, s.claim(0, 0, SECOND)));
  },

  "S13.2: a key that resumes draws at once": (s, genesis) => resuming(s, s.fresh(genesis, 1)),

  "S13.2: an untrusted log waits for 2U and two moves of F": onFreshChain(
    afterMoves((s, block) => s.votes(s.precommits(OTHERS, block.number, block)), true),
  ),

  "S13.2: old rounds, which leave it not caught up, do not count": afterMoves(
    (s, block) => s.votes(s.precommits(OTHERS, block.number, block)),
    false,
  ),
  "S13.2: a justification alone is no round that it followed": onFreshChain(
    afterMoves((s, block) => s.finalize(block, block.number), false),
  ),

  "S13.2: unless the node has left that round": onFreshChain(
    afterMoves((s, block) => {
      s.votes(s.both(OTHERS, block.number, s.genesis)).finalize(block, block.number);
    }, true),
  ),

  "S13.2: one move is too few, however many blocks it has": onFreshChain((s, _, a, b, c) => {
    candidate(s, 3, null)
      .valid(a, b, c)
      .votes(s.both(OTHERS, 1, b))
      .tick(9, 0, NONE);
    return s.votes(s.both(OTHERS, 2, c), { claims: [s.claim(4, 3)] });
  }),

  "S13.2: the quiet begins again at each vote that the log lacks": onFreshChain((s, _, a, b, c) => {
    const d = s.child(c, 4);
    const lost = { standing: UNTRUSTED };
    s.start({ own: [0], now: timeOf(4), log: null }, { signed: s.asks([0], 4, lost) });
    s.valid(a, b, c, d)
      .votes(s.both(OTHERS, 1, a))
      .votes(s.both(OTHERS, 2, b));
    s.tick(4, T).votes(s.prevotes([0], 3, unknown("elsewhere")));
    s.votes(s.both(OTHERS, 3, c)).votes(s.both(OTHERS, 4, d));
    return s
      .tick(6, T - 1, NONE)
      .tick(6, T, drawing(s, 6, s.claim(0, 4), { ...lost, head: d, round: 5 }));
  }),

  "S13.2: a greater claim in the head's chain drops the key's, and it waits as if untrusted":
    onFreshChain((s, _, a, b) => {
      const outbid = s.child(b, 3, { echo: [s.claim(4, 2, SECOND)] });
      candidate(s, 3)
        .valid(a, b)
        .votes(s.both(OTHERS, 1, a))
        .tick(6);
      s.give(outbid, "whole", { claims: [s.claim(4, 0)] }).give(outbid, "valid", NONE);
      s.votes(s.both(OTHERS, 2, b)).tick(9, 0, NONE);
      return s.votes(s.both(OTHERS, 3, outbid), NONE);
    }),

  "S13.2: it draws again over the greater claim, after its quiet": onFreshChain((s, _, a, b) => {
    const outbid = s.child(b, 3, { echo: [s.claim(4, 2, SECOND)] });
    candidate(s, 3).tick(6).valid(a, b, outbid);
    s.votes(s.both(OTHERS, 1, a)).votes(s.both(OTHERS, 2, b));
    return s.tick(8, -1, NONE).tick(8, 0, { claims: [s.claim(4, 3)] });
  }),

  "S13.2: a lesser claim drops nothing, and admission lifts its fence": (s, _, a, b) => {
    const echo = [s.claim(4, 0), s.claim(4, 2, SECOND)];
    const both = s.child(b, 3, { echo });
    candidate(s, 3).valid(a, b).restart(timeOf(3), {});
    s.give(both, "valid", { claims: [echo[1]] });
    s.votes(s.both(OTHERS, 1, both), { admitted: [4] });
    return s.tick(4, 0, { admitted: [4] });
  },

  "S13.1: a block counts a claim up to WINDOW above its base": echoedAt(64, true),
  "S13.1: and no higher": echoedAt(65, false),

  "S13.1: nor does a block count one whose base is its own number": (s, genesis, a) => {
    const rival = s.child(genesis, 2, { echo: [s.claim(4, 1, SECOND)], announce: genesis.set });
    candidate(s, 2)
      .valid(a)
      .restart(timeOf(2), {}, { claims: [s.claim(4, 1, SECOND)] });
    return s.valid(rival).finalize(rival, 1, { admitted: [], claims: [s.claim(4, 1, SECOND)] });
  },

  "S13.2: a claim is dropped once no child of the head could count it": (s, genesis) => {
    const blocks = s.chain(genesis, 1, 64);
    candidate(s, 70).valid(...blocks.slice(0, 62));
    s.give(blocks[62], "valid", { claims: [s.claim(4, 0)] });
    return s.give(blocks[63], "valid", { claims: [s.claim(4, 64)] });
  },

  "S13.2: also if the head falls below its base": (s, genesis, a, b) => {
    const rival = s.child(genesis, 3);
    candidate(s, 3)
      .valid(a, b, rival)
      .restart(timeOf(3), {}, { claims: [s.claim(4, 2, SECOND)] });
    return s.finalize(rival, 1, { claims: [s.claim(4, 1, SECOND)] });
  },

  "S7.1: a claim that is drawn again after another is sent at once": (s, genesis) => {
    const [blocks, rival] = [s.chain(genesis, 1, 65), s.child(genesis, 66)];
    const [first, second] = [1, 65].map((base) => s.claim(0, base));
    s.start({ own: [0], now: timeOf(70), log: { term: NO_TERM } }, { signed: s.asks([0], 70) });
    s.valid(blocks[0]).heartbeats(s.beats([1, 2], 70));
    s.tick(70, 2 * T, drawing(s, 70, first, { head: blocks[0] }));
    s.tick(71, 3 * T, drawing(s, 71, first, { head: blocks[0] }));
    s.valid(...blocks.slice(1, 64), rival);
    s.give(blocks[64], "valid", drawing(s, 71, second, { head: blocks[64] }));
    s.tick(72, 3 * T, drawing(s, 72, second, { head: blocks[64] }));
    return s.finalize(rival, 1, drawing(s, 72, first, { head: rival }));
  },

  "S13.2: but not while the head's chain counts it": (s, genesis) => {
    const echoing = s.claiming(genesis, 1, 4, 0);
    candidate(s, 70).valid(...s.chain(echoing, 2, 65).toReversed());
    return s.give(echoing, "valid", { claims: [s.claim(4, 0)] });
  },

  "S2: any value with the process's run is fresh": (s, genesis) => {
    const value = join(filled(4, 7), s.claim(0, 0).subarray(4, 10), filled(6, 7));
    const head = s.child(genesis, 1, { echo: [value] });
    return s
      .start({ now: timeOf(1) })
      .valid(head)
      .finalize(head, 1, { caught_up: true });
  },
};

/** The first author of slot 12 is admitted 4T into slot 6, by a block of that slot. It is backed. */
function admittedFor(blockSlot: number, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const own = s.author(12);
    const others = genesis.set.filter((it) => it !== own);
    const head = s.claiming(genesis, blockSlot, own, 0, { rank: s.rankWithout([own], blockSlot) });
    const log = { term: NO_TERM, lastSlot: 10, slots: [11] };
    const claim = { challenge: s.claim(own, 0) };
    s.start({ own: [own], now: timeOf(2), log }, { signed: s.asks([own], 2) });
    s.votes(s.prevotes(others, 1, head)).tick(2, 2 * T, { signed: s.asks([own], 2, claim) });
    s.tick(6, 4 * T, { signed: s.asks([own], 6, claim) }).valid(head);
    s.votes(s.precommits(others, 1, head), { admitted: [own] });
    s.tick(11, 3 * T, { signed: s.beats([own], 11, { head, round: 2 }) });
    s.heartbeats(s.beats(others, 11, { head, round: 2 }));
    s.tick(12, 4 * T - 1, { signed: s.beats([own], 12, { head, round: 2 }) });
    const block = s.child(head, 12);
    const signed = [...authored(block).signed, ...s.prevotes([own], 2, block)];
    return s.tick(12, 4 * T, { signed: seals ? signed : [] });
  };
}

const ADMISSION: Stories = {
  "S14: a fresh block that does not count the claim admits nobody": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    candidate(s, 1).valid(head);
    return s.votes(s.both(OTHERS, 1, head), { caught_up: true, voting: [] });
  },

  "S14: the claim may be in any block that F passes": (s, genesis) => {
    const a = s.claiming(genesis, 1, 4, 0);
    const b = s.child(a, 2);
    candidate(s, 2).valid(a, b);
    return s.votes(s.both(OTHERS, 1, b), { voting: [4], admitted: [4], ...NONE });
  },

  "S14: not if F's chain counts a greater one": (s, genesis) => {
    const a = s.claiming(genesis, 1, 4, 0);
    const b = s.child(a, 2, { echo: [s.claim(4, 1, SECOND)] });
    candidate(s, 2, { claims: [s.claim(4, 1, SECOND)] })
      .give(a, "whole")
      .give(b, "valid");
    s.votes(s.both(OTHERS, 1, b), { round: 2 });
    return s.give(a, "valid", { finalized: b, admitted: [], claims: [s.claim(4, 2)] });
  },

  "S14: the floor rises to the claim anchor, so a vote there is no surprise": (s, genesis) => {
    const head = s.claiming(genesis, 1, 0, 0);
    member(s)
      .votes(s.prevotes(OTHERS, 1, head))
      .tick(1, 2 * T, drawing(s, 1, s.claim(0, 0)));
    s.valid(head).votes(s.precommits(OTHERS, 1, head), { round: 2, admitted: [0] });
    s.votes(s.prevotes([0], 1, unknown("earlier")), { admitted: [0] });
    return s.votes(s.prevotes([0], 2, unknown("later")), { admitted: [] });
  },

  "S14: the term outlasts the process": (s, genesis) => {
    const below = s.child(genesis, 1);
    const head = s.child(below, 2, { echo: [s.claim(4, 1, SECOND)] });
    candidate(s, 2).valid(below).restart(timeOf(2), {});
    s.valid(head).votes(s.both(OTHERS, 1, head), { admitted: [4] });
    return s.restart(timeOf(2), { chain: "empty" }, { admitted: [], ...NONE });
  },

  "S14: a key that resumed passes no more once it is admitted": (s, genesis) => {
    const fresh = s.fresh(genesis, 1);
    const head = s.claiming(fresh, 2, 0, 1);
    const next = s.child(head, 3);
    resuming(s, fresh).tick(2);
    s.give(head, "valid", { signed: s.beats([0], 2, { head, challenge: s.claim(0, 1) }) });
    s.votes(s.both(OTHERS, 1, head), {
      round: 2,
      admitted: [0],
      signed: s.passedPrecommits([0], 1, head),
    }).tick(3);
    return s.give(next, "valid", { signed: s.prevotes([0], 2, next) });
  },

  "S14: a key that was launched late need not wait to seal once it is admitted": (s, genesis) => {
    const own = s.author(2);
    const others = genesis.set.filter((it) => it !== own);
    const head = s.claiming(genesis, 1, own, 0, { rank: s.rankWithout([own], 1) });
    const block = s.child(head, 2, { echo: [FIRST, s.claim(own, 0)] });
    s.start(lateLaunch([own], timeOf(1), { term: NO_TERM, lastSlot: 1 }), {
      signed: s.asks([own], 1),
    });
    s.votes(s.prevotes(others, 1, head)).tick(1, 2 * T, {
      signed: s.asks([own], 1, { challenge: s.claim(own, 0) }),
    });
    s.valid(head).votes(s.precommits(others, 1, head), { admitted: [own] });
    return s.tick(2, 4 * T, { signed: [{ header: block.bytes }, ...s.prevotes([own], 2, block)] });
  },

  "S14: a silent key that is admitted seals after LEASE": admittedFor(5, true),
  "S14: but no slot up to LEASE past F's": admittedFor(6, false),
};

export function claims(): Iterable<Vector> {
  return tell({ ...DRAWING, ...ADMISSION, ...FENCES, ...LOST_TERMS });
}
