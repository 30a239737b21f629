/** In a long stall, the valid blocks that lose are dropped with their states, and no other is (F10). */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { pageKey, States, unlessDropped } from "../src/chain/states.js";
import { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_HASH, type Block, type Header } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { noteLosers } from "../src/core/consensus/rationing.js";
import { hashOf } from "../src/core/crypto.js";
import { readConfig } from "../src/node/config.js";
import { Node } from "../src/node/node.js";
import { Journal } from "../src/pool/journal.js";
import { KeeperList } from "../src/pool/keepers.js";
import { methods } from "../src/rpc/methods.js";
import { Lacking } from "../src/rpc/waits.js";
import { finish } from "../src/steps.js";
import { pageNumberOf, type Pages } from "../src/core/trie/pages.js";
import { Trie } from "../src/core/trie/trie.js";
import { member, Testnet } from "./testnet.js";

const HOUR = 3_600_000;

/** A node in slot 5,000 with genesis as F, and the only member, which builds in a store of its own. */
async function start(context: TestContext) {
  const net = new Testnet(1, { slotMillis: HOUR, ageMillis: 5000 * HOUR });
  const config = readConfig(net.add([]).config);
  const options = { durable: false, executedBy: ZERO_HASH };
  const open = (name: string) => ChainStore.open(join(config.data, name), config.genesis, options);
  const [store, authors] = [await open("chain"), await open("author")];
  const journal = await Journal.open(join(config.data, "accepted"));
  context.after(async () => {
    await node.stop();
    await Promise.all([store.database.close(), authors.database.close(), journal.close()]);
    await net.close();
  });
  const keepers = await KeeperList.open(config, store.genesis.hash, journal, {
    key: store.genesis.hash,
    secret: Buffer.from("secret"),
  });
  const node = new Node(config, store, undefined, undefined, journal, keepers);
  const [building, author] = [new Chain(authors), member(0)];
  let slot = 0;

  /** Its one payment, and so its state, differs by the tip. */
  async function build(parent: Header, tip: number, echo?: string[]): Promise<Block> {
    const payment = fromHex(net.transfer(net.users[0], net.users[1], parent.number, tip));
    const order = { parent, slot: ++slot, rank: 0, author: author.key };
    const draft = await building.build(order, [payment]);
    assert.ok(draft.verdict === "valid" && draft.body.length === 1);
    const header = sealHeader({ ...draft.header, echo }, author);
    building.commit(draft, header);
    return { header, body: draft.body };
  }
  /** A child whose body is never given. */
  function bare(parent: Header): Header {
    const place = { parentHash: parent.hash, number: parent.number + 1, slot: ++slot };
    const header = sealHeader({ ...parent, ...place }, member(0));
    node.blocks.add(header);
    return header;
  }
  async function give({ header, body }: Block): Promise<Header> {
    noteLosers(node.consensus);
    node.blocks.add(header, body);
    for (node.executor.startNext(); node.executor.job; node.executor.startNext()) {
      await node.executor.job;
    }
    assert.equal(node.tree.get(header.hash)?.status, "valid");
    return header;
  }
  /** A filled block that loses, but leads by two headers. */
  async function fork(parent: Header, tip: number): Promise<Header> {
    const block = await build(parent, tip);
    node.blocks.add(block.header);
    bare(bare(block.header));
    return give(block);
  }
  /** The pages of these states, each of which must be in the database. */
  function entriesOf(headers: Header[]): Set<string> {
    const found = new Set<string>();
    for (const { root, address, entries } of headers.map((it) => store.state(it))) {
      const find: Pages["find"] = (at, place) => (
        found.add(pageKey(pageNumberOf(at))),
        entries.find(at, place)
      );
      const state = new Trie(root, address, { ...entries, find });
      for (const key of state.keys(Buffer.of())) state.get(key);
    }
    assert.ok([...found].every((key) => store.database.get(key)));
    return found;
  }
  async function storedEntries(): Promise<Set<string>> {
    await store.database.flush();
    return new Set(await store.database.keys("page/"));
  }
  const valid = () =>
    [...node.tree.live.values()].filter((it) => it.status === "valid").map((it) => it.header);
  const chain = [net.genesis];
  while (chain.length <= 3) chain.push(await give(await build(chain.at(-1)!, 0)));
  return { node, store, chain, build, bare, give, fork, valid, entriesOf, storedEntries };
}

/** Each import waits until it is let go on. */
function holdImports(context: TestContext, { chain, executor }: Node) {
  const judgeUnless = chain.judgeUnless.bind(chain);
  let goOn = () => {};
  context.mock.method(chain, "judgeUnless", async (...input: Parameters<typeof judgeUnless>) => {
    await new Promise<void>((resolve) => (goOn = resolve));
    return judgeUnless(...input);
  });
  return async () => {
    executor.startNext();
    goOn();
    await executor.job;
    executor.startNext();
  };
}

test("the import of a loser gives way to a new head, but only once", async (context) => {
  const { node, chain, build } = await start(context);
  const [loser, fourth] = [await build(chain[1], 1), await build(chain[3], 0)];
  const fifth = await build(fourth.header, 0);
  const statuses = () => [loser, fourth, fifth].map((it) => node.tree.get(it.header.hash)?.status);
  const finishImport = holdImports(context, node);
  node.blocks.add(loser.header, loser.body);
  node.executor.startNext();
  node.blocks.add(fourth.header, fourth.body);
  node.tree.get(fourth.header.hash)!.isBacked = true;
  await finishImport();
  await finishImport();
  assert.deepEqual(statuses(), ["whole", "valid", undefined]);
  node.blocks.add(fifth.header, fifth.body);
  node.tree.get(fifth.header.hash)!.isBacked = true;
  await finishImport();
  assert.deepEqual(statuses(), ["valid", "valid", "whole"]);
  await finishImport();
});

test("an import ends once finality has ruled its block out", async (context) => {
  const { node, store, chain, build } = await start(context);
  const loser = await build(chain[1], 1);
  const finishImport = holdImports(context, node);
  node.blocks.add(loser.header, loser.body);
  node.executor.startNext();
  assert.equal(node.executor.importing?.header.hash, loser.header.hash);
  node.tree.finalize(node.tree.get(chain[2].hash)!);
  await finishImport();
  assert.equal(store.isValid(loser.header.hash), false);
});

/** For a call that must wait for its block. Gives what answers it, if that does not come. */
function afterWaiting(call: () => unknown): () => unknown {
  try {
    call();
  } catch (error) {
    if (error instanceof Lacking && !error.hasCome()) return error.giveUp;
  }
  assert.fail("it did not wait");
}

test("a block that the node lacks is never denied (R3.3)", async (context) => {
  const { node, chain, build } = await start(context);
  const calls = methods(node);
  const unknown = (await build(chain[1], 1)).header;
  node.consensus.caughtUp = true;
  for (const name of ["chain_getHeader", "chain_getBlock", "tessera_justification"]) {
    assert.throws(
      afterWaiting(() => calls[name](unknown.hash)),
      /Pruned/,
    );
  }
  assert.throws(
    afterWaiting(() => calls.state_getStorage("0x00", unknown.hash)),
    /block not found/,
  );
});

test("a final block with no justification of its own is not called unfinalized", async (context) => {
  const { node, chain } = await start(context);
  node.consensus.caughtUp = true;
  context.mock.method(node.blocks, "isFinal", () => true);
  assert.throws(() => methods(node).tessera_justification(chain[1].hash), /Pruned/);
});

test("a node says that a block is yet to come only while its F is recent (R3.3)", async (context) => {
  const { node, chain } = await start(context);
  const { chain_getBlockHash, tessera_justification } = methods(node);
  node.consensus.caughtUp = true;
  context.mock.getter(node.consensus.clock, "slot", () => 0);
  const questions = [() => chain_getBlockHash(9), () => tessera_justification(chain[1].hash)];
  node.now = () => node.consensus.slots.start(4) - 1;
  for (const ask of questions) assert.equal(ask(), null);
  node.now = () => node.consensus.slots.start(4);
  for (const ask of questions) assert.throws(ask, /Behind/);
});

test("forks that lead only by headers are within the budget, and leave nothing on disk", async (context) => {
  const { node, store, chain, fork, valid, entriesOf, storedEntries } = await start(context);
  const forks = [];
  for (let index = 0; index < 200; index++) forks.push(await fork(chain[1], index % 70));
  assert.ok(valid().length <= 128, `${valid().length} blocks are held`);
  assert.ok(forks.slice(-64).every(({ hash }) => node.tree.live.has(hash)));

  const dropped = forks.filter(({ hash }) => !node.tree.live.has(hash));
  assert.ok(dropped.every(({ hash }) => !store.header(hash) && !store.body(hash)));
  assert.deepEqual(await storedEntries(), entriesOf([chain[0], ...valid()]));
  const reloaded = node.records.load().blocks.filter(({ status }) => status === "valid");
  assert.equal(reloaded.length, valid().length);
});

test("a dropped block can come again, and win", async (context) => {
  const { node, chain, build, bare, give, fork, entriesOf } = await start(context);
  for (let tip = 1; tip <= 40; tip++) await fork(chain[1], tip);
  const loser = await build(chain[2], 1000);
  node.blocks.add(loser.header);
  const child = await build(loser.header, 0);
  node.blocks.add(child.header);
  await give(loser);
  // The author's best block is now elsewhere.
  bare(bare(chain[3]));
  for (let tip = 41; tip <= 120; tip++) await fork(chain[1], tip);
  assert.equal(node.tree.live.has(loser.header.hash), false);

  for (const { header } of [loser, child]) node.blocks.add(header);
  for (const block of [loser, child]) await give(block);
  assert.equal(node.tree.head.header, child.header);
  entriesOf([child.header]);
});

test("a long fork is kept while an author's best block is on it, and then the chain it beat", async (context) => {
  const { node, store, chain, build, give, fork, valid, entriesOf } = await start(context);
  for (let tip = 1; tip <= 40; tip++) await fork(chain[1], tip);
  while (chain.length <= 100) chain.push(await give(await build(chain.at(-1)!, 0)));
  const reading = unlessDropped(
    (function* (state) {
      yield;
      return [...state.keys(Buffer.of())];
    })(store.state(chain[100])),
  );
  const rival = [await build(chain[1], 1000)];
  while (rival.length < 100) rival.push(await build(rival.at(-1)!.header, 0));
  for (const { header } of rival) node.blocks.add(header);
  for (const block of rival) await give(block);
  assert.equal(node.tree.head.header, rival.at(-1)!.header);

  while (node.blocks.dropLosers());
  assert.ok(valid().length <= 101 + 34 + 64, `${valid().length} blocks are held`);
  entriesOf(valid());
  // Someone who was still reading a dropped state must not take that for damage.
  const cache = store.states["cache"];
  for (const half of [cache["others"]["young"], cache["others"]["old"]]) half.clear();
  cache["shared"]["states"].fill(0);
  assert.equal(finish(reading), undefined);
});

test("a better fork is executed, though its headers do not fit in their budget", async (context) => {
  const { node, chain, build, give } = await start(context);
  const echo = Array.from({ length: 2000 }, (_, it) => toHex(Buffer.from(`${it}`.padStart(16))));
  while (chain.length < 540) chain.push(await give(await build(chain.at(-1)!, 0)));
  const rival = [await build(chain[1], 1000, echo)];
  while (rival.length < 540) rival.push(await build(rival.at(-1)!.header, 0, echo));
  let fetches = 0;
  for (const block of rival) {
    if (!node.tree.live.has(block.header.hash)) {
      for (const { header } of rival) node.blocks.add(header);
      node.blocks.trim();
      fetches++;
    }
    await give(block);
  }
  assert.deepEqual([node.tree.head.header.hash, fetches], [rival.at(-1)!.header.hash, 2]);
});

test(
  "a block that has lost can be dropped after a restart too",
  { todo: "known bug stall-grows-without-bound: stays for good" },
  async (context) => {
    const { store, chain, fork } = await start(context);
    const { hash } = await fork(chain[1], 1);
    assert.ok(
      new States(store.database, () => true, store.params).canDrop(hash),
      "its state stays for good",
    );
  },
);

test("a state stays whole when another block with the same entries is dropped", async (context) => {
  const { node, store, chain, build, give, entriesOf } = await start(context);
  const [dropped, lasting] = [await build(chain[3], 7), await build(chain[3], 7)];
  await node.chain.import(dropped, member(0).key);
  await give(lasting);
  store.forget(dropped.header.hash);
  assert.equal(store.isValid(dropped.header.hash), false);
  entriesOf([lasting.header]);
});

test("a node with no room takes one sought ancestor each slot, the one that has waited longest", async (context) => {
  const { node, chain } = await start(context);
  const { clock, slots } = node.consensus;
  const place = { parentHash: chain[3].hash, number: 4, slot: 10 };
  const rivals = [1, 2, 3, 4, 5].map((byte) => {
    return sealHeader({ ...chain[3], ...place, stateRoot: hashOf(Buffer.of(byte)) }, member(0));
  });
  const sponsor = { allowance: { rivals: 0 } };
  for (const header of rivals) node.blocks.add(header, null, sponsor);
  for (const count of [2, 3, 4, 5]) {
    for (const header of rivals.toReversed()) node.blocks.add(header, null, sponsor);
    const live = rivals.filter(({ hash }) => node.tree.live.has(hash));
    assert.deepEqual(live, rivals.slice(0, count));
    clock.advance(clock.wall + slots.millis, clock.timer + slots.millis);
  }
});
