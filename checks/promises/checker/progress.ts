// Time: recovery, progress, crashes and hangs (P21, P22, P40, P50, P72, P420 and P421).

import { Code } from "../common/answers.js";
import type { Line } from "../common/record.js";
import type { Evidence } from "./evidence.js";

export const RECOVERY_MILLIS = 90_000;
const PAUSE_MILLIS = 30_000;
const SILENCE_MILLIS = 30_000;
const WAITING_METHODS = [
  "state_getRuntimeVersion",
  "state_subscribeRuntimeVersion",
  "state_getMetadata",
];

export function checkProgress(evidence: Evidence): void {
  checkCrashesAndHangs(evidence);
  evidence.runs.linesOf("healed").forEach((line) => checkRecovery(evidence, line));
  evidence.runs.linesOf("had-quorum").forEach((line) => checkPauses(evidence, line));
  for (const line of evidence.runs.linesOf("keeps-to-mesh")) {
    evidence.verdicts.hold(421, line.role === 0 && line.fed === 0, "left-the-mesh", line);
  }
  const { chain } = evidence.finality;
  for (const { number } of chain.filter(({ set, number }) => set && number > 0)) {
    evidence.verdicts.hold(50, chain.length > number + 1, "nothing-final-after-a-change-of-set");
  }
}

function checkCrashesAndHangs({ runs, verdicts }: Evidence): void {
  for (const line of runs.linesOf("exit")) {
    verdicts.hold(22, line.isPlanned, "exited-by-itself", line, () => line.why);
  }
  for (const line of [...runs.linesOf("ask"), ...runs.linesOf("submit")]) {
    const pausedMillis = runs
      .linesOf("paused")
      .filter(({ node }) => node === line.node)
      .map(({ from, time }) => Math.min(time, line.time) - Math.max(from, line.sent))
      .reduce((sum, overlap) => sum + Math.max(0, overlap), 0);
    const isInTime = line.time - line.sent - pausedMillis < SILENCE_MILLIS;
    verdicts.hold(22, isInTime, "no-answer", line, () => line.method);
    if (!WAITING_METHODS.includes(line.method)) continue;
    const hasWaited = line.error?.code !== Code.CatchingUp;
    verdicts.hold(72, hasWaited, "refused-an-early-library", line, () => line.method);
  }
}

function checkRecovery({ runs, blocks, statuses, verdicts }: Evidence, { time }: Line): void {
  const isBack = ({ caughtUp, finalized, keys }: any) =>
    caughtUp &&
    (blocks.get(finalized.hash)?.seen ?? 0) > time &&
    keys.every(({ voting }: any) => voting);
  const inTime = statuses.filter((it) => it.time > time && it.time < time + RECOVERY_MILLIS);
  for (const { name } of runs.nodes) {
    const back = inTime.find(({ node, result }) => node === name && isBack(result));
    const detail = () => `within ${RECOVERY_MILLIS / 1000} s`;
    verdicts.hold([21, 40], !!back, "did-not-recover", { node: name, time }, detail);
    if (back) verdicts.noteLongest("slowest recovery, ms", back.time - time);
  }
}

function checkPauses({ finality, verdicts }: Evidence, line: Line): void {
  const { from, time, promises } = line;
  const times = [from, ...finality.firstFinal.filter((it) => it > from && it < time), time];
  const longest = Math.max(...times.slice(1).map((it, at) => it - times[at]));
  const detail = () => `for ${Math.round(longest)} ms`;
  verdicts.hold([40, ...promises], longest < PAUSE_MILLIS, "paused-with-a-quorum", line, detail);
  verdicts.noteLongest("longest pause with a quorum, ms", longest);
}
