/** Real nodes on a genesis with timings (X9), where T is longer than a slot. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import WebSocket from "ws";
import { fromHex } from "../src/core/codec/scale.js";
import type { Json } from "./process.js";
import { dialler } from "./stranger.js";
import { FAST_PRESET, Testnet, until } from "./testnet.js";

test("a payment through a late full node is finalized, also after a restart of all", async (context) => {
  const net = new Testnet(4, FAST_PRESET);
  context.after(() => net.close());
  const members = [
    [0, 1],
    [2, 3],
  ].map((keys) => net.addTrusted(keys).start());
  await members[0].finalizesMore();
  await Promise.all(members.map((node) => node.stop()));
  await members.map((node) => node.start())[0].finalizesMore();
  const entry = net.add([]).start();
  await entry.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  const [alice, bob] = net.users;
  await entry.submit(net.transfer(alice, bob, 0));
  await entry.hasUsed(alice, 0);
});

test("what a library asks as it connects waits until the node has caught up (R3.2)", async (context) => {
  const net = new Testnet(1, FAST_PRESET);
  context.after(() => net.close());
  const [author, node] = [net.addTrusted([0]), net.add([]).start()];
  await node.reaches("it answers", () => true);
  assert.equal((await node.answer("state_getMetadata")).error.code, 4001);
  const socket = new WebSocket(`ws://${node.rpcAddress}`);
  context.after(() => socket.terminate());
  const heard: Json[] = [];
  socket.on("message", (data) => heard.push(JSON.parse(String(data))));
  await once(socket, "open");
  const call = (method: string) => ({ jsonrpc: "2.0", id: method, method });
  for (const request of [
    call("state_getRuntimeVersion"),
    [call("state_getMetadata")],
    call("chain_getHeader"),
  ]) {
    socket.send(JSON.stringify(request));
  }
  await until("the others are refused", () => heard.length >= 2);
  assert.deepEqual(
    heard.flat().map(({ id, error }) => `${id} ${error.code}`),
    ["state_getMetadata 4001", "chain_getHeader 4001"],
  );
  author.start();
  await until("it is answered, or cut off", () => heard[2] || socket.readyState === socket.CLOSED);
  assert.ok(heard[2]?.result.specName ?? socket.readyState === socket.CLOSED);
});

test("a validator that pools many payments before slot 0 includes them, and warns of nothing", async (context) => {
  const net = new Testnet(1, { ...FAST_PRESET, users: 200, ageMillis: -6000 });
  context.after(() => net.close());
  const node = net.addTrusted([0]).start();
  const transactions = net.users.map((user) => fromHex(net.transfer(user, net.users[0], 0)));
  await node.reaches("it answers", () => true);
  (await dialler(net.genesis)(node)).peer.send({ type: "transactions", transactions });
  await node.reaches("it finalizes", ({ finalized }) => finalized.number > 0);
  await node.hasUsed(net.users[199], 0);
  assert.doesNotMatch(node.output, /Warning/);
});
