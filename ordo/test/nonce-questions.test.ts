/** Asking peers by account before a nonce is given out, and answering them (R5.8, N15.4). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test, type TestContext } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import { encode, fromHex, toHex, u64 } from "../src/core/codec/scale.js";
import { withFeatures } from "../src/network/features.js";
import type { Message } from "../src/network/messages.js";
import { NonceQuestions } from "../src/network/nonce-questions.js";
import { hasMark, MarkCounts, markOf } from "../src/pool/nonce-marks.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const asField = (nonce: number) => toHex(encode(u64, nonce));
const summaryOf = (...marks: number[]) => {
  const counts = new MarkCounts();
  for (const mark of marks) counts.count(mark, 1);
  return counts.summary;
};

/** The peer is a candidate, which the test drives by hand, so it offers nothing. */
async function start(context: TestContext) {
  const net = new Testnet(1);
  context.after(() => net.close());
  const node = net.addTrusted([0]).start();
  await node.finalizesMore();
  const caller = await dialler(net.genesis, member(0))(node, { client: withFeatures("test") });
  const [alice, bob] = net.users;
  const first = await caller.hears("getKeptOf");
  return {
    ...{ node, caller, alice, bob, first },
    payment: (nonce: number) => fromHex(net.transfer(alice, bob, nonce)),
  };
}

test("a mark is the account's first two bytes plus the nonce, and lasts until its last record closes", () => {
  const counts = new MarkCounts();
  const mark = markOf(`0xff3f${"00".repeat(30)}`, 10);
  for (const change of [1, 1, -1] as const) counts.count(mark, change);
  assert.deepEqual(counts.summary, Buffer.concat([Buffer.of(0, 2)], 1024));
  counts.count(mark, -1);
  assert.deepEqual(counts.summary, Buffer.alloc(1024));
});

test("a nonce that only a peer keeps is not given out, and one that it has ruled out costs no question", async (context) => {
  const { node, caller, alice, bob, first, payment } = await start(context);
  const summary = summaryOf(markOf(alice.key, 0), markOf(alice.key, 1));
  caller.peer.send({ ...first, type: "keptOf", transactions: [], summary });
  const next = node.call("system_accountNextIndex", alice.key);
  const question = await caller.hears("getKeptOf", 1);
  assert.deepEqual([question.account, question.nonce], [alice.key, asField(0)]);
  caller.peer.send({ ...question, type: "keptOf", transactions: [0, 1].map(payment), summary });
  assert.equal(await next, 2);
  assert.equal(await node.call("system_accountNextIndex", bob.key), 0);
  assert.equal(caller.all("getKeptOf").length, 2);
});

test("an answer counts only once F is as high as the peer's, and a peer that stays ahead holds nobody for ever", async (context) => {
  const { node, caller, alice, first } = await start(context);
  caller.peer.send({ ...caller.status, finalizedNumber: 1_000_000 });
  await caller.isRead();
  caller.peer.send({ ...first, type: "keptOf", transactions: [], summary: summaryOf() });
  await caller.isRead();
  assert.equal(await node.call("system_accountNextIndex", alice.key), 0);
  assert.equal(caller.all("getKeptOf").length, 2);
});

test("a node answers with an account's run of kept nonces, and a summary of all", async (context) => {
  const { caller, alice, payment } = await start(context);
  caller.peer.send({
    type: "keepFor",
    name: toHex(Buffer.alloc(16)),
    transactions: [1, 2, 4].map(payment),
  });
  await caller.hears("kept");
  for (const nonce of [asField(1), "0xffffffffffffffff"]) {
    caller.peer.send({ type: "getKeptOf", account: alice.key, nonce });
  }
  await until("it answers both", () => caller.all("keptOf").length === 2);
  const [run, none] = caller.all("keptOf");
  assert.deepEqual(run.transactions, [1, 2].map(payment));
  const marked = [0, 1, 2, 3, 4].filter((it) => hasMark(run.summary, markOf(alice.key, it)));
  assert.deepEqual(marked, [1, 2, 4]);
  assert.deepEqual([none.nonce, none.transactions], ["0xffffffffffffffff", []]);
});

/** One peer, whose U is 1 s, on a made-up clock. `round` gives how many of its waits had their answer. */
function withSlowPeer() {
  let millis = 0;
  const [node, peers] = [new EventEmitter(), new EventEmitter()];
  const asked: Message<"getKeptOf">[] = [];
  const peer = { knows: () => true, send: asked.push.bind(asked), status: { finalizedNumber: 0 } };
  Object.assign(node, { consensus: { slots: { U: 1000 } }, told: { finalized: { number: 0 } } });
  const parts = [node, peers, { candidates: [peer] }, {}, () => millis];
  const questions = new NonceQuestions(...(parts as ConstructorParameters<typeof NonceQuestions>));
  async function pass(duration: number): Promise<void> {
    for (const end = millis + duration; millis < end; await breathe()) {
      millis += 100;
      peers.emit("lap");
    }
  }
  async function round(waits: number, pauseMillis: number): Promise<number> {
    let open = waits;
    for (let nonce = 0; nonce < waits; nonce++) {
      void questions.ask(member(0).key, nonce)!.then(() => open--);
    }
    await pass(pauseMillis);
    const answered = open;
    const summary = Buffer.alloc(1024, 255);
    for (const it of asked.splice(0))
      peers.emit("keptOf", peer, { ...it, transactions: [], summary });
    return answered;
  }
  return { pass, round };
}

test("a peer's pause uses its grace once however many wait, and the grace comes back", async () => {
  const { pass, round } = withSlowPeer();
  for (let pause = 0; pause < 12; pause++) {
    assert.equal(await round(20, 1500), 20, `pause ${pause}`);
    await pass(5000);
  }
});

test("a peer that lets a wait run out regains no grace until it answers one", async () => {
  const { pass, round } = withSlowPeer();
  assert.equal(await round(1, 5200), 0);
  await pass(10_000);
  assert.deepEqual([await round(1, 1200), await round(1, 900)], [0, 1]);
  await pass(10_000);
  assert.deepEqual([await round(1, 1900), await round(1, 1900)], [1, 0]);
});
