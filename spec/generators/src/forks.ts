/** Scripts about the tree, fork choice and authoring (B1 to B7). */

import { authored, authorOnly, Story, T, tell, type Stories } from "./story.js";
import { H, range, type Vector } from "./vector.js";

const STORIES: Stories = {
  "B4: an early block is not the head until its slot": (s, genesis, a) =>
    s.give(a, "valid", { head: genesis }).tick(1, -1, { head: genesis }).tick(1, 0, { head: a }),

  "B4: each backup waits for its window": (s, genesis) => {
    const [second, third] = [1, 2].map((rank) => s.child(genesis, 1, { rank }));
    const above = s.child(third, 2, { rank: 2 });
    s.tick(1).valid(second, third, above);
    s.tick(1, 2 * T - 1, { head: genesis }).tick(1, 2 * T, { head: second });
    return s.tick(2, 4 * T - 1, { head: second }).tick(2, 4 * T, { head: above });
  },

  "B4: children wait for their parent, however late it is": (s, genesis, a, b, c) => {
    s.tick(100).give(c, "valid", { head: genesis }).give(b, "valid", { head: genesis });
    return s.give(a, "valid", { head: c });
  },

  "B3: headers that do not pass are discarded, and their children wait": (s, _, a, b) => {
    const forged = s.child(a, 2, { author: s.author(2, 1) });
    s.tick(9).give(a, "valid", { head: a });
    s.give(forged, "valid", { head: a }).give(s.child(forged, 3), "valid", { head: a });
    s.give(s.child(a, 1), "valid", { head: a });
    s.give(s.child(a, 2, { number: 3 }), "valid", { head: a });
    s.give(s.child(a, 2, { rank: 3 }), "valid", { head: a });
    return s.step({ block: "0x00", status: "valid" }, { head: a }).give(b, "valid", { head: b });
  },

  "B3: after a seed, every header has one that names this genesis": (s, genesis) => {
    const a = s.child(genesis, 1, { seed: H("one") });
    s.tick(9).give(s.child(genesis, 1, { seed: H("one"), seedGenesis: H("other") }), "valid", {
      head: genesis,
    });
    s.give(a, "valid", { head: a }).give(s.child(a, 2, { seed: null }), "valid", { head: a });
    s.give(s.child(a, 2, { seedGenesis: H("other") }), "valid", { head: a });
    const b = s.child(a, 2, { seed: H("two") });
    return s.give(b, "valid", { head: b });
  },

  "C5: a node authors by its parent's seed, and hands it on": (s, genesis) => {
    const seeds = range(9).map((i) => H(i));
    const seed = seeds.find((it) => s.author(2, 0, genesis.set, it) !== s.author(2))!;
    const a = s.child(genesis, 1, { seed });
    s.start({ ...authorOnly(s.author(2, 0, genesis.set, seed)), log: { floor: 1, lastSlot: 1 } });
    return s
      .tick(1)
      .valid(a)
      .tick(2, 0, authored(s.child(a, 2)));
  },

  "B3: slot 0 has no block": (s, genesis) =>
    s.tick(1).give(s.child(genesis, 0), "valid", { head: genesis }),

  "B2: a set of two has two ranks": () => {
    const s = new Story(2);
    const second = s.child(s.genesis, 2, { rank: 1 });
    s.tick(3);
    for (const author of [0, 1]) {
      s.give(s.child(s.genesis, 1, { rank: 2, author }), "valid", { head: s.genesis });
    }
    return s.give(second, "valid", { head: second });
  },

  "B2: an announced set authors at once, before the change is final": (s, genesis) => {
    const change = s.child(genesis, 1, { announce: [4, 5, 6] });
    const next = s.child(change, 2);
    s.tick(2).valid(change);
    s.give(s.child(change, 2, { author: s.author(2) }), "valid", { head: change });
    return s.give(next, "valid", { head: next, set: 0 });
  },

  "B5: only a valid block on a valid parent can be the head": (s, genesis, a, b) => {
    s.tick(2).give(a, "header", { head: genesis }).give(b, "valid", { head: genesis });
    return s.give(a, "whole", { head: genesis }).give(a, "valid", { head: b });
  },

  "B5: the first verdict stands, and a rejection covers the descendants": (s, genesis, a, b) => {
    s.tick(2).give(a, "rejected").give(b, "valid", { head: genesis });
    return s.give(a, "valid", { head: genesis, diverged: false });
  },

  "B6: number, then slot, then rank": (s, genesis, a) => {
    const later = s.child(genesis, 2);
    const backup = s.child(genesis, 1, { rank: 2 });
    const longer = s.child(later, 5, { rank: 2 });
    s.tick(6).give(later, "valid", { head: later }).give(backup, "valid", { head: backup });
    return s.give(a, "valid", { head: a }).give(longer, "valid", { head: longer });
  },

  "B6: between an author's twins the lower hash wins, in any order": (s, genesis) => {
    const twins = ["x", "y", "z"].map((salt) => s.child(genesis, 1, { salt }));
    const [low, middle, high] = twins.sort((x, y) => x.hash.compare(y.hash));
    s.tick(1).give(middle, "valid", { head: middle }).give(high, "valid", { head: middle });
    return s.give(low, "valid", { head: low });
  },

  "B4: finality kills a longer fork": (s, genesis, a, b) => {
    const fork = s.chain(genesis, 1, 4, { salt: "fork" });
    s.tick(4).valid(a, fork[0], fork[1]).give(fork[2], "valid", { head: fork[2] });
    s.finalize(a, 1, { head: a, finalized: a }).give(fork[3], "valid", { head: a });
    return s.give(b, "valid", { head: b });
  },

  "B7: the first author signs as its slot starts, and only once": (s, genesis) =>
    s
      .start(authorOnly(s.author(1)))
      .tick(0, 6 * T - 1)
      .tick(1, 0, authored(s.child(genesis, 1)))
      .tick(1, 5 * T),

  "B7: a backup signs when its window opens": (s, genesis) => {
    s.start(authorOnly(s.author(1, 2))).tick(1, 4 * T - 1);
    return s.tick(1, 4 * T, authored(s.child(genesis, 1, { rank: 2 })));
  },

  "B7: a backup stands down once the head has its slot": (s, _, a) =>
    s
      .start(authorOnly(s.author(1, 1)))
      .tick(1)
      .valid(a)
      .tick(1, 5 * T, { head: a }),

  "B7: a backup waits for a whole block's verdict": (s, genesis, a) => {
    s.start(authorOnly(s.author(1, 1))).tick(1);
    s.give(a, "whole").tick(1, 3 * T, { head: genesis });
    return s.give(a, "rejected", authored(s.child(genesis, 1, { rank: 1 })));
  },

  "B7: a header with no body holds a backup back for a width and a half": (s, genesis, a) => {
    s.start(authorOnly(s.author(1, 1))).tick(1);
    s.give(a, "header")
      .tick(1, 5 * T - 1)
      .tick(1, 5 * T, authored(s.child(genesis, 1, { rank: 1 })));
    return s.give(a, "valid", { head: a });
  },

  "B7: a block of this slot on a shorter fork does not hold a backup back": (s, genesis, a) => {
    s.start(authorOnly(s.author(2, 1))).valid(a);
    s.tick(2).give(s.child(genesis, 2), "whole");
    return s.tick(2, 2 * T, authored(s.child(a, 2, { rank: 1 })));
  },

  "B7: of several keys the lowest rank signs, and missed slots stay empty": (s, genesis) =>
    s.start(authorOnly(0, 1, 2, 3)).tick(2, 5 * T, authored(s.child(genesis, 2))),
};

export function forks(): Iterable<Vector> {
  return tell(STORIES);
}
