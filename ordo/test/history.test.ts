/** What a node with a long chain keeps, and what it says of the rest. */

import assert from "node:assert/strict";
import { appendFileSync, cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { accountKey } from "./program.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";

const BLOCKS = 9600;
const SLOT_MILLIS = 300;
/** The blocks that use Alice's nonces. */
const PAID_AT = [1, 5000];

const net = new Testnet(1, { slotMillis: SLOT_MILLIS, ageMillis: BLOCKS * SLOT_MILLIS });
const [alice, bob] = net.users;
const source = net.add([]);
const chainOf = ({ folder }: TestNode) => join(folder, "data/chain");

function openStore(node: TestNode): Promise<ChainStore> {
  const options = { durable: false, executedBy: ZERO_HASH };
  return ChainStore.open(chainOf(node), join(node.folder, "../genesis.bin"), options);
}

before(async () => {
  const store = await openStore(source);
  const [chain, author] = [new Chain(store), member(0)];
  for (let slot = 1; slot <= BLOCKS; slot++) {
    const nonce = PAID_AT.indexOf(slot);
    const body = nonce < 0 ? [] : [fromHex(net.transfer(alice, bob, nonce))];
    const order = { parent: store.finalized, slot, rank: 0, author: author.key };
    const draft = await chain.build(order, body);
    assert.ok(draft.verdict === "valid");
    const header = sealHeader(draft.header, author);
    chain.commit(draft, header);
    store.finalize(header.hash);
    await store.database.keepUp();
  }
  await store.database.close();
});
after(() => net.close());

/** The only member, alone with a copy of that chain. */
function withLongChain(): TestNode {
  const node = net.add([0], { boot_nodes: [] });
  cpSync(chainOf(source), chainOf(node), { recursive: true });
  node.command("history", "trust");
  return node;
}

async function accountAt(node: TestNode, number: number) {
  const hash = await node.call("chain_getBlockHash", number);
  return node.answer("state_getStorage", `0x${accountKey(alice)}`, hash);
}

async function assertKeepsAll(node: TestNode): Promise<void> {
  await node.start().finalizesMore();
  assert.ok((await accountAt(node, 1)).result);
  assert.match(node.output, /keeps every state/);
  await node.stop("SIGTERM");
}

test("a node lets old states go, answers 4002 for them, and keeps every block", async () => {
  const node = withLongChain().start();
  await until("it has pruned", () => node.output.includes("let go of the states"));
  await node.stop();
  await node.start().finalizesMore();
  await node.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  const first = await node.call("chain_getBlockHash", 1);
  for (const { error } of [
    await accountAt(node, 1),
    await node.answer("state_getRuntimeVersion", first),
    await node.answer("state_getKeysPaged", "0x", 1, null, first),
    await node.answer("state_call", "Core_version", "0x", first),
    await node.answer("tessera_nonceFate", alice.key, 0),
  ]) {
    assert.equal(error?.code, 4002);
  }
  const { block } = await node.call("chain_getBlock", first);
  assert.equal(block.extrinsics[0], net.transfer(alice, bob, 0));
  assert.ok((await accountAt(node, PAID_AT[1])).result);
  assert.equal((await node.call("tessera_nonceFate", alice.key, 1)).block.number, PAID_AT[1]);
  await node.stop();
});

test("an archive keeps every state, even if its setting is forgotten", async () => {
  const node = withLongChain();
  const plain = readFileSync(node.config);
  appendFileSync(node.config, "\n[storage]\narchive = true\n");
  assert.match(node.command("init", "--discard-history").stderr, /first remove storage.archive/);
  assert.equal(node.command("init").status, 0);
  writeFileSync(node.config, plain);
  await assertKeepsAll(node);
});

test("so does a folder of an earlier release, until it is told to discard them", async () => {
  const node = withLongChain();
  const { database } = await openStore(node);
  database.delete("prunes");
  await database.close();
  await assertKeepsAll(node);
  assert.equal(node.command("init", "--discard-history").status, 0);
  await node.start().finalizesMore();
  assert.equal((await accountAt(node, 1)).error.code, 4002);
});
