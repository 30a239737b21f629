/** Old states go with all their pages, and no other state loses one (N11). */

import assert from "node:assert/strict";
import { readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Pruning } from "../src/chain/pruning.js";
import { pageKey, PAGES, PrunedState, type Stored } from "../src/chain/states.js";
import { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { EMPTY } from "../src/core/codec/scale.js";
import { readConfig } from "../src/node/config.js";
import { finish, type Share } from "../src/steps.js";
import { cellsOf, Edit, type Writes } from "../src/core/trie/edit.js";
import { pageNumberOf, type Pages } from "../src/core/trie/pages.js";
import { Trie } from "../src/core/trie/trie.js";
import { Thread } from "../src/threads/thread.js";
import { Random } from "./random.js";
import { member, Testnet } from "./testnet.js";

const KEPT_BLOCKS = 8;

/** A store whose blocks make random writes, with keys that often split and merge its branches. */
async function start(context: TestContext, seed: number) {
  context.mock.method(console, "log", () => {});
  const net = new Testnet(1);
  const { data, genesis } = readConfig(net.add([]).config);
  const folder = join(data, "chain");
  const open = () => ChainStore.open(folder, genesis, { durable: false, executedBy: ZERO_HASH });
  const random = new Random(seed);
  const blocks = new Map<Header, { parent: Header; writes: Writes; pairs: Writes }>();
  const scene = {
    store: await open(),
    folder,
    blocks,
    add,
    putState,
    grow,
    reopen,
    assertWhole,
    pages,
  };
  context.after(async () => {
    await scene.store.database.close();
    await net.close();
  });
  let slot = 0;

  function add(parent: Header): Header {
    const writes: Writes = new Map();
    for (let count = random.below(30); count > 0; count--) {
      const key = Array.from({ length: random.below(5) }, () => random.oneOf(["00", "01", "f0"]));
      const value = Buffer.alloc(random.oneOf([1, 32, 33, 900, 3000]), random.bytes(8));
      writes.set(`ee${key.join("")}`, random.below(3) > 0 ? value : null);
    }
    const { root: stateRoot } = finish(
      new Edit(scene.store.state(parent)).applying(cellsOf(scene.store.state(parent), writes)),
    );
    const place = { parentHash: parent.hash, number: parent.number + 1, slot: ++slot, rank: 0 };
    const header = sealHeader(
      { ...place, stateRoot, bodyRoot: ZERO_HASH, announcement: null },
      member(0),
    );
    const pairs = new Map([...(blocks.get(parent)?.pairs ?? []), ...writes]);
    blocks.set(header, { parent, writes, pairs });
    putState(header);
    return header;
  }
  function putState(header: Header): void {
    const { parent, writes } = blocks.get(header)!;
    const update = finish(
      new Edit(scene.store.state(parent)).applying(cellsOf(scene.store.state(parent), writes)),
    );
    scene.store.putValid({ header, body: [] }, update);
  }
  let last = net.genesis;
  function grow(count: number): Header {
    while (count-- > 0) scene.store.finalize((last = add(last)).hash);
    return last;
  }
  async function reopen(): Promise<void> {
    await scene.store.database.close();
    scene.store = await open();
  }
  /** Reads from the disk each state that must be there, and gives the pages that they use. */
  async function assertWhole(): Promise<string[]> {
    await reopen();
    const { store } = scene;
    const used = new Set<string>();
    for (const [header, { pairs }] of blocks) {
      if (header.number < store.finalized.number - KEPT_BLOCKS) continue;
      const { root, address, entries } = store.state(header);
      const find: Pages["find"] = (at, place) => (
        used.add(pageKey(pageNumberOf(at))),
        entries.find(at, place)
      );
      const state = new Trie(root, address, { ...entries, find });
      for (const key of state.keys(EMPTY)) state.get(key);
      for (const [key, value] of pairs)
        assert.deepEqual(state.get(Buffer.from(key, "hex")), value, `seed ${seed}`);
    }
    return [...used].sort();
  }
  function pages(): Promise<string[]> {
    return scene.store.database.keys(PAGES);
  }
  return scene;
}

/** Its pass does that before each step. */
function interrupted(store: ChainStore, beforeStep: () => void): Pruning {
  const share = {
    sliceMillis: -1,
    noteTurn() {},
    run: (step: () => void) => (beforeStep(), step()),
  };
  return new Pruning(store, share as unknown as Share, KEPT_BLOCKS);
}

test("just the pages of the last states stay, and every block", async (context) => {
  for (let seed = 0; seed < 10; seed++) {
    const scene = await start(context, seed);
    const first = scene.grow(KEPT_BLOCKS);
    for (let pass = 0; pass < 5; pass++) {
      scene.grow(KEPT_BLOCKS + 1);
      const pruning = new Pruning(scene.store, undefined, KEPT_BLOCKS);
      pruning.beginIfDue();
      await pruning.pass;
      assert.deepEqual(await scene.assertWhole(), await scene.pages(), `seed ${seed}`);
    }
    assert.throws(() => scene.store.state(first), PrunedState);
    for (const { hash } of scene.blocks.keys()) assert.deepEqual(scene.store.body(hash), []);
  }
});

test("the disk gets the space back", async (context) => {
  const { store, folder, grow } = await start(context, 0);
  const bytes = () =>
    readdirSync(folder).reduce((sum, it) => sum + statSync(join(folder, it)).size, 0);
  grow(500);
  await store.database.compact();
  const before = bytes();
  await new Pruning(store, undefined, KEPT_BLOCKS).prune();
  assert.ok(bytes() < before / 4, `${bytes()} of ${before} bytes stay`);
});

test("a fork that began at an old block keeps its recent states", async (context) => {
  const scene = await start(context, 1);
  for (let tip = scene.grow(3); tip.number < 30;) tip = scene.add(tip);
  scene.grow(25);
  await new Pruning(scene.store, undefined, KEPT_BLOCKS).prune();
  await scene.assertWhole();
});

test("so does a block whose ancestors were stored again, as after a patch", async (context) => {
  const scene = await start(context, 2);
  const chain = [scene.grow(1)];
  while (chain.length < 30) chain.push(scene.add(chain.at(-1)!));
  chain.slice(1, 28).forEach(scene.putState);
  scene.store.finalize(chain[25].hash);
  await new Pruning(scene.store, undefined, KEPT_BLOCKS).prune();
  await scene.assertWhole();
});

test("blocks may be added, finalized, dropped and stored again during a pass", async (context) => {
  const scene = await start(context, 3);
  const loser = scene.add(scene.grow(30));
  const losers = [loser, scene.add(loser)];
  await interrupted(scene.store, () => {
    for (const { hash } of losers) scene.store.forget(hash);
    losers.forEach(scene.putState);
  }).prune();
  await scene.assertWhole();

  scene.grow(30);
  let steps = 0;
  await interrupted(scene.store, () => {
    if (++steps % 20 > 0 || steps > 100) return;
    scene.grow(1);
    void scene.store.database.flush();
  }).prune();
  assert.ok(steps > 100);
  await scene.assertWhole();
});

test("a pass walks no state that came after it began, since the list may lack its parent", async (context) => {
  const scene = await start(context, 5);
  const { database } = scene.store;
  const { address } = scene.store.state(scene.grow(30));
  const walks = context.mock.method(Thread.prototype, "run");
  const pass = new Pruning(scene.store, undefined, KEPT_BLOCKS).prune();
  scene.grow(KEPT_BLOCKS);
  await Promise.all([database.flush(), pass]);
  assert.equal(
    Math.max(...walks.mock.calls.map((it) => (it.arguments[0] as Stored).address)),
    address,
  );
  await scene.assertWhole();
});

test("a pass that is stopped anywhere loses nothing, and the next does its work", async (context) => {
  const scene = await start(context, 4);
  for (let most = 1, steps = Infinity; steps >= most; most += 1 + (most >> 1)) {
    scene.grow(KEPT_BLOCKS);
    steps = 0;
    const pruning = interrupted(scene.store, () => {
      if (++steps < most) return;
      steps = Infinity;
      void pruning.stop();
    });
    await pruning.prune();
    await scene.assertWhole();
  }
  assert.deepEqual(await scene.assertWhole(), await scene.pages());
});
