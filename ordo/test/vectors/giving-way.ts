/** Scripts about a key that gives way to a standby which it cannot hear (S4.1). */

import { authored, FIRST, NO_TERM, sealedIn, SECOND, T, timeOf, UNTRUSTED } from "./story.js";
import type { Block, Log, Stories, Story } from "./story.js";

const OTHERS = [1, 2, 3];
const othersThan = (own: number) => [0, 1, 2, 3].filter((member) => member !== own);

/** Round 1 ends without member 0, 4T into that slot, on a block of that slot, which is returned. */
function missed(s: Story, slot: number): Block {
  const a = s.child(s.genesis, slot);
  const isOld = slot >= 3;
  s.start({ own: [0], log: { floor: 1 } });
  s.tick(slot, 4 * T, { signed: isOld ? s.beats([0], slot) : [] }).valid(a);
  s.votes(s.both(OTHERS, 1, a), { round: 2, signed: isOld ? s.passedPrevotes([0], 2, a) : [] });
  return a;
}

/** The others end a round on F, in which member 0 passes. */
function passOn(s: Story, round: number, target: Block, passesNext: boolean): Story {
  const next = passesNext ? s.passedPrevotes([0], round + 1, target) : [];
  const signed = [...s.passedPrecommits([0], round, target), ...next];
  return s.votes(s.both(OTHERS, round, target), { round: round + 1, signed });
}

/** F moves again, in round 2, so far into slot 7. */
function finalizingOn(millis: number, passes: boolean): Stories[string] {
  return (s) => {
    const head = missed(s, 3);
    const b = s.child(head, 7);
    s.tick(7, millis, { signed: s.beats([0], 7, { head, round: 2 }) }).valid(b);
    passOn(s, 2, b, true);
    return passOn(s, 3, b, passes);
  };
}

/** A member that cannot vote in round 1, and first authors in slot `due`, yields from 3T into slot 16. */
function yielding(s: Story, due: number) {
  const own = s.author(due);
  const others = othersThan(own);
  let [head, round, challenge] = [s.genesis, 1, undefined as Buffer | undefined];
  const beat = (slot: number) => s.beats([own], slot, { head, challenge });
  const reach = (slot: number) => {
    s.tick(slot, 3 * T, { signed: beat(slot) });
    challenge = undefined;
  };
  const finalize = (slot: number) => {
    head = s.child(head, slot, { rank: s.author(slot) === own ? 1 : 0 });
    const precommits = s.precommits(others, round, head);
    s.valid(head).votes(precommits, { finalized: head });
    round++;
  };
  s.start({ own: [own], log: { floor: 1, lastSlot: due - 1 } });
  reach(16);
  finalize(16);
  challenge = FIRST;
  return { others, beat, reach, finalize, block: () => s.child(head, due) };
}

/** F moves again without it in that slot. It may seal from 3T into slot `due`. */
function missingAgain(slot: number, due: number): Stories[string] {
  return (s) => {
    const { others, beat, reach, finalize, block } = yielding(s, due);
    reach(slot);
    finalize(slot);
    reach(due - 1);
    s.heartbeats(s.beats(others, due - 1)).tick(due, 3 * T - 1);
    return s.tick(due, 3 * T, { signed: [...beat(due), { header: block().bytes }] });
  };
}

/** F moves while a quorum is level with it: in slot 27, and in slot 37 to a block of `slot`. */
function finalizedIn(s: Story, slot: number, due: number) {
  const member = yielding(s, due);
  member.reach(27);
  s.heartbeats(s.beats(member.others, 27));
  member.finalize(27);
  member.reach(37);
  s.heartbeats(s.beats(member.others, 37));
  member.finalize(slot);
  return member;
}

/** It is the author of slot 17 on a change block, which is the ghost or the last estimate. */
function handingOver(round: 1 | 2): Stories[string] {
  return (s, genesis) => {
    const own = s.author(17);
    const others = othersThan(own);
    const head = s.child(genesis, 1, { announce: genesis.set });
    s.start({ own: [own], log: { floor: round, lastSlot: 16 } }).tick(1);
    s.valid(head).votes(s.prevotes(others, 1, head));
    if (round === 2) {
      const [x, y, z] = others;
      s.votes([...s.precommits([x, y], 1, head), ...s.precommits([z], 1, genesis)], { round });
    }
    s.tick(17, 0, { signed: s.beats([own], 17, { head, round }) });
    // So t agree on the time, and only the lease holds the key back.
    s.heartbeats([...s.beats([others[0]], 17), ...s.beats([others[2]], 17, { round: 9 })]);
    return s.heartbeats(s.beats([others[1]], 17), authored(s.child(head, 17)));
  };
}

/** The next slot of which this member is the first author. */
function nextOf(s: Story, own: number, after: number): number {
  let slot = after + 1;
  while (s.author(slot) !== own) slot++;
  return slot;
}

/** The first author of slot 1 restarts in it, is given that block, and hears a quorum in its next slot. */
function shownItsSeal(log: Log, yields: boolean): Stories[string] {
  return (s, _, head) => {
    const own = s.author(1);
    const slot = nextOf(s, own, 7);
    const opening = { own: [own], now: timeOf(1), log: { lastSlot: 0, ...log } };
    s.start(opening, { signed: s.asks([own], 1) }).valid(head);
    s.tick(slot, 3 * T, { signed: s.asks([own], slot, { head }) });
    s.heartbeats(s.beats(othersThan(own), slot));
    return s.tick(slot, 5 * T, yields ? {} : authored(s.fresh(head, slot)));
  };
}

/** The first author of that slot restarts in the one before, and hears a quorum in its own. */
function restartedFor(s: Story, own: number, slot: number, head: Block, seals: boolean, disk = {}) {
  const asks = (slot: number) => ({ signed: s.asks([own], slot, { head, challenge: SECOND }) });
  s.restart(timeOf(slot - 1), disk, asks(slot - 1));
  s.tick(slot, 3 * T, asks(slot)).heartbeats(s.beats(othersThan(own), slot));
  return s.tick(slot, 5 * T, seals ? authored(s.child(head, slot, { echo: [SECOND] })) : { head });
}

/** A key that has sealed those slots is passed over in slot 16, and restarts in the one before `due`. */
function restartedInWait(
  slots: number[],
  due: number,
  seals: boolean,
  isRestored = false,
): Stories[string] {
  return (s, genesis) => {
    const own = s.author(due);
    const log = { floor: 1, lastSlot: 0, slots };
    const head = s.child(genesis, 16, { rank: s.author(16) === own ? 1 : 0 });
    s.start({ own: [own], log }).tick(16, 3 * T, { signed: s.beats([own], 16) });
    s.valid(head).votes(s.precommits(othersThan(own), 1, head), { finalized: head });
    return restartedFor(s, own, due, head, seals, isRestored ? { log } : {});
  };
}

/** The first author of slot 8 starts so far into slot 2, and is admitted by a block of slot 1. */
function rejoined(millis: number, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const own = s.author(8);
    const others = othersThan(own);
    const head = s.claiming(genesis, 1, own, 0);
    const opening = { own: [own], now: timeOf(2, millis), log: { ...sealedIn(6), term: NO_TERM } };
    s.start(opening, { signed: s.asks([own], 2) }).votes(s.prevotes(others, 1, head));
    s.tick(2, 3 * T).valid(head);
    s.votes(s.precommits(others, 1, head), { round: 2, voting: [own] });
    s.tick(7, 3 * T, { signed: s.beats([own], 7, { head, round: 2, challenge: FIRST }) });
    s.tick(8, 3 * T, { signed: s.beats([own], 8, { head, round: 2 }) });
    const block = s.child(head, 8);
    const signed = [{ header: block.bytes }, ...s.prevotes([own], 2, block)];
    return s.heartbeats(s.beats([others[0]], 8), { signed: seals ? signed : [] });
  };
}

/** F moves in slot 2, in that way. Unless that set `lease_slot`, a move in slot 4 passes member 0 over. */
function leasedBy(way: string, isLeased: boolean): Stories[string] {
  return (s, genesis) => {
    const [head, next] = s.chain(genesis, 2, 2);
    const precommits = s.precommits(OTHERS, 1, head);
    const round = { leaving: 2, "having left": 2, jumping: 3, "having jumped": 3 }[way] ?? 1;
    const showing = s.beats([0], 2, { head, round, challenge: FIRST });
    s.start({ own: [0], log: { floor: round } });
    s.tick(2).valid(head);
    if (way === "few precommits") s.votes(precommits.slice(1));
    if (way === "precommits") s.votes(precommits);
    if (way === "having left") s.votes(s.both(OTHERS, 1, genesis));
    if (way === "having jumped") s.votes(s.both(OTHERS, 2, genesis), { round, signed: showing });
    s.justify(s.justification(1, head, precommits), { finalized: head });
    if (way === "leaving" || way === "jumping") {
      s.votes(s.both(OTHERS, round - 1, head), { round, signed: way === "jumping" ? showing : [] });
    }
    s.tick(4).valid(next).finalize(next, round, { finalized: next });
    const signed = isLeased ? [] : s.passedPrevotes([0], round + 1, next);
    return s.votes(s.both(OTHERS, round, next), { round: round + 1, signed });
  };
}

/** Member 0 is suspended with F in slot 1, and wakes in slot 41. Returns F and a block of slot 40. */
function suspended(s: Story): Block[] {
  const a = s.child(s.genesis, 1);
  const b = s.child(a, 40);
  s.start({ own: [0], log: { floor: 1 } }).tick(1);
  s.valid(a).votes(s.precommits(OTHERS, 1, a), { finalized: a });
  s.jump(41).valid(b);
  return [a, b];
}

/** Both its clocks stand still in slot 1, with F there. F then moves by so many blocks, from slot 40 on. */
function paused(length: number, passes: boolean): Stories[string] {
  return (s, _, a) => {
    const blocks = s.chain(a, 40, length);
    const top = blocks.at(-1)!;
    const next = s.child(top, 40 + length);
    s.start({ own: [0], log: { floor: 1 } }).tick(1);
    s.valid(a).votes(s.precommits(OTHERS, 1, a), { finalized: a });
    s.valid(...blocks, next).votes(s.precommits(OTHERS, 2, top), { finalized: top });
    const signed = passes ? s.passedPrevotes([0], 2, top) : [];
    return s.votes(s.prevotes(OTHERS, 1, a), { round: 2, signed });
  };
}

export const GIVING_WAY: Stories = {
  "S4.1: a key that is passed over passes in two rounds, and then votes": (s) => {
    const a = missed(s, 3);
    const b = s.child(a, 4);
    passOn(s, 2, a, true);
    passOn(s, 3, a, false).tick(4).valid(b);
    s.tick(4, 2 * T, { signed: s.prevotes([0], 4, b) });
    // That vote ends the time in which F's moves would have it pass on.
    return s.votes(s.both(OTHERS, 4, b), { round: 5, signed: s.precommits([0], 4, b) });
  },
  "S4.1: it is not passed over while F's slot is less than STALL old": (s) => {
    const next = s.child(missed(s, 2), 3);
    return s.tick(3).give(next, "valid", { signed: s.prevotes([0], 2, next) });
  },
  "S4.1: it passes on while F moves within STANDBY": finalizingOn(4 * T - 1, true),
  "S4.1: but no longer": finalizingOn(4 * T, false),
  "S4.1: after a change block it passes in the new set's first two rounds": (s, genesis) => {
    const head = s.child(genesis, 3, { announce: genesis.set });
    const passed = (kind: "passedPrevotes" | "passedPrecommits", round: number) =>
      s[kind]([0], round, head, 1);
    s.start({ own: [0], log: { floor: 1 } }).tick(3, 0, { signed: s.beats([0], 3) });
    s.valid(head).finalize(head, 9, { set: 1 });
    s.tick(4, 3 * T, { signed: s.beats([0], 4, { head, set: 1, challenge: FIRST }) });
    s.tick(4, 5 * T, { signed: passed("passedPrevotes", 1) });
    const signed = [...passed("passedPrecommits", 1), ...passed("passedPrevotes", 2)];
    s.votes(s.both(OTHERS, 1, head, 1), { round: 2, signed });
    return s.votes(s.both(OTHERS, 2, head, 1), { round: 3, signed: passed("passedPrecommits", 2) });
  },
  "S4.1: a mark of an earlier round does not shorten its passing": (s, genesis) => {
    const [a, b] = s.chain(genesis, 3, 2);
    const signed = s.beats([0], 4, { standing: UNTRUSTED });
    s.start({ own: [0], log: { floor: 3 } }).tick(4, 0, { signed });
    s.valid(a, b).finalize(a, 9).finalize(b, 1, { finalized: b });
    s.heartbeats(s.beats(OTHERS, 4));
    for (const round of [1, 2]) s.votes(s.both(OTHERS, round, b), { round: round + 1 });
    return s.votes(s.both(OTHERS, 3, b), { round: 4, signed: s.passedPrevotes([0], 4, b) });
  },
  "S4.1: a primary that passes proposes nothing": (s, genesis, head) => {
    const split = [...s.precommits([1, 2], 3, head), ...s.precommits([3], 3, genesis)];
    s.start({ own: [0], log: { floor: 1 } }).tick(3, 0, { signed: s.beats([0], 3) });
    s.valid(head).votes([...s.prevotes(OTHERS, 3, head), ...split], { round: 4 });
    s.tick(4, 3 * T, { signed: s.beats([0], 4, { head, round: 4, challenge: FIRST }) });
    return s.tick(4, 5 * T, { signed: s.passedPrevotes([0], 4, head) });
  },
  "S4.1: a suspended machine's key is passed over by the slot of the new F": (s) => {
    const [a, b] = suspended(s);
    s.votes(s.precommits(OTHERS, 2, b), { finalized: b });
    return s.votes(s.prevotes(OTHERS, 1, a), { round: 2, signed: s.passedPrevotes([0], 2, b) });
  },
  "S4.1: or by that of the ghost, as it jumps": (s) => {
    const [head, b] = suspended(s);
    const split = [...s.precommits([1, 2], 5, b), ...s.precommits([3], 5, head)];
    const signed = s.beats([0], 1, { head, round: 6, challenge: FIRST });
    s.votes([...s.prevotes(OTHERS, 5, b), ...split], { round: 6, signed });
    return s.tick(41, 2 * T, { signed: s.passedPrevotes([0], 6, b) });
  },
  "S4.1: if its wall clock stood still too, each block counts for a slot": paused(3, true),
  "S4.1: and for no more": paused(2, false),
  "S4.1: a silent key is not passed over": (s, genesis) => {
    const head = s.claiming(genesis, 3, 0, 0);
    const next = s.child(head, 4);
    s.start({ own: [0], now: timeOf(3), log: { term: NO_TERM } }, { signed: s.asks([0], 3) });
    s.votes(s.prevotes(OTHERS, 1, head))
      .tick(3, 2 * T)
      .valid(head);
    s.votes(s.precommits(OTHERS, 1, head), { round: 2, voting: [0] });
    s.tick(4, 3 * T, { signed: s.beats([0], 4, { head, round: 2, challenge: FIRST }) });
    return s.tick(4, 5 * T).give(next, "valid", { signed: s.prevotes([0], 2, next) });
  },

  "S4.1: a standby yields too, also once its slot floor is past": (s, genesis) => {
    const own = s.author(42);
    const others = othersThan(own);
    const first = s.fresh(genesis, 1);
    const second = s.child(first, 2);
    const a = s.claiming(second, 3, own, 2);
    const b = s.child(a, 39);
    const beat = (slot: number, head: Block) => s.beats([own], slot, { head, round: 4 });
    const asking = { head: a, round: 3, challenge: s.claim(own, 2), standing: UNTRUSTED };
    const signed = s.asks([own], 1, { standing: UNTRUSTED });
    s.start({ own: [own], now: timeOf(1), log: null }, { signed }).valid(first);
    s.votes(s.both(others, 1, first))
      .tick(3)
      .valid(second);
    s.votes(s.both(others, 2, second)).give(a, "valid", { signed: s.asks([own], 3, asking) });
    s.votes(s.both(others, 3, a)).tick(5, 0, { signed: s.passedPrevotes([own], 4, a) });
    s.tick(39, 3 * T, { signed: beat(39, a) }).valid(b);
    s.tick(41, 3 * T, { signed: beat(41, b) }).tick(42, 3 * T - 1);
    s.heartbeats(s.beats(others, 42));
    return s.tick(42, 3 * T, { signed: [...beat(42, b), { header: s.child(b, 42).bytes }] });
  },
  "S4.1: a key that yields begins again after a short absence": missingAgain(19, 39),
  "S4.1: but not if it was not passed over": missingAgain(18, 36),
  "S4.1: it ceases to yield once a block from after FAILBACK is final": (s) => {
    const { block } = finalizedIn(s, 37, 38);
    return s.tick(38, 0, authored(block()));
  },
  "S4.1: until then it seals nothing while the head moves": (s) => {
    finalizedIn(s, 36, 38);
    return s.tick(38, 0).tick(38, 5 * T);
  },
  "S4.1: nor while too few back it, though its lease lasts": (s) => {
    const { others, reach, block } = finalizedIn(s, 36, 41);
    reach(41);
    return s.heartbeats(s.beats([others[0]], 41), authored(block()));
  },

  "S4.1: a key yields if a block has a seal that its log lacks": shownItsSeal({}, true),
  "S4.1: but not if the log has that slot": shownItsSeal({ slots: [1] }, false),
  "S4.1: nor if it is at the slot floor": shownItsSeal({ lastSlot: 1, slots: [99] }, false),
  "S4.1: it does if the node loads the block from its disk": (s, _, a) => {
    const own = s.author(1);
    const slot = nextOf(s, own, 7);
    const asks = (slot: number) => s.asks([own], slot, { head: a, challenge: SECOND });
    s.start({ own: [own], log: { floor: 1, lastSlot: 0 } }).tick(1, 0, authored(a));
    s.restart(timeOf(1), { log: { lastSlot: 0 } }, { signed: asks(1) });
    s.tick(slot, 3 * T, { signed: asks(slot) }).heartbeats(s.beats(othersThan(own), slot));
    return s.tick(slot, 5 * T, { head: a });
  },

  "S4.1: a restart does not end the wait of a key that has sealed nothing": restartedInWait(
    [],
    23,
    false,
  ),
  "S4.1: nor of one that has": restartedInWait([2, 5], 23, false),
  "S4.1: but it would with the log as it was before": restartedInWait([2, 5], 23, true, true),
  "S4.1: the slot floor rises to a slot that is LEASE above B": restartedInWait([32], 34, false),
  "S4.1: but to none that is later": restartedInWait([33], 34, true),
  "S4.1: nor does it end a wait for a seal that the log lacks": (s, _, a) => {
    const own = s.author(1);
    const slot = nextOf(s, own, 7);
    const opening = { own: [own], now: timeOf(1), log: { lastSlot: 0 } };
    s.start(opening, { signed: s.asks([own], 1) }).valid(a);
    return restartedFor(s, own, slot, s.genesis, false, { chain: "empty" });
  },
  "S4.1: a start with a slot floor and no slot yields for FAILBACK, and a seal ends that": (
    s,
    genesis,
  ) => {
    const own = s.author(21);
    const head = s.fresh(genesis, 21);
    const opening = { own: [own], now: timeOf(1, 1), log: { lastSlot: 1 } };
    s.start(opening, { signed: s.asks([own], 1) });
    s.tick(20, 3 * T, { signed: s.asks([own], 20) }).heartbeats(s.beats(othersThan(own), 20));
    s.tick(21).tick(21, 1, { signed: [...authored(head).signed, ...s.asks([own], 21, { head })] });
    return restartedFor(s, own, nextOf(s, own, 27), head, true);
  },

  "S4: a key that has rejoined seals a slot that began RESTORED after the start": rejoined(0, true),
  "S4: but none that began sooner": rejoined(1, false),

  "S17: a silent key needs t backers, even if t agree": (s, genesis) => {
    const own = s.author(17);
    const [x, y] = othersThan(own);
    const head = s.fresh(genesis, 17);
    s.start({ own: [own], now: timeOf(16), log: sealedIn(16) }, { signed: s.asks([own], 16) });
    s.heartbeats(s.beats([x, y], 14));
    s.heartbeats(s.beats(othersThan(own), 16, { standing: UNTRUSTED })).tick(17);
    const signed = [{ header: head.bytes }, ...s.asks([own], 17, { head })];
    return s.heartbeats(s.beats([x], 17)).heartbeats(s.beats([y], 17), { signed });
  },
  "S4: a justification alone keeps up no lease": leasedBy("justification", false),
  "S4: nor with fewer than t precommits": leasedBy("few precommits", false),
  "S4: t precommits of its round do": leasedBy("precommits", true),
  "S4: so does leaving that round afterwards": leasedBy("leaving", true),
  "S4: or a jump": leasedBy("jumping", true),
  "S4: or having left it before": leasedBy("having left", true),
  "S4: also if its precommits are no longer held": leasedBy("having jumped", true),
  "S4: a node that catches up by a justification has a lease": (s, genesis) => {
    const head = s.claiming(genesis, 15, 0, 0, { announce: genesis.set });
    const next = s.child(head, 16, { rank: s.rankWithout([0], 16) });
    const last = s.child(next, 17);
    s.start({ own: [0], now: timeOf(15), log: { term: NO_TERM } }, { signed: s.asks([0], 15) });
    s.votes(s.prevotes(OTHERS, 1, head)).tick(15, 2 * T);
    s.valid(head).finalize(head, 1, { set: 1, voting: [0] });
    s.tick(16, 3 * T, { signed: s.beats([0], 16, { head, set: 1, challenge: FIRST }) });
    s.valid(next).justify(s.justification(1, next, s.precommits(OTHERS, 1, next, 1)));
    s.votes(s.both(OTHERS, 1, next, 1), { round: 2 }).tick(17);
    return s.give(last, "valid", { signed: s.prevotes([0], 2, last, 1) });
  },
  "S4.1: justifications alone pass a key over, though F is recent": (s, _, a, b, c) => {
    s.start({ own: [0], log: { floor: 1 } });
    s.tick(2).valid(a, b).finalize(b, 1).tick(3).valid(c).finalize(c, 2);
    return s.votes(s.both(OTHERS, 1, b), { round: 2, signed: s.passedPrevotes([0], 2, c) });
  },

  "S4: fewer than t are too few while the ghost is a change block": handingOver(1),
  "S4: or the last estimate is": handingOver(2),
};
