/** All that must survive a power cut is synced, and the node waits for that (S3, F11, R5). */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { fromHex } from "../src/core/codec/scale.js";
import { dialler } from "./stranger.js";
import { Testnet, until, type TestNode } from "./testnet.js";

/** Starts the node. What it returns makes some of its syncs hang. */
function startSticky(node: TestNode): (pattern: string) => void {
  const file = join(node.folder, "stuck");
  writeFileSync(file, "");
  const preload = new URL("./stuck-disk.js", import.meta.url);
  node.environment = { STUCK_DISK: file, NODE_OPTIONS: `--import ${preload}` };
  node.start();
  return (pattern) => writeFileSync(file, pattern);
}

/** A lone validator that finalizes. */
async function start(context: TestContext) {
  const net = new Testnet(1, { slotMillis: 120 });
  context.after(() => net.close());
  const node = net.addTrusted([0]);
  const stick = startSticky(node);
  await node.finalizesMore();
  const { all, hears } = await dialler(net.genesis)(node);
  return {
    net,
    node,
    stick,
    /** Waits for a sync to hang, and then for some slots. A Status comes in each. */
    async stalls(): Promise<void> {
      await until("a sync hangs", () => /^stuck /m.test(node.output));
      await hears("status", all("status").length + 10);
    },
  };
}

const SYNCS = {
  "the saved rounds": "signing/rounds$",
  "the logs": "signing/.*running",
  "the mirror": "mirror/",
  "the chain": "chain$",
};

for (const [name, pattern] of Object.entries(SYNCS)) {
  test(`finality waits for a sync of ${name}`, async (context) => {
    const { node, stick, stalls } = await start(context);
    stick(pattern);
    await stalls();
    // One that was under way may still end, if the sync is not of its own write.
    const later = node.output
      .split(/^stuck /m)
      .slice(1)
      .join("");
    assert.ok((later.match(/ finalized #/g) ?? []).length <= 1, later);
  });
}

for (const pattern of ["signing/logs.new$", "signing$"]) {
  test(`a first change of a log waits for a sync of ${pattern}`, async (context) => {
    const net = new Testnet(4);
    context.after(() => net.close());
    const [others, node] = [net.addTrusted([0, 1, 2]), net.add([3])];
    const stick = startSticky(node);
    await node.reaches("it answers", () => true);
    stick(pattern);
    others.start();
    await until("a sync hangs", () => /^stuck /m.test(node.output));
    await others.finalizesMore(10);
    assert.doesNotMatch(node.output.split(/^stuck /m)[1], /keys are voting| finalized #/);
    stick("");
    await node.votes();
  });
}

test("a block above F is the head only once a kill cannot lose it", async (context) => {
  const { net, node: author } = await start(context);
  const { peer: source } = await dialler(net.genesis)(author);
  const answer = await source.request({ type: "getBlocks", from: 1, count: 1, bodies: false });
  const [{ header }] = answer!.blocks;
  await author.stop();
  const node = net.add([], { boot_nodes: [] });
  const stick = startSticky(node);
  await node.reaches("it answers", () => true);
  const { peer, all, hears } = await dialler(net.genesis)(node);

  stick("chain$");
  peer.send({ type: "announce", header, entries: [] });
  await until("a sync hangs", () => /^stuck /m.test(node.output));
  assert.equal((await hears("status", all("status").length + 10)).headNumber, 0);
  stick("");
  await node.reaches("it has the block", ({ head }) => head.hash === header.hash);
  await node.stop();
  await node.start().reaches("it still has it", ({ head }) => head.hash === header.hash);
});

for (const file of ["journal", "journal.copy"]) {
  test(`a client's answer waits for a sync of the accepted transactions' ${file}`, async (context) => {
    const { net, node, stick, stalls } = await start(context);
    const [alice, bob] = net.users;
    stick(`accepted/${file}(.new)?$`);
    const answer = node
      .answer("author_submitExtrinsic", net.transfer(alice, bob, 0))
      .catch(() => {});
    assert.equal(await Promise.race([answer, stalls()]), undefined);
  });
}

test("so does Kept", async (context) => {
  const { net, node, stick, stalls } = await start(context);
  const { peer, all, hears } = await dialler(net.genesis)(node);
  const [alice, bob] = net.users;
  stick("accepted/journal");
  peer.send({ type: "keep", transactions: [fromHex(net.transfer(alice, bob, 0))] });
  await stalls();
  assert.deepEqual(all("kept"), []);
  stick("");
  await hears("kept");
});

test("the entry of each folder that holds such data is synced", async (context) => {
  const { node } = await start(context);
  for (const parent of ["", "data"]) {
    assert.ok(node.output.includes(`syncing ${join(node.folder, parent)}\n`), parent);
  }
});
