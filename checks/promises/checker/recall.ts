// When a node may lack what it had accepted, or be waiting for its keepers (spec R5.5).

import type { Line } from "../common/record.js";
import type { NodeInfo, Run, Runs } from "./runs.js";

const JOURNAL = /journal|data/;

export function hasLostJournal(runs: Runs, submission: Line, until: number): boolean {
  return runs.hasLost(submission.node, JOURNAL, submission.sent, until);
}

/**
 * What else was lost, before the node had recalled its own journal, by which it may lack a submission.
 * An act ends only once all that was accepted in it is final, so an earlier one's losses explain nothing.
 */
export function lostWithJournal(
  runs: Runs,
  { node, sent }: Line,
  until: number,
): "its-mirror" | "a-keeper" | undefined {
  const act = (time: number) => runs.linesOf("act").findLast((it) => it.time <= time);
  for (const run of runs.all.filter((it) => it.node === node && lacksJournal(it))) {
    if (run.time <= sent || run.time >= until) continue;
    const [from, by] = [
      Math.max(sent, act(run.time)?.time ?? 0),
      Math.min(until, recalledBy(runs, run)),
    ];
    if (runs.hasLost(node, /mirror/, from, by)) return "its-mirror";
    const mayHaveKept = ({ name }: NodeInfo) =>
      name !== node && runs.hasLost(name, JOURNAL, from, by);
    if (runs.nodes.some(mayHaveKept)) return "a-keeper";
  }
  return undefined;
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
