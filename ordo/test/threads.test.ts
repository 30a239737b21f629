/** Programs run on other threads. Whatever goes wrong there is a local fault, never a verdict (X6). */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setEnvironmentData } from "node:worker_threads";
import { Chain } from "../src/chain/chain.js";
import { orDropped, pageKey } from "../src/chain/states.js";
import { ChainStore } from "../src/chain/store.js";
import { Body, sealHeader, ZERO_HASH, type Block, type Header } from "../src/core/codec/block.js";
import { encode, fromHex } from "../src/core/codec/scale.js";
import { pageNumberOf } from "../src/core/trie/pages.js";
import { DiskFault, LocalFault } from "../src/disk.js";
import { Builder, millisToBuild } from "../src/node/builder.js";
import { readConfig } from "../src/node/config.js";
import { Pool } from "../src/pool/pool.js";
import { Jobs } from "../src/threads/jobs.js";
import { pack, sharedClock } from "../src/threads/messages.js";
import { transfer } from "./program.js";
import { member, Testnet, until } from "./testnet.js";

const author = member(0);

const emptyCache = ({ states }: ChainStore) => states["cache"]["shared"]["states"].fill(0);

async function start(context: TestContext) {
  const net = new Testnet(1);
  const { data, genesis } = readConfig(net.add([]).config);
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(join(data, "chain"), genesis, options);
  context.after(() => store.database.close().then(() => net.close()));
  const chain = new Chain(store);
  const pay = (nonce: number, user = 0) =>
    fromHex(net.transfer(net.users[user], net.users[3], nonce));
  async function extend(parent: Header, count = 1): Promise<Block> {
    const order = { parent, slot: parent.slot + 1, rank: 0, author: author.key };
    const body = Array.from({ length: count }, (_, it) => pay(parent.number + it));
    const draft = await chain.build(order, body);
    assert.ok(draft.verdict === "valid" && draft.body.length === count);
    const header = sealHeader(draft.header, author);
    chain.commit(draft, header);
    return { header, body };
  }
  return { net, store, chain, pay, extend };
}

test("a thread reads states that the database has yet to write, however many", async (context) => {
  const { store, chain, pay, extend } = await start(context);
  const flush = context.mock.method(store.database, "flush", async () => {});
  let head = store.genesis;
  for (let block = 0; block < 20; block++) {
    head = (await extend(head)).header;
    emptyCache(store);
  }
  const answers = async (chain: Chain) =>
    (await chain.validateAll(head, [pay(19), pay(20)])).map(({ answer }) =>
      "refused" in answer ? answer.refused : answer.accountNonce,
    );
  assert.deepEqual([await answers(chain), store.states.unwritten.size], [["stale", 20], 20]);
  flush.mock.restore();
  await store.database.flush();
  emptyCache(store);
  assert.deepEqual(
    [await answers(new Chain(store)), store.states.unwritten.size],
    [["stale", 20], 0],
  );
});

test("a block is executed however long the node's own thread is held up", async (context) => {
  const { store, chain, extend } = await start(context);
  const block = await extend(store.genesis, 1000);
  const before = store.states.lastPage;
  const verdict = chain.judge(block, author.key);
  for (const end = Date.now() + 60_000; store.states.lastPage === before;) {
    assert.ok(Date.now() < end, "it has not got as far as its new state");
  }
  assert.equal((await verdict).verdict, "valid");
});

test("a second thread validates only while the first is behind", async (context) => {
  const { store, chain, pay } = await start(context);
  const threads = chain["validating"];
  if (threads.length === 1) threads.push(new Chain(store)["validating"][0]);
  async function jobsOf(isBehind: boolean): Promise<number[]> {
    const answers = [0, 1].map((it) => chain.validateAll(store.genesis, [pay(it)], isBehind));
    const counts = threads.map(({ jobCount }) => jobCount);
    const nonces = (await Promise.all(answers)).map(
      ([{ answer }]) => "nonce" in answer && answer.nonce,
    );
    assert.deepEqual(nonces, [0, 1]);
    return counts;
  }
  assert.deepEqual(
    [await jobsOf(false), await jobsOf(true)],
    [
      [2, 0],
      [1, 1],
    ],
  );
});

test("a thread that dies gives no verdict, on that block or any later", async (context) => {
  const { store, chain, extend } = await start(context);
  const block = await extend(store.genesis, 1000);
  const judged = assert.rejects(chain.judge(block, author.key), LocalFault);
  await chain.executing.start().terminate();
  await judged;
  await assert.rejects(chain.judge(block, author.key), /has died/);
});

test("a thread that hangs is a local fault, and one that is only idle is not", async (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  setEnvironmentData("plant", "hang-on-failed-dispatch");
  context.after(() => setEnvironmentData("plant", undefined as never));
  const { store, chain, net, extend } = await start(context);
  const wait = (seconds: number) => context.mock.timers.tick(1000 * seconds);
  const { header: parent } = await extend(store.genesis);
  wait(1000);
  // It pays too little to make an account.
  const failing = fromHex(transfer(store.genesis, net.users[1], ZERO_HASH, 0));
  let isSettled = false;
  const built = chain.build({ parent, slot: 2, rank: 0, author: author.key }, [failing]);
  const refused = assert.rejects(
    built.finally(() => (isSettled = true)),
    /hangs/,
  );
  wait(100);
  await sleep(500);
  assert.ok(!isSettled);
  wait(10);
  await refused;
});

test("a page that a thread cannot read is damage, unless its state was dropped", async (context) => {
  const { store, extend } = await start(context);
  const first = await extend(store.genesis);
  const second = await extend(first.header);
  store.database.put(pageKey(pageNumberOf(store.state(first.header).address)), Buffer.alloc(99));
  await store.database.flush();
  emptyCache(store);
  await assert.rejects(new Chain(store).judge(second, author.key), DiskFault);
  const verdict = new Chain(store).judge(second, author.key);
  for (const { header } of [second, first]) store.forget(header.hash);
  assert.equal(await verdict.catch(orDropped), undefined);
});

test("an author goes on with others once a sender's is left out, and tells the pool", async (context) => {
  const { store, chain, pay } = await start(context);
  const pool = new Pool(chain, store.genesis);
  const forged = pay(1);
  forged[70] ^= 1;
  const validation = chain.validate(store.genesis, pay(1));
  const others = [0, 1, 2].map((nonce) => pay(nonce, 1));
  pool.submit(pay(0));
  pool.submit(forged, true, validation);
  for (const transaction of [pay(2), pay(3), pay(4), ...others]) pool.submit(transaction);
  const builder = new Builder(chain.executing, {
    parent: store.genesis,
    slot: 1,
    rank: 0,
    author: author.key,
  });
  await builder.fill(pool, 4, 60_000);
  const draft = await builder.end();
  assert.ok(draft.verdict === "valid");
  assert.deepEqual(new Set(draft.body), new Set([pay(0), ...others]));
  await until("the rest of its run is dropped", () => pool.entries.size === 4);
});

test("a thread that is out of time tries one candidate, and no more", async (context) => {
  const { store, chain, pay } = await start(context);
  const pool = new Pool(chain, store.genesis);
  for (let nonce = 0; nonce < 20; nonce++) pool.submit(pay(nonce));
  const order = { parent: store.genesis, slot: 1, rank: 0, author: author.key };
  const builder = new Builder(chain.executing, order);
  await builder.fill(pool, 20, -1000);
  assert.deepEqual(builder.body, [pay(0)]);
  const draft = await builder.end();
  assert.deepEqual(draft.verdict === "valid" && draft.body, [pay(0)]);
});

test("an author leaves the time to end its block, by what its imports have taken", async (context) => {
  const { store, chain, pay } = await start(context);
  const pool = new Pool(chain, store.genesis);
  for (let nonce = 0; nonce < 20; nonce++) pool.submit(pay(nonce));
  const jobs = new Jobs(
    { genesis: store.genesis.bytes, substitutes: [] } as never,
    store.states.entries(),
    pack,
    () => false,
  );
  jobs["endingMillis"] = 100_000;
  jobs.begin(chain.executing.baseOf(store.genesis), { slot: 1, author: author.key });
  const candidates = encode(Body, [...pool.ready()]);
  const rules = jobs.fill(candidates, Array(20).fill(0), Infinity, sharedClock() + 450_000);
  assert.equal(rules.length, 5);
});

test("a late author has less time, and never all that is left of its slot", () => {
  const timesFor = (millis: number, width: number, starts: number[]) =>
    starts.map((it) => millisToBuild({ millis, width }, it));
  assert.deepEqual(timesFor(400, 400, [0, 100, 200, 360]), [240, 140, 100, 20]);
  assert.deepEqual(timesFor(6000, 2000, [0, 1900, 2000, 5900]), [1200, 500, 1200, 50]);
});

test("a block that takes all that is pooled needs no answer from the node's thread", async (context) => {
  const { store, chain, pay } = await start(context);
  const pool = new Pool(chain, store.genesis);
  for (let nonce = 0; nonce < 20; nonce++) pool.submit(pay(nonce));
  const order = { parent: store.genesis, slot: 1, rank: 0, author: author.key };
  const builder = new Builder(chain.executing, order);
  const before = store.states.lastPage;
  const filled = builder.fill(pool, 2000, 60_000);
  for (const end = Date.now() + 60_000; store.states.lastPage === before;) {
    assert.ok(Date.now() < end, "it has not got as far as its new state");
  }
  await filled;
  const draft = await builder.end();
  assert.equal(draft.verdict === "valid" && draft.body.length, 20);
});
