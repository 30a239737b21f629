/** Scripts about authors' words (B8.1), with seven members and six ranks. A width is T. */

import { authored, Story, T, timeOf, unknown } from "./story.js";
import { H, range, type Vector } from "./vector.js";

const MEMBERS = range(7);
const [ABLE, UNABLE] = [true, false];

/** Each story begins in the slot before this one, whose first author is one of the two before too. */
type Telling = (s: Story, slot: number) => Story;

const authorsOf = (s: Story, slot: number) => range(6).map((rank) => s.author(slot, rank));

/** The words of that slot's authors, by rank. */
function says(s: Story, slot: number, ...words: [rank: number, able: boolean][]): Story {
  return s.words(words.map(([rank, able]) => s.word(s.author(slot, rank), slot, able)));
}

/** The block of that rank becomes the head exactly as the window of that turn opens. */
function hasTurn(s: Story, slot: number, rank: number, turn: number): Story {
  const block = s.child(s.genesis, slot, { rank });
  s.valid(block).tick(slot, turn * T - 1, { head: s.genesis });
  return s.tick(slot, turn * T, { head: block });
}

/** The node's one key, of that rank, authors exactly as the window of that turn opens. */
function authorsInTurn(rank: number, turn: number, ...words: [number, boolean][]): Telling {
  return (s, slot) => {
    s.start({ own: [s.author(slot, rank)], log: { floor: 1, lastSlot: slot - 1 } });
    says(s.tick(slot - 1), slot, ...words).tick(slot, turn * T - 1);
    return s.tick(slot, turn * T, authored(s.child(s.genesis, slot, { rank })));
  };
}

function turnAfter(rank: number, turn: number, ...words: [number, boolean][]): Telling {
  return (s, slot) => hasTurn(says(s.tick(slot - 1), slot, ...words), slot, rank, turn);
}

/** The slot's first author gave its word for two slots before, and the node is now in the next. */
function spokeBefore(s: Story, slot: number): Story {
  return s
    .tick(slot - 3)
    .words([s.word(s.author(slot), slot - 2, ABLE)])
    .tick(slot - 2);
}

/** A header of the slot's first author, for the slot before. */
function earlierHeader(s: Story, slot: number) {
  return s.child(s.genesis, slot - 1, { rank: authorsOf(s, slot - 1).indexOf(s.author(slot)) });
}

/** All vote but the authors of those ranks. */
function unheard(s: Story, slot: number, ...ranks: number[]): Story {
  const silent = ranks.map((rank) => s.author(slot, rank));
  const voters = MEMBERS.filter((member) => !silent.includes(member));
  return s.tick(slot - 1).votes(s.prevotes(voters, 1, unknown("elsewhere")));
}

const STORIES: Record<string, Telling> = {
  "an author that is not able is not waited for": turnAfter(1, 0, [0, UNABLE]),
  "one that is able is": turnAfter(1, 1, [0, ABLE]),
  "and so are those that never speak": turnAfter(3, 3, [3, ABLE]),
  "a word never makes a block wait": turnAfter(0, 0, [0, UNABLE], [1, ABLE]),
  "an able word replaces the other": turnAfter(1, 1, [0, UNABLE], [0, ABLE]),
  "and is not replaced by it": turnAfter(1, 1, [0, ABLE], [0, UNABLE]),

  "the second rank authors at once if the first is not able": authorsInTurn(1, 0, [0, UNABLE]),
  "a key that is not able authors after the expected": authorsInTurn(0, 5, [0, UNABLE], [1, ABLE]),
  "but its word does not count while no other node's is held": authorsInTurn(0, 0, [0, UNABLE]),

  "an able author need not have been heard": (s, slot) =>
    hasTurn(says(unheard(s, slot, 0), slot, [0, ABLE]), slot, 0, 0),

  "an author that is not able goes before one that was not heard": (s, slot) => {
    s.start({ own: [s.author(slot, 1)], log: { floor: 1, lastSlot: slot - 1 } });
    says(unheard(s, slot, 0, 1), slot, [2, UNABLE]).tick(slot, 5 * T - 1);
    return s.tick(slot, 5 * T, authored(s.child(s.genesis, slot, { rank: 1 })));
  },

  "a speaker that says nothing is not waited for": (s, slot) =>
    hasTurn(says(spokeBefore(s, slot).tick(slot - 1), slot, [2, ABLE]), slot, 1, 0),

  "unless nobody has spoken for that slot": (s, slot) =>
    hasTurn(spokeBefore(s, slot).tick(slot - 1), slot, 1, 1),

  "or it has since authored without a word": (s, slot) => {
    spokeBefore(s, slot)
      .tick(slot - 1)
      .give(earlierHeader(s, slot), "header");
    return hasTurn(says(s, slot, [2, ABLE]), slot, 1, 1);
  },

  "a block that it had spoken for leaves it a speaker": (s, slot) => {
    spokeBefore(s, slot).words([s.word(s.author(slot), slot - 1, UNABLE)]);
    s.tick(slot - 1).give(earlierHeader(s, slot), "header");
    return hasTurn(says(s, slot, [2, ABLE]), slot, 1, 0);
  },

  "so does a block of a past slot": (s, slot) => {
    const rank = authorsOf(s, slot - 2).indexOf(s.author(slot));
    spokeBefore(s, slot)
      .tick(slot - 1)
      .give(s.child(s.genesis, slot - 2, { rank }), "header");
    return hasTurn(says(s, slot, [2, ABLE]), slot, 1, 0);
  },

  "a restart forgets the speakers": (s, slot) =>
    hasTurn(says(spokeBefore(s, slot).restart(timeOf(slot - 1), {}), slot, [2, ABLE]), slot, 1, 1),

  "a word comes too late once its slot has begun": (s, slot) => {
    const block = s.child(s.genesis, slot, { rank: 1 });
    says(s.tick(slot - 1).tick(slot), slot, [0, UNABLE]).give(block, "valid", { head: s.genesis });
    return s.tick(slot, T, { head: block });
  },

  "and too soon more than U before": (s, slot) =>
    hasTurn(says(s.tick(slot - 2), slot, [0, UNABLE]).tick(slot - 1), slot, 1, 1),

  "the word of a member that is no author is ignored": (s, slot) => {
    const other = MEMBERS.find((member) => !authorsOf(s, slot).includes(member))!;
    spokeBefore(s, slot)
      .tick(slot - 1)
      .words([s.word(other, slot, ABLE)]);
    return hasTurn(s, slot, 1, 1);
  },

  "and so is one for another chain": (s, slot) => {
    s.tick(slot - 1).words([s.word(s.author(slot), slot, UNABLE, H("another chain"))]);
    return hasTurn(s, slot, 1, 1);
  },
};

export function* words(): Iterable<Vector> {
  for (const [name, write] of Object.entries(STORIES)) {
    const s = new Story(MEMBERS.length, { ranks: 6 });
    const slot = [3, 4].find((each) =>
      [1, 2].every((back) => authorsOf(s, each - back).includes(s.author(each))),
    )!;
    yield write(s, slot).told(`B8.1: ${name}`);
  }
}
