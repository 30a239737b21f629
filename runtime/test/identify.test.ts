import assert from "node:assert/strict";
import { test } from "node:test";
import { u8aConcat } from "@polkadot/util";
import { alice, bob, Chain, MIN, u64 } from "./chain.js";
import { call, compile, LATEST, program } from "./host.js";

const identify = (transaction: Uint8Array) =>
  call(compile(program(LATEST)), new Map(), "identify", transaction);

test("a transaction is named with no state, though its sender has no account", () => {
  const chain = new Chain();
  const transfer = chain.tx.balances.transferKeepAlive(bob.id, MIN);
  for (const era of [undefined, { current: 900, period: 64 }]) {
    const transaction = chain.sign(alice, transfer, { nonce: 70_000, tip: 2n ** 40n, era });
    assert.deepEqual(identify(transaction), u8aConcat([0], alice.id, u64(70_000), u64(2n ** 40n)));
  }
});

test("a report, or a transaction that is cut short, has no name", () => {
  const chain = new Chain();
  const transaction = chain.sign(alice, chain.tx.balances.transferKeepAlive(bob.id, MIN));
  for (const bytes of [Uint8Array.of(8, 4, 8), transaction.subarray(0, 60), new Uint8Array()]) {
    assert.equal(identify(bytes)[0], 1);
  }
});
