/** Scripts about a node that has been away for longer than the lock (F12, F13). */

import {
  authored,
  authorOnly,
  tell,
  timeOf,
  type Block,
  type Stories,
  type Story,
} from "./story.js";
import type { Vector } from "./vector.js";

const OTHERS = [1, 2, 3];
const lock = 10;
const AWAY = { now: timeOf(50), lock };

/** A change block that keeps the members. */
const changeOn = (s: Story, parent: Block, slot: number) =>
  s.child(parent, slot, { announce: [0, 1, 2, 3] });

/** A justification by the set after the first. */
const bySecondSet = (s: Story, block: Block) =>
  s.justification(1, block, s.precommits(OTHERS, 1, block, 1));

const EXPIRY: Stories = {
  "F12: F is trusted up to the last slot of its lock": (s, _, a, b, c) => {
    s.start({ now: timeOf(lock, -1), lock }).valid(a, b, c);
    s.finalize(a, 1, { finalized: a }).tick(1 + lock, -1);
    s.finalize(b, 2, { finalized: b }).tick(2 + lock);
    return s.finalize(c, 3, { finalized: b });
  },

  "F12: an expired node finalizes by no votes, and stays in its round": (s, genesis, a) => {
    const still = { finalized: genesis, round: 1, head: a };
    s.start(AWAY).valid(a);
    return s.votes(s.both(OTHERS, 1, a), still).votes(s.both(OTHERS, 3, a), still);
  },

  "F12: a chain with no lock never expires": (s, _, a) =>
    s
      .start({ now: timeOf(1_000_000) })
      .valid(a)
      .finalize(a, 1, { finalized: a }),

  "F12: an expired node neither votes nor beats": (s, _, a) =>
    s
      .start({ own: [0], lock })
      .tick(lock)
      .give(a, "valid", { head: a })
      .tick(lock + 5),

  "F12: a key seals only until F expires": (s, genesis) => {
    s.start({ ...authorOnly(s.author(1), s.author(2)), lock: 2 });
    return s.tick(1, 0, authored(s.child(genesis, 1))).tick(2);
  },

  "F12: a forged justification makes an expired node diverge no more than finalize": (s, _, a) =>
    s.start(AWAY).give(a, "rejected").finalize(a, 1, { diverged: false }),

  "F12: a mark from before F expired is passed over": (s, genesis, a, b) => {
    s.start({ now: timeOf(3), lock })
      .give(a, "whole")
      .give(b, "whole");
    s.finalize(a, 1).finalize(b, 2).tick(lock);
    s.give(a, "valid", { finalized: genesis });
    return s.give(b, "rejected", { finalized: genesis, diverged: false });
  },

  "F12: a wall clock that jumps ahead only pauses the node": (s, genesis, a) => {
    s.start({ now: timeOf(1), lock })
      .valid(a)
      .jump(1000);
    s.votes(s.both(OTHERS, 1, a), { finalized: genesis, round: 1 });
    return s.jump(1, 0, { finalized: a, round: 2 });
  },

  "F12: a restart after the lock finds F expired": (s, _, a, b) => {
    s.start({ now: timeOf(2), lock })
      .valid(a, b)
      .finalize(a, 1, { finalized: a });
    return s.restart(timeOf(1 + lock), {}).finalize(b, 2, { finalized: a });
  },
};

const CHECKPOINTS: Stories = {
  "F13: genesis covers every F, until the checkpoint's slot": (s, genesis, a, b, c) => {
    s.start({ ...AWAY, checkpoint: [genesis, 0, 60] }).valid(a, b, c);
    s.finalize(a, 1, { finalized: a }).tick(60, -1).finalize(b, 2, { finalized: b });
    return s.tick(60).finalize(c, 3, { finalized: b });
  },

  "F13: a checkpoint that never ends has no effect": (s, genesis, a) =>
    s
      .start({ ...AWAY, checkpoint: [genesis, 0, "never"] })
      .valid(a)
      .finalize(a, 1, { finalized: genesis }),

  "F13: only what is on the way is finalized, and then F is covered": (s, genesis, a, b) => {
    const change = changeOn(s, a, 2);
    const [forged, next] = [s.child(genesis, 4), s.child(change, 3)];
    s.start({ ...AWAY, checkpoint: [change, 1, 60] }).valid(forged, a, b);
    s.finalize(a, 1, { finalized: genesis }).give(change, "header");
    s.finalize(forged, 1, { finalized: genesis }).finalize(a, 1, { finalized: a });
    s.finalize(b, 2, { finalized: a }).valid(change, next);
    s.finalize(change, 2, { finalized: change, set: 1 });
    return s.justify(bySecondSet(s, next), { finalized: next });
  },

  "F13: votes finalize a block on the way, and the round stays": (s, _, a) => {
    const change = changeOn(s, a, 2);
    s.start({ ...AWAY, checkpoint: [change, 1, 60] }).valid(a, change);
    return s.votes(s.both(OTHERS, 1, a), { finalized: a, round: 1 });
  },

  "F13: a rejected block on the way is a divergence": (s, _, a) => {
    const change = changeOn(s, a, 2);
    s.start({ ...AWAY, checkpoint: [change, 1, 60] });
    return s.give(a, "rejected").give(change, "header").finalize(a, 1, { diverged: true });
  },

  "F13: nothing is on the way to a checkpoint that has ended": (s, genesis, a) => {
    const change = changeOn(s, a, 2);
    s.start({ ...AWAY, checkpoint: [change, 1, 50] }).valid(a, change);
    return s.finalize(change, 1, { finalized: genesis });
  },

  "F13: a checkpoint covers after a restart, but not with a lost chain": (s, genesis, a) => {
    const change = changeOn(s, genesis, 2);
    const [next, last] = s.chain(change, 3, 2);
    s.start({ ...AWAY, checkpoint: [change, 1, 60] }).valid(change, next, last);
    s.finalize(change, 1).justify(bySecondSet(s, next), { finalized: next });
    s.restart(timeOf(51), {}).justify(bySecondSet(s, last), { finalized: last });
    s.restart(timeOf(52), { chain: "empty", log: null }, { finalized: genesis });
    return s.valid(a).finalize(a, 1, { finalized: genesis });
  },
};

export function* expiry(): Iterable<Vector> {
  yield* tell(EXPIRY);
  yield* tell(CHECKPOINTS);
}
