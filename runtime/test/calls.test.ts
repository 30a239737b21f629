import assert from "node:assert/strict";
import { test } from "node:test";
import { u8aToHex } from "@polkadot/util";
import { xxhashAsHex } from "@polkadot/util-crypto";
import { alice, bob, carol, Chain, MIN, type Person, RICH } from "./chain.js";

function storedBy(chain: Chain, owner: Person): Record<string, string> {
  const parts = [xxhashAsHex("Store", 128), xxhashAsHex("Data", 128), u8aToHex(owner.id)];
  const prefix = "0x" + parts.map((part) => part.slice(2)).join("");
  const pairs = [...chain.state].filter(([key]) => key.startsWith(prefix));
  return Object.fromEntries(
    pairs.map(([key, value]) => [key.slice(prefix.length), u8aToHex(value)]),
  );
}

test("transfers carry amounts across the 64-bit boundary", () => {
  const chain = new Chain(alice);
  const { transferKeepAlive } = chain.tx.balances;
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, 2n ** 64n - 1n)), [
    "NewAccount",
    "Transfer",
  ]);
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, 2n ** 70n + 1n)), ["Transfer"]);
  assert.equal(chain.free(bob), 2n ** 70n + 2n ** 64n);
  const fees = chain.read("transactionPayment.total").toBigInt();
  assert.equal(chain.free(alice), RICH - chain.free(bob)! - fees);
  assert.equal(chain.read("system.account", bob.id).providers.toNumber(), 1);
});

test("a transfer that breaks a rule fails by that rule's name, and still pays", () => {
  const chain = new Chain(alice);
  const { transferKeepAlive } = chain.tx.balances;
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, 2n ** 128n - 1n)), [
    "InsufficientBalance",
  ]);
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, MIN - 1n)), ["ExistentialDeposit"]);
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, chain.free(alice)! - MIN)), [
    "Expendability",
  ]);
  assert.equal(chain.free(bob), undefined);
  assert.equal(chain.nonce(alice), 3);
  assert.ok(chain.free(alice)! < RICH);
});

test("a transfer of nothing, or to oneself, changes nothing", () => {
  const chain = new Chain(alice);
  assert.deepEqual(chain.send(alice, chain.tx.balances.transferKeepAlive(bob.id, 0)), []);
  assert.deepEqual(chain.send(alice, chain.tx.balances.transferAll(alice.id, false)), []);
  assert.equal(chain.free(alice), RICH - chain.read("transactionPayment.total").toBigInt());
});

test("transferAll can leave exactly the minimum balance", () => {
  const chain = new Chain(alice, bob);
  assert.deepEqual(chain.send(alice, chain.tx.balances.transferAll(bob.id, true)), ["Transfer"]);
  assert.equal(chain.free(alice), MIN);
});

test("a reaped account comes back with its nonce, so nothing can be replayed", () => {
  const chain = new Chain(alice, bob);
  const { transferAllowDeath, transferAll } = chain.tx.balances;
  const last = chain.sign(alice, transferAllowDeath(bob.id, RICH - MIN));
  chain.block([last]);
  const names = chain.events().map(({ event }) => event.method);
  assert.deepEqual(names.slice(0, 3), ["Transfer", "DustLost", "KilledAccount"]);
  assert.equal(chain.free(alice), undefined);
  assert.equal(chain.read("system.reapedNonce", alice.id).toNumber(), 1);
  assert.equal(chain.nonce(alice), 1);

  assert.deepEqual(chain.send(bob, transferAll(alice.id, false)), [
    "NewAccount",
    "Transfer",
    "KilledAccount",
  ]);
  assert.equal(chain.refusal(last), "stale");
  assert.equal(chain.read("system.reapedNonce", alice.id), undefined);
});

test("clearPrefix takes the sender's first keys under the prefix, and no others", () => {
  const chain = new Chain(alice, bob);
  const { put, clearPrefix } = chain.tx.store;
  const puts = ["0x", "0xaa", "0xaa00", "0xaa01", "0xaaff", "0xab"].map((key) => put(key, key));
  chain.send(alice, chain.tx.utility.batchAll(puts));
  chain.send(bob, chain.tx.utility.batchAll(puts));

  chain.send(alice, clearPrefix("0xaa", 0));
  chain.send(alice, clearPrefix("0xaa", 2));
  assert.deepEqual(storedBy(chain, alice), {
    "": "0x",
    aa01: "0xaa01",
    aaff: "0xaaff",
    ab: "0xab",
  });
  chain.send(alice, chain.tx.store.delete("0xaaff"));
  chain.send(alice, clearPrefix("0xaa", 64));
  assert.equal(chain.events()[0].event.data[1].toJSON(), 1);
  assert.deepEqual(storedBy(chain, alice), { "": "0x", ab: "0xab" });

  for (const [first, second] of [
    [alice, bob],
    [bob, alice],
  ]) {
    chain.send(second, put("0x01", "0x"));
    const kept = storedBy(chain, second);
    chain.send(first, clearPrefix("0x", 64));
    assert.deepEqual([storedBy(chain, first), storedBy(chain, second)], [{}, kept]);
  }
});

test("a batch is all or nothing", () => {
  const chain = new Chain(alice);
  const { batchAll } = chain.tx.utility;
  const pay = chain.tx.balances.transferKeepAlive(bob.id, MIN);
  const leave = chain.tx.balances.transferAll(carol.id, false);
  assert.deepEqual(chain.send(alice, batchAll([pay, leave, pay])), ["InsufficientBalance"]);
  assert.deepEqual([chain.free(bob), chain.free(carol)], [undefined, undefined]);
  assert.equal(chain.send(alice, batchAll(Array(16).fill(pay))).at(-1), "BatchCompleted");
  assert.equal(chain.free(bob), 16n * MIN);
  assert.deepEqual(chain.send(alice, batchAll([])), ["BatchCompleted"]);
});

test("compute takes one step for each loop and frame, and can fill memory exactly", () => {
  const chain = new Chain(alice);
  const { run } = chain.tx.compute;
  assert.deepEqual(chain.send(alice, run(100, 20, 3, 2 ** 24, 1e7)), ["Computed"]);
  let x = 0n;
  for (let step = 0; step < 123; step++) {
    x = BigInt.asUintN(64, x * 6364136223846793005n + 1442695040888963407n);
  }
  assert.equal(chain.events()[0].event.data[0].toString(), String(x));
  assert.deepEqual(chain.send(alice, run(0, 0, 0, 2 ** 24 + 1, 1e7)), ["Aborted"]);
});

test("events decode whatever their count's size", () => {
  for (const [count, size] of [
    [1, 1],
    [20, 16],
    [1000, 16],
  ]) {
    const chain = new Chain(alice);
    const batch = chain.tx.utility.batchAll(
      Array(size).fill(chain.tx.compute.run(0, 0, 0, 0, 1e5)),
    );
    chain.block(Array.from({ length: count }, (_, nonce) => chain.sign(alice, batch, { nonce })));
    const events = chain.events().filter(({ phase }) => phase.isApplyExtrinsic);
    assert.equal(events.length, count * (size + 3));
    assert.equal(events.at(-1)!.phase.asApplyExtrinsic.toNumber(), count - 1);
  }
});
