/** Scripts about making, holding and naming rolls, and resuming by them (S7.3, S8). */

import { byKey, FIRST, foldOf, SECOND, Story, T, timeOf, UNTRUSTED } from "./story.js";
import type { Stories } from "./story.js";
import { FAST, filled, range } from "./vector.js";

/** Member 3 is the maker of periods 7 and 8, member 2 of period 9, and member 0 of none of them. */
const MAKER = 3;
const OTHERS = [1, 2, 3];
const [X, Y, Z] = [1, 2, 3].map((byte) => filled(16, byte));

/** The member starts in slot 7, and is silent. It can neither vote nor seal. */
function started(s: Story, own: number): Story {
  return s.start({ own: [own], now: timeOf(7), log: { floor: 1 } }, { signed: s.asks([own], 7) });
}

/** It makes no roll, so its heartbeat of slot 8 waits for a block. */
function makesNone(s: Story, own: number, beat: object = {}): Story {
  return s.tick(8, 3 * T - 1).tick(8, 3 * T, { signed: s.asks([own], 8, beat) });
}

/** Member 0 is given these rolls in slot 8, and its heartbeat there names that one. */
function naming(give: (s: Story) => Story, roll?: Buffer[]): Stories[string] {
  return (s) => give(started(s, 0).tick(8)).tick(8, 3 * T, { signed: s.asks([0], 8, { roll }) });
}

/** Lists of one value each, from the greatest fold to the least. */
const FALLING = range(4)
  .map((index) => [filled(16, 10 + index)])
  .sort((a, b) => foldOf(b).compare(foldOf(a)));

/** The others name a roll of slot 7 with that list. */
function vouching(list: (s: Story) => Buffer[], beat: object, resumes: boolean): Stories[string] {
  return (s) => {
    const roll = list(s);
    started(s, 0)
      .tick(7, 2 * T)
      .roll(7, roll, { voting: [] });
    s.heartbeats(s.beats([1], 7, { roll }), { voting: [] });
    return s.heartbeats(s.beats([2], 7, { roll, ...beat }), { voting: resumes ? [0] : [] });
  };
}

/** Of seven members, the node has so many, and one of them makes the roll that all others name. */
function ownRoll(count: number, allResume: boolean): Stories[string] {
  return () => {
    const s = new Story(7);
    const maker = s.maker(8);
    const rest = s.genesis.set.filter((member) => member !== maker);
    const [own, others] = [byKey([maker, ...rest.slice(0, count - 1)]), rest.slice(count - 1)];
    const roll = [FIRST];
    s.start({ own, now: timeOf(7), log: { floor: 1 } }, { signed: s.asks(own, 7) });
    s.heartbeats(s.beats(others, 7)).tick(7, 2 * T);
    const later = own.filter((it) => it !== maker);
    s.tick(8, 0, { signed: s.asks([maker], 8, { roll }) });
    s.tick(8, 3 * T, { signed: s.asks(later, 8, { roll }) });
    return s.heartbeats(s.beats(others, 8, { roll }), { voting: allResume ? own : [maker] });
  };
}

/** Member 0 holds a roll, and beats in that slot with a head of that one. */
function besideBlocks(slot: number, headSlot: number, names: boolean): Stories[string] {
  return (s, genesis) => {
    const head = s.child(genesis, headSlot);
    const signed = s.asks([0], slot, { head, roll: names ? [X] : undefined });
    started(s, 0).roll(7, [X]);
    if (headSlot < slot) return s.valid(head).tick(slot, 3 * T, { signed });
    return s.tick(slot).give(head, "valid", { signed });
  };
}

export const ROLLS: Stories = {
  "S7.3: the maker lists the silent keys' values as its period starts": (s) => {
    started(s, MAKER).heartbeats([
      ...s.asks([0], 7, { challenge: X }),
      ...s.asks([0], 7, { challenge: Buffer.alloc(16) }),
      ...s.beats([1], 7, { challenge: Y }),
      ...s.asks([2], 7, { challenge: Z, standing: UNTRUSTED }),
    ]);
    return s.tick(8, -1).tick(8, 0, { signed: s.asks([MAKER], 8, { roll: [FIRST, X] }) });
  },
  "S7.3: and those of calls": (s, genesis) => {
    const head = s.child(genesis, 1, { announce: [4] });
    started(s, MAKER).valid(head);
    s.heartbeats([...s.beats([0, 1], 7), ...s.asks([4], 7, { challenge: X })]);
    return s.tick(8, 0, { signed: s.asks([MAKER], 8, { head, roll: [FIRST, X] }) });
  },
  "S7.3: but only if it hears t members": (s) =>
    makesNone(started(s, MAKER).heartbeats(s.asks([0], 7)), MAKER),
  "S7.3: and the head leaves out a silent member's value": (s, genesis) => {
    const head = s.child(genesis, 1, { echo: [FIRST, X], announce: [4] });
    started(s, MAKER).valid(head);
    s.heartbeats([...s.asks([0, 1], 7, { challenge: X }), ...s.asks([4], 7, { challenge: Y })]);
    return makesNone(s, MAKER, { head });
  },
  "S7.3: one such value is enough, and the roll lists the others too": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    started(s, MAKER)
      .valid(head)
      .heartbeats(s.asks([0, 1], 7, { challenge: X }));
    return s.tick(8, 0, { signed: s.asks([MAKER], 8, { head, roll: [FIRST, X] }) });
  },
  "S7.3: no other member makes one": (s) =>
    makesNone(started(s, 0).heartbeats(s.asks(OTHERS, 7, { challenge: X })), 0),
  "S7.3: with timings, a period has one maker for all its slots": () => {
    const s = new Story(4, FAST);
    const own = s.maker(2);
    const others = s.genesis.set.filter((member) => member !== own);
    s.start({ own: [own], now: s.timeOf(5) }, { signed: s.asks([own], 5) });
    s.heartbeats(s.beats(others, 5)).tick(8, -1);
    return s.tick(9, 0, { signed: s.asks([own], 9, { roll: [FIRST] }) });
  },

  "S7.3: a heartbeat names a held roll": naming((s) => s.roll(8, [X, Y]), [X, Y]),
  "S7.3: of the latest period": naming(
    (s) => s.roll(8, FALLING[0]).roll(7, FALLING[1]),
    FALLING[0],
  ),
  "S7.3: but not of a later one than this": naming((s) => s.roll(7, [X]).roll(9, [Y]), [X]),
  "S7.3: of a period's first three rolls, that with the least fold": naming(
    (s) => [1, 1, 2, 0, 3].reduce((story, index) => story.roll(8, FALLING[index]), s),
    FALLING[2],
  ),
  "S7.3: a roll is not held from another member": naming((s) =>
    s.roll(8, [X], {}, s.beats([1], 8, { roll: [X] })[0]),
  ),
  "S7.3: nor if its heartbeat names another": naming((s) =>
    s.roll(8, [X], {}, s.beats([MAKER], 8, { roll: [Y] })[0]),
  ),
  "S7.3: nor if that is badly signed": naming((s) =>
    s.roll(8, [X], {}, s.beats([MAKER], 8, { roll: [X], genesis: filled(32, 1) })[0]),
  ),
  "S7.3: nor if it is not near": naming((s) => s.roll(5, [X])),
  "S7.3: it is held though a later heartbeat of its maker is": naming(
    (s) => s.heartbeats(s.beats([MAKER], 9)).roll(8, [X]),
    [X],
  ),
  "S7.3: none is named in an odd period whose head is of that period": besideBlocks(9, 9, false),
  "S7.3: or of the one before": besideBlocks(9, 8, false),
  "S7.3: but it is with an older head": besideBlocks(9, 7, true),
  "S7.3: and in an even period": besideBlocks(8, 8, true),
  "S7.3: nor is one made in a plain period": (s, genesis) => {
    const head = s.child(genesis, 8);
    started(s, s.maker(9))
      .valid(head)
      .heartbeats(s.asks([0, 1], 7, { challenge: X }));
    return s.tick(9).tick(9, 3 * T, { signed: s.asks([s.maker(9)], 9, { head }) });
  },
  "S7.3: it is named until it is stale": (s) => {
    started(s, 0).roll(7, [X]);
    s.tick(9, 3 * T, { signed: s.asks([0], 9, { roll: [X] }) });
    return s.tick(10, 3 * T, { signed: s.asks([0], 10) });
  },

  // No head has that ghost, so nobody seals past the lease until this round has ended.
  "F9: a ghost that is early wakes the round, once it is valid": (s, genesis) => {
    const [ghost, child] = s.chain(genesis, 50, 2);
    s.start({ own: [0] }).tick(1);
    s.give(ghost, "header").give(child, "header");
    s.votes([...s.prevotes([1], 1, ghost), ...s.prevotes([2, 3], 1, child)]);
    s.tick(1, T)
      .give(ghost, "valid", { head: genesis })
      .tick(1, 3 * T - 1);
    const signed = [...s.prevotes([0], 1, genesis), ...s.precommits([0], 1, ghost)];
    return s.tick(1, 3 * T, { signed });
  },

  "S8: heartbeats vouch by a roll that lists the challenge": vouching(() => [X, FIRST], {}, true),
  "S8: or a value with the run": (s) => {
    const roll = [s.claim(0, 5)];
    started(s, 0)
      .tick(7, 2 * T)
      .roll(6, [FIRST])
      .roll(7, roll, { voting: [] });
    return s.heartbeats(s.beats(OTHERS, 7, { roll }), { voting: [0] });
  },
  "S8: but a key has not been heard by a value that it never carried": vouching(
    (s) => [s.claim(0, 5)],
    {},
    false,
  ),
  "S8: nor by an echo below the head": (s, genesis) => {
    const fresh = s.fresh(genesis, 1);
    const head = s.child(fresh, 2);
    started(s, 0)
      .valid(fresh, head)
      .tick(7, 2 * T);
    s.heartbeats(s.beats(OTHERS, 7, { head }), { voting: [] });
    return s.roll(7, [FIRST], { voting: [0] });
  },
  "S8: a node's own roll shows only that its maker was heard": ownRoll(2, false),
  "S8: unless more than f members are the node's": ownRoll(3, true),
  "S8: but not by one of another process's": vouching(() => [SECOND], {}, false),
  "S8: nor by one that is not held": vouching(() => [FIRST], { roll: [FIRST, X] }, false),
  "S8: nor by a roll, from a later round": vouching(() => [FIRST], { round: 2 }, false),
  "S8: nor by a roll, if they say untrusted": vouching(
    () => [FIRST],
    { standing: UNTRUSTED },
    false,
  ),
  "S8: the roll may come last": (s) => {
    started(s, 0).tick(7, 2 * T);
    s.heartbeats(s.beats(OTHERS, 7, { roll: [FIRST] }), { voting: [] });
    return s.roll(7, [FIRST], { voting: [0] });
  },
  "S8: a fresh head vouches beside a roll that is not fresh": (s, genesis) => {
    const head = s.fresh(genesis, 1);
    started(s, 0)
      .valid(head)
      .tick(7, 2 * T);
    return s.heartbeats(s.beats(OTHERS, 7, { head, roll: [X] }), { voting: [0] });
  },
};
