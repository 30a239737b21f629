/** What a node keeps in order to report offences (X12). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_HASH as KEY } from "../src/codec/block.js";
import type { TreeBlock } from "../src/consensus/tree.js";
import { Reports } from "../src/node/reports.js";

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
