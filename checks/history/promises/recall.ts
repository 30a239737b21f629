// When a node may lack what it had accepted, or be waiting for its keepers (spec R5.5).

import type { OpenBug } from "../findings.js";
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
  return !hasAnswered && !manifest.nodes.every(({ name }) => timeline.isWell(name, from, t));
}

/**
 * The open bug by which a node may lack, at `to`, what it accepted at `from`. That takes the loss of its
 * own copy, and either of its list of keepers or of a keeper's copy (spec/interfaces/copies.md).
 */
export function bugOfLostCopies(
  history: History,
  node: string,
  from: number,
  to: number,
): OpenBug | undefined {
  const { timeline, manifest, lines } = history;
  for (const { start, previous } of lossesOf(history, node, from, to)) {
    // Once it gives a nonce its recall has ended, and it has its own copy again.
    const first = lines.nonce.find((it) => it.node === node && it.sent > start);
    const by = Math.min(to, first?.t ?? to);
    if (timeline.lastLoss(node, "mirror", by) > from) return "lost-machine-gives-out-nonce";
    const ended = Math.min(previous?.exit ?? start, start);
    const mayHaveKeptLast = (other: Incarnation) =>
      timeline.mayHaveMet(node, other.node.name, from, Math.min(ended, other.start)) &&
      !hasCopiedAgain(history, node, other.start, ended);
    const others = manifest.nodes.filter(({ name }) => name !== node);
    if (others.some(({ name }) => lossesOf(history, name, from, by).some(mayHaveKeptLast))) {
      return "wiped-soon-after-its-keeper";
    }
  }
  return undefined;
}

/** Its starts without its saved transactions. */
function lossesOf({ timeline }: History, node: string, from: number, to: number): Incarnation[] {
  return timeline
    .incarnationsOf(node)
    .filter(({ start, lost }) => start > from && start <= to && lost.includes("accepted"));
}

/** Whether it had the time to replace a keeper that was lost then (spec N15.1). */
function hasCopiedAgain({ timeline, manifest }: History, node: string, lost: number, by: number) {
  const since = by - manifest.deadlines.catch_up_millis;
  return since > lost && timeline.isWell(node, since, by);
}

/** A power cut can tear what it had saved, and another client has stamps of its own. */
function mayBeOld({ lost, client, previous }: Incarnation): boolean {
  if (!previous) return false;
  return lost.includes("accepted") || previous.exitCause === "power" || previous.client !== client;
}
