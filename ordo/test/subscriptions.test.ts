/** Subscriptions share their table, and the time for their notices, by address (R2 to R4). */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import WebSocket from "ws";
import type { Json } from "./process.js";
import { Testnet, until, type TestNode } from "./testnet.js";

async function connect(context: TestContext, node: TestNode, localAddress: string) {
  const socket = new WebSocket(`ws://${node.rpcAddress}`, { localAddress });
  context.after(() => socket.terminate());
  const [answers, notices]: Json[][] = [[], []];
  socket.on("message", (data) => {
    const message = JSON.parse(String(data));
    if (Array.isArray(message)) answers.push(...message);
    else notices.push(message.params.result);
  });
  await once(socket, "open");
  async function call(count: number, method: string, ...params: unknown[]) {
    const before = answers.length;
    socket.send(JSON.stringify(Array(count).fill({ jsonrpc: "2.0", id: 1, method, params })));
    await until("it answers", () => answers.length === before + count);
    return answers.at(-1)!;
  }
  return { socket, answers, notices, call };
}

test("an address has room for 131,072 subscriptions, and then only others have", async (context) => {
  const net = new Testnet(1, { slotMillis: 600_000 });
  context.after(() => net.close());
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const [greedy, again] = await Promise.all([1, 2].map(() => connect(context, node, "127.0.0.8")));
  for (let batch = 0; batch < 32; batch++) await greedy.call(4096, "chain_subscribeNewHeads");
  assert.ok(greedy.answers.every(({ result }) => result));
  const watch = () => again.call(1, "author_submitAndWatchExtrinsic", "0x00");
  assert.equal((await watch()).error.code, 1016);
  const other = await connect(context, node, "127.0.0.9");
  assert.ok((await other.call(1, "chain_subscribeNewHeads")).result);
  greedy.socket.close();
  await until("there is room again", async () => (await watch()).error.code === 4001);
});

test("subscriptions begin when the node has caught up, and one that lags delays no other", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const [author, node] = [net.addTrusted([0]), net.add([]).start()];
  await node.reaches("it answers", () => true);
  const greedy = await connect(context, node, "127.0.0.8");
  const modest = await connect(context, node, "127.0.0.9");
  for (let batch = 0; batch < 10; batch++) await greedy.call(4000, "chain_subscribeFinalizedHeads");
  await modest.call(1, "chain_subscribeFinalizedHeads");
  author.start();
  await until("it has heard of ten", () => modest.notices.length >= 10);
  const numbers = modest.notices.map(({ number }) => Number(number));
  assert.ok(numbers.every((number, index) => number === numbers[0] + index));
  const { finalized } = (await node.call("tessera_status")).progress;
  await until("it is up to date", () => Number(modest.notices.at(-1)!.number) > finalized.number);
});
