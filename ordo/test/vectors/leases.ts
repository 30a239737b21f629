/** Scripts about a key that comes back after its lease has run out (S4). */

import { FIRST, T, UNTRUSTED, type Block, type Stories, type Story } from "./story.js";

const othersThan = (own: number) => [0, 1, 2, 3].filter((member) => member !== own);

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
    const callIn = (slot: number) => s.beats([4], slot, { head, challenge: FIRST });
    s.start({ own: [4], log: { lastSlot: 16 } }).tick(1);
    s.valid(head).tick(16);
    s.tick(16, T, { signed: callIn(16) }).heartbeats(s.beats([1, 2, 3], 16, beat));
    const header = seals ? [{ header: s.child(head, 17).bytes }] : [];
    return s.tick(17, 0, { signed: [...callIn(17), ...header] });
  };
}

interface Return {
  /** It comes back halfway through this slot. */
  slot?: number;
  /** The round in which the others vote. Without it they give only a justification of round 1. */
  jumpsPast?: number;
  hasVoted?: boolean;
  /** How many other members are level with it then. */
  level?: number;
  /** Whether the last of the others is heard too, from a later round. */
  isOnePast?: boolean;
}

/** A member has stood at genesis, and learns that a round has ended. It is an author 20 slots later. */
function returning(how: Return, isPassedOver: boolean): Stories[string] {
  return (s, genesis) => {
    const { slot = 16, jumpsPast, hasVoted, level = 0, isOnePast } = how;
    const [own, due] = [s.author(slot + 20), slot + 20];
    const others = othersThan(own);
    s.start({ own: [own], log: { floor: hasVoted ? 0 : 1, lastSlot: due - 1 } });
    s.tick(slot, 3 * T, { signed: s.beats([own], slot) });
    s.heartbeats(s.beats(others.slice(0, level), slot));
    if (isOnePast) s.heartbeats(s.beats(others.slice(-1), slot, { round: 2 }));
    const head = jumpsPast ? genesis : s.child(genesis, slot);
    if (jumpsPast) s.votes(s.both(others, jumpsPast, genesis), { round: jumpsPast + 1 });
    else justify(s, head, own, hasVoted);

    const view = { head, round: (jumpsPast ?? 0) + 1 };
    const listens = slot >= 16 && !hasVoted;
    const showing = s.beats([own], due - 1, listens ? { ...view, challenge: FIRST } : view);
    s.tick(due - 1, 3 * T, { signed: showing }).heartbeats(s.beats(others, due - 1));
    if (isPassedOver) {
      const block = s.child(head, due);
      const pass = jumpsPast ? s.passedPrevotes([own], view.round, head) : [];
      const signed = [...s.beats([own], due, view), { header: block.bytes }];
      return s.tick(due, 3 * T - 1, { signed: pass }).tick(due, 3 * T, { signed });
    }
    const block = listens ? s.fresh(head, due) : s.child(head, due);
    const signed = [{ header: block.bytes }, ...s.beats([own], due, { ...view, head: block })];
    return s.tick(due, 0, { signed });
  };
}

function justify(s: Story, block: Block, own: number, votes?: boolean): void {
  s.give(block, "valid", { signed: votes ? s.prevotes([own], 1, block) : [] });
  s.justify(s.justification(1, block, s.precommits(othersThan(own), 1, block)), {
    finalized: block,
  });
}

export const LEASES: Stories = {
  "S4: members in a later round keep up no lease, even if t agree": hearing({ round: 2 }),
  "S4: nor do those in a later set": hearing({ set: 1 }),
  "S4: nor those that are untrusted": hearing({ standing: UNTRUSTED }),
  "S4: members in a later round back a key that is no member": incoming({ round: 9 }, true),
  "S4: but not those in a later set": incoming({ set: 1 }, false),

  "S4: a key that a justification passes over waits for FAILBACK": returning({}, true),
  "S4: so does one that jumps": returning({ jumpsPast: 3 }, true),
  "S4: and one with which fewer than t are level": returning({ level: 1 }, true),
  "S4: for which a member of a later round does not count": returning(
    { level: 1, isOnePast: true },
    true,
  ),
  "S4: a key is not passed over if t members are level with it": returning({ level: 2 }, false),
  "S4: nor if its lease had a slot left": returning({ slot: 15 }, false),
  "S4: nor if it has voted in that round": returning({ hasVoted: true }, false),
  "S4: but a vote of an earlier round is no excuse": (s, genesis) => {
    const [own, head] = [s.author(36), s.child(genesis, 16)];
    s.start({ own: [own], log: { lastSlot: 35 } }).tick(16, 3 * T, { signed: s.beats([own], 16) });
    s.give(head, "valid", { signed: s.prevotes([own], 1, head) });
    s.justify(s.justification(2, head, s.precommits(othersThan(own), 2, head)));
    s.tick(35, 3 * T, { signed: s.beats([own], 35, { head }) });
    s.heartbeats(s.beats(othersThan(own), 35)).tick(36, 3 * T - 1);
    const signed = [...s.beats([own], 36, { head }), { header: s.child(head, 36).bytes }];
    return s.tick(36, 3 * T, { signed });
  },
};
