/** What a pause of this process, or of a peer's, must not do. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { dialler } from "./stranger.js";
import { member, Testnet } from "./testnet.js";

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

test("it also outlasts the reader of its log", async (context) => {
  const node = testnet(context).addTrusted([0]).start();
  await node.finalizesMore();
  node["child"]!.stdout!.destroy();
  await node.finalizesMore(5);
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
