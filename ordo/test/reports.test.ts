/** What a node keeps in order to report offences (X12). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_HASH as KEY } from "../src/core/codec/block.js";
import type { TreeBlock } from "../src/core/consensus/tree-block.js";
import { Reports } from "../src/node/reports.js";
import { dialler } from "./stranger.js";
import { member, Testnet } from "./testnet.js";

const sealOf = (slot: number, byte = 0) => {
  return { author: KEY, header: { slot, hash: `${byte}`, bytes: Buffer.of(byte) } } as TreeBlock;
};

/** A disk and a tree with stake. Each `start` is a process, and gives what that offers to its pool. */
function machine() {
  const tree = { finalized: { header: { number: 0, slot: 0 } }, live: new Map() };
  const records = new Map();
  const store = {
    state: () => ({ get: () => Buffer.alloc(12, 1) }),
    read: (_: unknown, key: string) => records.get(key),
    write: (_: unknown, key: string, value: unknown) => records.set(key, value),
  };
  const consensus = { expiry: {}, signers: [], rounds: { polls: new Map() } };
  function start(...seals: TreeBlock[]) {
    const offered: Buffer[] = [];
    const pool = { submit: (report: Buffer) => void offered.push(report) };
    const reports = new Reports({ consensus, pool, store, tree } as never);
    reports.review();
    for (const seal of seals) reports.noteSeal(seal);
    reports.review();
    return { reports, offered };
  }
  return { tree, start };
}

test("a report outlasts a restart", () => {
  const { start } = machine();
  const { offered } = start(sealOf(1, 1), sealOf(1, 2));
  assert.equal(offered.length, 1);
  assert.deepEqual(start().offered, offered);
});

test("a seal is compared with those of the stored blocks", () => {
  const { tree, start } = machine();
  tree.live.set("1", sealOf(1, 1));
  assert.equal(start(sealOf(1, 2)).offered.length, 1);
});

test("no seal is kept whose slot F has reached", () => {
  const { tree, start } = machine();
  const { reports } = start(...[1, 2, 3].map((slot) => sealOf(slot)));
  tree.finalized = { header: { number: 2, slot: 2 } };
  reports.review();
  const isKept = (slot: number) => reports["sealed"].obtain(`${KEY}/${slot}`, () => undefined);
  assert.deepEqual([1, 2, 3].filter(isKept), [3]);
});

test("a live block is still compared, after many large headers", () => {
  const { tree, start } = machine();
  const bytes = Buffer.alloc(2 ** 16);
  const large = Array.from({ length: 200 }, (_, index) => {
    return { author: KEY, header: { slot: 2 + index, hash: "", bytes } } as TreeBlock;
  });
  tree.live.set("1", sealOf(1, 1));
  assert.equal(start(...large, sealOf(1, 2)).offered.length, 1);
});

test("a double seal is reported, though the tree has no room for the second block", async (context) => {
  const net = new Testnet(1, { hasStake: true, slotMillis: 6000 });
  context.after(() => net.close());
  const { genesis } = net;
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const { peer, isRead } = await dialler(genesis)(node);
  function announce(slot: number, stateRoot = genesis.stateRoot) {
    const place = { parentHash: genesis.hash, number: 1, slot, announcement: null };
    const seed = { genesisHash: genesis.hash, value: KEY };
    const header = sealHeader({ ...genesis, ...place, seed, stateRoot }, member(0));
    peer.send({ type: "announce", header, entries: null });
    return header.hash;
  }
  for (let slot = 100; slot < 400; slot++) announce(slot);
  const from = announce(100, KEY);
  await isRead();
  const held = await peer.request({ type: "getBlocks", from, count: 1, bodies: false });
  assert.deepEqual(held?.blocks, []);
  await node.stop("SIGTERM");
  assert.match(node.output, /has signed twice/);
});
