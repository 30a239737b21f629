// Usage: npm run mutate -- [FILE[:LINE]]...     such as: roll.ts handover.ts:20
//
// Makes one mistake at a time in these files of assembly/, or in all, builds the program, and runs
// its tests until one fails. Prints each mistake that no test notices, and then the counts for each
// file. It fails if more survive in any declaration than mutations.txt lists.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { declarationAt, type Mutation, mutationsOf } from "./mutations.js";
import { buildProgram, PACKAGE } from "./program.js";
import { VERSION } from "./version.js";

type Fate = "killed" | "survived" | "same bytes" | "did not compile";

/** A mistake can make a loop endless, and the tests' host has no fuel to end it. */
const TIMEOUT_MILLIS = 60_000;

/** Tests that never wait would hold all results back until the last had run. */
const PAUSE = `import { afterEach } from "node:test"; afterEach(() => new Promise(setImmediate));`;
const OPTIONS = ["--test-reporter=tap", `--import=data:text/javascript,${PAUSE}`];

/** The build's hash would notice every mistake, and the random runs are slow and name no rule. */
const LEFT_OUT = ["build.test.js", "fuzz.test.js"];
const tests = readdirSync(`${PACKAGE}/dist/test`).filter(
  (name) => name.endsWith(".test.js") && !LEFT_OUT.includes(name),
);
const original = Buffer.from(await buildProgram({ version: VERSION, forTests: true }));
const folder = mkdtempSync(`${tmpdir()}/mutants-`);

const sourceOf = (file: string) => readFileSync(`${PACKAGE}/assembly/${file}`, "utf8");

/** Stops at the first test of the file that fails. */
async function passes(test: string, mutant: string): Promise<boolean> {
  const child = spawn(process.execPath, [...OPTIONS, `${PACKAGE}/dist/test/${test}`], {
    env: { ...process.env, MUTANT: mutant },
    stdio: ["ignore", "pipe", "ignore"],
    timeout: TIMEOUT_MILLIS,
  });
  child.stdout.on("data", (text) => text.includes("not ok") && child.kill());
  const [code] = await once(child, "exit");
  return code === 0;
}

async function fateOf(file: string, { line, text }: Mutation, mutant: string): Promise<Fate> {
  const source = sourceOf(file)
    .split("\n")
    .with(line - 1, text)
    .join("\n");
  const edited = new Map([[`assembly/${file}`, source]]);
  const program = await buildProgram({ version: VERSION, forTests: true }, edited).catch(
    () => undefined,
  );
  if (!program) return "did not compile";
  if (original.equals(program)) return "same bytes";
  writeFileSync(mutant, program);
  for (const test of [...tests]) {
    if (await passes(test, mutant)) continue;
    // The next mistake is nearby, so the same test is likely to notice it.
    tests.unshift(...tests.splice(tests.indexOf(test), 1));
    return "killed";
  }
  return "survived";
}

const named = process.argv.length > 2 ? process.argv.slice(2) : readdirSync(`${PACKAGE}/assembly`);
const work = named.flatMap((argument) => {
  const [file, line] = argument.split(":");
  return mutationsOf(sourceOf(file))
    .filter((mutation) => !line || mutation.line === Number(line))
    .map((mutation) => ({ file, mutation }));
});
const counts: Record<string, Partial<Record<Fate, number>>> = {};

/** How many more may survive in each declaration. Those that are listed together share a count. */
const spare = new Map<string, { left: number }>();
const listed = readFileSync(`${PACKAGE}/mutations.txt`, "utf8");
for (const [, file, names, count] of listed.matchAll(/^(\w+\.ts):(\S+) (\d+) /gm)) {
  const shared = { left: Number(count) };
  names.split(",").forEach((name) => spare.set(`${file}:${name}`, shared));
}

function noteSurvivor(file: string, { line, text }: Mutation): void {
  const place = `${file}:${declarationAt(sourceOf(file), line)}`;
  const isListed = (spare.get(place) ?? { left: 0 }).left-- > 0;
  console.log(`${isListed ? "listed" : "NEW"} ${place}, line ${line}: ${text.trim()}`);
  if (!isListed) process.exitCode = 1;
}

async function takeTurns(mutant: string): Promise<void> {
  for (let next = work.shift(); next; next = work.shift()) {
    const { file, mutation } = next;
    const fate = await fateOf(file, mutation, mutant);
    const ofFile = (counts[file] ??= {});
    ofFile[fate] = (ofFile[fate] ?? 0) + 1;
    if (fate === "survived") noteSurvivor(file, mutation);
  }
}

console.log(`Trying ${work.length} mistakes.`);
writeFileSync(`${folder}/original`, original);
for (const test of tests) {
  if (!(await passes(test, `${folder}/original`))) throw new Error(`${test} fails as it is`);
}
const workers = Array.from({ length: availableParallelism() }, (_, index) => `${folder}/${index}`);
await Promise.all(workers.map(takeTurns));
rmSync(folder, { recursive: true });
console.table(counts);
