// One key in two processes. The spec promises that they never both sign (S5, S6). A manifest marks them
// byzantine, so that nothing is asked of their answers, but their signatures are judged like any other.

import { distinctBy } from "./collections.js";
import type { OpenBug } from "./findings.js";
import type { History } from "./history.js";
import type { NodeEntry } from "./record.js";
import type { Hex } from "./scale.js";
import type { Incarnation } from "./timeline.js";

export interface Twins {
  /** Whether both ran at once, while either was cut off or had a fault on it. */
  wereApart: boolean;
  /** Whether the later of two such could go by its own log's word, as a standby cannot (S5). */
  mayHaveResumed: boolean;
}

/** The keys whose holders are marked byzantine only for being twins. */
export function findTwins(history: History): Map<Hex, Twins> {
  const twins = new Map<Hex, Twins>();
  for (const [key, nodes] of history.holders) {
    const runs = nodes.flatMap(({ name }) => history.timeline.incarnationsOf(name));
    if (distinctBy(nodes, holderOf).length < 2 || runs.some(({ plant }) => plant)) continue;
    runs.sort((a, b) => a.start - b.start);
    const apart = runs.filter((later, at) =>
      runs.slice(0, at).some((earlier) => wereApart(history, earlier, later)),
    );
    const mayHaveResumed = apart.some((later) => hasOwnLog(history, later));
    twins.set(key, { wereApart: apart.length > 0, mayHaveResumed });
  }
  return twins;
}

/** The open bug that a second signature of this key shows, if the run has staged one. */
export function bugOfTwins(history: History, key: Hex, what: "seal" | "vote"): OpenBug | undefined {
  const twins = history.twins.get(key);
  if (twins?.mayHaveResumed) return "twin-heard-too-late";
  const hasLiar = [...history.holders].some(
    ([other, nodes]) => !history.twins.has(other) && nodes.some(({ byzantine }) => byzantine),
  );
  return twins?.wereApart && hasLiar && what === "seal" ? "failover" : undefined;
}

function holderOf({ name, signer }: NodeEntry): string {
  return signer ?? name;
}

function wereApart({ chain, timeline }: History, earlier: Incarnation, later: Incarnation) {
  const from = Math.max(later.start, chain.slotStart(0));
  const to = Math.min(earlier.exit, later.exit, timeline.end);
  if (from >= to || holderOf(earlier.node) === holderOf(later.node)) return false;
  return [earlier, later].some(({ node }) => !timeline.isWell(node.name, from, to));
}

/** A first log is trusted only at the launch. */
function hasOwnLog({ chain }: History, { start, previous, lost }: Incarnation): boolean {
  return previous ? !lost.includes("log") || lost.includes("mirror") : start < chain.slotStart(1);
}
