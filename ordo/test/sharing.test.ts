/**
 * How the RPC server shares its time (R4). Its clock moves only when it answers a call, and each
 * answer says how many came before it, so the machine's speed has no say.
 */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import * as fs from "node:fs";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ZERO_HASH } from "../src/core/codec/block.js";
import type { Node } from "../src/node/node.js";
import { Presence } from "../src/rpc/presence.js";
import { RpcServer } from "../src/rpc/server.js";
import { Waits } from "../src/rpc/waits.js";
import { SHARES } from "../src/steps.js";
import type { Json } from "./process.js";
import { setClock } from "./set-clock.js";
import { until } from "./testnet.js";

const CALL_MILLIS = 1;

/** Gives what posts a batch, and tells the places of its first and last calls among all. */
async function serving(
  context: TestContext,
  fields = {},
  call: object = { method: "system_health" },
) {
  let calls = 0;
  setClock(context, () => calls * CALL_MILLIS);
  context.mock.method(SHARES.clients, "charge", () => {});
  const data = fs.mkdtempSync(join(tmpdir(), "ordo-sharing-"));
  const anyPort = { host: "127.0.0.1", port: 0 };
  const node = {
    config: { data, rpc: anyPort, operatorRpc: anyPort, bootNodes: [] },
    consensus: {},
    on() {},
    accepted: { on() {} },
    get peers() {
      return { size: calls++ };
    },
  };
  const server = new RpcServer(Object.assign(node, fields) as unknown as Node);
  context.after(() => {
    server.stop();
    fs.rmSync(data, { recursive: true });
  });
  await server.start();
  const port = (server["open"]["http"].address() as Json).port;
  return async (localAddress: string, length: number) => {
    const batch = Array(length).fill({ jsonrpc: "2.0", id: 1, ...call });
    const posted = request({ ...anyPort, port, method: "POST", localAddress });
    const [response] = await once(posted.end(JSON.stringify(batch)), "response");
    const answers = (await json(response)) as Json[];
    assert.equal(answers.length, length);
    return { first: answers[0].result.peers, last: answers[length - 1].result.peers };
  };
}

test("an address gets no more time by having more connections", async (context) => {
  const post = await serving(context);
  const crowding = Array.from({ length: 30 }, () => post("127.0.0.8", 500));
  const [lone, ...crowd] = await Promise.all([post("127.0.0.9", 500), ...crowding]);
  const crowdCalls = lone.last + 1 - lone.first - 500;
  assert.ok(Math.abs(crowdCalls - 500) <= 10, `the crowd had ${crowdCalls} calls to its 500`);
  assert.ok(crowd.every(({ last }) => last > lone.last));
});

test("a long batch takes turns with other clients", async (context) => {
  const post = await serving(context);
  let isAnswered = false;
  const long = post("127.0.0.1", 4002).finally(() => (isAnswered = true));
  const places = [];
  while (!isAnswered) places.push((await post("127.0.0.1", 1)).first);
  const { first, last } = await long;
  const turns = places.filter((place) => first < place && place < last).length;
  assert.ok(turns >= 10, `another client of its address had ${turns} turns`);
});

const todo = "known bug many-addresses-delay-ordo: the flood had";
test("a flood gets no more time by having more addresses", { todo }, async (context) => {
  const post = await serving(context);
  const flooding = Array.from({ length: 30 }, (_, index) => post(`127.0.1.${1 + index}`, 500));
  const [lone] = await Promise.all([post("127.0.0.9", 500), ...flooding]);
  const floodCalls = lone.last + 1 - lone.first - 500;
  assert.ok(floodCalls <= 510, `the flood had ${floodCalls} calls to its 500`);
});

/** A node in arrears, whose clients ask for nonces. It counts the tries at those calls. */
async function inArrears(context: TestContext) {
  const seen = { tries: 0 };
  const consensus = { answersClients: true, isInArrears: true, slots: { T: 1 } };
  const accepted = { on() {}, findingNonce: () => ({ next: () => ({ done: true, value: 7 }) }) };
  const emit = () => seen.tries++;
  const nonceQuestions = { ask: () => undefined };
  const fields = { consensus, accepted, emit, nonceQuestions, recall: {}, restedMillis: -Infinity };
  const call = { method: "system_accountNextIndex", params: [ZERO_HASH] };
  return { seen, consensus, post: await serving(context, fields, call) };
}

test("a call that waits out arrears is made again only at their end", async (context) => {
  const { seen, consensus, post } = await inArrears(context);
  const answered = post("127.0.0.1", 1);
  await until("it is tried", () => seen.tries);
  await sleep(100);
  consensus.isInArrears = false;
  await answered;
  assert.equal(seen.tries, 2);
});

test("calls that wait count toward the budget", async (context) => {
  const { seen, consensus, post } = await inArrears(context);
  let dropped = 0;
  const posts = Array.from({ length: 20 }, () => post("127.0.0.1", 4000).catch(() => dropped++));
  await until("all are tried, or some dropped", () => seen.tries >= 80_000 || dropped);
  consensus.isInArrears = false;
  await Promise.all(posts);
  assert.ok(0 < dropped && dropped < 20, `${dropped} were dropped`);
});

test("one address cannot use up the waits for blocks", async () => {
  const node = new EventEmitter();
  const waits = new Waits(node as unknown as Node);
  const waiting = [];
  const client = { origin: "flood", presence: new Presence() };
  while (waits.haveRoomFor("flood")) waiting.push(waits.forBlock(client, () => true, 60_000));
  assert.ok(waits.haveRoomFor("indexer"));
  node.emit("head");
  await Promise.all(waiting);
  assert.ok(waits.haveRoomFor("flood"));
});
