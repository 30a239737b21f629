/** Scripts about the signing log and coming back (S1 to S10). */

import { authored, authorOnly, NO_TERM, onFreshChain, SKEW } from "./story.js";
import { byKey, FIRST, PRECOMMIT, PREVOTE, SECOND, Story, T, tell, timeOf } from "./story.js";
import { TRUSTED, unknown, UNTRUSTED, type Block, type Log, type Stories } from "./story.js";
import { PASSES } from "./passes.js";
import { ROLLS } from "./rolls.js";
import { SEALS } from "./seals.js";
import { COMMITMENTS } from "./commitments.js";
import { HANDOVERS } from "./handovers.js";
import { TWINS } from "./twins.js";
import { H, type Vector } from "./vector.js";

const OTHERS = [1, 2, 3];
const SILENT = { voting: [] };
const VOTING = { voting: [0] };
const LOST = { standing: UNTRUSTED };

/** Member 0 starts in slot 1, and beats at once. */
function silent(s: Story, log: Log | null = {}): Story {
  const standing = log && log.trusted !== false ? TRUSTED : UNTRUSTED;
  return s.start(
    { own: [0], now: timeOf(1), log },
    { ...SILENT, signed: s.asks([0], 1, { standing }) },
  );
}

/** Member 0 is silent, 2T into slot 1, and its head is fresh. Its own heartbeat names genesis. */
function waiting(s: Story, log: Log = {}): Block {
  const head = s.fresh(s.genesis, 1);
  silent(s, log)
    .valid(head)
    .tick(1, 2 * T, SILENT);
  return head;
}

function prevoted(s: Story, a: Block): Story {
  s.start({ own: [0] }).tick(1);
  return s.give(a, "valid", { signed: s.prevotes([0], 1, a) });
}

const STARTS: Stories = {
  "S2: a launch before genesis votes, even with no log": (s) =>
    s.start({ own: [0], log: null }, { ...VOTING, caught_up: true }),

  "S2: a launch in slot 0 trusts the log, but is silent": (s) => {
    const outcome = { ...SILENT, caught_up: false, signed: s.asks([0], 0) };
    return s.start({ own: [0], now: timeOf(0), launch: true, log: null }, outcome);
  },

  "S2: a start before genesis is silent, unless it is a launch": (s, _, a) => {
    s.start({ own: [0], now: timeOf(-10) }, { ...SILENT, caught_up: false }).tick(0, -1);
    s.tick(0, 0, { signed: s.asks([0], 0) }).tick(1);
    return s.give(a, "valid", { ...SILENT, signed: s.asks([0], 1, { head: a }) });
  },

  "S2: a slow clock makes no old block fresh": (s, _, a) => {
    const head = s.fresh(a, 2);
    s.restart(timeOf(-10), { chain: "empty" }, { caught_up: false }).valid(a, head);
    return s.votes(s.both(OTHERS, 1, head), { finalized: head, caught_up: false });
  },

  "S2: a block is fresh by its ancestor's echo, among others": (s, _, a) => {
    const echoing = s.child(a, 2, { echo: [SECOND, FIRST] });
    const next = s.child(echoing, 3);
    s.start({ now: timeOf(3) })
      .valid(next, echoing, a)
      .finalize(a, 1, { caught_up: false });
    return s.finalize(next, 2, { caught_up: true });
  },

  "S2: an echo on another fork is of no use": (s, genesis, a) =>
    s
      .start({ now: timeOf(1) })
      .valid(a, s.fresh(genesis, 1))
      .finalize(a, 1, { finalized: a, caught_up: false }),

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
    const signed = s.asks([0], 1, { challenge: s.commitment(a, FIRST) });
    s.start({ own: [0], now: timeOf(1), log: { votes: [[PRECOMMIT, 1, a]] } }, { signed }).valid(a);
    return s.votes(s.precommits([1, 2], 1, a), { finalized: a, ...SILENT });
  },

  "S3: after a restart, a prevote is not made again for a better block": (s, _, a) => {
    const head = s.child(a, 2, { echo: [SECOND] });
    const signed = s.asks([0], 2, { head: a, challenge: SECOND });
    prevoted(s, a).restart(timeOf(2, 2 * T), {}, { ...SILENT, signed });
    s.valid(head)
      .heartbeats(s.beats(OTHERS, 2, { head }))
      .tick(2, 4 * T, VOTING);
    s.votes(s.prevotes([1, 2], 1, head));
    return s.tick(3, 0, { signed: s.passedPrecommits([0], 1, s.genesis) });
  },

  "C5: a restart keeps F, the round and the votes, and loses waiting headers": (s, _, a, b, c) => {
    s.tick(4)
      .valid(a, b, s.child(c, 4))
      .votes(s.both(OTHERS, 1, a));
    s.votes(s.precommits([1, 2], 2, b));
    s.restart(timeOf(4), {}, { head: b, finalized: a, round: 2, caught_up: false });
    s.votes(s.precommits([3], 2, b), { finalized: b }).give(c, "valid", { head: c });
    return s.restart(timeOf(4), { chain: "empty" }, { head: s.genesis, round: 1 });
  },

  "C5: a restart loses a justification's mark": (s, genesis, a) => {
    s.tick(1).give(a, "whole").finalize(a, 1).restart(timeOf(1), {});
    return s.give(a, "valid", { head: a, finalized: genesis });
  },

  "C5: no reloaded block is fresh": (s, genesis) => {
    const reloaded = s.child(genesis, 1, { echo: [SECOND] });
    s.tick(1).valid(reloaded).restart(timeOf(1), {});
    return s.finalize(reloaded, 1, { finalized: reloaded, caught_up: false });
  },
};

/**
 * Member 0 has been silent and untrusted since slot 1, and F has moved twice, last to this fresh block
 * of slot 2. It claims, and is admitted in slot 3. Returns F.
 */
function stoodBy(s: Story, fresh: Block): Block {
  const claim = s.claim(0, 2);
  const head = s.claiming(fresh, 3, 0, 2);
  const signed = s.asks([0], 3, { ...LOST, head: fresh, round: 3, challenge: claim });
  s.tick(3, 0, { claims: [claim], signed }).give(head, "valid", SILENT);
  s.votes(s.both(OTHERS, 3, head), { ...VOTING, round: 4 });
  return head;
}

const REJOINING: Stories = {
  "S14: a key with no log votes in the round after its claim is final": onFreshChain((s, _, a) => {
    const fresh = s.fresh(a, 2);
    silent(s, null).valid(a);
    s.votes(s.both(OTHERS, 1, a), { ...SILENT, finalized: a, round: 2, caught_up: true }).tick(2);
    s.give(fresh, "valid", { signed: s.asks([0], 2, { ...LOST, head: fresh, round: 2 }) });
    s.votes(s.both(OTHERS, 2, fresh), { ...SILENT, round: 3, caught_up: true });
    const head = stoodBy(s, fresh);
    const next = s.child(head, 4);
    return s.tick(4).give(next, "valid", { signed: s.prevotes([0], 4, next) });
  }),

  "S14: the node's position must pass the claim's first anchor": (s, genesis) => {
    const a = s.claiming(genesis, 1, 0, 0);
    const b = s.child(a, 2);
    s.start({ own: [0], now: timeOf(2), log: { term: NO_TERM } }, { signed: s.asks([0], 2) });
    s.heartbeats(s.beats(OTHERS, 2))
      .tick(2, 2 * T, { signed: s.asks([0], 2, { challenge: s.claim(0, 0) }) })
      .valid(a, b);
    s.finalize(a, 7, { ...SILENT, caught_up: true, round: 1 }).finalize(b, 9, SILENT);
    s.votes(s.both(OTHERS, 6, a), { ...SILENT, round: 7 });
    return s.votes(s.both(OTHERS, 7, a), { ...VOTING, round: 8 });
  },

  "S14: a change block that counts its claim admits a key that was no member": (s, genesis) => {
    const change = s.claiming(genesis, 1, 4, 0, { announce: [1, 2, 3, 4] });
    const next = s.child(change, 2, { rank: s.author(2, 0, change.set) === 4 ? 1 : 0 });
    s.start({ own: [4], now: timeOf(2, 2 * T), log: { term: NO_TERM } });
    s.give(change, "valid", { signed: s.asks([4], 2, { head: change, challenge: s.claim(4, 0) }) });
    return s
      .valid(next)
      .finalize(change, 5, { set: 1, voting: [4], signed: s.prevotes([4], 1, next, 1) });
  },

  "S6: its own unknown vote silences a key, until a new claim is final": (s, _, a) => {
    const head = s.fresh(a, 2);
    s.start({ own: [0], log: { term: NO_TERM } }).tick(1);
    s.votes(s.prevotes([0], 1, unknown("lost")), { ...SILENT, signed: s.asks([0], 1, LOST) });
    s.valid(a)
      .votes(s.both(OTHERS, 1, a), { ...SILENT, finalized: a })
      .tick(2);
    s.give(head, "valid", { signed: s.asks([0], 2, { ...LOST, head, round: 2 }) });
    stoodBy(s.votes(s.both(OTHERS, 2, head), SILENT), head);
    return s;
  },

  "S6: a vote in the log, or at the floor, is no surprise": (s, genesis, a) => {
    s.start({ own: [0], log: { floor: 1, votes: [[PREVOTE, 2, a]] } });
    return s.votes([...s.prevotes([0], 1, genesis), ...s.prevotes([0], 2, a)], VOTING);
  },

  "S6: a reloaded vote shows that the log was rolled back": (s, _, a) => {
    const signed = s.asks([0], 2, { ...LOST, head: a, challenge: SECOND });
    return prevoted(s, a).restart(timeOf(2), { log: {} }, { ...SILENT, signed });
  },

  "S3: a silent key's logged votes are held on entering their set": (s, genesis) => {
    const change = s.fresh(genesis, 1, { announce: [0, 1] });
    const log: Log = { votes: [PREVOTE, PRECOMMIT].map((kind) => [kind, 1, change, 1]) };
    s.start({ own: [0], now: timeOf(1), log }, { signed: s.asks([0], 1, LOST) });
    s.give(change, "valid", SILENT);
    s.finalize(change, 1, { set: 1, round: 1 });
    return s.votes(s.both([1], 1, change, 1), { ...SILENT, round: 2 });
  },
};

const EMPTY = { chain: "empty" } as const;

/** The backup author of slot 8 loses its chain, and has all that it needs to seal. */
function backupAfterLoss(status: string, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const own = s.author(8, 1);
    const others = [0, 1, 2, 3].filter((member) => member !== own);
    s.start(authorOnly(own)).give(s.child(genesis, 8), status);
    const asks = (slot: number) => ({ signed: s.asks([own], slot, { challenge: SECOND }) });
    s.restart(timeOf(1), EMPTY, asks(1)).tick(8, 3 * T, asks(8));
    const block = s.child(genesis, 8, { rank: 1, echo: [SECOND] });
    s.roll(8, [SECOND]).heartbeats(s.beats(others, 8, { roll: [SECOND] }), { voting: [own] });
    return s.tick(8, 5 * T, seals ? authored(block) : {});
  };
}

const SAVED_ROUNDS: Stories = {
  "S3.2: a block that was voted for outlives the chain database, and its round ends": (s, _, a) => {
    prevoted(s, a).restart(timeOf(1), EMPTY, { signed: s.asks([0], 1, { challenge: SECOND }) });
    return s.votes([...s.prevotes([1, 2], 1, a), ...s.precommits(OTHERS, 1, a)], { round: 2 });
  },

  "S3.2: a new machine has no saved rounds": (s, _, a) => {
    s.tick(1)
      .valid(a)
      .votes(s.prevotes(OTHERS, 1, a));
    s.restart(timeOf(1), { ...EMPTY, log: null }).votes(s.precommits(OTHERS, 1, a), { round: 1 });
    return s.give(a, "header", { round: 1 }).votes(s.prevotes(OTHERS, 1, a), { round: 2 });
  },

  "S3.2: others' votes are saved too": (s, _, a) => {
    s.tick(1)
      .valid(a)
      .votes(s.prevotes(OTHERS, 1, a))
      .restart(timeOf(1), EMPTY);
    return s.votes(s.precommits(OTHERS, 1, a), { round: 2 });
  },

  "S3.2: a saved body makes its block ready": backupAfterLoss("whole", false),
  "S3.2: a saved header alone does not": backupAfterLoss("header", true),

  "S3.2: a saved block waits for its ancestors, and its verdict is lost": (s, _, a, b) => {
    s.tick(2).valid(a, b).finalize(a, 1).restart(timeOf(2), EMPTY);
    s.votes(s.both(OTHERS, 1, b), { round: 1 });
    return s.give(a, "valid", { round: 2, head: a }).give(b, "valid", { finalized: b });
  },

  "S3.2: a saved block is not fresh, however long it waited": (s, _, a) => {
    const echoing = s.child(a, 2, { echo: [SECOND] });
    s.tick(2).valid(a, echoing).finalize(a, 1).restart(timeOf(2), EMPTY).valid(a, echoing);
    return s.finalize(echoing, 2, { finalized: echoing, caught_up: false });
  },

  "S3.2: a saved block goes once F's number has reached its own": (s, genesis, a) => {
    const rival = s.child(genesis, 2);
    s.tick(2).valid(a, rival).restart(timeOf(2), {}).finalize(a, 1).restart(timeOf(2), EMPTY);
    return s.votes(s.both(OTHERS, 1, rival), { round: 1 }).give(rival, "header", { round: 2 });
  },

  "S3.2: a saved header that does not pass waits, until it is dead again": (s, genesis, a, b) => {
    const odd = s.child(genesis, 3, { number: 3 });
    const child = s.child(odd, 4);
    s.tick(4).valid(a, b).finalize(b, 1).give(odd, "header").give(child, "header");
    s.restart(timeOf(4), EMPTY)
      .valid(a)
      .votes(s.both(OTHERS, 1, child), { round: 1 });
    return s.finalize(a, 1, { round: 1 }).give(b, "valid", { finalized: b, round: 2 });
  },

  "S3.2: the same header is discarded if it was not saved": (s, genesis, a, b) => {
    const odd = s.child(genesis, 3, { number: 3 });
    s.tick(4)
      .valid(a, b)
      .give(odd, "header")
      .votes(s.both(OTHERS, 1, odd));
    return s.finalize(b, 1, { round: 1 }).give(odd, "header", { round: 2 });
  },

  "S3.2: the saved round is entered only once F is as high as it was": (s, _, a, b) => {
    s.tick(2).valid(a, b).finalize(b, 1);
    s.votes(s.both(OTHERS, 6, unknown("low", 2)), { round: 7 });
    s.restart(timeOf(2), EMPTY, { round: 1 }).valid(a).finalize(a, 1, { round: 1 });
    return s.give(b, "valid", { finalized: b, round: 7 });
  },

  "S3.2: saved votes wait for their set, through a second restart": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    s.tick(1).valid(change).finalize(change, 1);
    s.votes(s.both(OTHERS, 4, change, 1), { set: 1, round: 5 });
    s.votes(s.prevotes(OTHERS, 5, change, 1));
    s.restart(timeOf(1), EMPTY, { set: 0, round: 1 }).restart(timeOf(1), {});
    s.give(change, "valid", { set: 1, round: 5 });
    return s.votes(s.precommits(OTHERS, 5, change, 1), { round: 6 });
  },

  "S3.2: the only node that saw a set end votes in the next, loses its chain, and ends it again": (
    s,
    genesis,
  ) => {
    const change = s.child(genesis, 1, { announce: [0, 1, 2, 4] });
    const next = s.child(change, 2);
    s.start({ own: [0] }).tick(2);
    s.give(change, "valid", { signed: s.prevotes([0], 1, change) }).valid(next);
    s.votes(s.prevotes([1, 2], 1, change), { signed: s.precommits([0], 1, change) });
    s.votes(s.precommits([1, 2], 1, change), { set: 1, signed: s.prevotes([0], 1, next, 1) });
    s.restart(timeOf(2), EMPTY, { set: 0, signed: s.asks([0], 2, { ...LOST, challenge: SECOND }) });
    s.give(change, "whole", { finalized: genesis });
    return s.give(change, "valid", { finalized: change, set: 1 });
  },

  "S3.2: a process that did not see the set begin saves that justification too": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    const next = s.child(change, 2);
    s.tick(2).valid(change, next).finalize(change, 1);
    s.justify(s.justification(1, next, s.precommits(OTHERS, 1, next, 1)), { finalized: next });
    s.restart(timeOf(2), {}).restart(timeOf(2), EMPTY, { set: 0 });
    s.give(change, "valid", { finalized: change, set: 1 });
    return s.give(next, "valid", { finalized: next });
  },

  "S3.2: F's justification outlives the chain, and leads back to the saved round": (
    s,
    genesis,
    a,
    b,
  ) => {
    s.tick(2)
      .valid(a, b)
      .votes(s.both(OTHERS, 1, a), { finalized: a });
    s.votes(s.both(OTHERS, 2, b), { finalized: b }).votes(s.both(OTHERS, 4, genesis), { round: 5 });
    s.restart(timeOf(2), EMPTY).give(a, "valid", { finalized: genesis });
    s.restart(timeOf(2), {}).give(b, "whole", { finalized: genesis });
    return s.give(b, "valid", { finalized: b, round: 5 });
  },

  "S3.2: a saved justification waits for its set, and only the last change block's is saved": (
    s,
    genesis,
  ) => {
    const first = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    const second = s.child(first, 2, { announce: [1, 2, 3, 5] });
    s.tick(2).valid(first, second).finalize(first, 1);
    s.justify(s.justification(1, second, s.precommits(OTHERS, 1, second, 1)), { set: 2 });
    s.restart(timeOf(2), EMPTY).valid(first).give(second, "valid", { finalized: genesis });
    return s.finalize(first, 1, { finalized: second, set: 2 });
  },

  "S3.2: a saved justification whose target is now rejected is a divergence": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    s.tick(1).valid(change).finalize(change, 1).restart(timeOf(1), EMPTY);
    return s.give(change, "rejected", { diverged: true });
  },

  "S3.2: a new machine has no saved justification": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [1, 2, 3, 4] });
    s.tick(1)
      .valid(change)
      .finalize(change, 1)
      .restart(timeOf(1), { ...EMPTY, log: null });
    return s.give(change, "valid", { finalized: genesis, set: 0 });
  },
};

const BEATING: Stories = {
  "S7: later heartbeats wait for the slot's block, or for half of the slot": (s, genesis) => {
    const head = s.child(genesis, 3);
    silent(s)
      .tick(1, 5 * T)
      .tick(2, 3 * T - 1);
    s.tick(2, 3 * T, { signed: s.asks([0], 2) }).tick(3);
    return s.give(head, "valid", { signed: s.asks([0], 3, { head }) }).tick(3, 5 * T);
  },

  "S7: a voting key beats from RENEW past F's slot": (s, _, a) => {
    s.start({ own: [0], log: { floor: 1 } })
      .tick(1, T)
      .valid(a)
      .finalize(a, 1)
      .tick(5, -1);
    return s.tick(5, 0, { signed: s.beats([0], 5, { head: a }) });
  },

  "S7: while F moves, a voting key does not beat for a silent one": (s, _, a) => {
    s.start({ own: [0], log: { floor: 1 } })
      .tick(1)
      .valid(a)
      .finalize(a, 1);
    return s.tick(4, -1).heartbeats(s.asks([1], 3));
  },

  "S7.1: a key that has voted answers another process's heartbeat, while it is held": (s, _, a) => {
    const answer = (slot: number) => s.beats([0], slot, { head: a, challenge: FIRST });
    prevoted(s, a).heartbeats(s.asks([0], 1, { challenge: SECOND }), { signed: answer(1) });
    s.tick(2, 0, { ...VOTING, signed: answer(2) });
    return s.heartbeats(answer(2)).tick(3, 3 * T);
  },

  "S7.1: it answers at once in the other's slot, if that starts within SKEW, and not again": (
    s,
    _,
    a,
  ) => {
    const twin = s.asks([0], 2, { challenge: SECOND });
    const answer = (slot: number) => ({
      signed: s.beats([0], slot, { head: a, challenge: FIRST }),
    });
    prevoted(s, a)
      .heartbeats(twin, answer(1))
      .tick(2, -SKEW - 1);
    return s.tick(2, -SKEW, answer(2)).tick(2, 3 * T);
  },

  "S7.1: with short slots, that may be several slots ahead": () => {
    const s = new Story(4, { slot_millis: 400 });
    s.start({ own: [0], log: { floor: 1 } }).tick(0, 600);
    const signed = s.beats([0], 4, { challenge: FIRST });
    return s.heartbeats(s.asks([0], 4, { challenge: SECOND }), { signed }).tick(0, 1600);
  },

  "S7: a key that has resumed goes on beating, since it is not admitted": (s) => {
    const head = waiting(s, { floor: 1 });
    const beat = (slot: number) => ({ signed: s.beats([0], slot, { head, challenge: FIRST }) });
    s.heartbeats(s.beats(OTHERS, 1, { head }), { ...VOTING, admitted: [] });
    return s.tick(2, 3 * T, beat(2)).tick(3, 3 * T, beat(3));
  },

  "S7: a heartbeat is near within 2 slots, either way": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    s.start({ own: [0], now: timeOf(5), log: { floor: 1 } }, { signed: s.asks([0], 5) });
    s.tick(5, 2 * T)
      .valid(head)
      .heartbeats([...s.beats([1], 3, { head }), ...s.beats([2], 7, { head })]);
    s.heartbeats(s.beats([3], 2, { head }), SILENT).heartbeats(s.beats([3], 8, { head }), SILENT);
    return s.heartbeats(s.beats([3], 5, { head }), VOTING);
  },

  "S7: a heartbeat that stops being near is dropped": (s) => {
    const head = waiting(s, { floor: 1 });
    s.heartbeats(s.beats([1, 2], 0, { head })).tick(3, 2 * T);
    s.heartbeats(s.beats([3], 3, { head }), SILENT);
    return s.heartbeats(s.beats([1, 2], 1, { head }), VOTING);
  },

  "S7: a heartbeat that has been held for 4 slots is dropped, though near": (s) => {
    const head = waiting(s, { floor: 1 });
    s.heartbeats(s.beats([1], 3, { head })).tick(1, 2 * T + 1);
    s.heartbeats(s.beats([2], 3, { head })).tick(5, 2 * T);
    s.heartbeats(s.beats([3], 5, { head }), SILENT);
    return s.heartbeats(s.beats([1], 3, { head }), VOTING);
  },

  "S7: a member's first three heartbeats of its highest slot are held": (s) => {
    const head = waiting(s, { floor: 1 });
    s.heartbeats([...s.beats([1, 1, 2, 3], 1), ...s.beats([3], 1, LOST), ...s.asks([3], 1)]);
    s.heartbeats(s.beats(OTHERS, 1, { head }), SILENT).heartbeats(
      s.beats([3], 0, { head }),
      SILENT,
    );
    return s.heartbeats(s.beats([3], 2, { head }), VOTING);
  },

  "S7.2: the third of them counts, and one that is repeated takes no place": (s) => {
    const head = waiting(s, { floor: 1 });
    s.heartbeats([...s.beats([3], 1), ...s.beats([3, 3], 1, LOST), ...s.beats([3], 1)], SILENT);
    return s.heartbeats(s.beats(OTHERS, 1, { head }), VOTING);
  },

  "S8: t heartbeats that name a fresh head end the silence, its own among them": (s, genesis) => {
    const head = s.fresh(genesis, 2);
    const outcome = { ...VOTING, caught_up: false, signed: s.passedPrevotes([0], 1, genesis) };
    silent(s)
      .tick(2)
      .give(head, "valid", { signed: s.asks([0], 2, { head }) });
    return s.heartbeats(s.beats([1, 2], 2, { head, standing: TRUSTED }), outcome);
  },

  "S8: but not while the key listens": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    silent(s)
      .valid(head)
      .heartbeats(s.beats(OTHERS, 1, { head }))
      .tick(1, 2 * T - 1, SILENT);
    return s.tick(1, 2 * T, { ...VOTING, signed: s.passedPrevotes([0], 1, genesis) });
  },

  "S8: heartbeats that do not count": (s, genesis) => {
    const head = waiting(s, { floor: 1 });
    const stale = s.child(genesis, 2);
    const unplaced = s.fresh(s.child(genesis, 3), 4);
    s.valid(stale, unplaced).heartbeats(s.beats([1, 1, 2, 4], 1, { head }), SILENT);
    s.heartbeats(s.beats([3], 0, { head, genesis: H("another chain") }), SILENT);
    s.heartbeats(
      [...s.beats([3], 0, { head: stale }), ...s.beats([3], 0, { head: unplaced })],
      SILENT,
    );
    s.heartbeats(
      [...s.beats([3], 1, { head, ...LOST }), ...s.beats([3], 1, { head, set: 1 })],
      SILENT,
    );
    return s.heartbeats(s.beats([3], 2, { head }), VOTING);
  },

  "S8: a heartbeat from a later round counts once the node is there": (s, genesis) => {
    const head = waiting(s, { floor: 1 });
    s.heartbeats(s.beats(OTHERS, 1, { head, round: 2 }), SILENT);
    return s.votes(s.both(OTHERS, 1, genesis), {
      ...VOTING,
      round: 2,
      signed: s.passedPrevotes([0], 2, genesis),
    });
  },

  "S8: an untrusted log does not resume": (s) =>
    s.heartbeats(s.beats(OTHERS, 1, { head: waiting(s, { trusted: false }) }), SILENT),

  "S8: a set of one makes a roll, resumes, and then seals": () => {
    const s = new Story(1);
    const [a, roll] = [s.fresh(s.genesis, 13), [FIRST]];
    s.start({ own: [0], now: timeOf(7), log: { lastSlot: 0 } }, { signed: s.asks([0], 7) });
    s.tick(7, 5 * T, SILENT);
    const passes = [1, 2].flatMap((round) => s.passes([0], round, s.genesis));
    s.tick(8, 0, { ...VOTING, round: 3, signed: [...s.asks([0], 8, { roll }), ...passes] });
    const backing = { round: 3, challenge: FIRST };
    s.tick(12, 3 * T, { signed: s.beats([0], 12, backing) }).tick(13, 2 * T - 1);
    const signed = [{ header: a.bytes }, ...s.beats([0], 13, { ...backing, head: a })];
    s.tick(13, 2 * T, { caught_up: false, signed });
    return s.tick(13, 4 * T, { finalized: a, caught_up: true, signed: s.both([0], 3, a) });
  },

  "S8: three of four restart together, resume, seal and finalize": (s, genesis) => {
    const own = byKey(OTHERS);
    const but = (period: number) => own.filter((member) => member !== s.maker(period));
    const [a, roll] = [s.fresh(genesis, 13, { rank: s.rankWithout([0], 13) }), [FIRST]];
    s.start({ own, now: timeOf(7), log: { lastSlot: 0 } }, { signed: s.asks(own, 7) });
    s.tick(8, -1).tick(8, 0, { ...SILENT, signed: s.asks([s.maker(8)], 8, { roll }) });
    const passes = [1, 2].flatMap((round) => s.passes(own, round, genesis));
    const naming = s.asks(but(8), 8, { roll });
    s.tick(8, 3 * T, { voting: own, round: 3, signed: [...naming, ...passes] });
    const backing = { round: 3, challenge: FIRST };
    s.tick(12, 3 * T, { signed: s.beats(own, 12, backing) }).tick(13, 2 * T - 1);
    s.tick(13, 2 * T, {
      signed: [{ header: a.bytes }, ...s.beats(own, 13, { ...backing, head: a })],
    });
    return s.tick(13, 4 * T, { finalized: a, signed: s.both(own, 3, a) });
  },

  "S10: with auto_resume off, only a claim that is final ends the silence": (s, genesis) => {
    const head = s.child(genesis, 1, { echo: [SECOND] });
    const b = s.child(head, 2);
    const c = s.child(b, 3, { echo: [s.claim(0, 2, SECOND)] });
    const signed = s.asks([0], 1, { ...LOST, challenge: SECOND });
    s.start({ own: [0], autoResume: false, log: { term: NO_TERM } }, VOTING);
    s.restart(timeOf(1, 2 * T), {}, { signed });
    s.valid(head).heartbeats(s.beats(OTHERS, 1, { head }), SILENT);
    s.votes(s.both(OTHERS, 1, head), SILENT).tick(5, 2 * T, SILENT);
    const claiming = s.asks([0], 5, {
      ...LOST,
      head: b,
      round: 2,
      challenge: s.claim(0, 2, SECOND),
    });
    s.valid(b).votes(s.both(OTHERS, 2, b), { ...SILENT, signed: claiming });
    return s.valid(c).votes(s.both(OTHERS, 3, c), VOTING);
  },
};

export function restarts(): Iterable<Vector> {
  return tell({
    ...STARTS,
    ...SAVED_ROUNDS,
    ...REJOINING,
    ...TWINS,
    ...BEATING,
    ...SEALS,
    ...COMMITMENTS,
    ...HANDOVERS,
    ...PASSES,
    ...ROLLS,
  });
}
