// When a node may lack what it had accepted, or be waiting for its keepers (spec R5.5).

import type { Line } from "../common/record.js";
import type { Run, Runs } from "./runs.js";

const JOURNAL = /journal|data/;

export function hasLostJournal(runs: Runs, submission: Line, until: number): boolean {
  return runs.hasLost(submission.node, JOURNAL, submission.sent, until);
}

/** Its list of keepers, or a keeper's copy, must have gone before it had recalled its own. */
export function mayBeForgotten(runs: Runs, { node, sent }: Line, until: number): boolean {
  return runs.all
    .filter((run) => run.node === node && run.time > sent && run.time < until && lacksJournal(run))
    .some((run) => {
      const by = Math.min(until, recalledBy(runs, run));
      return (
        runs.hasLost(node, /mirror/, sent, by) ||
        runs.nodes.some(({ name }) => name !== node && runs.hasLost(name, JOURNAL, sent, by))
      );
    });
}

/**
 * Its journal was old or lost at a start in this act, and it has given no nonce and accepted nothing
 * since. An act ends only once every node is back, and so in reach.
 */
export function mayBeRecalling(runs: Runs, { node, sent, time }: Line): boolean {
  const act = runs.linesOf("act").findLast((it) => it.time <= sent);
  const start = runs.all.findLast((it) => it.node === node && it.time <= time && lacksJournal(it));
  return !!start && start.time >= (act?.time ?? 0) && recalledBy(runs, start) >= sent;
}

function lacksJournal({ lostNow }: Run): boolean {
  return lostNow.some((part) => JOURNAL.test(part));
}

/** When the node first gave a nonce or accepted, in this run or a later one. */
function recalledBy(runs: Runs, { node, run }: Run): number {
  const isAnswer = (it: Line) => it.node === node && it.run >= run && !it.error;
  const accepted = runs.linesOf("submit").find(isAnswer);
  const given = runs
    .linesOf("ask")
    .find((it) => it.method === "system_accountNextIndex" && isAnswer(it));
  return Math.min(accepted?.time ?? Infinity, given?.time ?? Infinity);
}
