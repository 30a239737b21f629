/** Scripts about early blocks, wrong clocks and the slots that a key may seal (B1, B4, S4, S7). */

import { authored, authorOnly, byKey, FIRST, SECOND, SLOT, Story, T, tell } from "./story.js";
import { lateLaunch, NO_TERM, sealedIn, SKEW, timeOf, TRUSTED, UNTRUSTED } from "./story.js";
import type { Block, Log, Stories } from "./story.js";
import { ERROR, H, range, type Vector } from "./vector.js";

const ALL = byKey([0, 1, 2, 3]);
const OTHERS = [1, 2, 3];
/** How long a chain clock takes over one slot. */
const LED_SLOT = (SLOT * 16) / 15;

/**
 * A launch that is as old as S4's `SKEW`, so that a jump may be followed by a seal. Its confirmed
 * clock has reached slot 0, but its wall clock has not, so it has sent no heartbeat.
 */
function launchedSooner(s: Story, own: number): Story {
  s.start({ ...authorOnly(own), now: timeOf(0, -SKEW), launch: true });
  return s.jump(-1).tick(-1, SKEW);
}

/** With the wall clock at slot 1, F moves to slot 100. Blocks of the next three slots are valid. */
function led(s: Story) {
  const chain = s.chain(s.genesis, 100, 4);
  s.tick(1)
    .valid(...chain)
    .finalize(chain[0], 1, { head: chain[0] });
  return chain;
}

/** A led node, 3 slots after F moved, that heartbeats have taken to its head's slot, 120. */
function farAhead(s: Story) {
  const [, , , d] = led(s);
  const far = s.child(d, 120);
  s.tick(1, 3 * LED_SLOT, { head: d }).heartbeats(s.beats([1, 2], 120));
  s.give(far, "valid", { head: far });
  return { d, far };
}

/** The first author of slot 1 starts just before it, and all the others then vouch. */
function restartedAuthor(log: Log, isAllowed: boolean, beforeMillis = SKEW): Stories[string] {
  return (s, genesis) => {
    const own = s.author(1);
    const others = ALL.filter((member) => member !== own);
    const standing = log.trusted === false ? UNTRUSTED : TRUSTED;
    const signed = s.asks([own], 0, { standing });
    const opening = lateLaunch([own], timeOf(1, -beforeMillis), { ...log, floor: 1 });
    s.start({ ...opening, launch: standing === TRUSTED }, { signed });
    s.tick(1, 3 * T, { signed: s.asks([own], 1, { standing }) }).roll(1, [FIRST]);
    const voting = standing === TRUSTED ? [own] : [];
    const outcome = { voting, ...(isAllowed ? authored(s.fresh(genesis, 1)) : {}) };
    return s.heartbeats(s.beats(others, 1, { roll: [FIRST] }), outcome).tick(1, 5 * T);
  };
}

/**
 * Key 1 finalizes a block of slot 2 in slot 5, and is admitted in slot 6. In slot 9
 * it becomes the only member. It first seals `slot`.
 * Unless an earlier F has set the confirmed clock running, those blocks leave it 3 slots behind.
 */
function rejoinedAuthor(trusted: boolean, isConfirmed: boolean, slot: number): Stories[string] {
  return () => {
    const s = new Story(1);
    const first = s.fresh(s.genesis, 1);
    const second = s.fresh(first, 2);
    const claimed = s.claiming(second, 3, 1, trusted ? 0 : 2);
    const head = s.child(claimed, 4, { announce: [1] });
    const log = { trusted, lastSlot: 0, term: NO_TERM };
    s.start({ own: [1], now: timeOf(1), log }).valid(first, second);
    s.tick(isConfirmed ? 1 : 5).votes(s.both([0], 1, first));
    s.tick(5).votes(s.both([0], 2, second));
    s.tick(6)
      .valid(claimed)
      .votes(s.both([0], 3, claimed), { voting: [1] });
    s.tick(9).give(head, "valid", { signed: s.beats([1], 9, { head, round: 4 }) });
    s.justify(s.justification(4, head, s.precommits([0], 4, head)));
    s.tick(slot - 1, 3 * T, { signed: s.beats([1], slot - 1, { head, set: 1 }) });
    const block = s.child(head, slot);
    const beat = s.beats([1], slot, { head: block, set: 1 });
    return s.tick(slot, 0, {
      signed: [{ header: block.bytes }, ...beat, ...s.both([1], 1, block, 1)],
    });
  };
}

/** Half way through slot 1, F moves to its block. The wall clock then jumps an hour ahead. */
function sittingOut(s: Story, a: Block, ...own: number[]): Story {
  s.start({ own, log: { floor: 1 } }).tick(1, 3 * T);
  return s
    .valid(a)
    .finalize(a, 1)
    .jump(601, 3 * T, { head: a });
}

/** The first author of a slot, by the chain clock, has heard nobody since F moved to slot 100. It hears one. */
function ledAlone(slot: number, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const [own, head] = [s.author(slot), s.child(genesis, 100)];
    const header = seals ? [{ header: s.child(head, slot).bytes }] : [];
    s.start(authorOnly(own))
      .valid(head)
      .votes(s.precommits(OTHERS, 1, head));
    s.tick(0, (slot - 100) * LED_SLOT - 1, {
      signed: [...s.beats([own], slot, { head }), ...header],
    });
    return s.heartbeats(s.beats([ALL.find((member) => member !== own)!], slot));
  };
}

/** The first author of a slot has had F at genesis since its launch, and hears one other member. */
function atGenesis(slot: number, seals: boolean): Stories[string] {
  return (s, genesis) => {
    const own = s.author(slot);
    const other = ALL.find((member) => member !== own)!;
    s.start(authorOnly(own));
    const header = seals ? [{ header: s.child(genesis, slot).bytes }] : [];
    s.tick(slot, 0, { signed: [...s.beats([own], slot), ...header] });
    return s.heartbeats(s.beats([other], slot));
  };
}

/** A led author gets one member's heartbeats of two slots, with the first and second challenges. */
function ledEcho(slots: number[], echo: Buffer[]): Stories[string] {
  return (s, genesis) => {
    const [own, head] = [s.author(101), s.child(genesis, 100)];
    const other = ALL.find((member) => member !== own)!;
    s.start(authorOnly(own))
      .valid(head)
      .votes(s.precommits(OTHERS, 1, head));
    s.heartbeats(
      slots.flatMap((slot, i) => s.asks([other], slot, { challenge: [FIRST, SECOND][i] })),
    );
    return s.tick(0, LED_SLOT - 1, authored(s.child(head, 101, { echo })));
  };
}

/** F moves to slot 10 by a clock that is in slot `steady`. The wall clock then goes back. */
function setBack(
  steady: number,
  wall: number,
  ageMillis: number,
  adopts: boolean,
): Stories[string] {
  return (s, genesis) => {
    const a = s.child(genesis, 9);
    const [b, head] = [s.child(a, 10), s.child(s.child(a, 10), steady)];
    s.tick(9).valid(a, b, head).finalize(a, 1).tick(steady).finalize(b, 2, { head });
    return s.tick(steady, ageMillis).jump(wall, 0, { head: adopts ? b : head });
  };
}

/** The head is in slot 1, and a heartbeat of slot 0 is held when slot 2 starts. */
function olderEcho(slotMillis: number, echo?: Buffer[]): Stories[string] {
  return () => {
    const s = new Story(4, { slot_millis: slotMillis });
    const [own, head] = [s.author(2), s.child(s.genesis, 1)];
    const other = ALL.find((member) => member !== own)!;
    s.start(authorOnly(own))
      .valid(head)
      .tick(0)
      .heartbeats(s.asks([other], 0));
    return s.tick(0, 2 * slotMillis, authored(s.child(head, 2, { echo })));
  };
}

const LOCAL: Stories = {
  "B1.1: a step of 500 ms is followed": (s, _, a, b) => {
    s.tick(2, -500).valid(a, b).finalize(a, 1);
    return s.jump(2, 0, { head: b }).jump(2, -500, { head: a });
  },

  "B1.1: a longer one is sat out, until the wall clock is near again": (s, _, a, b, c) => {
    s.tick(2, -501).valid(a, b, c).finalize(a, 1).jump(2, 0, { head: a });
    s.tick(2, 500, { head: a }).tick(2, 501, { head: b });
    return s.tick(3, 1, { head: b }).jump(3, 0, { head: c });
  },

  "B1.1: an hour's jump is sat out while F moves, and leaves no trace": (s, _, a, b, c) => {
    const d = s.child(c, 4);
    sittingOut(s, a).valid(b, c, d).tick(602, 0, { head: b }).finalize(b, 2);
    s.tick(603, 0, { head: c }).finalize(c, 3).jump(3, 0, { head: c });
    return s.tick(4, -1, { head: c }).tick(4, 0, { head: d });
  },

  "B1.1: a stall alone does not end sitting out, but 100 slots do": (s, _, a) => {
    sittingOut(s, a, 0).tick(701, 3 * T - 1, { signed: s.beats([0], 101, { head: a }) });
    return s.tick(701, 3 * T, { signed: s.beats([0], 701, { head: a }) });
  },

  "B1.1: a clock that went back is adopted if F has just borne it out": setBack(
    13,
    12,
    SLOT - 1,
    true,
  ),
  "B1.1: but not a slot after F moved": setBack(13, 12, SLOT, false),
  "B1.1: nor if F is not near the wall clock": setBack(14, 13, 0, false),
  "B1.1: nor if F is near the steady clock too": setBack(12, 11, 0, false),

  "B1.1: a stall ends it for a node that is not caught up": (s, _, a) => {
    s.start({ own: [0], now: timeOf(1, 3 * T) }, { signed: s.asks([0], 1) });
    s.valid(a)
      .finalize(a, 1)
      .jump(601, 3 * T);
    s.tick(603, 3 * T, { signed: s.asks([0], 3, { head: a }) }).tick(604, 3 * T - 1);
    return s.tick(604, 3 * T, { signed: s.asks([0], 604, { head: a }) });
  },

  "B1.1: patience counts from when the clocks last parted": (s, _, a) => {
    sittingOut(s, a, 0)
      .tick(602, 3 * T)
      .jump(2, 3 * T)
      .jump(602, 3 * T)
      .jump(900, 3 * T);
    s.tick(999, 3 * T, { signed: s.beats([0], 101, { head: a }) });
    return s.tick(1000, 3 * T, { signed: s.beats([0], 1000, { head: a }) });
  },

  "B1.1: in a stall, a wall clock that went back is adopted": (s, _, a, b, c) => {
    s.tick(3).valid(a, b, c).finalize(a, 1).jump(-1, 0, { head: c });
    return s.tick(2, -1, { head: c }).tick(2, 0, { head: b });
  },

  "B1.1: in a stall, a live block of the new time ends sitting out": (s, _, a) => {
    const far = s.child(a, 601);
    sittingOut(s, a)
      .valid(far)
      .tick(604, 3 * T - 1, { head: a });
    return s.tick(604, 3 * T, { head: far });
  },

  "B1.1: so does one that starts 1,001 ms ahead": (s, _, a) => {
    const next = s.child(a, 5);
    return sittingOut(s, a)
      .tick(604, 5 * T - 1)
      .give(next, "valid", { head: next });
  },

  "B1.1: but not 1,000 ms, nor one that only waits": (s, _, a, b) => {
    sittingOut(s, a)
      .tick(604, 5 * T)
      .valid(s.child(b, 601));
    return s.give(s.child(a, 5), "valid", { head: a });
  },

  "B1.1: the slot of F is no sign of a new time": (s, genesis) => {
    const ahead = s.child(genesis, 14);
    s.start({ own: [0] }).tick(10, 0, { signed: s.beats([0], 10) });
    return s
      .valid(ahead)
      .finalize(ahead, 1)
      .tick(13)
      .jump(600, 4 * T);
  },

  "B1.1: in a stall, a heartbeat that is near the wall clock ends sitting out": (s, _, a) => {
    sittingOut(s, a, 0).tick(604, 3 * T);
    s.heartbeats([...s.beats([1], 607), ...s.beats([2], 601), ...s.beats([3], 4)]);
    return s.heartbeats(s.asks([1], 606), { signed: s.beats([0], 604, { head: a }) });
  },

  "B1.1: a time that is over 5 slots from the confirmed clock is not kept": (s, _, a) => {
    const far = s.child(a, 600);
    s.tick(1).valid(a, far).finalize(a, 1).restart(timeOf(6), {}).jump(600, 0, { head: a });
    return s.restart(timeOf(6, 1), {}, { head: a }).jump(600, 0, { head: far });
  },

  "B1.1: a tick that moves the slot on, and then adopts it back, changes it twice": (s, _, a) => {
    const first = s.child(a, 4);
    const voters = ALL.filter((member) => member !== s.author(4));
    s.tick(1, 5 * T)
      .valid(a)
      .finalize(a, 1)
      .tick(3)
      .votes(s.prevotes(voters, 1, a));
    return s.tick(4).give(first, "valid", { head: a }).jump(3).tick(4, 0, { head: first });
  },

  "B1.2: from slot 700, 16 slots' time leads to slot 715": (s, genesis) => {
    const finalized = s.child(genesis, 700);
    const next = s.child(finalized, 715);
    s.valid(finalized, next).finalize(finalized, 1).restart(timeOf(100), {});
    return s.tick(116, -1, { head: finalized }).tick(116, 0, { head: next });
  },

  "B1.3: F takes the confirmed clock to its own slot, and no further": (s, genesis) => {
    const [a, b] = s.chain(genesis, 6, 2);
    launchedSooner(s, s.author(10))
      .valid(a, b)
      .jump(10, 0, { signed: s.beats([s.author(10)], 10, { head: b }) })
      .finalize(a, 1);
    return s.finalize(b, 2, authored(s.child(b, 10)));
  },

  "F9: rule 1 starts again once heartbeats have set the chain clock": (s, _, a, b, c) => {
    s.start({ own: [0], now: timeOf(-1), launch: false, log: null });
    s.valid(a, b, c).finalize(b, 1, { signed: s.asks([0], 2, { head: b, standing: UNTRUSTED }) });
    // The new head sets the clock back to its own slot, but no later rule sees that.
    return s.heartbeats(s.beats([1, 2], 19), { head: c, signed: [] });
  },

  "B1.3: F takes the confirmed clock back to now": (s, _, a, b) => {
    s.tick(1).valid(a, b).finalize(a, 1).tick(9).jump(2).finalize(b, 2);
    return s.valid(s.child(b, 600)).jump(600, 0, { head: b });
  },

  "B1.3: the first F after genesis takes it back to its own slot": (s, _, a) => {
    const [own, b] = [s.author(11), s.child(a, 8)];
    s.start({ own: [own], log: { floor: 1, lastSlot: 10 } });
    s.tick(10, 0, { signed: s.beats([own], 10) }).valid(a, b);
    return s
      .finalize(a, 1)
      .tick(11)
      .finalize(b, 2, authored(s.child(b, 11)));
  },

  "B1.3: unless t heartbeats have agreed before, though they no longer do": (s, _, a) => {
    const own = s.author(12);
    const [y, z] = ALL.filter((member) => member !== own);
    s.start({ own: [own], log: { floor: 1, lastSlot: 11 } });
    s.tick(1)
      .valid(a)
      .tick(10, 0, { signed: s.beats([own], 10, { head: a }) });
    s.heartbeats(s.beats([y, z], 8))
      .tick(11)
      .finalize(a, 1)
      .heartbeats(s.beats([y], 11, { head: a }));
    const head = s.child(a, 12);
    return s.tick(12, 0, { signed: [{ header: head.bytes }, ...s.beats([own], 12, { head })] });
  },

  "B1.3: t heartbeats that agree confirm the time, which outlasts them": (s, genesis) => {
    const [slot, later] = range(5)
      .flatMap((i) => range(6 - i).map((j) => [6 + i, 11 + i + j]))
      .find(([first, second]) => s.author(first) === s.author(second))!;
    const own = s.author(slot);
    const [y, z] = ALL.filter((member) => member !== own);
    const a = s.child(genesis, 1, { rank: s.rankWithout([own], 1) });
    const head = s.child(a, slot);
    launchedSooner(s, own)
      .valid(a)
      .jump(slot, 0, { signed: s.beats([own], slot, { head: a }) });
    s.heartbeats([...s.beats([y], slot + 2), ...s.beats([z], slot - 3)]);
    s.heartbeats(s.beats([z], slot - 2), authored(head)).finalize(a, 1);
    s.tick(later, 3 * T, { signed: s.beats([own], later, { head }) });
    return s.heartbeats(s.beats([y], later, { head }), authored(s.child(head, later)));
  },

  "B1.3: heartbeats that are near only by the wall clock do not agree": (s, _, a) => {
    const own = s.author(2);
    s.start({ own: [own], now: timeOf(1), log: sealedIn(1) }, { signed: s.asks([own], 1) });
    s.valid(a).finalize(a, 1).jump(601).tick(602);
    return s.heartbeats(
      s.beats(
        ALL.filter((member) => member !== own),
        602,
      ),
      { head: a },
    );
  },

  "B1.3: a key whose clock has gained 30 slots in 120 seals nothing": (s, genesis) => {
    const [own, head] = [s.author(160), s.child(genesis, 10)];
    s.start({ own: [own], log: { floor: 1, lastSlot: 159 } });
    s.tick(10, 0, { signed: s.beats([own], 10) })
      .valid(head)
      .finalize(head, 1)
      .jump(40)
      .tick(160);
    return s.tick(160, 3 * T, { signed: s.beats([own], 160, { head }) });
  },
};

const EARLY: Stories = {
  "B4: votes for an early block count, and finalize it": (s, genesis) => {
    const early = s.child(genesis, 600);
    s.start({ own: [0] })
      .tick(1)
      .give(early, "valid", { head: genesis });
    s.votes(s.prevotes(OTHERS, 1, early));
    const signed = s.both([0], 1, early);
    return s.votes(s.precommits(OTHERS, 1, early), { finalized: early, head: early, signed });
  },

  "B4: a justified early block that was rejected is a divergence": (s, _, a) =>
    s.give(a, "rejected").finalize(a, 1, { diverged: true }),

  "C5: once the node has diverged, no clock moves its head": (s, genesis, a, b) => {
    const stopped = { diverged: true, head: genesis };
    s.valid(a).give(b, "rejected").finalize(b, 1, stopped);
    return s.tick(9, 0, stopped).jump(1, 0, stopped).tick(2, 0, stopped);
  },

  "F5: the candidate is not early": (s, _, a, b) => {
    s.start({ own: [0] })
      .tick(0, SLOT - 1)
      .valid(a, b);
    return s.tick(1, 0, { signed: s.prevotes([0], 1, a) });
  },

  "F5: an early base is its own candidate": (s, genesis) => {
    const [early, child] = s.chain(genesis, 600, 2);
    const split = [...s.precommits([1, 2], 1, early), ...s.precommits([3], 1, genesis)];
    s.start({ own: [0], log: { floor: 1 } })
      .tick(1)
      .valid(early, child);
    s.votes([...s.prevotes(OTHERS, 1, early), ...split], { round: 2, head: genesis });
    return s.tick(1, 2 * T, { signed: s.prevotes([0], 2, early) });
  },

  "B7: a backup's early block does not hold the first author back": (s, genesis, a) => {
    s.start(authorOnly(s.author(1))).give(s.child(genesis, 1, { rank: 1 }), "whole");
    return s.give(s.child(genesis, 1, { rank: 2 }), "valid").tick(1, 0, authored(a));
  },

  "B1: before genesis no key votes": (s, genesis) =>
    s.start({ own: [0] }).votes(s.both(OTHERS, 1, genesis), { voting: [0], round: 2 }),

  "B1: before genesis heartbeats are ignored": (s, genesis) => {
    const head = s.fresh(genesis, 1, { rank: s.author(1) === 0 ? 1 : 0 });
    const beats = s.beats(OTHERS, 0, { head });
    s.start({ own: [0], launch: false })
      .give(head, "header")
      .heartbeats(beats);
    s.tick(0, 2 * T, { voting: [], signed: s.asks([0], 0) });
    return s
      .tick(0, 4 * T, { voting: [] })
      .roll(
        [0, 1, 2].find((slot) => s.maker(slot) !== 0)!,
        [FIRST],
        { voting: [] },
      )
      .heartbeats(beats, { voting: [0], signed: s.passedPrevotes([0], 1, genesis) });
  },
};

const JUMPS: Stories = {
  "B6: the head follows the wall clock, both ways": (s, genesis, a, b, c) => {
    s.valid(a, b, c)
      .jump(3, 0, { head: c })
      .jump(3, -1, { head: b })
      .jump(-5, 0, { head: genesis });
    return s.tick(1, 0, { head: a }).restart(timeOf(2), {}, { head: b });
  },

  "F9: a round's waits are on the timer": (s, _, a, b) => {
    s.start({ own: [0] })
      .tick(2)
      .valid(b)
      .give(a, "valid", { signed: s.prevotes([0], 1, b) });
    s.votes([...s.prevotes([1], 1, b), ...s.prevotes([2], 1, a)])
      .jump(600, 0, { signed: s.beats([0], 600, { head: b }) })
      .tick(600, 200)
      .jump(2);
    return s.tick(2, 399).tick(2, 400, { signed: s.precommits([0], 1, a) });
  },

  "S7: after a jump back, a key beats in the earlier slot": (s) => {
    s.start({ own: [0], now: timeOf(600) }, { signed: s.asks([0], 600) });
    return s.tick(600, 2 * T).jump(1, 3 * T, { signed: s.asks([0], 1) });
  },

  "B1: the chain clock runs at 15/16": (s) => {
    const [a, b] = led(s);
    return s.tick(1, LED_SLOT - 1, { head: a }).tick(1, LED_SLOT, { head: b });
  },

  "B1: a jump back does not move the chain clock, and past F the wall clock rules": (s) => {
    const [a, b, c, d] = led(s);
    s.jump(-5, 0, { head: a }).tick(-5, LED_SLOT, { head: b });
    s.jump(102, 0, { head: c }).jump(1, 0, { head: c });
    return s
      .tick(1, 3 * SLOT - LED_SLOT - 1, { head: d })
      .tick(1, 3 * SLOT - LED_SLOT, { head: c });
  },

  "B1: a node is led only until the wall clock reaches F's slot": (s) => {
    const [a, , c] = led(s);
    s.tick(1, 2 * LED_SLOT, { head: c })
      .jump(100, -1, { head: c })
      .tick(100, 0, { head: a });
    return s.heartbeats(s.beats(OTHERS, 102), { head: a }).jump(100, -1, { head: c });
  },

  "B1: F does not set back a chain clock that is ahead of the wall clock": (s) => {
    const [, b, c] = led(s);
    return s.tick(1, 2 * LED_SLOT, { head: c }).finalize(b, 2, { finalized: b, head: c });
  },

  "B1: an F whose slot has started by the wall clock sets the chain clock back": (s) => {
    const [, b, c] = led(s);
    s.tick(1, 2 * LED_SLOT, { head: c }).jump(101);
    return s.finalize(b, 2, { finalized: b }).jump(1, 0, { head: b });
  },

  "B1: a led node's new head sets it back, if it is more than 3 slots behind": (s) => {
    const [, , , d] = led(s);
    const behind = s.child(d, 104, { rank: 1 });
    const [next, last] = s.chain(behind, 105, 2);
    s.tick(1, 3 * LED_SLOT, { head: d })
      .tick(1, 8 * LED_SLOT)
      .give(behind, "valid", { head: behind });
    // The 4T that remain of slot 104 take 4,267 ms.
    s.valid(next)
      .tick(1, 8 * LED_SLOT + 4266, { head: behind })
      .tick(1, 8 * LED_SLOT + 4267, { head: next });
    s.tick(1, 12 * LED_SLOT + 4267).give(last, "valid", { head: last });
    const current = s.child(last, 109);
    return s.give(current, "valid", { head: current });
  },

  "S7: heartbeats lead a node again after its head has set it back": (s) => {
    const [, , , d] = led(s);
    const far = s.child(d, 200);
    return s.heartbeats(s.beats([1, 2], 200), { head: d }).give(far, "valid", { head: far });
  },

  "B1: a restart sets the chain clock from F again": (s) => {
    const [a, b, c] = led(s);
    s.tick(1, 2 * LED_SLOT, { head: c }).restart(timeOf(0), {}, { head: a });
    return s.tick(0, LED_SLOT - 1, { head: a }).tick(0, LED_SLOT, { head: b });
  },

  "B1: a node that is led authors by the chain clock": (s, genesis) => {
    const ahead = s.child(genesis, 100);
    s.start(authorOnly(s.author(101)))
      .valid(ahead)
      .votes(s.precommits(OTHERS, 1, ahead))
      .tick(0, LED_SLOT - 2);
    return s.tick(0, LED_SLOT - 1, authored(s.child(ahead, 101)));
  },

  "S7: more than f heartbeats take a node that is led to the slot that they reach": (s) => {
    const [a, , c, d] = led(s);
    s.heartbeats(s.beats([1], 9000), { head: a }).heartbeats(s.beats([2], 102), { head: c });
    return s.heartbeats(s.beats([3], 103), { head: d });
  },

  "S7: a led node beats once F has stood still for RENEW, though its head moves": (s) => {
    s.start({ own: [0], log: { floor: 1 } });
    const [, , c, d] = led(s);
    s.tick(1, 2 * LED_SLOT, { head: c }).tick(1, 4 * SLOT - 1);
    return s.tick(1, 4 * SLOT, { signed: s.beats([0], 103, { head: d }) });
  },

  "S7: it takes t heartbeats, from F's slot on, to set a led node back": (s) => {
    const { d, far } = farAhead(s);
    s.tick(1, 7 * LED_SLOT).heartbeats(s.beats([1, 2], 103), { head: far });
    return s.heartbeats(s.beats([0], 99), { head: far }).heartbeats(s.beats([0], 100), { head: d });
  },

  "S7: heartbeats set a led node back only by more than 1 slot": (s) => {
    const { far } = farAhead(s);
    const next = s.child(far, 124);
    s.tick(1, 7 * LED_SLOT).give(next, "valid", { head: next });
    s.heartbeats(s.beats(OTHERS, 123), { head: next });
    return s.tick(1, 8 * LED_SLOT - 1, { head: next }).tick(1, 8 * LED_SLOT, { head: far });
  },

  "S7: heartbeats do not set a led node back while F moves": (s) => {
    const [a, , , d] = led(s);
    const far = s.child(d, 120);
    s.valid(far).heartbeats(s.beats([1, 2], 120), { head: far });
    s.tick(1, 4 * SLOT).heartbeats(s.beats(OTHERS, 100), { head: far });
    return s.tick(1, 5 * SLOT - 1, { head: far }).tick(1, 5 * SLOT, { head: a });
  },

  "S7: heartbeats do not move a node that is not led": (s, _, a, b) => {
    s.tick(1).valid(a, b).finalize(a, 1);
    return s.heartbeats(s.beats(OTHERS, 2), { head: a });
  },
};

const SEALS: Stories = {
  "S4: a voting key seals 3 slots past the confirmed clock": (s, genesis) =>
    launchedSooner(s, s.author(3)).jump(3, 0, authored(s.child(genesis, 3))),

  "S4: past that it seals nothing, and asks for the time, though F has not stood still": (s) => {
    const own = s.author(4);
    return launchedSooner(s, own).jump(4, 0, { signed: s.beats([own], 4) });
  },

  "S4: the confirmed clock runs with the timer": (s, genesis) => {
    const own = s.author(4);
    launchedSooner(s, own)
      .jump(600, 0, { signed: s.beats([own], 600) })
      .tick(601, -1)
      .jump(4);
    const head = s.child(genesis, 4);
    return s.tick(4, 1, { signed: [{ header: head.bytes }, ...s.beats([own], 4, { head })] });
  },

  "S4: a sealed slot is not sealed again on another parent": (s, genesis, a) => {
    launchedSooner(s, s.author(3)).jump(3, 0, authored(s.child(genesis, 3)));
    return s.jump(-1, 0, { head: genesis }).give(a, "valid").jump(3, 0, { head: a });
  },

  "S4: a slot in the log bars no other": (s, _, a) => {
    s.start({ own: ALL, log: { floor: 1, lastSlot: 0, slots: [2, 600] } }).tick(1, 0, authored(a));
    return s.tick(2, 5 * T).tick(3, 0, authored(s.child(a, 3)));
  },

  "S4: the slot floor bars its own slot": (s, genesis) => {
    s.start({ own: ALL, log: { floor: 1, lastSlot: 1 } }).tick(1, 5 * T);
    return s.tick(2, 0, authored(s.child(genesis, 2)));
  },

  "S4: a key that is launched late seals once it has resumed, and echoes itself": restartedAuthor(
    { lastSlot: 0 },
    true,
  ),
  "S4: but not with an untrusted log": restartedAuthor({ lastSlot: 0, trusted: false }, false),
  "S4: nor a slot in its log": restartedAuthor({ lastSlot: 0, slots: [1] }, false),

  "S4: nor one that began under SKEW after the process": restartedAuthor(
    { lastSlot: 0 },
    false,
    SKEW - 1,
  ),

  "S4: a machine that is rolled back within a slot seals only after its wait": (s, genesis) => {
    const beat = { challenge: SECOND };
    const signed = [...s.beats(ALL, 7), { header: s.child(genesis, 7).bytes }];
    s.start(authorOnly(...ALL)).tick(7, 0, { signed });
    const disk = { chain: "empty", log: { floor: 1, lastSlot: 0 } } as const;
    s.restart(timeOf(7, T), disk, { head: genesis, signed: s.asks(ALL, 7, beat) }).tick(8, -1);
    const naming = { ...beat, roll: [SECOND] };
    const rest = ALL.filter((member) => member !== s.maker(8));
    s.tick(8, 0, { signed: s.asks([s.maker(8)], 8, naming) });
    s.tick(8, 3 * T, { voting: ALL, signed: s.asks(rest, 8, naming) });
    s.tick(8, 5 * T)
      .tick(12, 3 * T, { signed: s.beats(ALL, 12, beat) })
      .tick(13, 3 * T - 1);
    const head = s.child(genesis, 13, { echo: [SECOND] });
    return s.tick(13, 3 * T, { head, signed: [...s.beats(ALL, 13, beat), { header: head.bytes }] });
  },

  "S4: a led node seals alone up to 6 slots past F": ledAlone(106, true),
  "S4: and then not even with more than f backers": ledAlone(107, false),

  "S4: while F is genesis, a key seals without a quorum up to slot 6": atGenesis(6, true),
  "S4: and in no later slot": atGenesis(7, false),

  "S7.2: a heartbeat from far ahead hides none that agrees": ledEcho([9000, 100], [FIRST, SECOND]),
  "S7.2: nor does it drop one": ledEcho([100, 9000], [FIRST, SECOND]),
  "S7.2: but it hides a lower one that does not agree": ledEcho([9000, 8000], [FIRST]),
  "S7.2: and it drops such a one": ledEcho([8000, 9000], [SECOND]),

  "S7.2: a change of set drops only the heartbeats of those who leave": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: OTHERS });
    const own = s.author(2, 0, OTHERS);
    const staying = OTHERS.find((member) => member !== own)!;
    s.start({ own: [own], log: { floor: 1, lastSlot: 1 } }).tick(1);
    s.heartbeats([...s.asks([0], 1), ...s.asks([staying], 1, { challenge: SECOND })]);
    s.give(change, "whole").finalize(change, 1).give(change, "valid", { set: 1 });
    const block = s.child(change, 2, { echo: [SECOND] });
    return s.tick(2, 0, { signed: [{ header: block.bytes }, ...s.prevotes([own], 1, block, 1)] });
  },

  "S4: a node that loses everything does not author its slot twice": (s, genesis, a) => {
    const asks = (slot: number) => s.asks(ALL, slot, { challenge: SECOND, standing: UNTRUSTED });
    s.start(authorOnly(...ALL)).tick(1, 0, authored(a));
    return s
      .restart(timeOf(0), { chain: "empty", log: null }, { head: genesis, signed: asks(0) })
      .tick(1, 5 * T, { signed: asks(1) });
  },

  "S14: an untrusted log's slot floor is 16 past the confirmed clock": rejoinedAuthor(
    false,
    true,
    23,
  ),
  "S14: and not past the current slot": rejoinedAuthor(false, false, 20),
  "S14: a trusted one keeps its slot floor": rejoinedAuthor(true, true, 12),

  "B7: with slots of 2,000 ms, an author echoes from one slot below its head": olderEcho(2000, [
    FIRST,
  ]),
  "B7: an author that holds 2,001 challenges echoes the lowest 2,000": () => {
    const s = new Story(668);
    const own = s.author(1);
    const asked = range(668)
      .filter((member) => member !== own)
      .flatMap((member) =>
        range(3).map((index) => ({ member, challenge: H(`${member}/${index}`).subarray(0, 16) })),
      );
    s.start(authorOnly(own)).tick(0);
    s.heartbeats(asked.flatMap(({ member, challenge }) => s.asks([member], 0, { challenge })));
    const echo = asked
      .map(({ challenge }) => challenge)
      .sort(Buffer.compare)
      .slice(0, 2000);
    return s.tick(1, 0, authored(s.child(s.genesis, 1, { echo })));
  },

  "B7: with 2,001 ms it does not": olderEcho(2001),

  "B7: an author echoes each challenge once, but no zero one, nor one from below its head": (
    s,
    _,
    a,
  ) => {
    const [x, y, z] = ALL.filter((member) => member !== s.author(2));
    const old = H("old").subarray(0, 16);
    s.start(authorOnly(s.author(2)))
      .valid(a)
      .tick(0);
    s.heartbeats([
      ...s.beats([x], 0, { challenge: old }),
      ...s.beats([y], 1, { challenge: SECOND }),
    ]);
    s.heartbeats([
      ...s.beats([y], 1, { challenge: FIRST }),
      ...s.beats([z], 2, { challenge: FIRST }),
    ]);
    s.heartbeats(s.beats([z], 2));
    return s.tick(2, 0, authored(s.child(a, 2, { echo: [FIRST, SECOND] })));
  },
};

export function* clocks(): Iterable<Vector> {
  yield* tell({ ...EARLY, ...LOCAL, ...JUMPS, ...SEALS });
  yield { ...new Story().jump(2).tick(1).told("C5: a tick cannot go back"), expect: ERROR };
}
