/** Scripts about two running processes with one key, and about calls (S6.2, S7). */

import { authored, FIRST, lateLaunch, NO_TERM, SKEW, T, timeOf, TRUSTED } from "./story.js";
import { Story, UNTRUSTED, VOTING, type Stories } from "./story.js";
import { FAST, filled } from "./vector.js";

const OTHERS = [1, 2, 3];
/** A twin's values, below and above any of this process. */
const [LESS, MORE] = [filled(16, 1), filled(16, 254)];

/** Member 0 is launched, and not admitted. It shows itself so far into slot 0. */
function launched(s: Story, millis = 0): Story {
  s.start({ own: [0], admitted: false });
  return s.tick(0, millis, { signed: s.beats([0], 0, { challenge: FIRST }) });
}

/**
 * Member 0 starts so long before slot 2, and is silent. Half way through that slot it has beaten, and
 * gets a twin's heartbeat. Its next shows whether it yields.
 */
function silentBeside(
  standing: number,
  challenge: Buffer,
  yields: boolean,
  beforeMillis = SKEW,
): Stories[string] {
  return (s) => {
    s.start({ own: [0], now: timeOf(2, -beforeMillis) }, { signed: s.asks([0], 1) });
    s.tick(2, 3 * T, { signed: s.asks([0], 2) }).heartbeats(
      s.beats([0], 2, { standing, challenge }),
    );
    if (!yields) return s.tick(3, 0, { signed: s.asks([0], 3) });
    s.tick(3, 3 * T - 1).tick(3, 3 * T, { signed: s.asks([0], 3, { standing: UNTRUSTED }) });
    return s.tick(4, 3 * T, { signed: s.asks([0], 4) });
  };
}

/** Member 0 is launched, and gets a twin's heartbeat as slot 1 starts. */
function votingBeside(standing: number, challenge: Buffer, yields: boolean): Stories[string] {
  return (s) => {
    const answer = s.beats([0], 1, { challenge: FIRST, standing: yields ? UNTRUSTED : VOTING });
    launched(s)
      .tick(1)
      .heartbeats(s.beats([0], 1, { standing, challenge }), { signed: yields ? [] : answer });
    return s.tick(1, 3 * T, { voting: [0], signed: yields ? answer : [] });
  };
}

/** Member 0 is launched, and gets a twin's heartbeat T into slot 0. Slot 1's block then comes. */
function heardAtLaunch(standing: number, listens: boolean): Stories[string] {
  return (s, _, head) => {
    const [beat, prevote] = [s.beats([0], 1, { head, challenge: FIRST }), s.prevotes([0], 1, head)];
    launched(s)
      .tick(0, T)
      .valid(head)
      .heartbeats(s.beats([0], 0, { standing, challenge: MORE }));
    s.tick(1, 0, { signed: listens ? beat : [...beat, ...prevote] });
    return s.tick(2, T - 1).tick(2, T, { signed: listens ? prevote : [] });
  };
}

/** Key 4, which is silent, is the whole of the next set. It calls from the start of slot 2 until slot 3. */
function incoming(s: Story) {
  const head = s.fresh(s.genesis, 1, { announce: [4] });
  const call = (slot: number, challenge = FIRST) => s.asks([4], slot, { head, challenge });
  s.start(lateLaunch([4], timeOf(0), { lastSlot: 1 })).tick(2);
  s.heartbeats(call(2, MORE)).give(head, "valid", { signed: call(2) });
  s.tick(3, 3 * T, { signed: call(3) });
  return { head, call };
}

export const TWINS: Stories = {
  "S6.2: a member that is not admitted listens for 2T after it has shown itself": (s, _, head) => {
    launched(s, 5 * T)
      .valid(head)
      .tick(1);
    const signed = [...s.beats([0], 1, { head, challenge: FIRST }), ...s.prevotes([0], 1, head)];
    return s.tick(1, T - 1).tick(1, T, { signed });
  },
  "S7.1: a key that awaits a twin's answer signs no heartbeat that would hide it": (s, genesis) => {
    const head = s.fresh(genesis, 8);
    s.start({ own: [0], now: timeOf(8, -T) }, { signed: s.asks([0], 7) });
    s.tick(8)
      .valid(head)
      .heartbeats(s.beats(OTHERS, 8, { head }))
      .tick(8, T / 2);
    s.heartbeats(s.beats([0], 7, { challenge: MORE }), { signed: s.asks([0], 8, { head }) });
    return s.tick(8, T, { voting: [] });
  },
  "S6.2: and for 2U after it has heard a twin": heardAtLaunch(VOTING, true),
  "S6.2: also a silent one": heardAtLaunch(TRUSTED, true),
  "S6.2: but not an untrusted one": heardAtLaunch(UNTRUSTED, false),

  "S6.2: twins that are launched together seal nothing while they hear each other": (s) => {
    const own = s.author(1);
    const beat = (slot: number, challenge = FIRST) => s.beats([own], slot, { challenge });
    s.start({ own: [own], admitted: false, log: { lastSlot: 0 } }).tick(0, 0, { signed: beat(0) });
    return s.heartbeats(beat(0, LESS)).tick(1, 5 * T, { head: s.genesis, signed: beat(1) });
  },

  "S6.2: an admitted key answers a twin, and votes on": (s, _, a) => {
    const signed = s.beats([0], 1, { challenge: FIRST });
    s.start({ own: [0] })
      .tick(1)
      .heartbeats(s.beats([0], 1, { challenge: MORE }), { signed });
    return s.give(a, "valid", { signed: s.prevotes([0], 1, a) });
  },

  "S6.2: a silent key yields for 2U to a voting twin": silentBeside(VOTING, LESS, true),
  "S6.2: and to a silent one with a greater value": silentBeside(TRUSTED, MORE, true),
  "S6.2: but not to one with a lesser value": silentBeside(TRUSTED, LESS, false),
  "S6.2: nor to an untrusted one": silentBeside(UNTRUSTED, MORE, false),
  "S6.2: nor for a slot that is not new": silentBeside(VOTING, MORE, false, SKEW - 1),
  "S6.2: a voting key outranks a silent twin": votingBeside(TRUSTED, MORE, false),
  "S6.2: and a voting one with a lesser value": votingBeside(VOTING, LESS, false),
  "S6.2: but not one with a greater value": votingBeside(VOTING, MORE, true),

  "S6.2: a key that has yielded shows itself anew before it resumes": (s, genesis, ...chain) => {
    const head = s.fresh(genesis, 1);
    silentBeside(VOTING, LESS, true)(s, genesis, ...chain);
    s.valid(head)
      .heartbeats(s.beats(OTHERS, 4, { head }))
      .tick(4, 5 * T - 1, { voting: [] });
    return s.tick(4, 5 * T, { voting: [0], signed: s.passedPrevotes([0], 1, genesis) });
  },

  "S13.2: a key that yields draws no claim": (s) => {
    s.start({ own: [0], now: timeOf(1), log: { term: NO_TERM } }, { signed: s.asks([0], 1) });
    s.tick(2).heartbeats(s.beats([0, ...OTHERS], 2));
    s.tick(4, -1, { claims: [], signed: s.asks([0], 3, { standing: UNTRUSTED }) });
    const challenge = s.claim(0, 0);
    return s.tick(4, 0, { claims: [challenge], signed: s.asks([0], 4, { challenge }) });
  },

  "S7.1: a new claim waits while two heartbeats of the key are held": (s) => {
    const challenge = s.claim(0, 0);
    s.start({ own: [0], now: timeOf(1), log: { term: NO_TERM } }, { signed: s.asks([0], 1) });
    s.heartbeats(s.beats([0, ...OTHERS], 1)).tick(1, 2 * T, { claims: [challenge] });
    return s.tick(2, 0, { signed: s.asks([0], 2, { challenge }) });
  },

  "S6.2: an incoming key listens for 2U, and its block does not echo its call": (s) => {
    const { head } = incoming(s);
    const block = s.child(head, 4);
    const signed = [{ header: block.bytes }, ...s.beats([4], 4, { head: block, challenge: FIRST })];
    return s
      .heartbeats(s.beats(OTHERS, 3, { head }))
      .tick(4, -1)
      .tick(4, 0, { signed });
  },
  "S7: a call is in no quorum": (s) => {
    const { head } = incoming(s);
    return s.heartbeats(s.beats([1, 2], 3, { head })).tick(4, 0, { head, voting: [] });
  },
  "S6.2: an incoming key seals nothing for 2U after a twin's call": (s) => {
    const { head, call } = incoming(s);
    s.heartbeats([...s.beats(OTHERS, 3, { head }), ...call(3, LESS)]).tick(4, 0, {
      signed: call(4),
    });
    const signed = [...call(5), { header: s.child(head, 5).bytes }];
    return s.tick(5, 3 * T - 1).tick(5, 3 * T, { signed });
  },
  "S6.2: a key that joins the set shows itself anew": (s) => {
    const { head } = incoming(s);
    s.finalize(head, 1, { set: 1 }).tick(4, 3 * T, { signed: s.asks([4], 4, { head, set: 1 }) });
    const passes = [1, 2].flatMap((round) => s.passes([4], round, head, 1));
    const signed = [{ header: s.fresh(head, 4).bytes }, ...passes];
    return s.tick(4, 5 * T - 1, { voting: [] }).tick(4, 5 * T, { voting: [4], signed });
  },
  "S7: a member does not echo a call": (s, genesis) => {
    const announce = s.author(2, 0, [0, 4]) === 0 ? [0, 4] : [4, 0];
    const head = s.child(genesis, 1, { announce });
    s.start({ own: [0], log: { floor: 1, lastSlot: 1 } });
    s.tick(1)
      .valid(head)
      .heartbeats(s.asks([4], 2, { head }));
    return s.tick(2, 0, authored(s.child(head, 2)));
  },

  "S7.1: with timings, a key beats once in each period of U": () => {
    const s = new Story(4, FAST);
    const head = s.child(s.genesis, 12);
    s.start({ own: [0], now: s.timeOf(5) }, { signed: s.asks([0], 5) })
      .tick(7)
      .tick(10, -1);
    s.tick(10, 0, { signed: s.asks([0], 10) })
      .tick(11)
      .tick(13);
    return s.give(head, "valid", { signed: s.asks([0], 13, { head }) }).tick(15);
  },
  "S7.2: with timings, NEAR is 12 slots": () => {
    const s = new Story(4, FAST);
    const head = s.fresh(s.genesis, 1);
    s.start({ own: [0], now: s.timeOf(16), log: { floor: 1 } }, { signed: s.asks([0], 16) });
    s.valid(head)
      .tick(20)
      .heartbeats([...s.beats([1], 8, { head }), ...s.beats([2], 32, { head })]);
    s.heartbeats(
      [7, 33].flatMap((slot) => s.beats([3], slot, { head })),
      { voting: [] },
    );
    return s.heartbeats(s.beats([3], 20, { head }), { voting: [0] });
  },
};
