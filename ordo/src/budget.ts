/** One bound on the memory that many connections hold together. */

/** The greediest, who must go so that the others fit. */
export function overBudget<T extends { heldBytes: number }>(all: Iterable<T>, bytes: number): T[] {
  return [...all]
    .map((holder) => ({ holder, held: holder.heldBytes }))
    .sort((a, b) => a.held - b.held)
    .flatMap(({ holder, held }) => ((bytes -= held) < 0 ? [holder] : []));
}
