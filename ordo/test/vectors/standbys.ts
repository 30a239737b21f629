/** Scripts about a node whose key may have been taken over, or which has lost ground (S4, S6, S7). */

import { authored, authorOnly, byKey, FIRST, PREVOTE, SECOND, SLOT, T, timeOf } from "./story.js";
import {
  lateLaunch,
  sealedIn,
  unknown,
  type Block,
  type Log,
  type Stories,
  type Story,
} from "./story.js";

type Beats = ReturnType<Story["beats"]>;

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
  s.start(lateLaunch([own], timeOf(1), sealedIn(1)), { signed: s.asks([own], 1) });
  s.tick(2, 3 * T, { signed: s.asks([own], 2) });
  return othersThan(own);
}

/** Two of them agree on the time, at those positions, and the third is level with it. Its 2T then end. */
function amid(first: object[], second: object[], seals: boolean): Stories[string] {
  return (s, genesis) => {
    const [x, y, z] = restarted(s);
    s.heartbeats(s.beats([z], 2));
    s.heartbeats(first.flatMap((beat) => s.beats([x], 2, beat)));
    s.heartbeats(second.flatMap((beat) => s.beats([y], 2, beat)));
    return s.tick(2, 5 * T, seals ? authored(s.fresh(genesis, 2)) : { head: genesis });
  };
}

/**
 * The one key of the next set restarts with that many blocks. `LEASE` later the members have skipped,
 * but for those that are in the next set already.
 */
function waiting(length: number, inNextSet: number[], seals: boolean): Stories[string] {
  return (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [4] });
    const blocks = [change, ...s.chain(change, 2, length - 1)];
    const [head, slot] = [blocks.at(-1)!, length + 16];
    const skipped = genesis.set.filter((member) => !inNextSet.includes(member));
    s.start({ own: [4], now: timeOf(length), log: sealedIn(length) });
    s.tick(slot - 1).valid(...blocks);
    s.heartbeats([
      ...s.beats(skipped, slot, { round: 9 }),
      ...s.beats(inNextSet, slot, { set: 1 }),
    ]);
    s.tick(slot - 1, T, { signed: s.asks([4], slot - 1, { head }) }).tick(slot, -1, { head });
    const next = s.child(head, slot);
    const signed = [...s.asks([4], slot, { head }), ...(seals ? authored(next).signed : [])];
    return s.tick(slot, 0, { head: seals ? next : head, signed });
  };
}

/** The one key of the next set is silent. As slot 2 starts it gets the change block, and calls. */
function incoming(s: Story, change: Block, members = OTHERS, earlier: Beats = []): Story {
  s.start(lateLaunch([4], timeOf(0), sealedIn(1))).tick(2);
  s.heartbeats([...s.beats(members, 2), ...earlier]).valid(change);
  return s.tick(2, T - 1).tick(2, T, { signed: s.asks([4], 2, { head: change }) });
}

const seating = (s: Story) => s.fresh(s.genesis, 1, { announce: [4] });
const twinsCall = (s: Story, head: Block) => s.asks([4], 2, { head, challenge: SECOND });

/** It is seated by a block that is not fresh, while it holds those calls, and beats 2T into slot 2. */
function seated(s: Story, calls: Beats) {
  const head = s.child(s.genesis, 1, { announce: [4] });
  const asks = (slot: number, challenge = FIRST) => s.asks([4], slot, { head, set: 1, challenge });
  incoming(s, head).heartbeats(calls).finalize(head, 1, { set: 1, caught_up: false });
  s.tick(2, 2 * T, { signed: asks(2) });
  return { asks, seal: (slot: number) => authored(s.fresh(head, slot)) };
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

/** Member 0 has shown itself in slot 0 and voted in slot 1. It jumps to round 4, and shows itself. */
function jumped(s: Story): Block {
  const head = s.fresh(s.genesis, 1);
  s.start({ own: [0] }).slotZero();
  s.tick(1).give(head, "valid", { signed: s.prevotes([0], 1, head) });
  const signed = s.beats([0], 1, { head, round: 4, challenge: FIRST });
  s.votes(s.both(OTHERS, 3, s.genesis), { round: 4, voting: [0], signed });
  return head;
}

/** A launch so long before slot 0 finalizes, at that time, a change block that keeps member 0. */
function changedAt(soonerMillis: number, millis: number, listens: boolean): Stories[string] {
  return (s, genesis) => {
    const change = s.fresh(genesis, 1, { announce: [0, 1, 2, 4] });
    const next = s.child(change, 2);
    const slot = Math.floor(millis / SLOT);
    s.start({ own: [0], now: timeOf(0, -soonerMillis), launch: true, log: { floor: 1 } });
    const renewal = soonerMillis > SLOT ? s.beats([0], slot, { head: next }) : [];
    s.valid(change, next).tick(0, millis, { signed: renewal });
    const prevote = s.prevotes([0], 1, next, 1);
    const showing = s.beats([0], slot, { head: next, set: 1, challenge: FIRST });
    s.finalize(change, 1, { set: 1, signed: listens ? showing : prevote });
    s.tick(0, millis + 2 * T - 1);
    const pass = s.passedPrevotes([0], 1, change, 1); // It was passed over, too (S4.1).
    return s.tick(0, millis + 2 * T, { signed: listens ? pass : [] });
  };
}

/** Member 0 has stood at genesis until a slot. A justification alone then finalizes a block. */
function justifiedIn(slot: number, blockSlot: number, listens: boolean): Stories[string] {
  return (s, genesis) => {
    const head = s.fresh(genesis, blockSlot);
    s.start({ own: [0], log: { floor: 1 } }).tick(slot, 0, { signed: s.beats([0], slot) });
    s.valid(head).finalize(head, 1, { finalized: head });
    const showing = s.beats([0], slot + 1, { head, challenge: FIRST });
    const renewal = slot + 1 >= blockSlot + 4 ? s.beats([0], slot + 1, { head }) : [];
    return s.tick(slot + 1, 3 * T, { signed: listens ? showing : renewal });
  };
}

/**
 * Launched member 0 enters round 2 so far into slot 1, and holds these heartbeats. As slot 4 starts,
 * the round ends on F, which is of that slot and is not fresh. Returns F.
 */
function ended(s: Story, { millis = 0, slot = 1, beats = [] as number[][] }, listens: boolean) {
  const head = s.child(s.genesis, slot);
  s.start({ own: [0], log: { floor: 2 } });
  s.tick(1, millis).votes(s.both(OTHERS, 1, s.genesis), { round: 2 });
  s.tick(2).valid(head).finalize(head, 1).tick(4);
  s.heartbeats(beats.flatMap(([member, slot, round]) => s.beats([member], slot, { round })));
  const signed = listens ? s.beats([0], 4, { head, round: 3, challenge: FIRST }) : [];
  s.votes(s.both(OTHERS, 2, head), { round: 3, signed });
  return head;
}

function ending(how: Parameters<typeof ended>[1], listens: boolean): Stories[string] {
  return (s) => {
    const next = s.child(ended(s, how, listens), 4);
    const prevote = s.prevotes([0], 3, next);
    s.give(next, "valid", { signed: listens ? [] : prevote }).tick(4, 2 * T - 1);
    return s.tick(4, 2 * T, { signed: listens ? prevote : [] });
  };
}

/** Two heartbeats that count, and a third member's for that slot and round. */
const withThird = (slot: number, round: number) => ({
  beats: [
    [1, 4, 2],
    [2, 4, 1],
    [3, slot, round],
  ],
});

export const STANDBYS: Stories = {
  "S4: a key whose floor is past the node's position seals nothing": ahead({ floor: 2 }),
  "S4: nor one with a vote there": ahead({ votes: [[PREVOTE, 2, unknown("lost")]], floor: 1 }),

  "S4: a node that is not caught up seals only once the last estimate is valid": (s, _, a) => {
    const others = restarted(s);
    s.give(a, "header").votes(s.both(others, 1, a), { round: 2, caught_up: false });
    s.heartbeats(s.beats(others, 2, { round: 2 })).tick(2, 5 * T);
    return s.give(a, "valid", { finalized: a, ...authored(s.fresh(a, 2)) });
  },
  "S4: and not while more than f members are past it": amid([{ round: 2 }], [{ round: 9 }], false),
  "S4: nor while they are in a later set": amid([{ set: 1 }], [{ set: 1 }], false),
  "S4: but f members do not stop it": amid([{ round: 2 }], [{}], true),
  "S4: nor does one with a heartbeat that is not past it": amid(
    [{ round: 2 }],
    [{ round: 2 }, {}],
    true,
  ),
  "S4: nor do any after LEASE, while its head is a change block": waiting(1, [], true),
  "S4: or is above one": waiting(2, [1], true),
  "S4: unless more than f of them are in a later set": waiting(2, [1, 2], false),
  "S4: a node that is caught up seals though it is behind": (s, genesis, a) => {
    const others = othersThan(s.author(2));
    s.start({ own: [s.author(2)], log: { floor: 2, lastSlot: 1 } }).tick(1);
    s.give(a, "header").votes(s.both(others, 1, a), { round: 2, caught_up: true });
    s.heartbeats(s.beats(others, 1, { round: 9 }));
    return s.tick(2, 5 * T, authored(s.child(genesis, 2)));
  },

  "S17: a key seals alone up to 6 slots past F": (s, _, a) => cutOff(s, a, 7, true),
  "S17: and then only with more than f members' heartbeats": (s, _, a) => {
    const [other] = othersThan(s.author(8));
    cutOff(s, a, 8, false).heartbeats(s.beats([other], 5));
    return s.heartbeats(s.beats([other], 6), authored(s.child(a, 8)));
  },

  "S4: those are enough past LEASE too, while the node is not led": (s, _, a) => {
    const [other] = othersThan(s.author(17));
    cutOff(s, a, 17, false).heartbeats(s.beats([other], 14));
    return s.heartbeats(s.beats([other], 15), authored(s.child(a, 17)));
  },
  "S17: and while F itself is a change block": (s, genesis) => {
    const head = s.child(genesis, 1, { announce: genesis.set });
    const own = s.author(8, 0, head.set);
    const [other] = othersThan(own);
    s.start({ own: [own], log: { floor: 1, lastSlot: 7 } });
    s.tick(1).valid(head);
    s.votes(s.precommits(othersThan(own), 1, head), { set: 1 });
    s.tick(8, 0, { signed: s.beats([own], 8, { head, set: 1 }) });
    const block = s.child(head, 8);
    const signed = [{ header: block.bytes }, ...s.prevotes([own], 1, block, 1)];
    return s.heartbeats(s.beats([other], 8, { set: 1 }), { signed });
  },

  "S4: a silent key that has listened seals only once t members agree": (s, genesis) => {
    const [own, head] = [s.author(2), s.fresh(genesis, 1)];
    s.start(lateLaunch([own], timeOf(0), sealedIn(1)), { signed: s.asks([own], 0) });
    s.valid(head).tick(1, 0, { signed: s.asks([own], 1, { head }) });
    const block = s.fresh(head, 2);
    const signed = [{ header: block.bytes }, ...s.asks([own], 2, { head: block })];
    return s.tick(2).heartbeats(s.beats(othersThan(own), 2), { signed });
  },

  "S4: the 2T begin again once t members have ceased to agree": (s, genesis) => {
    const own = s.author(4);
    const [x, y] = othersThan(own);
    const asks = (slot: number) => ({ signed: s.asks([own], slot) });
    s.start(lateLaunch([own], timeOf(3), sealedIn(3)), asks(3));
    s.heartbeats([...s.beats([x], 1), ...s.beats([y], 3)]).tick(4, 3 * T, asks(4));
    s.heartbeats(s.beats([x], 4)).tick(4, 5 * T - 1);
    return s.tick(4, 5 * T, authored(s.fresh(genesis, 4)));
  },

  "S4: a key that held a twin's call as it joined waits for a slot and 2T": (s, genesis) => {
    const { asks, seal } = seated(s, twinsCall(s, genesis));
    s.tick(2, 5 * T).tick(3, 3 * T - 1);
    return s.tick(3, 3 * T, { signed: [...asks(3), ...seal(3).signed] });
  },
  "S4: one that held none does not": (s) => {
    const { seal } = seated(s, []);
    return s.tick(2, 4 * T, seal(2));
  },
  "S4: and one that last held a twin's heartbeat after it joined waits for 2T": (s, genesis) => {
    const { asks, seal } = seated(s, twinsCall(s, genesis));
    s.heartbeats(asks(2, SECOND)).tick(3, 0, { signed: asks(3) });
    return s.tick(3, 2 * T - 1).tick(3, 2 * T, seal(3));
  },

  "S7.1: a key beats from 4 slots past F, though F has just moved": (s, _, a, b, c) => {
    s.start({ own: [0], log: { floor: 1 } });
    s.tick(1).valid(a).finalize(a, 1);
    s.tick(3).valid(b).finalize(b, 2);
    s.tick(5).valid(c).finalize(c, 3);
    return s.tick(7, -1).tick(7, 0, { signed: s.beats([0], 7, { head: c }) });
  },

  "S6.3: twins that are launched together hear each other in slot 0": (s) => {
    s.start(authorOnly(s.author(1))).slotZero();
    const twin = s.beats([s.author(1)], 0, { challenge: SECOND });
    return s.heartbeats(twin, { voting: [], contested: [s.author(1)] }).tick(1, 5 * T);
  },

  "S6.3: a heartbeat of slot 0 contests no key that was not launched before it": (s) => {
    s.start({ own: [0], now: timeOf(0), launch: true }, { signed: s.asks([0], 0) });
    return s.heartbeats(s.beats([0], 0, { challenge: SECOND }), { contested: [] });
  },

  "S6.2: after a jump a key listens again before it votes": (s) => {
    const head = jumped(s);
    return s.tick(1, 2 * T - 1).tick(1, 2 * T, { signed: s.prevotes([0], 4, head) });
  },

  "S6.2: and gives way to a standby, though it had voted": (s) => {
    const twin = s.beats([0], 1, { head: jumped(s), challenge: SECOND });
    return s.heartbeats(twin, { voting: [], contested: [0] }).tick(1, 5 * T);
  },

  "S6.2: but not to a heartbeat that is no later than its own last": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    const twin = (slot: number) => s.beats([0], slot, { head, challenge: SECOND });
    s.start({ own: [0] }).tick(1);
    s.give(head, "valid", { signed: s.prevotes([0], 1, head) });
    s.heartbeats(twin(1), { signed: s.beats([0], 1, { head, challenge: FIRST }) });
    s.votes(s.both(OTHERS, 3, genesis), { round: 4, voting: [0], contested: [] });
    return s.heartbeats(twin(2), { voting: [], contested: [0] });
  },

  "S6.2: a round that ends late has a key listen again, and a launched one needs no fresh head":
    ending({}, true),
  "S6.2: it is not late if it began less than STALL ago": ending({ millis: 1 }, false),
  "S6.2: nor if its ghost is of a later slot": ending({ slot: 2 }, false),
  "S6.2: nor while t members' heartbeats agree": ending(withThird(2, 2), false),
  "S6.2: but one of a later round does not count": ending(withThird(4, 3), true),
  "S6.3: any foreign heartbeat contests a launched key that listens again": (s) => {
    ended(s, {}, true);
    return s.heartbeats(s.beats([0], 4, { challenge: SECOND }), { voting: [], contested: [0] });
  },

  "S6.2: a justification that renews a lease has a key listen again": justifiedIn(16, 1, true),
  "S6.2: but not if the lease had a slot left": justifiedIn(15, 14, false),
  "S6.2: nor if the new F is too old to renew it": justifiedIn(17, 1, false),

  "S6.2: a change of set after a stall has a key listen again": changedAt(1, 3 * SLOT, true),
  "S6.2: unless it has voted for that change block": (s, genesis) => {
    const change = s.fresh(genesis, 1, { announce: [0, 1, 2, 4] });
    const next = s.child(change, 2);
    s.start({ own: [0] }).tick(2);
    s.give(change, "valid", { signed: s.prevotes([0], 1, change) }).valid(next);
    return s.tick(3).finalize(change, 1, { set: 1, signed: s.prevotes([0], 1, next, 1) });
  },
  "S6.2: though it does if that round has ended late": (s, genesis) => {
    const change = s.fresh(genesis, 1, { announce: [0, 1, 2, 4] });
    const head = s.child(change, 2);
    s.start({ own: [0] }).tick(2);
    s.give(change, "valid", { signed: s.prevotes([0], 1, change) }).valid(head);
    s.tick(4, 0, { signed: s.beats([0], 4, { head }) }).finalize(change, 1, { set: 1 });
    s.tick(5, 3 * T, { signed: s.beats([0], 5, { head, set: 1, challenge: FIRST }) });
    s.tick(5, 5 * T, { signed: s.prevotes([0], 1, head, 1) });
    // The new set's first round began with that change, and not with the process.
    s.votes(s.prevotes([1, 2], 1, head, 1), { signed: s.precommits([0], 1, head, 1) });
    s.votes(s.precommits([1, 2], 1, head, 1), { round: 2 });
    return s.tick(6, 3 * T, { signed: s.beats([0], 6, { head, set: 1, round: 2 }) });
  },
  "S6.2: but the wait for slot 0 is no stall": changedAt(9 * SLOT, 3 * SLOT - 1, false),

  "S6.4: an incoming key calls after T, and seals 2T later, without echoing its call": (s) => {
    const change = seating(s);
    incoming(s, change).tick(2, 3 * T - 1);
    return s.tick(2, 3 * T, authored(s.child(change, 2)));
  },
  "S6.4: a call is in no quorum": (s) => incoming(s, seating(s), [1, 2]).tick(2, 5 * T),
  "S6.4: it seals nothing until 2T after it last held a twin's call": (s, genesis) => {
    const change = seating(s);
    incoming(s, change).heartbeats(twinsCall(s, genesis), { contested: [] });
    s.tick(2, 5 * T).tick(3, 0, { signed: s.asks([4], 3, { head: change }) });
    return s.tick(3, 2 * T - 1).tick(3, 2 * T, authored(s.child(change, 3)));
  },
  "S6.4: a call that came before the key was incoming is ignored": (s) => {
    const change = seating(s);
    incoming(s, change, OTHERS, twinsCall(s, change));
    return s.tick(2, 3 * T, { contested: [], ...authored(s.child(change, 2)) });
  },
  "S6.4: a twin's call that names a fresh head contests the key, even after a seal": (s) => {
    const change = seating(s);
    incoming(s, change).tick(2, 3 * T, authored(s.child(change, 2)));
    return s.heartbeats(twinsCall(s, change), { contested: [4] }).tick(3, 3 * T);
  },
  "S6.4: a change of set drops the calls, and the new member then shows itself": (s, genesis) => {
    const head = seating(s);
    incoming(s, head, []).heartbeats(twinsCall(s, genesis));
    s.finalize(head, 1, { set: 1 }).tick(2, 2 * T - 1);
    s.tick(2, 2 * T, { voting: [4], signed: s.asks([4], 2, { head, set: 1 }) });
    const passes = [1, 2].flatMap((round) => s.passes([4], round, head, 1));
    const signed = [{ header: s.fresh(head, 2).bytes }, ...passes];
    return s.tick(2, 4 * T - 1).tick(2, 4 * T, { signed });
  },
  "S6.4: a key that is caught up calls once finality is two slots old": (s, genesis) => {
    const head = s.child(genesis, 1, { announce: [4] });
    s.start({ own: [4] }).tick(1);
    s.valid(head).tick(1, 4 * T);
    s.tick(2).tick(2, T - 1);
    s.tick(2, T, { signed: s.beats([4], 2, { head, challenge: FIRST }) }).tick(3, -1);
    return s.tick(3, 0, { signed: s.beats([4], 3, { head, challenge: FIRST }) });
  },
  "S6.4: a member does not echo a call": (s, genesis) => {
    const announce = s.author(2, 0, [0, 4]) === 0 ? [0, 4] : [4, 0];
    const change = s.child(genesis, 1, { announce });
    s.start({ own: [0], log: { floor: 1, lastSlot: 1 } }).slotZero();
    s.tick(1).valid(change).heartbeats(twinsCall(s, change));
    return s.tick(2, 0, authored(s.child(change, 2)));
  },
};
