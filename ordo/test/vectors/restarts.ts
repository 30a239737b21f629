/** Scripts about the signing log and coming back (S1 to S10). */

import { byKey, PRECOMMIT, PREVOTE, T, tell, timeOf, unknown } from "./story.js";
import type { Block, Log, Stories, Story } from "./story.js";
import { H, type Vector } from "./vector.js";

const OTHERS = [1, 2, 3];
const SILENT = { voting: [] };
const VOTING = { voting: [0] };

/** Member 0 starts in slot 1, with nothing finalized, and beats in slot 5. */
function stalled(s: Story, log: Log = {}): Story {
  s.start({ own: [0], now: timeOf(1), log }, SILENT).tick(5, -1);
  return s.tick(5, 0, { signed: s.beats([0], 5) });
}

function prevoted(s: Story, a: Block): Story {
  s.start({ own: [0] }).tick(1);
  return s.give(a, "valid", { signed: s.prevotes([0], 1, a) });
}

const STORIES: Stories = {
  "S2: a start 2,001 ms before genesis votes, even with no log": (s) =>
    s.start({ own: [0], now: timeOf(0, -2001), log: null }, { ...VOTING, caught_up: true }),

  "S2: a start 2,000 ms before genesis is silent, even with a trusted log": (s, _, a) => {
    s.start({ own: [0], now: timeOf(0, -2000) }, { ...SILENT, caught_up: false });
    return s.tick(1).give(a, "valid", { head: a }).tick(2, 0, SILENT);
  },

  "F9: several keys sign in ascending order, one rule at a time": (s, _, a) => {
    s.start({ own: [3, 1, 0] }, { voting: [0, 1, 3] }).tick(1);
    return s.give(a, "valid", { finalized: a, round: 2, signed: s.both(byKey([0, 1, 3]), 1, a) });
  },

  "S3: the floor bars its own round": (s, genesis, a) => {
    s.start({ own: [0], log: { floor: 1 } })
      .tick(1)
      .give(a, "valid");
    return s.votes(s.both(OTHERS, 1, genesis), { round: 2, signed: s.prevotes([0], 2, a) });
  },

  "S3: a vote in a higher round bars the lower ones": (s, genesis, a) => {
    s.start({ own: [0], log: { votes: [[PREVOTE, 2, a]] } })
      .tick(1)
      .give(a, "valid");
    s.votes(s.both(OTHERS, 1, genesis), { round: 2 });
    return s.votes(s.prevotes([1, 2], 2, a), { signed: s.precommits([0], 2, a) });
  },

  "S3: a log's votes are held on an empty chain": (s, _, a) => {
    s.start({ own: [0], now: timeOf(1), log: { votes: [[PRECOMMIT, 1, a]] } }).valid(a);
    return s.votes(s.precommits([1, 2], 1, a), { finalized: a, ...SILENT });
  },

  "S3: after a restart, a prevote is not made again for a better block": (s, _, a, b) => {
    prevoted(s, a)
      .restart(timeOf(2), {}, { ...SILENT, head: a })
      .valid(b);
    s.tick(5, 2 * T, { signed: s.beats([0], 5) }).heartbeats(s.beats([1, 2], 5), VOTING);
    return s.votes(s.prevotes([1, 2], 1, b), { signed: s.precommits([0], 1, a) });
  },

  "C5: a restart keeps F, the round and the votes, and loses waiting headers": (s, _, a, b, c) => {
    s.tick(2)
      .valid(a, b, c)
      .votes(s.both(OTHERS, 1, a))
      .votes(s.precommits([1, 2], 2, b));
    s.restart(timeOf(3), {}, { head: b, finalized: a, round: 2, caught_up: false });
    s.votes(s.precommits([3], 2, b), { finalized: b, caught_up: false });
    return s.restart(timeOf(3), { chain: "empty" }, { head: s.genesis, round: 1 });
  },

  "C5: a restart loses a justification's mark": (s, genesis, a) => {
    s.tick(1).give(a, "whole").finalize(a, 1).restart(timeOf(1), {});
    return s.give(a, "valid", { head: a, finalized: genesis });
  },

  "S5: a key with no log votes again after the round of a fresh block": (s, _, a, b, c) => {
    s.start({ own: [0], now: timeOf(1), log: null }).valid(a);
    s.votes(s.both(OTHERS, 1, a), { ...SILENT, finalized: a, round: 2, caught_up: false });
    s.tick(2)
      .valid(b)
      .votes(s.both(OTHERS, 2, b), { ...VOTING, round: 3, caught_up: true });
    return s.tick(3).give(c, "valid", { signed: s.prevotes([0], 3, c) });
  },

  "S5: the node's position must pass the first anchor": (s, _, a, b) => {
    s.start({ own: [0], now: timeOf(0) })
      .tick(2)
      .valid(a, b);
    s.finalize(a, 7, { ...SILENT, caught_up: true, round: 1 }).finalize(b, 9, SILENT);
    s.votes(s.both(OTHERS, 6, a), { ...SILENT, round: 7 });
    return s.votes(s.both(OTHERS, 7, a), { ...VOTING, round: 8 });
  },

  "S5: a fresh change block frees a key that was no member": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    const next = s.child(change, 2);
    s.start({ own: [4], now: timeOf(0), log: { trusted: false } })
      .tick(2)
      .valid(change, next);
    return s.finalize(change, 5, { set: 1, voting: [4], signed: s.prevotes([4], 1, next, 1) });
  },

  "S6: its own unknown vote silences a key, until a block that is fresh since": (s, _, a, b) => {
    s.start({ own: [0] })
      .tick(1)
      .votes(s.prevotes([0], 1, unknown("lost")), SILENT);
    s.valid(a).votes(s.both(OTHERS, 1, a), { ...SILENT, finalized: a });
    return s
      .tick(2)
      .valid(b)
      .votes(s.both(OTHERS, 2, b), VOTING);
  },

  "S6: a vote in the log, or at the floor, is no surprise": (s, genesis, a) => {
    s.start({ own: [0], log: { floor: 1, votes: [[PREVOTE, 2, a]] } });
    return s.votes([...s.prevotes([0], 1, genesis), ...s.prevotes([0], 2, a)], VOTING);
  },

  "S6: a reloaded vote shows that the log was rolled back": (s, _, a) => {
    prevoted(s, a).restart(timeOf(2), { log: {} }, SILENT);
    return s.tick(5, 2 * T).heartbeats(s.beats(OTHERS, 5), SILENT);
  },

  "S7: one heartbeat a slot, while F is five slots old": (s, genesis) => {
    const recent = s.child(genesis, 3);
    stalled(s)
      .tick(5, 5 * T)
      .tick(7, 0, { signed: s.beats([0], 7) });
    s.restart(timeOf(7, 1), {}, { signed: s.beats([0], 7) })
      .valid(recent)
      .finalize(recent, 1);
    return s.tick(8, -1).tick(8, 0, { signed: s.beats([0], 8) });
  },

  "S7: a heartbeat may be one slot ahead of a clock that is 1,000 ms fast": (s) => {
    stalled(s)
      .tick(6, -1001)
      .heartbeats(s.beats([1, 2], 7), SILENT);
    return s.tick(6, -1000, SILENT).heartbeats(s.beats([1, 2], 7), VOTING);
  },

  "S8: t fresh heartbeats end the silence, 2T into the slot": (s, _, a) => {
    stalled(s)
      .valid(a)
      .heartbeats(s.beats([1, 2], 5), SILENT)
      .tick(5, 2 * T - 1, SILENT);
    return s.tick(5, 2 * T, { ...VOTING, caught_up: false, signed: s.prevotes([0], 1, a) });
  },

  "S8: heartbeats that do not count": (s) => {
    stalled(s)
      .tick(5, 2 * T)
      .heartbeats(s.beats([1, 1, 4], 5), SILENT);
    s.heartbeats(s.beats([2], 1), SILENT).heartbeats(s.beats([2], 7), SILENT);
    s.heartbeats(s.beats([2], 5, 1, 0, H("another chain")), SILENT);
    s.heartbeats(s.beats([3], 5, 1, 1), SILENT).heartbeats(s.beats([3], 5), SILENT);
    return s.heartbeats(s.beats([2], 6), VOTING);
  },

  "S8: a heartbeat from a later round counts once the node is there": (s, genesis) => {
    stalled(s)
      .tick(5, 2 * T)
      .heartbeats(s.beats([1, 2], 5, 2), SILENT);
    return s.votes(s.both(OTHERS, 1, genesis), { ...VOTING, round: 2 });
  },

  "S8: an untrusted log neither beats nor resumes": (s) => {
    s.start({ own: [0], now: timeOf(1), log: { trusted: false } }).tick(5, 2 * T);
    return s.heartbeats(s.beats(OTHERS, 5), SILENT);
  },

  "S10: with auto_resume off, only a fresh block ends the silence": (s, genesis) => {
    const fresh = s.child(genesis, 5);
    s.start({ own: [0], autoResume: false }, VOTING).restart(timeOf(1), {}, SILENT);
    s.tick(5, 2 * T).heartbeats(s.beats(OTHERS, 5), SILENT);
    return s.valid(fresh).votes(s.both(OTHERS, 1, fresh), VOTING);
  },
};

export function restarts(): Iterable<Vector> {
  return tell(STORIES);
}
