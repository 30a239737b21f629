/** An author may begin its block before the slot (X11). */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import type { Consensus, Duty } from "../src/core/consensus/consensus.js";
import { Slots } from "../src/core/consensus/slots.js";
import { drawFor } from "../src/core/execution/stake.js";
import { Builder } from "../src/node/builder.js";
import { readConfig } from "../src/node/config.js";
import { EarlyBlock } from "../src/node/early-block.js";
import { Pool } from "../src/pool/pool.js";
import { member, Testnet } from "./testnet.js";

/** The only member, at the end of slot 0, with so many payments pooled. */
async function start(context: TestContext, pooled: number) {
  const net = new Testnet(1, { users: pooled + 300, hasStake: true, slotMillis: 600_000 });
  const { data, genesis } = readConfig(net.add([]).config);
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(join(data, "chain"), genesis, options);
  context.after(() => store.database.close().then(() => net.close()));
  const [chain, pair, parent] = [new Chain(store), member(0), store.genesis];
  const pool = new Pool(chain, parent);
  function pay(user: number, tip = 0): Buffer {
    const payment = fromHex(net.transfer(net.users[user], net.users[0], 0, tip));
    assert.equal(pool.submit(payment), undefined);
    return payment;
  }
  for (let user = 0; user < pooled; user++) pay(user);

  const head = { header: parent, nextAuthors: [pair.key] };
  const signer = { key: pair.key, pair, voting: true };
  const slots = new Slots(store.params);
  const consensus = {
    slots,
    clock: { slot: 0, millisIntoSlot: slots.millis - 25_000 },
    tree: { head },
    turns: { order: (keys: string[]) => keys },
    signer: () => signer,
  } as unknown as Consensus;
  const early = new EarlyBlock({ chain, consensus, pool, store });
  await early.beginIfDue();

  /** Gives the body of a block that an importer finds valid, and whether it was begun early. */
  async function build(slot = 1) {
    const builder = early.takeFor({ parent: head, slot, signer } as unknown as Duty, 2000);
    const draw = drawFor(store.state(parent), parent.hash, slot, pair);
    const order = { parent, slot, rank: 0, author: pair.key, draw };
    const used = builder ?? new Builder(chain.executing, order);
    await used.fill(pool, 2000, 25_000);
    const draft = await used.end(0);
    assert.ok(draft.verdict === "valid");
    const block = { header: sealHeader(draft.header, pair), body: draft.body };
    assert.equal((await chain.import(block, pair.key)).verdict, "valid");
    return { body: draft.body, wasBegun: !!builder };
  }
  return { pay, build };
}

test("a block that was begun early has room for the best of those that came since", async (context) => {
  const { pay, build } = await start(context, 2000);
  for (let user = 2000; user < 2299; user++) pay(user);
  const tipped = pay(2299, 1e9);
  const { body, wasBegun } = await build();
  assert.deepEqual([wasBegun, new Set(body).size, body.includes(tipped)], [true, 2000, true]);
});

test("it is given up if one of its payments has been replaced", async (context) => {
  const { pay, build } = await start(context, 100);
  const replacement = pay(7, 1e9);
  const { body, wasBegun } = await build();
  assert.deepEqual([wasBegun, body.length, body.includes(replacement)], [false, 100, true]);
});

test("it serves no other slot", async (context) => {
  assert.equal((await (await start(context, 100)).build(2)).wasBegun, false);
});

test("one is begun with a backlog too, and is full", async (context) => {
  const { body, wasBegun } = await (await start(context, 4000)).build();
  assert.deepEqual([wasBegun, new Set(body).size], [true, 2000]);
});
