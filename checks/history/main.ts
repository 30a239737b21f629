import { writeFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { execute } from "./executions.js";
import { readRecord } from "./record.js";
import { checkOnWorkers, describeReport } from "./report.js";

const VIOLATED = 1;
const UNREADABLE = 2;
const ONLY_OPEN_BUGS = 3;

try {
  const { values, positionals } = parseArgs({
    options: { report: { type: "string" } },
    allowPositionals: true,
  });
  if (positionals.length !== 1) throw new Error("name one folder. See --help");
  const record = await readRecord(positionals[0]);
  const { block, read, transaction } = record.lines;
  console.error(
    `Checking ${block.length} blocks, ${transaction.length} receipts and ${read.length} reads...`,
  );

  if (record.lines.execution.length === 0) {
    console.error("Executing the blocks on both clients...");
    record.lines.execution = await execute(record);
  }

  const report = await checkOnWorkers(record);
  console.log(describeReport(report));
  if (values.report) writeFileSync(values.report, `${JSON.stringify(report, null, 2)}\n`);
  if (!report.passed) process.exitCode = VIOLATED;
  else if (report.open_bugs.length > 0) process.exitCode = ONLY_OPEN_BUGS;
} catch (error) {
  // Anything but a plain error is a bug here, or a line of the wrong shape, and needs its trace.
  const { name, message, stack } = error as Error;
  console.error(`check-history: ${name === "Error" ? message : stack}`);
  process.exitCode = UNREADABLE;
}
