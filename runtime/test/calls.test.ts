import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { compactAddLength, compactFromU8aLim, u8aConcat } from "@polkadot/util";
import { alice, author, bob, carol, Chain, MIN, RICH, u64 } from "./chain.js";

test("transfers carry amounts across the 64-bit boundary", () => {
  const chain = new Chain(alice);
  const { transferKeepAlive } = chain.tx.balances;
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, 2n ** 64n - 1n)), [
    "NewAccount",
    "Transfer",
  ]);
  assert.deepEqual(chain.send(alice, transferKeepAlive(bob.id, 2n ** 70n + 1n)), ["Transfer"]);
  assert.equal(chain.free(bob), 2n ** 70n + 2n ** 64n);
  const fees = chain.read("transactionPayment.totals").collected.toBigInt();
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
  assert.equal(
    chain.free(alice),
    RICH - chain.read("transactionPayment.totals").collected.toBigInt(),
  );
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
  assert.equal(chain.read("system.reapedNonce", alice.id).toNumber(), 1);
});

test("stored bytes hold a deposit, which follows their size and comes back", () => {
  const chain = new Chain(alice);
  const { put, delete: remove } = chain.tx.store;
  const reserved = () => chain.read("system.account", alice.id).data.reserved.toNumber();
  const moved = () => chain.events()[0].event.data[1].toJSON();
  assert.deepEqual(chain.send(alice, put("0xaa", "0x010203")), ["Reserved"]);
  assert.equal(moved(), reserved());
  assert.equal(chain.read("store.data", alice.id, "0xaa").toHex(), "0x010203");
  assert.equal(reserved(), 1e6 * (66 + 4));
  assert.deepEqual(chain.send(alice, put("0xaa", "0x")), ["Unreserved"]);
  assert.equal(moved(), 3e6);
  assert.equal(reserved(), 1e6 * (66 + 1));
  assert.deepEqual(chain.send(alice, remove("0xaa")), ["Unreserved"]);
  assert.deepEqual(chain.send(alice, remove("0xaa")), []);
  assert.equal(reserved(), 0);
  assert.equal(
    chain.free(alice),
    RICH - chain.read("transactionPayment.totals").collected.toBigInt(),
  );

  chain.fund(bob, 2n * MIN);
  assert.deepEqual(chain.send(bob, put("0x", "0x" + "00".repeat(1000))), ["InsufficientBalance"]);
  assert.equal(chain.read("store.data", bob.id, "0x"), undefined);
});

test("clearFrom takes the sender's next items, shorter keys first, and no others", () => {
  const chain = new Chain(alice, bob);
  const { put, clearFrom } = chain.tx.store;
  const keys = ["0x", "0xaa", "0xab", "0xaa00", "0xaa01"];
  const storedBy = (id: Uint8Array) => keys.filter((key) => chain.read("store.data", id, key));
  for (const person of [alice, bob]) {
    chain.send(person, chain.tx.utility.batchAll(keys.map((key) => put(key, key))));
  }

  chain.send(alice, clearFrom("0xaa", 0));
  chain.send(alice, clearFrom("0xab", 2));
  assert.deepEqual(storedBy(alice.id), ["0x", "0xaa", "0xaa01"]);
  chain.send(alice, clearFrom("0x00", 64));
  assert.equal(chain.events()[0].event.data[1].toJSON(), 2);

  for (const [first, second] of [
    [alice, bob],
    [bob, alice],
  ]) {
    chain.send(second, put("0xaa", "0x"));
    const kept = storedBy(second.id);
    chain.send(first, clearFrom("0x", 64));
    assert.deepEqual([storedBy(first.id), storedBy(second.id)], [[], kept]);
    assert.equal(chain.read("system.account", first.id).data.reserved.toNumber(), 0);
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

test("the events of the largest block of transfers go on in further pages, for one block", () => {
  const chain = new Chain(alice, bob);
  chain.endWithCopies(chain.sign(alice, chain.tx.balances.transferKeepAlive(bob.id, MIN)), 65_535);
  const more = chain.read("system.eventPages").toNumber();
  const keys = Array.from({ length: more }, (_, page) => chain.key("system.moreEvents", page + 1));
  const counts = [chain.key("system.events"), ...keys].map(
    (key) => compactFromU8aLim(chain.state.get(key)!)[1],
  );
  assert.equal(
    counts.reduce((sum, count) => sum + count),
    3 * 65_535 + 5,
  );
  assert.equal(
    chain.read("system.moreEvents", more).at(-6).phase.asApplyExtrinsic.toNumber(),
    65_534,
  );

  chain.block();
  assert.ok(keys.every((key) => !chain.state.has(key)) && !chain.read("system.eventPages"));
});

/** The receipt of a call that succeeded, with events of these lengths. */
function receiptWith(chain: Chain, lengths: number[]): Uint8Array {
  const transaction = chain.sign(alice, chain.tx.store.put("0x01", "0x02"));
  const events = lengths.map((length) => u8aConcat([length], new Uint8Array(length)));
  const output = compactAddLength(u8aConcat([0], ...events));
  return u8aConcat(chain.ask("admit", transaction).subarray(9), [0], output, u64(0), u64(0));
}

test("a page of events ends with the transaction that takes it to 3,968 KiB", () => {
  const chain = new Chain(alice);
  const lengthOfFirstPage = (receipts: Uint8Array[]): number => {
    chain.endWith(receipts);
    return chain.state.get(chain.key("system.events"))!.length;
  };
  const usual = receiptWith(chain, [100]);
  const size = lengthOfFirstPage([usual, usual]) - lengthOfFirstPage([usual]);
  // The size counts four bytes for the number of records, and not the last record's topics.
  const room = 3968 * 1024 - 4 + 1;
  const [count, rest] = [Math.floor(room / size), room % size];
  const withLonger = (longer: number) =>
    Array(count)
      .fill(usual)
      .fill(receiptWith(chain, [101]), 0, longer);

  assert.equal(lengthOfFirstPage([...withLonger(rest), usual]), 3968 * 1024 + 1);
  assert.equal(lengthOfFirstPage([...withLonger(rest - 1), usual]), 3968 * 1024 + size);
});

test("events that outgrow their buffer trap, and overwrite nothing", () => {
  const chain = new Chain(alice);
  const receipt = receiptWith(chain, Array(20_000).fill(255));
  assert.throws(() => chain.endWith([receipt]), /unreachable/);
});

test("an address that differs from the sender's in any one word is another account", () => {
  for (const at of [0, 8, 16, 24]) {
    const chain = new Chain(alice);
    const neighbour = { ...alice, id: alice.id.with(at, alice.id[at] ^ 1), sign: () => alice.id };
    chain.send(alice, chain.tx.balances.transferKeepAlive(neighbour.id, MIN));
    assert.equal(chain.free(neighbour), MIN);
  }
});

test("a block's tips may add up to more than 64 bits", () => {
  const chain = new Chain(alice);
  const tip = 2n ** 62n - 1n;
  const call = chain.tx.store.put("0x01", "0x02");
  chain.block([0, 1, 2, 3, 4].map((nonce) => chain.sign(alice, call, { nonce, tip })));
  assert.equal(chain.free(author)! / tip, 5n);
});

test("a chain without elections takes no draw", () => {
  const [plain, drawn] = [new Chain(), new Chain()];
  plain.block();
  drawn.block([], author, new Uint8Array(64));
  assert.deepEqual(drawn.state, plain.state);
});

test("a deposit follows its item through a longer value, a delete and a clear", () => {
  const chain = new Chain(alice);
  const { put, delete: remove, clearFrom } = chain.tx.store;
  const reserved = (call: Call): bigint => {
    chain.send(alice, call);
    return chain.read("system.account", alice.id).data.reserved.toBigInt();
  };
  const one = reserved(put("0x01", "0x01"));
  const perByte = reserved(put("0x01", "0x0101")) - one;
  assert.ok(perByte > 0n && perByte < one);
  assert.equal(reserved(put("0x02", "0x01")), 2n * one + perByte);
  assert.equal(reserved(put("0x03", "0x01")), 3n * one + perByte);
  assert.equal(reserved(remove("0x01")), 2n * one);
  assert.equal(reserved(remove("0x01")), 2n * one);
  assert.equal(reserved(clearFrom("0x", 1)), one);
});

test("an account that a batch has just emptied can put nothing, and stays gone if it deletes", () => {
  const chain = new Chain(alice, bob);
  const { balances, store, utility } = chain.tx;
  const afterLeaving = (call: Call) =>
    utility.batchAll([balances.transferAll(carol.id, false), call]);
  assert.deepEqual(chain.send(alice, afterLeaving(store.put("0x01", "0x01"))), [
    "InsufficientBalance",
  ]);
  assert.ok(chain.send(bob, afterLeaving(store.delete("0x01"))).includes("KilledAccount"));
  assert.equal(chain.free(bob), undefined);
});

test("a page of events ends at 3,968 KiB, and a second page goes with the next block", () => {
  const chain = new Chain(alice, bob);
  chain.endWithCopies(chain.sign(alice, chain.tx.balances.transferKeepAlive(bob.id, MIN)), 30_000);
  assert.equal(chain.state.get(chain.key("system.events"))!.length >> 10, 3968);
  assert.equal(chain.read("system.eventPages").toNumber(), 1);

  chain.block();
  assert.equal(chain.read("system.eventPages"), undefined);
});

test("an event's weight is its transaction's fuel, up to the most that four bytes hold", () => {
  const chain = new Chain(alice);
  for (const fuel of [2 ** 14, 2 ** 30]) {
    chain.dispatchFuel = fuel - 11;
    chain.send(alice, chain.tx.balances.transferKeepAlive(bob.id, MIN));
    const info: any = chain.events().find(({ event }) => event.method === "ExtrinsicSuccess")!.event
      .data[0];
    assert.equal(info.weight.refTime.toNumber(), Math.min(fuel, 2 ** 30 - 1));
  }
});
