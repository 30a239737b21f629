// One key in two processes. The spec promises that they notice each other before both sign (S6),
// outside the cases that its README lists.

import { advances } from "./collections.js";
import type { History } from "./history.js";
import type { Hex } from "./scale.js";
import type { Incarnation } from "./timeline.js";

/** Spec S7. */
const STALL_SLOTS = 3;

/** The keys whose holders are marked byzantine only for being twins, on a calm network. */
export function calmTwins(history: History): Set<Hex> {
  const calm = [...history.holders].filter(([key, nodes]) => {
    if (nodes.length < 2 || nodes.some(({ signer }) => signer)) return false;
    const runs = nodes.flatMap(({ name }) => history.timeline.incarnationsOf(name));
    return (
      runs.every(({ plant }) => !plant) &&
      runs.every((one, index) =>
        runs.slice(0, index).every((other) => mustNotice(history, key, one, other)),
      )
    );
  });
  return new Set(calm.map(([key]) => key));
}

function mustNotice(history: History, key: Hex, ...twins: Incarnation[]): boolean {
  const { chain, timeline, finalities } = history;
  const lastStart = Math.max(...twins.map(({ start }) => start));
  const from = Math.max(lastStart, chain.slotStart(0));
  const to = Math.min(...twins.map(({ exit }) => exit), timeline.end);
  if (from >= to) return true;

  const areInTouch = twins.every(
    ({ node: { name } }) =>
      timeline.isUndisturbed(name, from, to) && !timeline.sides(name, from, to),
  );
  const finalized = advances(finalities).filter(({ number }) => number > 0);
  // A key that is not yet a member sends no heartbeats, but may seal above a change block that waits.
  const wasUnseatedInStall = finalized.some(({ t: since, hash }, index) => {
    const until = finalized[index + 1]?.t ?? timeline.end;
    const isStall = until - since > STALL_SLOTS * chain.genesis.slotMillis;
    return isStall && until > from && since < to && !chain.get(hash)?.nextSet.members.includes(key);
  });
  return areInTouch && !wasUnseatedInStall;
}
