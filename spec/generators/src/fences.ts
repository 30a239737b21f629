/** Scripts about a key that another process claims, and about the waits before a seal (S4, S5, S15). */

import {
  authored,
  FIRST,
  NO_TERM,
  onFreshChain,
  sealedIn,
  SECOND,
  SKEW,
  T,
  timeOf,
  UNTRUSTED,
} from "./story.js";
import type { Block, Log, Outcome, Stories, Story } from "./story.js";
import { filled, H, join, range, uint } from "./vector.js";

const OTHERS = [1, 2, 3];
const LOST = { standing: UNTRUSTED };
const NONE = { claims: [] };

/** A child of genesis in slot 1, which counts another process's claim of that key. */
const claimed = (s: Story, member: number) =>
  s.child(s.genesis, 1, { echo: [s.claim(member, 0, SECOND)] });

/** Votes that end round 1 with that estimate, and finalize nothing. */
function estimating(s: Story, block: Block) {
  const split = [...s.precommits([1, 2], 1, block), ...s.precommits([3], 1, s.genesis)];
  return [...s.prevotes(OTHERS, 1, block), ...split];
}

/** Key 4 is admitted, and no member. A block that echoes that value becomes E(r-1), and then F. */
function meeting(
  value: (s: Story) => Buffer,
  isFenced: boolean,
  log: (s: Story) => Log = () => ({}),
) {
  return (s: Story, genesis: Block) => {
    const block = s.child(genesis, 1, { echo: [value(s)] });
    const voting = isFenced ? [] : [4];
    s.start({ own: [4], log: { term: NO_TERM, ...log(s) } }).tick(1);
    s.give(block, "valid", { voting: [4] });
    s.votes(estimating(s, block), { round: 2, voting, admitted: voting });
    return s.finalize(block, 2, { voting, ...NONE });
  };
}

/** Member 0 is admitted, and cannot vote in round 1. In slot 1 its estimate is fenced. */
function fenced(s: Story): Block {
  const head = claimed(s, 0);
  s.start({ own: [0], log: { term: NO_TERM, floor: 1 } }).tick(1);
  const signed = s.asks([0], 1, { ...LOST, head, round: 2 });
  s.valid(head).votes(estimating(s, head), { round: 2, voting: [], signed });
  return head;
}

/** Member 0 starts in slot 2, and F then moves past a claim of another process. */
function passed(log: (s: Story) => Log, staysTrusted: boolean): Stories[string] {
  return (s) => {
    const block = claimed(s, 0);
    const head = s.child(block, 2);
    const opening = { own: [0], now: timeOf(2), log: { term: NO_TERM, ...log(s) } };
    s.start(opening, { signed: s.asks([0], 2) });
    s.valid(block, head).finalize(head, 1);
    return s.tick(3, 3 * T, { signed: s.asks([0], 3, { head, ...(!staysTrusted && LOST) }) });
  };
}

/** A log with the claim that F will pass, and so many greater ones of other runs. */
const amongClaims = (count: number) => (s: Story) => {
  const greater = range(count).map((index) => join(uint(9 + index, 4), uint(index, 12)));
  return { claims: [s.claim(0, 0, SECOND), ...greater] };
};

/** That key is replaced in slot 3, and F has moved twice by then. Returns F. */
function replaced(s: Story, own: number): Block {
  const block = claimed(s, own);
  const head = s.child(block, 2);
  const signed = own === 0 ? s.asks([0], 3, { ...LOST, head }) : [];
  s.start({ own: [own], log: { term: NO_TERM, floor: 2 } });
  s.tick(2).valid(block, head).tick(3);
  s.votes(s.precommits(OTHERS, 1, block), { voting: [], signed });
  s.votes(s.precommits(OTHERS, 2, head), { finalized: head, ...NONE });
  return head;
}

const GIVING_WAY: Stories = {
  "S15: a foreign claim silences a key once it is in the estimate": meeting(
    (s) => s.claim(4, 0, SECOND),
    true,
  ),
  "S13.1: a claim that is no greater than the term is not foreign": meeting(
    (s) => s.claim(4, 0, SECOND),
    false,
    (s) => ({ term: s.claim(4, 0, SECOND) }),
  ),
  "S13.1: nor is one of the process's own run": meeting((s) => s.claim(4, 0), false),
  "S13.1: nor another key's": meeting((s) => s.claim(5, 0, SECOND), false),
  "S13.1: nor a withdrawal": meeting((s) => s.withdrawal(4, 0, SECOND), false),
  "S13.1: nor one that the block does not count": meeting((s) => s.claim(4, 1, SECOND), false),
  "S13.1: nor one whose tag is wrong in its last byte": meeting((s) => {
    const claim = s.claim(4, 0, SECOND);
    return join(claim.subarray(0, 15), claim[15] ^ 1);
  }, false),

  "S13.1: a block may count a foreign claim beside one that its parent counts": (s, genesis) => {
    const a = s.claiming(genesis, 1, 4, 0);
    const b = s.child(a, 2, { echo: [s.claim(4, 0), s.claim(4, 1, SECOND)] });
    s.start({ own: [4], log: { term: NO_TERM } }).tick(2);
    return s.valid(a, b).votes(estimating(s, b), { voting: [] });
  },

  "S15: a key votes for a fenced block, until that is the estimate": (s) => {
    const head = claimed(s, 0);
    s.start({ own: [0], log: { term: NO_TERM } }).tick(1);
    s.give(head, "valid", { signed: s.prevotes([0], 1, head) });
    s.votes(s.prevotes(OTHERS, 1, head), { signed: s.precommits([0], 1, head) });
    const split = [...s.precommits([1], 1, head), ...s.precommits([2], 1, s.genesis)];
    s.votes(split, { round: 2, voting: [], signed: s.asks([0], 1, { ...LOST, head, round: 2 }) });
    return s.tick(1, 5 * T);
  },

  "S13.1: a claim that the log knows silences an admitted key, which stays trusted": (s) => {
    const block = claimed(s, 4);
    s.start({ own: [4], log: { term: NO_TERM, claims: [s.claim(4, 0, SECOND)] } }).tick(1);
    return s.valid(block).votes(s.both(OTHERS, 1, block), { voting: [], claims: [s.claim(4, 1)] });
  },

  "S15: in a stall, so does one that only the head counts": (s) => {
    s.start({ own: [4], log: { term: NO_TERM, claims: [s.claim(4, 0, SECOND)] } }).tick(1);
    const head = s.child(s.genesis, 1);
    s.valid(head).finalize(head, 1).tick(2);
    s.valid(s.child(head, 2, { echo: [s.claim(4, 0, SECOND)] }));
    return s.tick(4, -1, { voting: [4] }).tick(4, 0, { voting: [], claims: [s.claim(4, 2)] });
  },
  "S15: but not one that the log does not know": (s) => {
    s.start({ own: [4], log: { term: NO_TERM } }).tick(1);
    return s.valid(claimed(s, 4)).tick(9, 0, { voting: [4] });
  },

  "S15: F's passing a foreign claim makes the log untrusted": passed(() => ({}), false),
  "S15: unless the log knows it": passed((s) => ({ claims: [s.claim(0, 0, SECOND)] }), true),
  "S13: or a greater one of that run": passed((s) => ({ claims: [s.claim(0, 9, SECOND)] }), true),
  "S13: a log keeps 1,024 claims": passed(amongClaims(1023), true),
  "S13: and only the greatest": passed(amongClaims(1024), false),
  "S13: one of another run does not do": passed(
    (s) => ({ claims: [join(s.claim(0, 9).subarray(0, 4), filled(12, 1))] }),
    false,
  ),

  "S13.2: a claim is logged, so the next process knows it": (s, genesis) => {
    const block = s.claiming(genesis, 1, 4, 0);
    const own = s.claim(4, 1, SECOND);
    s.start({ own: [4], now: timeOf(1), log: { term: NO_TERM } }).valid(block);
    return s.restart(timeOf(1), {}, { claims: [own] });
  },
  "S13.1: a process reads the blocks above F that come from its disk": (s, genesis) => {
    s.start({ own: [4], now: timeOf(1), log: { term: NO_TERM } });
    s.valid(s.claiming(genesis, 1, 4, 0));
    return s.restart(timeOf(1), { log: { term: NO_TERM } }, NONE);
  },
  "S13.1: but not the F with which it starts": (s, genesis) => {
    const block = s.claiming(genesis, 1, 4, 0);
    s.start({ own: [4], now: timeOf(1), log: { term: NO_TERM } });
    s.valid(block).finalize(block, 1);
    return s.restart(timeOf(1), { log: { term: NO_TERM } }, { claims: [s.claim(4, 1, SECOND)] });
  },

  "S13.2: a member that was replaced draws only after ABSENCE": (s) => {
    const head = replaced(s, 0);
    s.tick(19, -1, { ...NONE, signed: s.asks([0], 18, { ...LOST, head }) });
    return s.tick(19, 0, {
      claims: [s.claim(0, 2)],
      signed: s.asks([0], 19, { ...LOST, head, challenge: s.claim(0, 2) }),
    });
  },
  "S13.2: so does one that is no member": (s) => {
    replaced(s, 4);
    return s.tick(19, -1, NONE).tick(19, 0, { claims: [s.claim(4, 2)] });
  },
  "S13.2: and its quiet begins again when it joins": (s) => {
    const change = s.child(replaced(s, 4), 3, { announce: [1, 2, 3, 4] });
    const [a, b] = s.chain(change, 4, 2);
    const asks = (slot: number, challenge = FIRST) =>
      s.asks([4], slot, { ...LOST, head: b, set: 1, challenge });
    s.tick(10).give(change, "valid", { signed: s.asks([4], 10, { ...LOST, head: change }) });
    s.finalize(change, 3, { set: 1 }).valid(a, b);
    s.votes(s.precommits(OTHERS, 1, a, 1)).votes(s.precommits(OTHERS, 2, b, 1));
    return s
      .tick(26, -1, { ...NONE, signed: asks(25) })
      .tick(26, 0, { claims: [s.claim(4, 5)], signed: asks(26, s.claim(4, 5)) });
  },
  "S13.2: a key that was never admitted is not replaced": (s) => {
    const block = claimed(s, 4);
    const head = s.child(block, 2);
    s.start({ own: [4], admitted: false, log: { term: NO_TERM } });
    s.valid(block, head).tick(3, 0, { voting: [4], ...NONE });
    s.votes(s.precommits(OTHERS, 1, block), { voting: [] }).votes(s.precommits(OTHERS, 2, head));
    return s.tick(5, -1, NONE).tick(5, 0, { claims: [s.claim(4, 2)] });
  },

  "S7: a key whose head is fenced says untrusted, though it is voting": (s) => {
    const head = claimed(s, 0);
    s.start({ own: [0], log: { term: NO_TERM, floor: 1, lastSlot: 9 } });
    s.tick(1).valid(head);
    const signed = s.asks([0], 5, { ...LOST, head, challenge: Buffer.alloc(16) });
    return s.tick(5, 3 * T, { voting: [0], signed });
  },
  "S8: a key whose estimate is fenced does not resume": (s) => {
    const head = s.fresh(fenced(s), 2);
    s.tick(2).give(head, "valid", { signed: s.asks([0], 2, { ...LOST, head, round: 2 }) });
    return s.tick(2, 2 * T).heartbeats(s.beats(OTHERS, 2, { head }), { voting: [] });
  },
};

/** Member 0 has no log. It draws in slot 4, with base 2. F last moved in slot 2, and is returned. */
function standby(s: Story): Block {
  const [a, b] = s.chain(s.genesis, 1, 2, { echo: [FIRST] });
  s.start({ own: [0], now: timeOf(2), log: null }, { signed: s.asks([0], 2, LOST) });
  s.valid(a, b)
    .votes(s.both(OTHERS, 1, a))
    .votes(s.both(OTHERS, 2, b));
  s.tick(4, 0, { claims: [s.claim(0, 2)], ...asking(s, 4, b, s.claim(0, 2)) });
  return b;
}

const asking = (s: Story, slot: number, head: Block, challenge: Buffer): Outcome => ({
  signed: s.asks([0], slot, { ...LOST, head, round: 3, challenge }),
});

/** Member 0's estimate is fenced, and a member carries that value. A quorum then names a fresh head. */
function carrying(value: (s: Story) => Buffer, resumes: boolean): Stories[string] {
  return (s) => {
    const head = s.fresh(fenced(s), 2);
    s.tick(2).give(head, "valid", { signed: s.asks([0], 2, { ...LOST, head, round: 2 }) });
    const claiming = s.asks([0], 2, { head, round: 2, challenge: s.claim(0, 2) });
    s.heartbeats(s.beats([1], 2, { ...LOST, challenge: value(s) }), {
      signed: resumes ? claiming : [],
    });
    s.heartbeats(s.beats([2, 3], 2, { head }));
    const signed = resumes ? s.passedPrevotes([0], 2, claimed(s, 0)) : [];
    return s.tick(2, 2 * T, { voting: resumes ? [0] : [], signed });
  };
}

/** Member 0 is overtaken, perhaps after a vote that its log lacks. That claim is then withdrawn. */
function withdrawnLate(hasUnknownVote: boolean): Stories[string] {
  return (s) => {
    const head = fenced(s);
    s.finalize(head, 2).votes(hasUnknownVote ? s.prevotes([0], 2, head) : []);
    s.tick(2, 3 * T, { signed: s.asks([0], 2, { ...LOST, head, round: 2 }) });
    const signed = s.asks([0], 2, { head, round: 2, challenge: s.claim(0, 1) });
    return s.heartbeats(
      s.beats([1], 2, { challenge: s.withdrawal(0, 0, SECOND) }),
      hasUnknownVote ? NONE : { signed },
    );
  };
}

const WITHDRAWING: Stories = {
  "S15.1: a log regains its trust if the claim that overtook it is withdrawn": withdrawnLate(false),
  "S15.1: but not after a vote that it lacks": withdrawnLate(true),

  "S15.1: a standby withdraws after ABSENCE with no finality, and beats with the withdrawal": (
    s,
  ) => {
    const head = standby(s);
    s.tick(18, -1, { claims: [s.claim(0, 2)], ...asking(s, 17, head, s.claim(0, 2)) });
    return s.tick(18, 0, NONE).tick(18, 3 * T, asking(s, 18, head, s.withdrawal(0, 2)));
  },

  "S15.1: its claim then admits nobody, and it draws a greater one after its quiet": (s) => {
    const echoing = s.claiming(standby(s), 3, 0, 2);
    const head = s.child(echoing, 4);
    s.tick(18, 0, NONE).valid(echoing, head);
    s.votes(s.both(OTHERS, 3, echoing)).votes(s.both(OTHERS, 4, head), { voting: [], ...NONE });
    const signed = s.asks([0], 20, { ...LOST, head, round: 5, challenge: s.claim(0, 4) });
    return s.tick(20, 3 * T, { voting: [], claims: [s.claim(0, 4)], signed });
  },

  "S15.1: it never draws a claim that it has withdrawn": onFreshChain((s, _, a, b, c) => {
    const d = s.child(c, 4);
    s.start({ own: [4], now: timeOf(4), log: null }).valid(a, b, c, d);
    s.votes(s.both(OTHERS, 1, a)).votes(s.both(OTHERS, 2, b));
    s.tick(6, 0, { claims: [s.claim(4, 4)] }).tick(20, 0, NONE);
    s.votes(s.both(OTHERS, 3, c))
      .votes(s.both(OTHERS, 4, d))
      .tick(30, 0, NONE);
    return s.give(s.child(d, 5), "valid", { claims: [s.claim(4, 5)] });
  }),

  "S15.1: it has the withdrawal only for twice WINDOW": (s) => {
    const blocks = s.chain(standby(s), 3, 128);
    const [last, head] = blocks.slice(-2);
    s.tick(18, 0, NONE)
      .tick(170)
      .valid(...blocks.toReversed());
    s.finalize(last, 3).tick(170, 3 * T, asking(s, 170, head, s.withdrawal(0, 2)));
    return s.finalize(head, 4).tick(171, 3 * T, asking(s, 171, head, FIRST));
  },

  "S15.1: a key with a claim anchor withdraws nothing": (s) => {
    const head = s.claiming(standby(s), 3, 0, 2);
    return s
      .valid(head)
      .finalize(head, 9)
      .tick(30, 0, { claims: [s.claim(0, 2)] });
  },
  "S15.1: nor does one whose log is trusted": (s) =>
    s
      .start({ own: [4], now: timeOf(1), log: { term: NO_TERM } })
      .tick(30, 0, { claims: [s.claim(4, 0)] }),
  "S15.1: nor one that has been voting": (s) => {
    const block = claimed(s, 4);
    const head = s.child(block, 2);
    s.start({ own: [4], admitted: false, log: { term: NO_TERM } });
    s.valid(block, head).tick(3);
    s.votes(s.precommits(OTHERS, 1, block)).votes(s.precommits(OTHERS, 2, head));
    return s.tick(5, 0, { claims: [s.claim(4, 2)] }).tick(30, 0, { claims: [s.claim(4, 2)] });
  },
  "S15.1: a key takes back a withdrawn claim, and resumes": carrying(
    (s) => s.withdrawal(0, 0, SECOND),
    true,
  ),
  "S15.1: that of a greater claim of the same run does too": carrying(
    (s) => s.withdrawal(0, 7, SECOND),
    true,
  ),
  "S15.1: but not the claim itself": carrying((s) => s.claim(0, 0, SECOND), false),
  "S15.1: nor another key's withdrawal": carrying((s) => s.withdrawal(1, 0, SECOND), false),

  "S15.1: another claim that is not withdrawn keeps the fence": (s, genesis) => {
    const third = H("third").subarray(0, 16);
    const head = s.child(genesis, 1, { echo: [SECOND, third].map((it) => s.claim(4, 0, it)) });
    const carried = (member: number, challenge: Buffer) =>
      s.beats([member], 1, { challenge: s.withdrawal(4, 0, challenge) });
    s.start({ own: [4], log: { term: NO_TERM } }).tick(1);
    s.valid(head).votes(estimating(s, head), { voting: [], ...NONE });
    return s
      .heartbeats(carried(1, SECOND), NONE)
      .heartbeats(carried(2, third), { claims: [s.claim(4, 1)] });
  },

  "S15.1: a claim that was taken back leaves the log trusted when it is final": (s) => {
    const head = fenced(s);
    s.heartbeats(s.beats([1], 1, { challenge: s.withdrawal(0, 0, SECOND) })).finalize(head, 2);
    const signed = s.asks([0], 2, { head, round: 2, challenge: s.claim(0, 1) });
    return s.tick(2, 3 * T, { signed });
  },
  "S15.1: a key that is not fenced takes nothing back": (s) => {
    const block = claimed(s, 4);
    s.start({ own: [4], log: { term: NO_TERM } }).tick(1);
    s.heartbeats(s.beats([1], 1, { challenge: s.withdrawal(4, 0, SECOND) })).tick(5);
    return s.valid(block).votes(s.both(OTHERS, 1, block), { voting: [], ...NONE });
  },
};

/** The first author of slot 9 starts in an earlier slot, and resumes in slot 8 with a head of that slot. */
function resumedWith(s: Story, headSlot: number, startSlot = 2): Block {
  const own = s.author(9);
  const head = s.fresh(s.genesis, headSlot, { rank: s.rankWithout([own], headSlot) });
  const others = s.genesis.set.filter((it) => it !== own);
  const log = { ...sealedIn(8), floor: 1 };
  s.start({ own: [own], now: timeOf(startSlot), log }, { signed: s.asks([own], startSlot) });
  s.tick(8, 3 * T, { signed: s.asks([own], 8) });
  s.valid(head).heartbeats(s.beats(others, 8, { head }), { voting: [own] });
  return head;
}

function sealsInSlot9(s: Story, head: Block, millis = 0): Story {
  const block = s.fresh(head, 9);
  const beat = s.beats([s.author(9)], 9, { head: block, challenge: FIRST });
  return s.tick(9, millis, { signed: [{ header: block.bytes }, ...beat] });
}

/** The first author of slot 2 is admitted, and a block of slot 1 counts that claim. */
function sealing(s: Story) {
  const own = s.author(2);
  s.start({ own: [own], log: { term: NO_TERM, floor: 1, lastSlot: 1 } }).tick(1, 5 * T);
  const fence = s.child(s.genesis, 1, { rank: 1, echo: [s.claim(own, 0, SECOND)] });
  return { own, fence, others: s.genesis.set.filter((it) => it !== own) };
}

const SEALING: Stories = {
  "S5: a key that resumes waits until the slot LEASE above the head's ends": (s) =>
    sealsInSlot9(s, resumedWith(s, 2)),
  "S5: and so not in that slot": (s) => {
    const head = resumedWith(s, 3);
    return s.tick(9, 0, { head });
  },

  "S5: nor until LEASE and twice SKEW after its process started": (s) => {
    const head = resumedWith(s, 2, 3);
    return sealsInSlot9(s.tick(9, 2 * SKEW - 1), head, 2 * SKEW);
  },

  "S5: the wait is set once, and a later head does not lengthen it": (s) => {
    const head = s.child(resumedWith(s, 2), 6);
    return sealsInSlot9(s.valid(head), head);
  },

  "S5: a key that becomes silent waits anew, even after a launch": (s, genesis) => {
    const own = s.author(2);
    const others = genesis.set.filter((it) => it !== own);
    const head = s.child(genesis, 1, { echo: [FIRST, s.claim(own, 0, SECOND), s.claim(own, 1)] });
    const log = { term: NO_TERM, floor: 1, lastSlot: 1, claims: [s.claim(own, 0, SECOND)] };
    const view = { head, round: 2, challenge: s.claim(own, 1) };
    s.start({ own: [own], log })
      .tick(1)
      .heartbeats(s.beats(others, 1))
      .tick(1, 2 * T);
    s.valid(head).votes(s.both(others, 1, head), {
      voting: [],
      signed: s.asks([own], 1, { ...view, round: 1 }),
    });
    s.tick(7, 3 * T, { signed: s.asks([own], 7, view) });
    const passing = { voting: [own], signed: s.passedPrevotes([own], 2, head) };
    s.heartbeats(s.beats(others, 7, { head, round: 2 }), passing);
    s.tick(7, 5 * T, { head });
    const block = s.child(head, 8, { echo: [view.challenge] });
    const signed = [{ header: block.bytes }, ...s.beats([own], 8, { ...view, head: block })];
    return s.tick(8, 0, { signed });
  },

  "S4: a key seals nothing on a fenced parent": (s) => {
    const { fence } = sealing(s);
    s.valid(fence).tick(2, 0, { head: fence });
    const better = s.child(s.genesis, 1);
    return s.give(better, "valid", authored(s.child(better, 2)));
  },

  "S4: nor on any, while the ghost is fenced": (s, _, a) => {
    const { fence, others } = sealing(s);
    s.valid(a, fence).votes(s.prevotes(others, 1, fence));
    return s.tick(2, 5 * T, { head: a });
  },
};

export const FENCES: Stories = { ...GIVING_WAY, ...WITHDRAWING, ...SEALING };
