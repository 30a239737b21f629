/** One bound on the memory that many connections hold together. */

/** The greediest, who must go so that the others fit. */
export function overBudget<T extends { heldBytes: number }>(all: Iterable<T>, bytes: number): T[] {
  const ascending = [...all].sort((a, b) => a.heldBytes - b.heldBytes);
  return ascending.filter(({ heldBytes }) => (bytes -= heldBytes) < 0);
}
