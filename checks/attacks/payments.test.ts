import assert from "node:assert/strict";
import { test } from "node:test";
import { Random } from "../clients/random.js";
import type { Hex } from "../clients/repository.js";
import { type PausedNode, Payments } from "./harness/payments.js";
import { Signer } from "./protocol/transactions.js";

const ANY_HASH: Hex = `0x${"07".repeat(32)}`;
const NO_PEER = "this node has no peer to keep a second copy";
const PAUSED: PausedNode = { index: 0, redialMillis: 60_000 };

/** Sends one payment to a node that refuses it so many times. */
async function pay(reason: string, refusals: number, paused?: PausedNode) {
  const sent: unknown[] = [];
  const error = { code: 1016, message: "Not taken", data: reason };
  const call = async (_: string, params?: unknown[]) =>
    sent.push(params![0]) > refusals ? { result: "watch" } : { error };
  const senders = [new Signer(ANY_HASH)];
  const payments = new Payments(ANY_HASH, senders, [{ call }], new Random("seed"), paused);
  await payments.send(Date.now());
  return { sent, fates: Object.keys(payments.summary().failed) };
}

test("what a woken node refuses for want of peers is sent again, and must then be finalized", async () => {
  const { sent, fates } = await pay(NO_PEER, 2, PAUSED);
  assert.deepEqual(sent, Array(3).fill(sent[0]));
  assert.deepEqual(fates, ["never finalized"]);
});

test("any other refusal is a breach, as is one that lasts", async () => {
  const outcomes = await Promise.all([
    pay("the pool is full", 1, PAUSED),
    pay(NO_PEER, 1),
    pay(NO_PEER, 1, { ...PAUSED, index: 1 }),
    pay(NO_PEER, Infinity, { ...PAUSED, redialMillis: 300 }),
  ]);
  for (const { fates } of outcomes) assert.match(fates[0], /^refused by node 0/);
});
