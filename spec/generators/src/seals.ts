/** Scripts about the lease, and who backs a key (S4). */

import {
  authored,
  byKey,
  FIRST,
  lateLaunch,
  NO_TERM,
  PREVOTE,
  sealedIn,
  SECOND,
  T,
} from "./story.js";
import {
  timeOf,
  unknown,
  UNTRUSTED,
  type Block,
  type Log,
  type Stories,
  type Story,
} from "./story.js";

const OTHERS = [1, 2, 3];
const othersThan = (own: number) => byKey([0, 1, 2, 3]).filter((member) => member !== own);

/** The first author of slot 1 has been in round 2, which its node has yet to enter. */
function ahead(log: Log): Stories[string] {
  return (s, genesis, a) => {
    const own = s.author(1);
    s.start({ own: [own], log: { ...log, lastSlot: 0 } }).tick(1);
    return s.votes(s.both(othersThan(own), 1, genesis), { round: 2, ...authored(a) });
  };
}

/** The first author of slot 2 is silent, and asks in it. Returns the other members. */
function restarted(s: Story): number[] {
  const own = s.author(2);
  s.start(lateLaunch([own], timeOf(1), { ...sealedIn(1), floor: 1 }), { signed: s.asks([own], 1) });
  s.tick(2, 3 * T, { signed: s.asks([own], 2) });
  return othersThan(own);
}

/** F is in slot 1 when the first author of a later slot comes to it, alone. */
function cutOff(s: Story, a: Block, slot: number, seals: boolean): Story {
  const own = s.author(slot);
  s.start({ own: [own], log: { floor: 1, lastSlot: slot - 1 } });
  s.tick(1).valid(a);
  s.votes(s.precommits(othersThan(own), 1, a));
  const header = seals ? [{ header: s.child(a, slot).bytes }] : [];
  return s.tick(slot, 0, { signed: [...s.beats([own], slot, { head: a }), ...header] });
}

/** F is genesis when a voting member comes to slot 17 alone. Then it hears all others, and two again. */
function hearing(beat: { round?: number; set?: number; standing?: number }): Stories[string] {
  return (s, genesis) => {
    const own = s.author(17);
    const [x, y, z] = othersThan(own);
    s.start({ own: [own], log: { floor: 1, lastSlot: 16 } });
    s.tick(17, 0, { signed: s.beats([own], 17) }).heartbeats(s.beats([x, y, z], 17, beat));
    return s.heartbeats(s.beats([x, y], 17), { signed: [{ header: s.child(genesis, 17).bytes }] });
  };
}

/** The same for the one key of the next set, which is voting. */
function incoming(beat: { round?: number; set?: number }, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const head = s.child(genesis, 1, { announce: [4] });
    const block = s.child(head, 17);
    s.start({ own: [4], log: { lastSlot: 16 } })
      .tick(1)
      .valid(head);
    s.tick(16, 0, { signed: s.beats([4], 16, { head }) }).heartbeats(
      s.beats(OTHERS, 16, { head, ...beat }),
    );
    const signed = [{ header: block.bytes }, ...s.beats([4], 17, { head: block })];
    return s.tick(17, 0, seals ? { signed } : {});
  };
}

/** It is the author of slot 17, and all back it. Its head is the ghost or the last estimate. */
function handingOver(round: 1 | 2, isChange: boolean): Stories[string] {
  return (s, genesis) => {
    const own = s.author(17);
    const others = othersThan(own);
    const head = s.child(genesis, 1, isChange ? { announce: genesis.set } : {});
    s.start({ own: [own], log: { floor: round, lastSlot: 16 } }).tick(1);
    s.valid(head).votes(s.prevotes(others, 1, head));
    if (round === 2) {
      const [x, y, z] = others;
      s.votes([...s.precommits([x, y], 1, head), ...s.precommits([z], 1, genesis)], { round });
    }
    s.tick(17, 0, { signed: s.beats([own], 17, { head, round }) });
    const outcome = isChange ? {} : authored(s.child(head, 17));
    return s.heartbeats(s.beats(others, 17, { head, round }), outcome);
  };
}

/**
 * Member 0 is suspended with F in slot 1, so its timer stands still. It wakes with its wall clock in
 * that slot, and learns that round 5 has ended on a block that counts its standby's claim.
 */
function suspended(wallSlot: number, status: string): Stories[string] {
  return (s, _, a) => {
    const b = s.child(a, 40, { echo: [s.claim(0, 1, SECOND)] });
    const [head, slot] = status === "valid" ? [b, Math.max(wallSlot, 40)] : [a, 1];
    const signed = s.asks([0], slot, { head, round: 6, standing: UNTRUSTED });
    s.start({ own: [0], log: { floor: 1, term: NO_TERM } }).tick(1);
    s.valid(a).votes(s.precommits(OTHERS, 1, a), { finalized: a, voting: [0] });
    s.jump(wallSlot).give(b, status);
    return s.votes(s.both(OTHERS, 5, b), { round: 6, voting: [], signed });
  };
}

export const SEALS: Stories = {
  "S4: a key whose floor is past the node's position seals nothing": ahead({ floor: 2 }),
  "S4: nor one with a vote there": ahead({ votes: [[PREVOTE, 2, unknown("lost")]], floor: 1 }),

  "S4: a node that is not caught up seals only once the last estimate is valid": (s, genesis) => {
    const [own, others, head] = [s.author(2), restarted(s), s.fresh(genesis, 1)];
    s.give(head, "header").votes(s.both(others, 1, head), { round: 2, caught_up: false });
    s.roll(
      [1, 2, 3].find((slot) => s.maker(slot) !== own)!,
      [FIRST],
    );
    s.heartbeats(s.beats(others, 2, { head, round: 2 }), { voting: [own] }).tick(2, 5 * T);
    const signed = [{ header: s.fresh(head, 2).bytes }, ...s.passedPrevotes([own], 2, head)];
    return s.give(head, "valid", { finalized: head, signed });
  },
  "S4: a node that is caught up seals though it is behind": (s, genesis, a) => {
    const others = othersThan(s.author(2));
    s.start({ own: [s.author(2)], log: { floor: 2, lastSlot: 1 } }).tick(1);
    s.give(a, "header").votes(s.both(others, 1, a), { round: 2, caught_up: true });
    s.heartbeats(s.beats(others, 1, { round: 9 }));
    return s.tick(2, 5 * T, authored(s.child(genesis, 2)));
  },

  "S4: a key seals alone up to 6 slots past F": (s, _, a) => cutOff(s, a, 7, true),
  "S4: and then only with more than f members' heartbeats": (s, _, a) => {
    const [other] = othersThan(s.author(8));
    cutOff(s, a, 8, false).heartbeats(s.beats([other], 5, { head: a }));
    return s.heartbeats(s.beats([other], 6, { head: a }), authored(s.child(a, 8)));
  },

  "S4: those are enough much later too, while the node is not led": (s, _, a) => {
    const [other] = othersThan(s.author(17));
    cutOff(s, a, 17, false).heartbeats(s.beats([other], 14, { head: a }));
    return s.heartbeats(s.beats([other], 15, { head: a }), authored(s.child(a, 17)));
  },
  "S4: but not with one that is a round behind": (s, _, a) => {
    const own = s.author(8);
    const others = othersThan(own);
    s.start({ own: [own], log: { floor: 2, lastSlot: 7 } }).tick(1);
    s.valid(a).votes(s.both(others, 1, a), { finalized: a, round: 2 });
    s.tick(8, 0, { signed: s.beats([own], 8, { head: a, round: 2 }) });
    s.heartbeats(s.beats([others[0]], 8, { head: a }), { signed: [] });
    return s.heartbeats(s.beats([others[1]], 8, { head: a, round: 2 }), authored(s.child(a, 8)));
  },
  "S4: nor with a quorum that is a round behind, whatever its heads": (s, _, a) => {
    const own = s.author(8);
    const [x, y, z] = othersThan(own);
    s.start({ own: [own], log: { floor: 2, lastSlot: 7 } }).tick(1);
    s.valid(a).votes(s.both([x, y, z], 1, a), { finalized: a, round: 2 });
    s.tick(8, 0, { signed: s.beats([own], 8, { head: a, round: 2 }) });
    s.heartbeats(s.beats([x, y, z], 8, { head: a }), { signed: [] });
    return s.heartbeats(s.beats([y], 8, { head: a, round: 2 }), authored(s.child(a, 8)));
  },
  "S4: nor with one whose head is below F, or unknown": (s, _, a) => {
    const [x, z] = othersThan(s.author(8));
    cutOff(s, a, 8, false).heartbeats(s.beats([x], 8), { signed: [] });
    s.heartbeats(s.beats([x], 8, { head: s.child(a, 3) }), { signed: [] });
    return s.heartbeats(s.beats([z], 8, { head: a }), authored(s.child(a, 8)));
  },
  "S4: nor with a quorum of such heads": (s, _, a) =>
    cutOff(s, a, 8, false).heartbeats(s.beats(othersThan(s.author(8)), 8), { signed: [] }),
  "S4: nor with one whose head is below the ghost": (s, _, a) => {
    const own = s.author(8);
    const others = othersThan(own);
    const head = s.child(a, 2);
    s.start({ own: [own], log: { floor: 1, lastSlot: 7 } }).tick(2);
    s.valid(a, head)
      .finalize(a, 1)
      .votes(s.prevotes(others, 1, head));
    s.tick(8, 0, { signed: s.beats([own], 8, { head }) });
    s.heartbeats(s.beats([others[0]], 8, { head: a }), { signed: [] });
    return s.heartbeats(s.beats([others[0]], 8, { head }), authored(s.child(head, 8)));
  },
  "S4: and while F itself is a change block": (s, genesis) => {
    const head = s.child(genesis, 1, { announce: genesis.set });
    const own = s.author(8, 0, head.set);
    const [other] = othersThan(own);
    s.start({ own: [own], log: { floor: 1, lastSlot: 7 } });
    s.tick(1).valid(head);
    s.votes(s.precommits(othersThan(own), 1, head), { set: 1 });
    s.tick(8, 0, { signed: s.beats([own], 8, { head, set: 1 }) });
    const block = s.child(head, 8);
    const signed = [{ header: block.bytes }, ...s.prevotes([own], 1, block, 1)];
    return s.heartbeats(s.beats([other], 8, { head, set: 1 }), { signed });
  },

  "S4: a backer may name a roll, held or not": (s, _, a) => {
    const beats = s.beats(othersThan(s.author(8)).slice(0, 1), 8, { head: a, roll: [SECOND] });
    return cutOff(s, a, 8, false).heartbeats(beats, authored(s.child(a, 8)));
  },

  "S4: a silent key seals nothing, though all back its node": (s, genesis) => {
    const others = restarted(s);
    s.heartbeats(s.beats(others, 2)).tick(2, 5 * T, { voting: [] });
    const head = s.fresh(genesis, 1);
    return s.valid(head).heartbeats(s.beats(others, 2, { head }), authored(s.fresh(head, 2)));
  },

  "S7.1: a key beats from 4 slots past F, though F has just moved": (s, _, a, b, c) => {
    s.start({ own: [0], log: { floor: 1 } });
    s.tick(1).valid(a).finalize(a, 1);
    s.tick(3).valid(b).finalize(b, 2);
    s.tick(5).valid(c).finalize(c, 3);
    return s.tick(7, -1).tick(7, 0, { signed: s.beats([0], 7, { head: c }) });
  },

  "S4: members in a later round keep up no lease, even if t agree": hearing({ round: 2 }),
  "S4: nor do those in a later set": hearing({ set: 1 }),
  "S4: nor those that are untrusted": hearing({ standing: UNTRUSTED }),
  "S4: the members back a key that is no member": incoming({}, true),
  "S4: but not from a later round": incoming({ round: 9 }, false),
  "S4: nor from a later set": incoming({ set: 1 }, false),

  "S4: no backers are enough while the ghost is a change block": handingOver(1, true),
  "S4: or the last estimate is": handingOver(2, true),
  "S4: any other ghost stops no seal": handingOver(1, false),
  "S4: nor does any other estimate": handingOver(2, false),

  "S15: a suspended machine gives way to its standby, by the new F": suspended(41, "valid"),
  "S15: or by the estimate, as it jumps": suspended(41, "header"),
  "S15: also if its wall clock stood still": suspended(1, "valid"),
  "S15: and it then only jumps": suspended(1, "header"),
};
