import { readFileSync } from "node:fs";
import type { Outcome, Test } from "./report.js";
import type { Result } from "./run.js";

const SLOWEST_SHOWN = 10;
const LOG_LINES_SHOWN = 150;

const seconds = (millis: number) => `${Math.round(millis / 1000)} s`;

export function progressOf({ job, startMillis, endMillis, fault }: Result): string {
  const verdict = `${fault ? "FAILED" : "ok"} in ${seconds(endMillis - startMillis)}`;
  return `${seconds(endMillis).padStart(6)}  ${verdict.padEnd(16)}${job.name}`;
}

export function endOfLog({ log }: Result): string {
  const lines = readFileSync(log, "utf8").trimEnd().split("\n").slice(-LOG_LINES_SHOWN);
  return [`\n==== The end of ${log} ====`, ...lines].join("\n");
}

/** When each job ran, and on how many cores, for tuning needs.ts. */
export function timetableOf(results: Result[]): string {
  const rows = results.map(({ job, startMillis, endMillis, cores }) => {
    const times = [startMillis, endMillis - startMillis].map((ms) => Math.round(ms / 1000));
    return [...times, cores, job.name];
  });
  return [["start_s", "took_s", "cores", "job"], ...rows]
    .map((row) => `${row.join("\t")}\n`)
    .join("");
}

export function summaryOf(results: Result[]): string {
  const tests = results.flatMap(testsOf);
  const count = (wanted: Outcome) => tests.filter(({ outcome }) => outcome === wanted).length;
  const slowest = tests.toSorted((one, other) => other.millis - one.millis).slice(0, SLOWEST_SHOWN);
  const suites = [...new Set(results.map(({ job }) => job.suite))].sort();
  return [
    "The slowest tests:",
    ...slowest.map(({ millis, name }) => `${seconds(millis).padStart(6)}  ${name}`),
    ...tests.flatMap(knownBugOf).sort(),
    ...results.filter(({ fault }) => fault).map(({ job, fault }) => `FAILED ${job.name}: ${fault}`),
    ...suites.map((suite) => verdictOf(suite, results)),
    `${count("passed")} passed, ${count("failed")} failed, ${count("skipped")} skipped`,
  ].join("\n");
}

/** A job that went wrong without failing a test counts as one that failed. */
function testsOf({ job, tests, fault }: Result): Test[] {
  const [place] = job.name.split("#");
  const named = tests.map((test) => ({ ...test, name: `${place}: ${test.name}` }));
  if (!fault || tests.some(({ outcome }) => outcome === "failed")) return named;
  return [...named, { outcome: "failed", millis: 0, note: "", name: job.name }];
}

/** Tests that are marked as expected to fail (CONTRIBUTING.md). */
function knownBugOf({ outcome, note, name }: Test): string[] {
  const [, bug] = /^known bug ([^:]+)/.exec(note) ?? [];
  if (!bug || outcome === "failed") return [];
  const verdict = outcome === "passed" ? "PASSED, though expected to fail" : "Failed as expected";
  return [`${verdict}: ${bug}: ${name}`];
}

function verdictOf(suite: string, results: Result[]): string {
  const own = results.filter(({ job }) => job.suite === suite);
  const verdict = own.some(({ fault }) => fault) ? "FAILED" : "passed";
  const last = Math.max(...own.map(({ endMillis }) => endMillis));
  return `${suite.padEnd(8)} ${verdict} after ${seconds(last)}`;
}
