/** What a pause of this process, or of a peer's, must not do. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { report } from "../src/report.js";
import { MAIN } from "./process.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

function testnet(context: TestContext): Testnet {
  const net = new Testnet(1);
  context.after(() => net.close());
  return net;
}

test("a paused node with no terminal outlasts the hangup that its shell's exit sends", async (context) => {
  const node = testnet(context).addTrusted([0]).start();
  await node.finalizesMore();
  for (const signal of ["SIGSTOP", "SIGHUP", "SIGCONT"]) process.kill(node.pid, signal);
  await node.finalizesMore();
  assert.equal(await node.stop("SIGTERM"), 0);
});

test("it stops in good order once its terminal has closed", async (context) => {
  const node = testnet(context).addTrusted([0]);
  const read = (name: string) => readFileSync(join(node.folder, name), "utf8");
  const ordo = `"${process.execPath}" "${MAIN}" run --config node.toml`;
  const line = `trap '' HUP; ${ordo} >log & echo $! >pid; wait $!; echo $? >status`;
  const env = { ...process.env, SHELL: "/bin/sh" };
  const terminal = spawn("script", ["-qc", line, "/dev/null"], { cwd: node.folder, env });
  await until("it runs", () => read("log").includes("RPC on"));
  terminal.kill("SIGKILL");
  await once(terminal, "exit");
  process.kill(Number(read("pid")), "SIGTERM");
  assert.equal(await until("it has ended", () => read("status")), "0\n");
});

test("another command with no terminal outlasts a hangup too", async () => {
  const command = spawn(process.execPath, [MAIN, "conform"]);
  command.stdin.write("{}\n");
  await once(command.stdout, "data");
  command.kill("SIGHUP");
  command.stdin.end();
  assert.deepEqual(await once(command, "exit"), [0, null]);
});

test("a node also outlasts the reader of its log", async (context) => {
  const node = testnet(context).addTrusted([0]).start();
  await node.finalizesMore();
  node["child"]!.stdout!.destroy();
  await node.finalizesMore(5);
});

test("it goes on while its terminal is paused", async (context) => {
  const node = testnet(context).addTrusted([0]);
  const line = `echo $$ >pid; exec "${process.execPath}" "${MAIN}" run --config node.toml`;
  const env = { ...process.env, SHELL: "/bin/sh" };
  const terminal = spawn("script", ["-qc", line, "/dev/null"], { cwd: node.folder, env });
  await node.reaches("it answers", () => true);
  const pid = Number(readFileSync(join(node.folder, "pid"), "utf8"));
  try {
    terminal.stdin.write("\x13");
    const finalized = node.finalizesMore(5).then(() => true);
    assert.ok(
      await Promise.race([finalized, sleep(60_000, false, { ref: false })]),
      "it waits for its terminal",
    );
  } finally {
    process.kill(pid, "SIGKILL");
    terminal.kill("SIGKILL");
  }
});

test("what nobody reads of its log is dropped, and counted", (context) => {
  const log = context.mock.method(console, "log", () => {});
  Object.defineProperty(process.stdout, "writableLength", { value: 2 ** 21, configurable: true });
  for (const text of ["a", "b"]) report(text);
  Reflect.deleteProperty(process.stdout, "writableLength");
  report("c");
  const lines = log.mock.calls.map((call) => String(call.arguments[0]).replace(/^\S+ /, ""));
  assert.deepEqual(lines, ["dropped 2 lines that nobody read", "c"]);
});

test("one late Status, from a peer that then says nothing, is no sign of a wrong clock", async (context) => {
  const net = testnet(context);
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const { peer, status, hears } = await dialler(net.genesis, member(0))(node);
  peer.send({ ...status, wallMillis: Date.now() - 20_000 });
  await hears("status", 8);
  await node.stop("SIGTERM");
  assert.doesNotMatch(node.output, /Check this machine's time/);
});

test("nor are Statuses that come ever later", async (context) => {
  const net = testnet(context);
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const { peer, status, hears } = await dialler(net.genesis, member(0))(node);
  for (let sent = 1; sent <= 14; sent++) {
    peer.send({ ...status, wallMillis: status.wallMillis + sent });
    await hears("status", sent);
  }
  await node.stop("SIGTERM");
  assert.doesNotMatch(node.output, /Check this machine's time/);
});
