/** Scripts about rounds, set changes, justifications and divergence (F1 to F9, D1, D3). */

import { PROPOSAL, Story, T, tell, timeOf, unknown, type Block, type Stories } from "./story.js";
import { H, join, range, uint, type Vector } from "./vector.js";

const OTHERS = [1, 2, 3];
const THRESHOLDS = { 2: 2, 3: 3, 4: 3, 5: 4, 6: 5, 7: 5, 600: 401 };

function threshold(size: number, t: number): Story {
  const s = new Story(size);
  const a = s.child(s.genesis, 1);
  const [, last, ...short] = range(t);
  s.start({ own: [0] }, { voting: [0], caught_up: true, set: 0, round: 1 }).tick(1);
  s.give(a, "valid", { signed: s.prevotes([0], 1, a) }).votes(s.prevotes(short, 1, a));
  s.votes(s.prevotes([last], 1, a), { signed: s.precommits([0], 1, a) });
  s.votes(s.precommits(short, 1, a), { finalized: s.genesis, round: 1 });
  return s.votes(s.precommits([last], 1, a), { finalized: a, round: 2 });
}

/** In slot 2, `member` prevotes and precommits `a` in round 1. */
function precommitted(s: Story, a: Block, member = 0): Story {
  s.start({ own: [member] }).tick(2);
  s.give(a, "valid", { signed: s.prevotes([member], 1, a) });
  return s.votes(s.prevotes([1, 3], 1, a), { signed: s.precommits([member], 1, a) });
}

/** In slot 2, member 0 prevotes `b`, the child of `a`. */
function prevotedChild(s: Story, a: Block, b: Block): Story {
  s.start({ own: [0] }).tick(2);
  return s.valid(b).give(a, "valid", { signed: s.prevotes([0], 1, b) });
}

/** Round 1 ends with `a` as its ghost but genesis as its estimate, and the head on another fork. */
function proposal(from: number, isFollowed: boolean): Stories[string] {
  return (s, genesis, a) => {
    const fork = s.chain(genesis, 1, 2, { salt: "fork" });
    precommitted(s, a).valid(...fork);
    s.votes(s.cast(PROPOSAL, [from], 2, a));
    const signed = s.prevotes([0], 2, isFollowed ? a : fork[1]);
    return s.votes(s.precommits(OTHERS, 1, genesis), { round: 2, head: fork[1], signed });
  };
}

const ROUNDS: Stories = {
  "F1: a set of one finalizes alone": () => {
    const s = new Story(1);
    s.start({ own: [0], log: null });
    for (const [index, block] of s.chain(s.genesis, 1, 3).entries()) {
      const signed = [{ header: block.bytes }, ...s.both([0], index + 1, block)];
      s.tick(index + 1, 0, { finalized: block, round: index + 2, signed });
    }
    return s;
  },

  "F9: with no new block, a round sleeps": (s) =>
    s.start({ own: [0] }).tick(2, 5 * T, { round: 1 }),

  "F2: votes that do not count": (s, genesis, a) => {
    const [{ vote }] = s.precommits([3], 1, a);
    const broken = [join(vote.subarray(0, -1), vote[148] ^ 1), join(vote, 0), vote.subarray(1)];
    s.tick(1)
      .valid(a)
      .votes(s.precommits([1, 2, 2, 4], 1, a), { finalized: genesis });
    s.votes([...s.precommits([3], 1, a, 1), ...s.precommits([3], 2, a)], { finalized: genesis });
    s.votes([...s.prevotes([3], 1, a), ...broken.map((vote) => ({ vote }))], {
      finalized: genesis,
    });
    s.votes(s.precommits([0], 1, { ...a, number: 2 }), { finalized: genesis });
    return s.votes([{ vote }], { finalized: a, round: 1 });
  },

  "F3: votes wait for their target, and finality for its verdict": (s, genesis, a) => {
    s.tick(1).votes(s.both(OTHERS, 1, a), { round: 1 });
    s.give(a, "header", { round: 2, finalized: genesis }).give(a, "whole", { finalized: genesis });
    return s.give(a, "valid", { finalized: a });
  },

  "F9: precommits on two branches do not decide their common ancestor": (s, genesis, a, b, c) => {
    const cousin = s.child(a, 3);
    const split = [...s.precommits([0, 1], 1, c), ...s.precommits([2], 1, cousin)];
    s.tick(3).valid(a, b, c, cousin).votes(split, { finalized: genesis });
    return s.votes(s.precommits([3], 1, b), { finalized: b });
  },

  "F9: an equivocator's precommit on either branch serves that branch": (s, genesis, a, b) => {
    const cousin = s.child(a, 3);
    s.tick(3).valid(a, b, cousin);
    s.votes([...s.precommits([0, 1], 1, b), ...s.precommits([1, 2], 1, cousin)], {
      finalized: genesis,
    });
    return s.votes(s.precommits([3], 1, a), { finalized: a });
  },

  "F3: votes on a dead fork stand for F, once their headers are here": (s, genesis, a) => {
    const [, second, third] = s.chain(genesis, 1, 3, { salt: "fork" });
    s.tick(3).valid(a).finalize(a, 1, { finalized: a });
    s.votes(s.both(OTHERS, 1, third), { round: 1 }).give(third, "header", { round: 1 });
    return s.give(second, "header", { round: 2, head: a, finalized: a });
  },

  "F3: a vote at or below F's number stands for F, whatever its hash": (s, _, a) =>
    s
      .tick(1)
      .valid(a)
      .finalize(a, 1)
      .votes(s.both(OTHERS, 1, unknown("old")), { round: 2 }),

  "F3: an equivocator supports a block, but does not back it": (s, genesis, a) => {
    const twice = [...s.both([1], 1, unknown("x")), ...s.both([1], 1, unknown("y"))];
    s.start({ own: [0] }).tick(1);
    s.give(a, "valid", { signed: s.prevotes([0], 1, a) }).votes(twice);
    s.votes(s.prevotes([2], 1, a), { signed: s.precommits([0], 1, a) });
    s.votes(s.precommits([2], 1, a), { round: 2, finalized: genesis });
    s.votes(s.precommits([1], 1, a), { finalized: genesis });
    return s.votes(s.precommits([3], 1, a), { finalized: a });
  },

  "F9: either precommit of an equivocator marks, but only once": (s, genesis, a, b) => {
    s.tick(2)
      .valid(a, b)
      .votes([...s.precommits([1], 1, a), ...s.precommits([1], 1, b)]);
    s.votes([...s.precommits([2], 1, b), ...s.precommits([3], 1, genesis)], { finalized: genesis });
    return s.votes(s.precommits([3], 1, b), { finalized: b });
  },

  "F9: split prevotes hold a precommit back for U/10 from the ghost": (s, _, a, b) => {
    prevotedChild(s, a, b).tick(2, T);
    s.votes([...s.prevotes([1], 1, b), ...s.prevotes([2], 1, a)]);
    return s.tick(2, T + 599).tick(2, T + 600, { signed: s.precommits([0], 1, a) });
  },

  "F9: but for 4T from waking, after two rounds without finality": (s, genesis, a, b) => {
    s.start({ own: [0] }).tick(0);
    for (const round of [1, 2]) {
      const signed = s.both([0], round, genesis);
      s.votes(s.both(OTHERS, round, genesis), { round: round + 1, signed });
    }
    s.tick(2).valid(a, b);
    s.tick(2, 2 * T, { signed: s.prevotes([0], 3, b) });
    s.votes([...s.prevotes([1], 3, b), ...s.prevotes([2], 3, a)]);
    return s.tick(2, 4 * T - 1).tick(2, 4 * T, { signed: s.precommits([0], 3, a) });
  },

  "F9: a late prevote raises the ghost": (s, _, a, b) => {
    prevotedChild(s, a, b).votes([...s.prevotes([1], 1, b), ...s.prevotes([2], 1, a)]);
    return s.votes(s.prevotes([3], 1, b), { signed: s.precommits([0], 1, b) });
  },

  "F9: once more than f oppose the child, the precommit need not wait": (s, _, a, b) =>
    prevotedChild(s, a, b).votes(s.prevotes([1, 2], 1, a), { signed: s.precommits([0], 1, a) }),

  "F6: after two rounds without finality, a prevote waits for 2T": (s, genesis, a) => {
    s.start({ own: [0] }).tick(0);
    for (const round of [1, 2]) {
      const signed = s.both([0], round, genesis);
      s.votes(s.both(OTHERS, round, genesis), { round: round + 1, signed });
    }
    s.tick(1)
      .give(a, "valid")
      .tick(1, 2 * T - 1);
    return s.tick(1, 2 * T, { signed: s.prevotes([0], 3, a) });
  },

  "F9: the primary proposes an estimate that is not final": (s, genesis, a) => {
    const split = [...s.precommits([1], 1, a), ...s.precommits([3], 1, genesis)];
    const signed = s.cast(PROPOSAL, [2], 2, a);
    precommitted(s, a, 2).votes(split, { round: 2, finalized: genesis, signed });
    s.tick(2, 2 * T - 1).tick(2, 2 * T, { signed: s.prevotes([2], 2, a) });
    return s.votes(s.precommits([0], 1, a), { round: 2, finalized: a });
  },

  "F5: the vote stays on the estimate's chain when the head leaves it": (s, genesis, a) => {
    const fork = s.chain(genesis, 1, 2, { salt: "fork" });
    const split = [...s.precommits([1], 1, a), ...s.precommits([3], 1, genesis)];
    precommitted(s, a).votes(split, { round: 2 });
    return s.valid(...fork).tick(2, 2 * T, { head: fork[1], signed: s.prevotes([0], 2, a) });
  },

  "F5: the primary's proposal moves the base": proposal(2, true),
  "F5: another member's proposal does not": proposal(3, false),

  "F4: a round stays completable when F moves to a rival of its ghost": () => {
    const s = new Story(10);
    const [ghost, rival] = [1, 2].map((slot) => s.child(s.genesis, slot));
    const child = s.child(rival, 3);
    s.tick(3).valid(ghost, rival, child);
    const justification = s.justification(2, rival, s.precommits(range(7), 2, rival));
    s.justify(justification, { finalized: rival, round: 1 });
    s.votes([...s.prevotes(range(7), 1, ghost), ...s.precommits(range(6), 1, s.genesis)], {
      round: 1,
    });
    return s.votes(s.precommits([9], 1, child), { round: 2 });
  },

  "F4: t precommits complete no round in which a child is possible in both kinds": (s, _, a, b) => {
    s.tick(2).valid(a, b);
    s.votes([...s.prevotes([0, 1], 1, a), ...s.prevotes([2], 1, b)]);
    s.votes([...s.precommits([0, 1], 1, s.genesis), ...s.precommits([2], 1, b)], { round: 1 });
    return s.votes(s.prevotes([3], 1, a), { round: 2 });
  },

  "F9: a jump goes past the highest completable round, and older votes go": (s, genesis, _, b) => {
    s.tick(2).votes([...s.both(OTHERS, 3, genesis), ...s.both(OTHERS, 5, genesis)], { round: 6 });
    s.valid(s.child(genesis, 1), b);
    return s.votes(s.precommits(OTHERS, 4, b), { finalized: genesis, round: 6 });
  },

  "F3: the old set votes no further than a change block": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [4, 5, 6, 7] });
    const next = s.fresh(change, 2, { rank: s.author(2, 0, change.set) === 4 ? 1 : 0 });
    s.start({ own: [0, 4] })
      .tick(2, 2 * T)
      .valid(next);
    s.give(change, "valid", { head: next, signed: s.prevotes([0], 1, change) });
    s.votes(s.both([5, 6, 7], 1, next, 1), { finalized: genesis });
    s.finalize(next, 1, { finalized: genesis });
    s.votes(s.both(OTHERS, 1, next), { finalized: genesis, round: 1 });
    const signed = s.prevotes([4], 1, next, 1);
    s.votes(s.precommits(OTHERS, 1, change), { finalized: change, set: 1, round: 1, signed });
    s.votes(s.both(OTHERS, 1, next), { finalized: change });
    s.votes(s.prevotes([5, 6], 1, next, 1), { signed: s.precommits([4], 1, next, 1) });
    return s.votes(s.precommits([5, 6], 1, next, 1), { finalized: next, set: 1, round: 2 });
  },

  "F1: announcing the same members still changes the set, one change at a time": (s, genesis) => {
    const [first, second] = s.chain(genesis, 1, 2, { announce: genesis.set });
    s.tick(2).valid(first, second);
    s.votes(s.both(OTHERS, 4, first), { finalized: first, set: 1, round: 1 });
    s.votes(s.both(OTHERS, 1, second), { finalized: first });
    return s.votes(s.both(OTHERS, 1, second, 1), { finalized: second, set: 2, round: 1 });
  },
};

const REACH = 64;
const REACH_BYTES = 131_072;

/** Blocks from `slot` on whose headers have exactly so many bytes together. */
function weighing(s: Story, parent: Block, slot: number, bytes: number): Block[] {
  const challenges = (count: number) => range(count).map((i) => H(uint(i, 2)).subarray(0, 16));
  const chain: Block[] = [];
  const next = (count: number) =>
    s.child(chain.at(-1) ?? parent, slot + chain.length, count ? { echo: challenges(count) } : {});
  const rest = () => bytes - join(chain.map((block) => block.bytes)).length;
  while (chain.length < 3) chain.push(next(2000));
  chain.push(next(1500));
  // A challenge has 16 bytes, so headers with no echo, or a short one, make up the remainder.
  for (const counts of range(100).map((i) => [
    ...Array(i % 10).fill(0),
    ...Array(Math.floor(i / 10)).fill(1),
  ])) {
    chain.length = 4;
    for (const count of counts) chain.push(next(count));
    const more = (rest() - next(100).bytes.length) / 16;
    if (Number.isInteger(more)) return [...chain, next(100 + more)];
  }
  throw new Error(`no chain has ${bytes} bytes`);
}

/** F is block 1, and three members vote for the top of a dead fork that has so much above that. */
function heavyDeadVotes(bytes: number, round: number): Stories[string] {
  return (s, genesis, a) => {
    const rival = s.child(genesis, 1, { salt: "fork" });
    const fork = weighing(s, rival, 2, bytes);
    s.tick(99)
      .valid(a, rival, ...fork)
      .finalize(a, 1, { finalized: a });
    return s.votes(s.both(OTHERS, 1, fork.at(-1)!), { round });
  };
}

/** Gives valid blocks in slots 1 to `length`. Block n is at index n. */
function tall(s: Story, length: number, odd = {}): Block[] {
  const chain = s.chain(s.genesis, 1, length, odd);
  s.valid(...chain);
  return [s.genesis, ...chain];
}

/** F is block 1, and three members vote for that block of a dead fork. */
function deadVotes(number: number, round: number): Stories[string] {
  return (s, _, a) => {
    const fork = tall(s, number, { salt: "fork" });
    s.tick(99).valid(a).finalize(a, 1, { finalized: a });
    return s.votes(s.both(OTHERS, 1, fork[number]), { round });
  };
}

/** One precommit of a justification for block 1 is for the top of a chain above it. */
function withAncestry(make: (s: Story, a: Block) => Block[], isValid: boolean): Stories[string] {
  return (s, genesis, a) => {
    const above = make(s, a);
    const votes = [...s.precommits([1, 2], 1, a), ...s.precommits([3], 1, above.at(-1)!)];
    s.tick(1).valid(a);
    return s.justify(s.justification(1, a, votes, above), { finalized: isValid ? a : genesis });
  };
}

const REACHING: Stories = {
  "F3: a vote for F plus 64 stands for its target": (s) => {
    const target = tall(s, REACH + 1)[REACH];
    return s.tick(99).votes(s.both(OTHERS, 1, target), { finalized: target, round: 2 });
  },

  "F3: one for F plus 65 stands for nothing, until F has moved": (s, genesis) => {
    const chain = tall(s, REACH + 1);
    s.tick(99).votes(s.both(OTHERS, 1, chain[REACH + 1]), { finalized: genesis, round: 1 });
    return s.finalize(chain[1], 1, { finalized: chain[REACH + 1], round: 2 });
  },

  "F3: a vote for a dead header at F plus 64 stands for F": deadVotes(1 + REACH, 2),
  "F3: one at F plus 65 stands for nothing": deadVotes(2 + REACH, 1),

  "F3: a vote stands for a target that has 131,072 bytes above F": (s, genesis) => {
    const chain = weighing(s, genesis, 1, REACH_BYTES);
    const target = chain.at(-1)!;
    return s
      .tick(99)
      .valid(...chain)
      .votes(s.both(OTHERS, 1, target), { finalized: target, round: 2 });
  },

  "F3: with one byte more the candidate is lower, and the vote waits for F to move": (
    s,
    genesis,
  ) => {
    const chain = weighing(s, genesis, 1, REACH_BYTES + 1);
    const [below, target] = chain.slice(-2);
    s.start({ own: [0] })
      .valid(...chain)
      .jump(99, 0, {
        head: target,
        signed: [...s.beats([0], 99, { head: target }), ...s.prevotes([0], 1, below)],
      });
    s.votes(s.precommits(OTHERS, 1, target), { finalized: genesis });
    return s.finalize(chain[0], 1, { finalized: target });
  },

  "F3: a vote for a dead header with 131,072 bytes stands for F": heavyDeadVotes(REACH_BYTES, 2),
  "F3: one with a byte more stands for nothing": heavyDeadVotes(REACH_BYTES + 1, 1),

  "F3: three rounds take F from block 10 to block 150": (s) => {
    s.start({ own: [0], log: { floor: 1 } });
    const chain = tall(s, 150);
    s.jump(150, 0, { signed: s.beats([0], 150, { head: chain[150] }) });
    // With the others level, the key has its backers (S4).
    s.heartbeats(s.beats(OTHERS, 150)).finalize(chain[10], 1, { finalized: chain[10] });
    s.votes(s.prevotes([3], 2, chain[75]));
    s.votes(s.both(OTHERS, 1, chain[10]), { round: 2, signed: s.prevotes([0], 2, chain[74]) });
    s.votes(s.prevotes([1], 2, chain[74]));
    for (const [round, number, next] of [
      [2, 74, 138],
      [3, 138, 150],
      [4, 150, 0],
    ]) {
      const [target, signed] = [chain[number], next ? s.prevotes([0], round + 1, chain[next]) : []];
      s.votes(s.prevotes([1, 2], round, target), { signed: s.precommits([0], round, target) });
      s.votes(s.precommits([1, 2], round, target), { finalized: target, round: round + 1, signed });
    }
    return s;
  },

  "F3: a vote above a change block stands for nothing": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: OTHERS });
    const next = s.child(change, 2);
    s.tick(2).valid(change, next);
    s.votes([...s.both([1, 2], 1, change), ...s.both([3], 1, next)], {
      finalized: genesis,
      round: 1,
    });
    return s.votes(s.precommits([0], 1, change), { finalized: change, set: 1 });
  },

  "F7: valid with an ancestry of 64": withAncestry((s, a) => s.chain(a, 2, REACH), true),
  "F7: invalid with an ancestry of 65": withAncestry((s, a) => s.chain(a, 2, REACH + 1), false),
  "F7: valid with an ancestry of 131,072 bytes": withAncestry(
    (s, a) => weighing(s, a, 2, REACH_BYTES),
    true,
  ),
  "F7: invalid with one byte more": withAncestry(
    (s, a) => weighing(s, a, 2, REACH_BYTES + 1),
    false,
  ),

  "F8: a justification marks a block far beyond reach": (s) => {
    const target = tall(s, 200)[200];
    return s.tick(200).finalize(target, 7, { finalized: target });
  },

  "F8: but not past a change block that is beyond reach": (s, genesis) => {
    const change = s.child(tall(s, 99)[99], 100, { announce: genesis.set });
    const next = s.child(change, 101);
    s.tick(101).valid(change, next).finalize(next, 7, { finalized: genesis });
    return s.finalize(change, 7, { finalized: change, set: 1 });
  },
};

const JUSTIFICATIONS: Stories = {
  "F8: a justification is not kept for a block that is not live": (s, genesis, a) => {
    s.tick(1).finalize(a, 1).give(a, "valid", { finalized: genesis });
    return s.finalize(a, 9, { finalized: a, round: 1 });
  },

  "F8: above a target with a seed, the ancestry must name this genesis": (s, genesis) => {
    const a = s.child(genesis, 1, { seed: H("one") });
    const through = (b: Block) => s.justification(1, a, s.precommits([1, 2, 3], 1, b), [b]);
    s.tick(2)
      .valid(a)
      .justify(through(s.child(a, 2, { seed: null })), { finalized: genesis });
    s.justify(through(s.child(a, 2, { seedGenesis: H("other") })), { finalized: genesis });
    return s.justify(through(s.child(a, 2, { seed: H("two") })), { finalized: a });
  },

  "N10: a valid justification that F8 ignores does not bar the true one": (s, genesis) => {
    const change = s.child(genesis, 1, { seed: H("one"), announce: [0, 1, 2, 4] });
    const madeUp = s.child(change, 2, { seed: null });
    const padded = [...s.precommits([1, 2, 3], 1, change), ...s.precommits([0], 1, madeUp)];
    s.tick(2).valid(change);
    s.justify(s.justification(1, change, padded, [madeUp]), { finalized: genesis, set: 0 });
    return s.finalize(change, 1, { finalized: change, set: 1 });
  },

  "F8: above a target with no seed, the ancestry's do not matter": (s, _, a) => {
    const b = s.child(a, 2, { seed: H("one"), seedGenesis: H("other") });
    const justification = s.justification(1, a, s.precommits([1, 2, 3], 1, b), [b]);
    return s.tick(2).valid(a).justify(justification, { finalized: a });
  },

  "F8: marks wait for verdicts, and the best valid one wins": (s, genesis, a, b, c) => {
    s.tick(3).give(a, "header").give(b, "valid").give(c, "whole");
    s.finalize(a, 1).finalize(b, 2).finalize(c, 3, { finalized: genesis });
    return s.give(a, "valid", { finalized: b }).give(c, "valid", { finalized: c });
  },

  "F7: 400 precommits of 600 are too few, and 401 enough": () => {
    const s = new Story(600);
    const a = s.child(s.genesis, 1);
    const precommits = s.precommits(range(600).slice(199), 1, a);
    s.tick(1).valid(a);
    s.justify(s.justification(1, a, precommits.slice(1)), { finalized: s.genesis });
    return s.justify(s.justification(1, a, precommits), { finalized: a });
  },

  "D1: a rejected block gets no vote, whoever else prevotes it": (s, genesis, a) => {
    s.start({ own: [0] })
      .tick(1)
      .give(a, "rejected");
    return s.votes(s.prevotes(OTHERS, 1, a)).tick(2, 0, { head: genesis, diverged: false });
  },

  "D1: a restart forgets a rejection": (s, genesis, a) => {
    s.tick(1).give(a, "rejected").restart(timeOf(1), {}, { head: genesis });
    return s.give(a, "valid", { head: a });
  },

  "D3: precommits above a rejected block stop the node for good": (s, genesis, a, b) => {
    const stopped = { diverged: true, head: genesis, finalized: genesis, round: 1 };
    s.start({ own: [0] })
      .tick(2)
      .give(a, "rejected")
      .give(b, "header");
    s.votes(s.both(OTHERS, 1, b), stopped).give(s.child(genesis, 2), "valid", stopped);
    return s.tick(9, 0, stopped).restart(timeOf(9), { chain: "empty" }, stopped);
  },

  "D3: a rejection after the justification diverges too": (s, genesis, a) => {
    s.tick(1).give(a, "whole").finalize(a, 1, { diverged: false });
    return s.give(a, "rejected", { diverged: true, finalized: genesis });
  },
};

/** Each is a justification of the first of three blocks, of which only that one is given. */
function* validity(): Iterable<Vector> {
  const tools = new Story();
  const { genesis } = tools;
  const [a, b, c] = tools.chain(genesis, 1, 3);
  const stranger = tools.child(genesis, 2);
  const skipping = tools.child(a, 2, { number: 3 });
  const by = (members: number[], target: { hash: Buffer; number: number }, round = 1, set = 0) =>
    tools.precommits(members, round, target, set);
  const two = by([1, 2], a);
  const [{ vote }] = by([0], a);
  const cases: [string, boolean, { vote: Buffer }[], Block[]?][] = [
    ["t precommits", true, by(OTHERS, a)],
    ["more than t, in any order", true, by([3, 0, 2, 1], a)],
    ["ancestry in any order", true, [...two, ...by([3], c)], [c, b]],
    [
      "shared ancestry, and no precommit for the target",
      true,
      [...by([1, 2], b), ...by([3], c)],
      [b, c],
    ],
    ["too few", false, two],
    ["a member twice", false, by([1, 2, 2], a)],
    ["a member twice, besides t others", false, by([1, 2, 3, 3], a)],
    ["a non-member, besides t members", false, by([1, 2, 3, 4], a)],
    [
      "a bad signature, besides t good",
      false,
      [...by(OTHERS, a), { vote: join(vote.subarray(0, -1), vote[148] ^ 1) }],
    ],
    ["another round's precommit", false, [...two, ...by([3], a, 2)]],
    ["another set's precommits", false, by(OTHERS, a, 1, 1)],
    ["prevotes", false, tools.prevotes(OTHERS, 1, a)],
    ["a wrong number for the target", false, [...two, ...by([3], { ...a, number: 2 })]],
    ["a wrong number for a descendant", false, [...two, ...by([3], { ...b, number: 3 })], [b]],
    ["a precommit for the parent", false, [...two, ...by([3], genesis)]],
    ["a precommit on another fork", false, [...two, ...by([3], stranger)], [stranger]],
    ["a gap in the ancestry", false, [...two, ...by([3], c)], [c]],
    ["numbers that fall by two", false, [...two, ...by([3], skipping)], [skipping]],
    ["an unneeded header", false, by(OTHERS, a), [b]],
    ["a header twice", false, [...two, ...by([3], b)], [b, b]],
    ["the target's own header", false, by(OTHERS, a), [a]],
  ];
  for (const [name, isValid, votes, ancestry] of cases) {
    const s = new Story().tick(1).valid(a);
    s.justify(s.justification(1, a, votes, ancestry), { finalized: isValid ? a : genesis });
    yield s.told(`F7: ${isValid ? "valid" : "invalid"} with ${name}`);
  }
}

export function* finality(): Iterable<Vector> {
  for (const [size, t] of Object.entries(THRESHOLDS)) {
    yield threshold(Number(size), t).told(`F1: a set of ${size} needs ${t} votes`);
  }
  yield* tell(ROUNDS);
  yield* tell(REACHING);
  yield* tell(JUSTIFICATIONS);
  yield* validity();
}
