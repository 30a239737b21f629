/** Calls that were made ahead of a block save it time, and change nothing. */

import assert from "node:assert/strict";
import { join as joinPath } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_HASH, type Body, type Header } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { contextAfter } from "../src/core/execution/execution.js";
import { Recordings } from "../src/core/execution/recordings.js";
import { Overlay } from "../src/core/sandbox/overlay.js";
import { trieInMemory } from "../src/core/trie/edit.js";
import { readConfig } from "../src/node/config.js";
import { Rehearsal } from "../src/node/rehearsal.js";
import { Pool } from "../src/pool/pool.js";
import { member, Testnet } from "./testnet.js";
import { bytes, join, uint, type Part } from "#generators/vector.js";
import { signed } from "#generators/wallet.js";

const author = member(0);

async function start(context: TestContext, users = 3000) {
  const net = new Testnet(1, { users });
  const { data, genesis } = readConfig(net.add([]).config);
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(joinPath(data, "chain"), genesis, options);
  context.after(() => store.database.close().then(() => net.close()));
  const chain = new Chain(store, [], true);
  const pay = (from: number, to: number, nonce = 0) =>
    fromHex(net.transfer(net.users[from], net.users[to], nonce));
  function call(from: number, nonce: number, ...parts: Part[]): Buffer {
    const user = net.users[from];
    const wallet = { key: fromHex(user.key), scheme: 0, sign: (it: Buffer) => user.sign(it) };
    return signed(wallet, fromHex(store.genesis.hash), nonce, parts);
  }
  async function build(body: Body, parent = store.genesis) {
    const order = { parent, slot: parent.slot + 1, rank: 0, author: author.key };
    const draft = await chain.build(order, body);
    assert.ok(draft.verdict === "valid" && draft.body.length === body.length);
    return { draft, block: { header: sealHeader(draft.header, author), body } };
  }
  /** Gives how many calls were replayed, in an import that came to what building did. */
  async function replaysAfter(body: Body, rehearse: () => Promise<void>, parent?: Header) {
    const { draft, block } = await build(body, parent);
    await rehearse();
    const before = chain.replays;
    const verdict = await chain.judge(block, author.key);
    assert.ok(verdict.verdict === "valid");
    assert.deepEqual(verdict.receipts, draft.receipts);
    return chain.replays - before;
  }
  const rehearsing = (body: Body) => () => chain.rehearse(store.genesis, body);
  return { store, chain, pay, call, build, replaysAfter, rehearsing };
}

const times = <T>(length: number, make: (index: number) => T) =>
  Array.from({ length }, (_, index) => make(index));

test("a block replays the calls whose reads still hold, and pays its own tolls", async (context) => {
  // With so many accounts, a block's first writes pay tolls.
  const { pay, replaysAfter, rehearsing } = await start(context, 20_000);
  const apart = times(100, (it) => pay(it, 1000 + it));
  assert.equal(await replaysAfter(apart, rehearsing(apart)), 200);
  assert.equal(await replaysAfter(apart, rehearsing(apart.toReversed())), 200);
  assert.equal(await replaysAfter(apart.slice(50), rehearsing(apart.slice(0, 70))), 40);

  const toOne = times(100, (it) => pay(it, 2000));
  assert.equal(await replaysAfter(toOne, rehearsing(toOne)), 200);
  assert.equal(await replaysAfter(toOne.slice(1), rehearsing(toOne)), 99);
  const ring = times(20, (it) => pay(it, (it + 1) % 20));
  assert.equal(await replaysAfter(ring.toReversed(), rehearsing(ring)), 0);
});

test("a call that asked for a next key runs again", async (context) => {
  const { call, replaysAfter, rehearsing } = await start(context);
  const put = (key: string) => call(0, 0, 3, 0, bytes(key), bytes("value"));
  const clearAll = call(0, 1, 3, 2, bytes("b"), uint(8, 4));
  // Its admit is replayed, since both puts cost the same.
  assert.equal(await replaysAfter([put("c"), clearAll], rehearsing([put("a"), clearAll])), 1);
});

test("a rehearsal serves no other parent", async (context) => {
  const { chain, pay, build, replaysAfter, rehearsing } = await start(context);
  const { draft, block } = await build([pay(9, 0)]);
  chain.commit(draft, block.header);
  assert.equal(await replaysAfter([pay(0, 1)], rehearsing([pay(0, 1)]), block.header), 0);
});

test("a replay that the block's tolls take past its limit aborts", async (context) => {
  const { store, chain, pay } = await start(context);
  const { genesis } = store;
  const [program, state] = [chain.program(genesis), new Overlay(store.state(genesis))];
  const input = join(contextAfter(genesis, genesis), pay(0, 1));
  const admit = (fuel: number) => ({ entry: "Tessera_admit", input, fuel, state });
  const { fuel } = program.call(admit(5e6));
  const [sender] = state.changes;
  state.undoTo(0);

  // With its path touched, it pays no toll.
  state.write(state.cell(Buffer.concat([sender.key, Buffer.of(0)])), Buffer.of(1));
  const recordings = new Recordings();
  assert.ok(recordings.call(program, admit(5e6)).fuel < fuel);
  state.undoTo(0);
  recordings.close();
  assert.deepEqual([recordings.call(program, admit(fuel - 1)).aborted, state.changes], [true, []]);
  assert.deepEqual([recordings.call(program, admit(fuel)).fuel, recordings.replays], [fuel, 1]);
});

test("a node rehearses what is pooled, and then what becomes ready", async (context) => {
  const { store, chain, pay, replaysAfter } = await start(context);
  const pool = new Pool(chain, store.genesis);
  const rehearsal = new Rehearsal({ chain, pool });
  const [first, second] = [0, 1].map((nonce) => times(40, (it) => pay(it, 1000 + it, nonce)));
  const others = times(40, (it) => pay(100 + it, 2000 + it));
  async function rehearse(): Promise<void> {
    for (const batch of [[...second, ...others], first]) {
      for (const transaction of batch) assert.equal(pool.submit(transaction), undefined);
      await rehearsal.goOn(store.genesis, 2000);
    }
  }
  assert.equal(await replaysAfter([...first, ...second, ...others], rehearse), 240);
});

test("a head start is corrected to the block's state, or not used if it is far off", async (context) => {
  const { store, chain, pay, call, build } = await start(context);
  const put = (from: number) => call(from, 0, 3, 0, bytes("key"), bytes("value"));
  const payments = times(400, (it) => pay(it, 1000 + (it % 300)));
  const body = [...payments.slice(20), put(500)];
  const plain = (await build(body)).draft;
  async function after(rehearsed: Body) {
    await chain.rehearse(store.genesis, rehearsed);
    await chain.makeHeadStart(store.genesis);
    const { lastPage } = store.states;
    const { draft, block } = await build(body);
    assert.deepEqual([draft.root, draft.baseAddress], [plain.root, plain.baseAddress]);
    chain.commit(draft, block.header);
    await store.database.flush();
    const state = store.state(block.header);
    const pairs = [...state.keys(Buffer.alloc(0))].map(
      (key) => [key.toString("hex"), state.get(key)] as const,
    );
    assert.equal(trieInMemory(new Map(pairs)).root, plain.root);
    return { isUsed: Math.min(...draft.pages.keys()) <= lastPage };
  }
  assert.deepEqual(await after([...payments.slice(0, 380), put(501)]), { isUsed: true });
  assert.deepEqual(await after(times(400, (it) => pay(2000 + it, 2500 + it))), { isUsed: false });
});

test("only an author makes a head start, once, and just before its slot", async (context) => {
  const { store, chain, pay } = await start(context);
  const pool = new Pool(chain, store.genesis);
  const rehearsal = new Rehearsal({ chain, pool });
  for (let user = 0; user < 500; user++) pool.submit(pay(user, 1000));
  await rehearsal.goOn(store.genesis, 2000);
  async function makes(slot: number, leftMillis: number, isAuthor = true): Promise<boolean> {
    const { lastPage } = store.states;
    await rehearsal.makeHeadStart(store.genesis, slot, leftMillis, () => isAuthor);
    return store.states.lastPage > lastPage;
  }
  const made = [
    await makes(1, 30, false),
    await makes(2, 200),
    await makes(2, 5),
    await makes(2, 30),
    await makes(2, 30),
  ];
  assert.deepEqual(made, [false, false, false, true, false]);
});

test("a rehearsal gives way to a block", async (context) => {
  const { store, chain, pay, replaysAfter } = await start(context);
  const body = times(2000, (it) => pay(it, it));
  const begin = async () => void chain.rehearse(store.genesis, body);
  assert.ok((await replaysAfter(body, begin)) < 4000);
});
