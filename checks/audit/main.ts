// See bin/audit --help.

import { mkdirSync, mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { parseArgs } from "node:util";
import { auditAddresses } from "./addresses.js";
import { auditCommands } from "./commands.js";
import { auditDivergence } from "./divergence.js";
import { auditFaults } from "./faults.js";
import { History } from "./record.js";
import { judge, print } from "./verdict.js";

const PARTS = {
  faults: auditFaults,
  divergence: auditDivergence,
  addresses: auditAddresses,
  commands: auditCommands,
};

/** Joins each flag to its value, since `parseArgs` would take a negative seed for a flag. */
function readOptions() {
  const words = process.argv
    .slice(2)
    .join("\0")
    .replace(/(--[a-z]+)\0/g, "$1=");
  const text = { type: "string" } as const;
  const options = { seed: text, only: text, dir: text, port: text, report: text, judge: text };
  const { values } = parseArgs({ args: words.split("\0").filter(Boolean), options });
  const { seed = "1", port = "15000", only } = values;
  if (!/^-?\d+$/.test(seed) || !/^\d+$/.test(port))
    throw new Error("--seed and --port take integers");
  if (only && !Object.hasOwn(PARTS, only))
    throw new Error("--only takes faults, divergence, addresses or commands");
  return { ...values, seed, port: Number(port) };
}

async function record({ seed, port, only, dir }: ReturnType<typeof readOptions>) {
  if (dir) mkdirSync(dir, { recursive: true });
  const folder = mkdtempSync(resolve(dir ?? tmpdir(), "audit-"));
  console.log(`The nodes' files and the record go in ${folder}`);
  const history = new History();
  for (const [name, audit] of Object.entries(PARTS)) {
    if (only && only !== name) continue;
    await audit(seed, `${folder}/${name}`, port, history).catch((error) =>
      history.probe("completed", false, `${name}: ${error.stack}`),
    );
  }
  history.write(`${folder}/record.jsonl`);
  return history;
}

// Exiting, unlike dying of the signal, stops the nodes.
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => process.exit(2));

try {
  const options = readOptions();
  const verdict = judge(options.judge ? History.read(options.judge) : await record(options));
  print(verdict);
  if (options.report) writeFileSync(options.report, JSON.stringify(verdict, null, 2));
  process.exit(verdict.passed ? 0 : 1);
} catch (error) {
  console.error(`audit: ${(error as Error).message}`);
  process.exit(2);
}
