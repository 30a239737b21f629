/** Bounds on what many connections hold together. */

/** The greediest, who must go so that the others fit. */
export function overBudget<T extends { heldBytes: number }>(all: Iterable<T>, bytes: number): T[] {
  return [...all]
    .map((holder) => ({ holder, held: holder.heldBytes }))
    .sort((a, b) => a.held - b.held)
    .flatMap(({ holder, held }) => ((bytes -= held) < 0 ? [holder] : []));
}

/** Those of the origin, or the group of origins, that has most. */
export function largestCrowd<T extends { origin: string }>(
  all: Iterable<T>,
  groupOf = (origin: string) => origin,
): T[] {
  const crowds = new Map<string, T[]>();
  for (const one of all) {
    if (!crowds.get(groupOf(one.origin))?.push(one)) crowds.set(groupOf(one.origin), [one]);
  }
  return [...crowds.values()].reduce((a, b) => (b.length > a.length ? b : a), []);
}
