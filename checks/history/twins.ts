// One key in two processes. The spec promises that they notice each other before both sign (S6),
// outside the cases that its README lists.

import type { History } from "./history.js";
import type { Hex } from "./scale.js";
import type { Incarnation } from "./timeline.js";

/** The keys whose holders are marked byzantine only for being twins, on a calm network. */
export function calmTwins(history: History): Set<Hex> {
  const calm = [...history.holders].filter(([, nodes]) => {
    if (nodes.length < 2 || nodes.some(({ signer }) => signer)) return false;
    const runs = nodes.flatMap(({ name }) => history.timeline.incarnationsOf(name));
    return (
      runs.every(({ plant }) => !plant) &&
      runs.every((one, index) =>
        runs.slice(0, index).every((other) => mustNotice(history, one, other)),
      )
    );
  });
  return new Set(calm.map(([key]) => key));
}

function mustNotice(history: History, ...twins: Incarnation[]): boolean {
  const { chain, timeline } = history;
  const lastStart = Math.max(...twins.map(({ start }) => start));
  const from = Math.max(lastStart, chain.slotStart(0));
  const to = Math.min(...twins.map(({ exit }) => exit), timeline.end);
  if (from >= to) return true;

  return twins.every(
    ({ node: { name } }) =>
      timeline.isUndisturbed(name, from, to) && !timeline.sides(name, from, to),
  );
}
