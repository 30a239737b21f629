// When a node may lack what it had accepted, or be waiting for its keepers (spec R5.5).

import type { Line } from "../common/record.js";
import type { Runs } from "./runs.js";

const JOURNAL = /journal|data/;

export function hasLostJournal(runs: Runs, submission: Line, until: number): boolean {
  return runs.hasLost(submission.node, JOURNAL, submission.sent, until);
}

/** Its own copy must have gone together with its list of keepers, or with a keeper's copy. */
export function mayBeForgotten(runs: Runs, submission: Line, until: number): boolean {
  const { node, sent } = submission;
  return (
    hasLostJournal(runs, submission, until) &&
    (runs.hasLost(node, /mirror/, sent, until) ||
      runs.nodes.some(({ name }) => name !== node && runs.hasLost(name, JOURNAL, sent, until)))
  );
}

/**
 * Its journal was old or lost at a start in this act, and it has given no nonce and accepted nothing
 * since. An act ends only once every node is back, and so in reach.
 */
export function mayBeRecalling(runs: Runs, { node, sent, time }: Line): boolean {
  const act = runs.linesOf("act").findLast((it) => it.time <= sent);
  const start = runs.all.findLast(
    (it) => it.node === node && it.time <= time && it.lostNow.some((part) => JOURNAL.test(part)),
  );
  if (!start || start.time < (act?.time ?? 0)) return false;
  const showsItHasDone = (it: Line) =>
    it.node === node && it.run >= start.run && it.time < sent && !it.error;
  return (
    !runs.linesOf("submit").some(showsItHasDone) &&
    !runs.linesOf("ask").some((it) => it.method === "system_accountNextIndex" && showsItHasDone(it))
  );
}
