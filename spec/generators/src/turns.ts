/** Scripts about six ranks, and the order in which they take turns (B7, B8). A width is T here. */

import {
  authored,
  PROPOSAL,
  SLOT,
  Story,
  T,
  timeOf,
  TRUSTED,
  unknown,
  UNTRUSTED,
  VOTING,
} from "./story.js";
import type { Block } from "./story.js";
import { FAST, FULL_PRESET, H, range, type Vector } from "./vector.js";
import { words } from "./words.js";

const MEMBERS = range(7);

/** Prevotes that decide nothing, by all but the authors of those ranks in `slot`. Five are t. */
function allBut(s: Story, slot: number, ranks: number[], round = 1) {
  const silent = ranks.map((rank) => s.author(slot, rank));
  const members = MEMBERS.filter((member) => !silent.includes(member));
  return s.prevotes(members, round, unknown("elsewhere"));
}

/** Keys that vote in no early round, and seal no slot before this one. */
const sealing = (slot: number, ...own: number[]) => ({
  own,
  log: { floor: 1, lastSlot: slot - 1 },
});

/** Gives the block of each rank in slot 2. */
type Telling = (s: Story, genesis: Block, ...ranked: Block[]) => Story;

/** The block becomes the head exactly as the window of that turn opens. */
function opens(s: Story, block: Block, turn: number): Story {
  s.valid(block).tick(2, turn * T - 1, { head: s.genesis });
  return s.tick(2, turn * T, { head: block });
}

/** All vote just before that slot. In slot 1, its first author's heartbeats had those standings. */
function afterBeats(standings: number[], slot: number, turn: number): Telling {
  return (s, genesis) => {
    const block = s.child(genesis, slot);
    s.tick(1).heartbeats(
      standings.flatMap((standing) => s.beats([s.author(slot)], 1, { standing })),
    );
    s.tick(slot - 1)
      .votes(allBut(s, slot, []))
      .valid(block);
    return s.tick(slot, turn * T - 1, { head: genesis }).tick(slot, turn * T, { head: block });
  };
}

const STORIES: Record<string, Telling> = {
  "B8: a voter that was lately silent goes last": afterBeats([TRUSTED], 2, 5),
  "B8: also if it has said since that it is voting": afterBeats([TRUSTED, VOTING], 2, 5),
  "B8: and 7U later": afterBeats([TRUSTED], 8, 5),
  "B8: but no longer": afterBeats([TRUSTED], 9, 0),
  "B8: nor for a heartbeat that says voting": afterBeats([VOTING], 2, 0),
  "B8: nor for one that says untrusted": afterBeats([UNTRUSTED], 2, 0),

  "B8: with nobody heard, the sixth rank has the last window": (s, _, ...ranked) =>
    opens(s.tick(1), ranked[5], 5),

  "B8: the windows apply in the slot of a restart too": (s, _, ...ranked) =>
    opens(s.tick(1).restart(timeOf(2) + T, {}), ranked[3], 3),

  "B2: there is no seventh rank": (s, genesis) =>
    s.tick(3).give(s.child(genesis, 2, { rank: 6 }), "valid", { head: genesis }),

  "B8: a heard author goes before two that were not": (s, _, ...ranked) =>
    opens(s.tick(1).votes(allBut(s, 2, [0, 1])), ranked[2], 0),

  "B8: the authors not heard go last, in order of rank": (s, _, first, __, third) => {
    s.tick(1).votes(allBut(s, 2, [0, 2]));
    return opens(s, third, 5).give(first, "valid", { head: first });
  },

  "B8: a lower rank wins only once its window opens": (s, _, first, second) => {
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .valid(first, second);
    return s.tick(2, 5 * T - 1, { head: second }).tick(2, 5 * T, { head: first });
  },

  "B8: with fewer than t heard, all count as heard": (s, _, ...ranked) =>
    opens(s.tick(1).votes(allBut(s, 2, [0, 1, 2])), ranked[3], 3),

  "B8: a vote of the current slot comes too late": (s, _, first) => {
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .tick(2);
    return opens(s.votes(allBut(s, 2, [])), first, 5);
  },

  "B8: a vote of two slots ago is forgotten, also if it comes again": (s, _, first) => {
    s.tick(0)
      .votes(allBut(s, 2, []))
      .tick(1)
      .votes(allBut(s, 2, []));
    return opens(s.votes(allBut(s, 2, [0], 2)), first, 5);
  },

  "B8: after a change of set all are heard, for one slot": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: MEMBERS });
    const first = s.child(change, 2);
    const next = s.child(first, 3);
    s.tick(1)
      .valid(change, first, next)
      .votes(allBut(s, 2, [0]));
    s.justify(s.justification(1, change, s.precommits(MEMBERS, 1, change)), { set: 1 });
    s.tick(2, 0, { head: first });
    const others = MEMBERS.filter((member) => member !== s.author(3));
    s.votes(s.prevotes(others, 1, unknown("elsewhere", 2), 1));
    return s.tick(3, 5 * T - 1, { head: first }).tick(3, 5 * T, { head: next });
  },

  "B8: a slot that is skipped hears nobody": (s, _, __, second) =>
    opens(s.tick(0).votes(allBut(s, 2, [0])), second, 1),

  "B8: a proposal is heard, if it is held": (s, genesis) => {
    const primary = 1;
    const slot = range(99).find((it) => it > 1 && s.author(it) === primary)!;
    const block = s.child(genesis, slot);
    s.tick(slot - 1).votes(allBut(s, slot, [0]));
    s.votes(s.cast(PROPOSAL, [primary], 1, genesis)).valid(block);
    return s.tick(slot, 0, { head: block });
  },

  "B8: a vote of the next round is heard": (s, genesis, first) => {
    s.tick(1).votes(allBut(s, 2, [0]));
    return opens(s.votes(s.prevotes([s.author(2)], 2, genesis)), first, 0);
  },

  "B8: a vote of a later round is held, and not heard": (s, genesis, first) => {
    s.tick(1).votes(allBut(s, 2, [0]));
    return opens(s.votes(s.prevotes([s.author(2)], 3, genesis)), first, 5);
  },

  "B8: a vote that is not held is not heard": (s, genesis, first) => {
    const author = s.author(2);
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .votes(s.prevotes([author], 1, genesis, 1));
    return opens(s.votes(s.cast(PROPOSAL, [author], author === 1 ? 2 : 1, genesis)), first, 5);
  },

  "B8: a node hears its own new vote": (s, genesis) => {
    const [own, a] = [s.author(2, 1), s.child(genesis, 1)];
    const [later, sooner] = [0, 1].map((rank) => s.child(a, 2, { rank }));
    s.start({ own: [own] })
      .tick(1)
      .give(a, "valid", { signed: s.prevotes([own], 1, a) });
    s.votes(allBut(s, 2, [0, 1, 2])).valid(later, sooner);
    return s.tick(2, 0, { head: sooner });
  },

  "C5: reloaded votes are not heard": (s, _, __, second) => {
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .restart(timeOf(1, T), {});
    return opens(s, second, 1);
  },

  "B8: after a jump back, all are heard": (s, genesis, _, second) => {
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .valid(second)
      .tick(2, 0, { head: second });
    return s.tick(3).jump(2, 0, { head: genesis }).tick(2, T, { head: second });
  },

  "B8: a slot that comes again starts its hearing afresh": (s, _, __, second) => {
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .tick(2)
      .jump(1);
    return opens(s, second, 1);
  },

  "B8: every window of an earlier slot is open": (s, _, first) =>
    s
      .tick(1)
      .votes(allBut(s, 2, [0]))
      .valid(first)
      .tick(2, T)
      .tick(3, 0, { head: first }),

  "B8: each parent's seed gives its own turns": (s, genesis) => {
    const silent = s.author(2);
    const seed = range(99)
      .map((i) => H(i))
      .find((it) => s.author(2, 2, MEMBERS, it) === silent)!;
    const a = s.child(genesis, 1, { seed });
    const fourth = s.child(a, 2, { rank: 3 });
    s.tick(1)
      .votes(allBut(s, 2, [0]))
      .valid(a, fourth);
    return s.tick(2, 2 * T - 1, { head: a }).tick(2, 2 * T, { head: fourth });
  },

  "B7: a heard backup signs as the slot starts": (s, _, ...ranked) => {
    s.start(sealing(2, s.author(2, 2)));
    return s
      .tick(1)
      .votes(allBut(s, 2, [0, 1]))
      .tick(2, 0, authored(ranked[2]));
  },

  "B7: of several keys the earliest turn signs": (s, _, __, second) => {
    s.start(sealing(2, s.author(2), s.author(2, 1)));
    return s
      .tick(1)
      .votes(allBut(s, 2, [0]))
      .tick(2, 5 * T, authored(second));
  },

  "B7: a header of an earlier turn, though of a higher rank, costs 1.5 widths": (
    s,
    _,
    ...ranked
  ) => {
    s.start(sealing(2, s.author(2)));
    s.tick(1)
      .votes(allBut(s, 2, [0, 1]))
      .give(ranked[5], "header");
    return s.tick(2, 5.5 * T - 1).tick(2, 5.5 * T, authored(ranked[0]));
  },

  "B7: a header of a later turn, though of a lower rank, costs nothing": (s, _, first, second) => {
    s.start(sealing(2, s.author(2, 1)));
    return s
      .tick(1)
      .votes(allBut(s, 2, [0]))
      .give(first, "header")
      .tick(2, 0, authored(second));
  },

  "B7: two headers cost one wait, and their rejection ends it": (s, _, first, second, third) => {
    s.start(sealing(2, s.author(2, 2)));
    s.tick(2)
      .give(first, "header")
      .give(second, "header")
      .tick(2, 2 * T);
    return s.give(first, "rejected").give(second, "rejected", authored(third));
  },

  "B7: a header on another parent costs nothing": (s, genesis, first) => {
    const a = s.child(genesis, 1);
    s.start(sealing(2, s.author(2, 1)));
    s.tick(1).valid(a).give(first, "header");
    return s.tick(2, T, authored(s.child(a, 2, { rank: 1 })));
  },

  "B7: while finality lags, turns are a third of a slot apart": (s, genesis) => {
    const [a, b] = s.chain(genesis, 1, 2);
    s.start(sealing(3, s.author(3, 2)));
    s.tick(2)
      .valid(a, b)
      .tick(3, 4 * T - 1);
    return s.tick(3, 4 * T, authored(s.child(b, 3, { rank: 2 })));
  },

  "B7: the fourth turn waits for finality": (s, genesis) => {
    const [a, b] = s.chain(genesis, 1, 2);
    const precommits = s.precommits(MEMBERS, 1, a);
    const own = s.author(3, 3);
    s.start(sealing(3, own));
    s.tick(2)
      .valid(a, b)
      .tick(3, SLOT - 1, { signed: s.beats([own], 3, { head: b }) });
    return s.justify(s.justification(1, a, precommits), authored(s.child(b, 3, { rank: 3 })));
  },
};

/** A width is rounded down before it is multiplied. */
function* widths() {
  for (const [ranks, slotMillis, rank, millis] of [
    [2, 6000, 1, 2000],
    [3, 6002, 2, 4000],
    [5, 6004, 4, 4800],
    [6, 65, 5, 50],
  ]) {
    const s = new Story(7, { ranks, slot_millis: slotMillis });
    const block = s.child(s.genesis, 1, { rank });
    const tick = FULL_PRESET.genesis_millis + slotMillis + millis;
    s.valid(block)
      .step({ tick: tick - 1 }, { head: s.genesis })
      .step({ tick }, { head: block });
    yield s.told(`B8: the last window of ${ranks} in a slot of ${slotMillis} ms`);
  }
}

/** A width is longer than a slot, so only the first turn's block is the head within its slot. */
const FAST_STORIES: Record<string, (s: Story, genesis: Block) => Story> = {
  "B8: with timings, a vote of slot 10 is still heard in slot 14": (s, genesis) => {
    const second = s.child(genesis, 14, { rank: 1 });
    s.tick(10).votes(allBut(s, 14, [0]));
    return ticking(s, 11, 14).give(second, "valid", { head: second });
  },

  "B8: but not in slot 15": (s, genesis) => {
    const [first, second] = [0, 1].map((rank) => s.child(genesis, 15, { rank }));
    s.tick(10)
      .votes(allBut(s, 15, []))
      .tick(11)
      .votes(allBut(s, 15, [0], 2));
    return ticking(s, 12, 15)
      .give(first, "valid", { head: genesis })
      .give(second, "valid", { head: second });
  },

  "B8: all are heard while one of the last four spans ended by a skip": skipping(12, false),
  "B8: but an older skip does not matter": skipping(11, true),

  "B1.2: with timings, a new head 3U back leaves the chain clock alone": ledPast(12, false),
  "B1.2: one further back sets it, at most to the start of the next slot": ledPast(13, true),
};

function ticking(s: Story, from: number, to: number): Story {
  for (let slot = from; slot <= to; slot++) s.tick(slot);
  return s;
}

/** The clock goes from slot 9 straight to that one. */
function skipping(slot: number, isKnown: boolean) {
  return (s: Story, genesis: Block) => {
    const second = s.child(genesis, 15, { rank: 1 });
    s.tick(slot).votes(allBut(s, 15, [0]));
    return ticking(s, slot + 1, 15).give(second, "valid", { head: isKnown ? second : genesis });
  };
}

/** A led node in slot 115 gets a head of the third rank, so many slots back. */
function ledPast(slots: number, isSet: boolean) {
  return (s: Story, genesis: Block) => {
    const finalized = s.child(genesis, 100);
    const head = s.child(finalized, 115 - slots, { rank: 2 });
    const [next, later] = s.chain(head, 116 - slots, 2);
    const justification = s.justification(1, finalized, s.precommits(range(5), 1, finalized));
    s.valid(finalized)
      .justify(justification, { finalized })
      .tick(9 + 16);
    s.give(head, "valid", { head }).give(next, "valid", { head: next });
    return s.give(later, "valid", { head: isSet ? next : later });
  };
}

/** B7: the second turn comes after a width of 50 ms, or after U / 3 if the head is over U above F. */
function* lags(): Iterable<Vector> {
  for (const [length, millis] of [
    [2, 50],
    [3, 166],
  ]) {
    const s = new Story(7, { ...FAST, gossip_millis: 250, width_millis: 50 });
    const chain = s.chain(s.genesis, 1, length);
    const own = s.author(5, 1);
    s.start(sealing(5, own));
    s.valid(...chain).tick(5, millis - 1);
    s.tick(5, millis, authored(s.child(chain.at(-1)!, 5, { rank: 1 })));
    yield s.told(
      `B7: with U of two slots, a backup on a head ${length} above F waits ${millis} ms`,
    );
  }
}

function splitPrevotes(): Vector {
  const s = new Story(4, FAST);
  const [a, b] = s.chain(s.genesis, 1, 2);
  s.start({ own: [0] })
    .tick(1)
    .give(a, "valid", { signed: s.prevotes([0], 1, a) });
  s.valid(b)
    .tick(2)
    .votes(s.prevotes([1, 2], 1, b));
  s.tick(2, 99).tick(2, 100, { signed: s.precommits([0], 1, a) });
  return s.told("F9: with timings, split prevotes hold a precommit back for U/10 from the ghost");
}

export function* turns(): Iterable<Vector> {
  for (const [name, write] of Object.entries(STORIES)) {
    const s = new Story(MEMBERS.length, { ranks: 6 });
    const ranked = range(6).map((rank) => s.child(s.genesis, 2, { rank }));
    yield write(s, s.genesis, ...ranked).told(name);
  }
  yield splitPrevotes();
  yield* words();
  yield* widths();
  yield* lags();
  for (const [name, write] of Object.entries(FAST_STORIES)) {
    const s = new Story(MEMBERS.length, { ranks: 6, ...FAST });
    yield write(s.tick(9), s.genesis).told(name);
  }
}
