// P41 and P42: a node with a planted bug stops, and no other does.

import { progressOf } from "../common/answers.js";
import { Call } from "../common/program.js";
import type { Line } from "../common/record.js";
import type { Evidence } from "./evidence.js";
import type { Signatures } from "./signatures.js";

const REPORT_MILLIS = 20_000;
const IN_FLIGHT_MILLIS = 1000;

export function checkNoFalseHalt({ runs, statuses, verdicts }: Evidence): void {
  for (const line of statuses) {
    if (runs.of(line).plant) continue;
    const { divergence, alarm } = line.result;
    verdicts.hold([4, 42], !divergence, "false-divergence", line, () => JSON.stringify(divergence));
    verdicts.hold(42, !alarm, "false-alarm", line);
  }
}

/** A Kestrel with the planted bug must stop at the first finalized batch after its start. */
export function checkHalts(evidence: Evidence, signatures: Signatures): void {
  const { runs, blocks, finality, verdicts } = evidence;
  let halt: Line | undefined;
  for (const run of runs.all.filter(({ plant }) => plant)) {
    const statuses = evidence.statusesOf(run);
    const report = statuses.find(({ result }) => result.divergence);
    const least = finality.heightOf(run.node, run.time);
    const bad = finality.chain.find(
      ({ number, body }) => number > least && body?.some(({ call }) => call === Call.Batch),
    );
    const isReported =
      !!report &&
      !!bad &&
      report.result.divergence.hash === bad.hash &&
      report.result.divergence.headerRoot === bad.root &&
      report.time < Math.max(finality.firstFinal[bad.number], statuses[0].time) + REPORT_MILLIS;
    verdicts.hold(41, isReported, "divergence-not-reported", run);

    if (!runs.before(run)!.plant) halt = report;
    const haltedAt = halt?.time ?? Infinity;
    const heightIn = ({ result }: Line) => progressOf(result).finalized.number;
    for (const status of statuses.filter(({ sent }) => sent > haltedAt)) {
      const isStill =
        !!status.result.divergence &&
        heightIn(status) === heightIn(halt!) &&
        heightIn(status) < (bad?.number ?? 0);
      const detail = () => JSON.stringify(status.result);
      verdicts.hold(41, isStill, "went-on-after-diverging", status, detail);
    }

    const last = runs.lines.findLast((line) => line.node === run.node && line.run === run.run)!;
    const late = runs
      .node(run.node)!
      .keys.flatMap((key) => signatures.heardFrom(key))
      .filter(({ time }) => time < last.time)
      .find(({ target }) => (blocks.get(target)?.seen ?? 0) > haltedAt + IN_FLIGHT_MILLIS);
    verdicts.hold(41, !late, "signed-after-diverging", run, () => JSON.stringify(late));
  }
}
