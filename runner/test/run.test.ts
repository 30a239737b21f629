import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, readFileSync, readlinkSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { coresOfThisProcess } from "../src/pool.js";
import { CAN_ISOLATE } from "../src/processes.js";
import { type Job, Run } from "../src/run.js";
import { nodeCommand } from "../src/suites.js";
import { summaryOf } from "../src/summary.js";
import { eventually, folderWith, isLitterGone, LITTER } from "./fixtures.js";

// With it, a test runner that these tests start would report to this file's own.
delete process.env.NODE_TEST_CONTEXT;

const CORE = coresOfThisProcess().at(-1)!;
const PASSES = String.raw`printf 'passed\t1\t\tone\n' >"$0"`;

async function runIn(folder: string, command: Job["command"], limitMillis?: number) {
  const run = new Run([CORE], `${folder}/logs`, () => {}, limitMillis);
  await run.test({ suite: "suite", name: "job", folder, cores: 1, seconds: 1, command });
  return { ...run.results[0], folder, summary: summaryOf(run.results) };
}

function runShell(t: TestContext, script: string, limitMillis?: number) {
  return runIn(folderWith(t, {}), (report) => ["bash", "-c", script, report], limitMillis);
}

function runNode(t: TestContext, tests: string) {
  const folder = folderWith(t, {
    "a.mjs": `import assert from "node:assert"; import { describe, test } from "node:test"; ${tests}`,
  });
  return runIn(folder, (report) => nodeCommand(report, "--test", "a.mjs"));
}

test("the summary counts each outcome, and lists the known bugs and the slowest", async (t) => {
  const { fault, summary } = await runNode(
    t,
    `describe("group", () => {
       test("quick", () => {});
       test("slow", () => new Promise((done) => setTimeout(done, 1000)));
     });
     test("left out", { skip: true }, () => {});
     test("open", { todo: "known bug a: is late" }, () => assert.fail("it is late"));
     test("mended", { todo: "known bug b: is late" }, () => {});`,
  );
  assert.equal(fault, undefined);
  assert.match(summary, /^The slowest tests:\n.* job: slow\n/);
  assert.match(summary, /^Failed as expected: a: job: open$/m);
  assert.match(summary, /^PASSED, though expected to fail: b: job: mended$/m);
  assert.match(summary, /\n3 passed, 0 failed, 2 skipped$/);
});

for (const [way, mark, body] of [
  ["by another assertion", "known bug a: is late", `assert.fail("it signed twice")`],
  ["by a crash", "known bug a: is late", `throw new Error("it is late")`],
  ["with no assertion named", "known bug a", `assert.fail("it is late")`],
]) {
  test(`a known bug's test that fails ${way} fails its job`, async (t) => {
    const { fault, summary } = await runNode(
      t,
      `test("open", { todo: "${mark}" }, () => { ${body} });`,
    );
    assert.match(fault ?? "", /^open \(it /);
    assert.match(summary, /\n0 passed, 1 failed, 0 skipped$/);
  });
}

test("a test that fails fails its job, whatever the process exits with", async (t) => {
  const node = await runNode(t, `test("good", () => {}); test("bad", () => { throw 1; });`);
  assert.equal(node.fault, "bad (1)");
  assert.match(node.summary, /suite +FAILED.*\n1 passed, 1 failed, 0 skipped$/);
  const shell = await runShell(t, String.raw`printf 'failed\t1\t\tbad\nend\n' >"$0"`);
  assert.equal(shell.fault, "bad");
});

test("a job that ran no test fails", async (t) => {
  const { fault, summary } = await runNode(t, "");
  assert.equal(fault, "it found no test");
  assert.match(summary, /\n0 passed, 1 failed, 0 skipped$/);
});

test("a job that vanishes fails, though its tests so far have passed", async (t) => {
  assert.equal((await runShell(t, PASSES)).fault, "it ended before its tests did");
  assert.equal((await runShell(t, `${PASSES}; kill -9 $$`)).fault, "SIGKILL ended it");
  const exits = `() => new Promise(() => setTimeout(() => process.exit(0), 200))`;
  const node = await runNode(t, `test("good", () => {}); test("exits", ${exits});`);
  assert.equal(node.fault, "it ended before its tests did");
});

test("a job that hangs is ended, with all that it started", async (t) => {
  const { fault, folder } = await runShell(t, `${LITTER}; wait`, 3000);
  assert.equal(fault, "it was still running after 3 s");
  await eventually(() => isLitterGone(folder));
});

test("a job that passes leaves nothing running", async (t) => {
  const { fault, folder } = await runShell(t, `${LITTER}; ${PASSES}; echo end >>"$0"`);
  assert.equal(fault, undefined);
  await eventually(() => isLitterGone(folder));
});

test("a patient job runs beside another on its core, at the lowest priority", async (t) => {
  const folder = folderWith(t, {});
  const run = new Run([CORE], `${folder}/logs`, () => {}, 10_000);
  const start = (name: string, other: string, isPatient: boolean) => {
    const script = `chrt -p $$ >${name}; until [ -s ${other} ]; do sleep 0.1; done`;
    const command = () => ["bash", "-c", script];
    return run.step({ suite: "suite", name, folder, cores: 1, seconds: 1, isPatient, command });
  };
  const passed = await Promise.all([start("timed", "other", false), start("other", "timed", true)]);
  assert.deepEqual(passed, [true, true]);
  assert.match(readFileSync(`${folder}/timed`, "utf8"), /SCHED_OTHER/);
  assert.match(readFileSync(`${folder}/other`, "utf8"), /SCHED_IDLE/);
});

test("a job is pinned, and has a network of its own if the machine allows", async (t) => {
  const script = "grep Cpus_allowed_list /proc/self/status; readlink /proc/self/ns/net";
  const log = readFileSync((await runShell(t, script)).log, "utf8");
  assert.match(log, new RegExp(`:\\s+${CORE}\n`));
  assert.equal(log.includes(readlinkSync("/proc/self/ns/net")), !CAN_ISOLATE);
});

/** Runs a copy of the runner on a checkout with one package, whose build is this script. */
function startOnCheckout(t: TestContext, build: string) {
  const root = folderWith(t, {
    "pom.xml": "",
    "bin/lib.sh": `ensure_npm() { ${build}; }`,
    "own/package.json": "{}",
    "own/a.test.ts": "",
    "runner/package.json": `{ "type": "module" }`,
  });
  cpSync(`${import.meta.dirname}/../src`, `${root}/runner/dist/src`, { recursive: true });
  const child = spawn(process.execPath, [`${root}/runner/dist/src/main.js`, "own"]);
  return { root, child, exit: once(child, "exit") };
}

test("a build that fails fails the run", async (t) => {
  assert.deepEqual(await startOnCheckout(t, "false").exit, [1, null]);
});

test("Ctrl-C leaves nothing running", async (t) => {
  const { root, child, exit } = startOnCheckout(t, `${LITTER}; wait`);
  await eventually(() => existsSync(`${root}/pids`));
  child.kill("SIGINT");
  assert.deepEqual(await exit, [130, null]);
  await eventually(() => isLitterGone(root));
});
