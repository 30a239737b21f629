/** What becomes of kept transactions that the program refuses (R5, R5.7, N15.2). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { eraOf } from "../src/core/execution/names.js";
import { bytes, encode } from "../src/core/codec/scale.js";
import { imported, newPool, run, transaction } from "./toy-pool.js";

const fromPeer = (origin: string) => ({ origin, isOwn: false as const, owner: "peer" });

test("an era is read from the bytes, if its period and phase are sound", () => {
  const read = (...era: number[]) =>
    eraOf(encode(bytes(), Buffer.of(0x84, 0, ...Buffer.alloc(97), ...era, 0, 0)));
  assert.deepEqual(
    [read(0x35, 0), read(0xfb, 0xff), read(0), read(0x10, 0), read(0x0c, 0), read(0x41, 0)],
    [{ period: 64, phase: 3 }, { period: 4096, phase: 4095 }, ...Array(4)],
  );
});

test("an import that is refused from the first is kept for a whole period past the head", async () => {
  const records = imported("a 0 0 99");
  const { move, finalize } = newPool(100, records);
  const sizes = [];
  for (const number of [10, 4105, 4106]) {
    await move({ number, upgraded: 1 }, [], []);
    await finalize({ number, upgraded: 1 }, []);
    sizes.push(records.size);
  }
  assert.deepEqual(sizes, [1, 1, 0]);
});

test("one that is signed again gets a reserve, though those set aside fill its address's share", async () => {
  const { node, accept, move, finalize } = newPool(1000, undefined, 64);
  for (const text of run("a", 0, 60)) accept(text);
  const { validate } = node.chain;
  node.chain.validate = (at, bytes) =>
    String(bytes).endsWith("anew") ? validate(at, bytes) : { refused: "signature" };
  for (const _ of [1, 2, 3]) await move({}, [], []);
  await finalize({}, []);
  assert.equal(accept("a 0 0 anew"), undefined);
});

test("a replacement whose tip cannot be paid holds back no rival", async () => {
  const { accept, move, ready } = newPool();
  for (const text of ["a 0", "a 0 5 99", "a 0 9 99", "a 1"]) accept(text);
  for (const _ of [1, 2, 3]) await move({ "a is short": 1 }, [], []);
  assert.deepEqual(ready(), ["a 0", "a 1"]);
  await move({}, [], []);
  assert.deepEqual(ready(), ["a 0 9 99", "a 1"]);
});

test("copies of unfunded accounts leave the room for nonce gaps, after a restart too", async () => {
  const records = new Map<string, unknown>();
  const { accepted, move } = newPool(1000, records, 64);
  await move({ "a is broke": 1 }, [], []);
  for (const text of run("a", 0, 100)) accepted.accept(transaction(text), fromPeer(text));
  const { accept } = newPool(1000, records, 64);
  assert.equal(
    run("b", 20, 100).filter((text) => !accept(text, text)).length,
    63,
    "they have taken its room",
  );
});

test("lasting copies of unfunded accounts have a bound, and shut out no funded one", async () => {
  const records = new Map<string, unknown>();
  const { accepted, move, finalize } = newPool(1000, records, 64);
  const sizes = [];
  for (let age = 0; age < 5; age++) {
    const state = { number: 8192 * age, "a is broke": 1 };
    await move(state, [], []);
    await finalize(state, []);
    for (const text of run("a", 100 * age, 100)) accepted.accept(transaction(text), fromPeer(text));
    sizes.push(records.size);
  }
  assert.deepEqual(sizes, [63, 96, 96, 96, 96]);
  assert.equal(newPool(1000, records, 64).accept("b 20"), undefined);
});

test("a keeper copies as many payments that wait for funds as an address can have accepted", async () => {
  const { accepted, move } = newPool(1000, undefined, 64);
  await move({ "a is broke": 1 }, [], []);
  for (const text of run("a", 0, 32)) accepted.accept(transaction(text), fromPeer("peer"));
  assert.equal(accepted.table.byHash.size, 32);
});

test("a forged transaction from a peer that no list names holds no nonce, and is never saved", async () => {
  const records = new Map<string, unknown>();
  const { accepted, move, finalize, nextNonce, ready } = newPool(100, records);
  const refusing = { "a's fork has lost": 1, "c is broke": 1 };
  await move(refusing, [], []);
  await finalize(refusing, []);
  for (const text of ["a 0 0 99", "a 0 0 98", "b 0", "c 0", "c 1"])
    accepted.restoreHearsay(transaction(text));
  assert.deepEqual([records.size, nextNonce("a")], [0, 0]);
  await accepted.review.pass;
  assert.deepEqual([records.size, accepted.table.byHash.size, ready()], [3, 3, ["b 0"]]);
});
