/** A first start that is raced by the first final block, or cut short (S2). */

import assert from "node:assert/strict";
import { mkdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { dialler } from "./stranger.js";
import { Testnet, until } from "./testnet.js";

const HOUR = 3_600_000;

/** A node with a key and the statement, which starts with the sync of `pattern` held up. */
async function heldAt(context: TestContext, pattern: string) {
  const net = new Testnet(2, { ageMillis: -HOUR });
  context.after(() => net.close());
  const node = net.add([0]);
  const statement = join(node.folder, "../genesis.bin.launch");
  mkdirSync(statement);
  const file = join(node.folder, "stuck");
  writeFileSync(file, pattern);
  const preload = new URL("./stuck-disk.js", import.meta.url);
  node.environment = { STUCK_DISK: file, NODE_OPTIONS: `--import ${preload}` };
  node.start();
  await until("a sync hangs", () => /^stuck /m.test(node.output));
  const started = () => node.reaches("it answers", () => true);
  return { node, statement, started, release: () => writeFileSync(file, "") };
}

test("a start that finds the launch gone goes on as no launch", async (context) => {
  const { statement, started, release } = await heldAt(context, "identity");
  rmSync(statement, { recursive: true });
  release();
  const { caughtUp, keys } = await started();
  assert.deepEqual([caughtUp, keys[0].trusted, keys[0].voting], [false, false, false]);
});

test("trust that was saved for a launch that has gone is taken back", async (context) => {
  const { node, statement, started, release } = await heldAt(context, "launch/data-");
  rmSync(statement, { recursive: true });
  release();
  assert.equal((await started()).keys[0].trusted, false);
  await node.stop();
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("a start that is cut as it claims the launch has saved its trust", async (context) => {
  const { node, release } = await heldAt(context, "launch/data-");
  await node.stop();
  release();
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, true);
});

test("a launch does not count against a mirror that shows a signature", async (context) => {
  const net = new Testnet(2);
  context.after(() => net.close());
  const [node, other] = [0, 1].map((index) => net.addTrusted([index]).start());
  await node.finalizesMore();
  await Promise.all([node.stop(), other.stop()]);
  rmSync(join(node.folder, "data"), { recursive: true });
  mkdirSync(join(node.folder, "../genesis.bin.launch"));
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("a founder that forgot the launch says so, and proves its key only from slot 0", async (context) => {
  const net = new Testnet(2, { ageMillis: -HOUR });
  context.after(() => net.close());
  const [forgetful, ready] = [net.add([0]), net.addTrusted([1])];
  async function call(node: typeof ready) {
    await node.reaches("it answers", () => true);
    const caller = await dialler(net.genesis)(node);
    return { ...caller, proofs: (await caller.hears("hello")).proofs.length };
  }
  const callers = [await call(forgetful.start()), await call(ready.start())];
  assert.deepEqual(
    callers.map(({ proofs }) => proofs),
    [0, 1],
  );
  assert.deepEqual(
    [forgetful, ready].map(({ output }) => /cannot vote when/.test(output)),
    [true, false],
  );
  forgetful.setClock(HOUR);
  await until("it has closed that connection", () => callers[0].peer.closedBy);
  assert.equal((await call(forgetful)).proofs, 1);
});

test("a launch does not count ten minutes after slot 0", async (context) => {
  const net = new Testnet(2, { ageMillis: 600_000 });
  context.after(() => net.close());
  const node = net.add([0]);
  mkdirSync(join(node.folder, "../genesis.bin.launch"));
  assert.equal((await node.start().reaches("it answers", () => true)).keys[0].trusted, false);
});

test("a database whose first manifest never reached the disk is made again", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.add([0]);
  for (const name of ["chain", "accepted", "signing/lock", "signing/rounds"]) {
    const folder = join(node.folder, "data", name);
    mkdirSync(folder, { recursive: true });
    writeFileSync(join(folder, "CURRENT"), "MANIFEST-000001\n");
    writeFileSync(join(folder, "MANIFEST-000001"), "");
  }
  await node.start().reaches("it answers", () => true);
});
