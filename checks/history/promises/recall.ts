// When a node may lack what it had accepted, or be waiting for its keepers (spec R5.5).

import type { History } from "../history.js";
import type { Answer } from "../record.js";
import type { Incarnation } from "../timeline.js";

/**
 * Its data may have been old at a start, it has given no nonce since, and some node that may be its
 * keeper has been out of reach within a deadline.
 */
export function mayBeRecalling({ timeline, lines, manifest }: History, line: Answer): boolean {
  const { node, sent, t } = line;
  const doubted = timeline.incarnationsOf(node).findLast((it) => it.start <= t && mayBeOld(it));
  if (!doubted) return false;
  const hasAnswered = lines.nonce.some(
    (it) => it.node === node && it.sent > doubted.start && it.t < sent,
  );
  const from = sent - manifest.deadlines.catch_up_millis;
  const isInReach = (name: string) =>
    timeline.isUndisturbed(name, from, t) && !timeline.sides(name, from, t);
  return !hasAnswered && !manifest.nodes.every(({ name }) => isInReach(name));
}

/**
 * Whether its list of keepers, or a keeper's copies, were lost as well as its own, between those
 * times. Only that lets it forget a nonce (spec/interfaces/copies.md, "What this promises").
 */
export function mayHaveForgotten(history: History, node: string, from: number, to: number) {
  const { timeline, manifest, lines } = history;
  const hasLost = (name: string, part: string, by: number) =>
    timeline.lastLoss(name, part, by) > from;
  return timeline
    .incarnationsOf(node)
    .filter(({ start, lost }) => start > from && start <= to && lost.includes("accepted"))
    .some(({ start }) => {
      // Once it gives a nonce its recall has ended, and it has its own copy again.
      const first = lines.nonce.find((it) => it.node === node && it.sent > start);
      const by = Math.min(to, first?.t ?? to);
      return (
        hasLost(node, "mirror", by) ||
        manifest.nodes.some(({ name }) => name !== node && hasLost(name, "accepted", by))
      );
    });
}

/** A power cut can tear what it had saved, and another client has stamps of its own. */
function mayBeOld({ lost, client, previous }: Incarnation): boolean {
  if (!previous) return false;
  return lost.includes("accepted") || previous.exitCause === "power" || previous.client !== client;
}
