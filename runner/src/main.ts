// `bin/test`, whose opening comment explains the arguments. README.md has the design.

import { rmSync, writeFileSync } from "node:fs";
import { constants } from "node:os";
import { resolve } from "node:path";
import { type Choice, choose, findTargets } from "./catalogue.js";
import { coresOfThisProcess } from "./pool.js";
import { CAN_ISOLATE, killEverything } from "./processes.js";
import { Run } from "./run.js";
import { Suites } from "./suites.js";
import { endOfLog, progressOf, summaryOf, timetableOf } from "./summary.js";

const ROOT = resolve(import.meta.dirname, "../../..");
const LOGS = `${ROOT}/target/test-logs`;

function chooseOrExit(names: string[]): Choice[] {
  const targets = findTargets(ROOT);
  try {
    return choose(targets, names);
  } catch (error) {
    console.error(`test: ${(error as Error).message} See bin/test --help.`);
    process.exit(1);
  }
}

process.on("exit", killEverything);
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT"] as const) {
  process.on(signal, () => process.exit(128 + constants.signals[signal]));
}

const names = process.argv.slice(2);
const chosen = chooseOrExit(names);
if (names.length === 0) rmSync(LOGS, { recursive: true, force: true });

const cores = coresOfThisProcess();
console.log(`Testing on ${cores.length} cores. The logs are in ${LOGS}.`);
if (!CAN_ISOLATE) console.log("This machine allows no network namespaces, so the tests share one.");
const run = new Run(cores, LOGS, (result) => console.log(progressOf(result)));
await new Suites(run, ROOT, chosen).runAll();

const failed = run.results.filter(({ fault }) => fault);
failed.filter(({ log }) => log).forEach((result) => console.log(endOfLog(result)));
writeFileSync(`${LOGS}/timetable.tsv`, timetableOf(run.results));
console.log(`\n==== Summary, after ${Math.round(process.uptime())} s ====`);
console.log(summaryOf(run.results));
process.exitCode = failed.length > 0 ? 1 : 0;
