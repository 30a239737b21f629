import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { stringToHex, u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsHex, blake2AsU8a, createKeyMulti } from "@polkadot/util-crypto";
import { alice, author, bob, carol, Chain, CODE, MIN, RICH, u32 } from "./chain.js";
import { StorageFuel } from "./fuel.js";
import { shipped } from "./host.js";

const INVOICE = stringToHex("invoice 17");
const payee = (index: number) => ({ id: blake2AsU8a(`payee ${index}`), sign: () => u32(0) });
const eventsNamed = (chain: Chain, name: string) =>
  chain.events().flatMap(({ event }): any[] => (event.method === name ? [event.data] : []));

test("a remark is announced by its hash, if it asks to be", () => {
  const chain = new Chain(alice);
  assert.deepEqual(chain.send(alice, chain.tx.system.remark(INVOICE)), []);
  assert.deepEqual(chain.send(alice, chain.tx.system.remarkWithEvent(INVOICE)), ["Remarked"]);
  const [[sender, hash]] = eventsNamed(chain, "Remarked");
  assert.deepEqual([sender.toHex(), hash.toHex()], [u8aToHex(alice.id), blake2AsHex(INVOICE)]);
});

test("a short remark directly after a payment is its reference, in an event that names the payee", () => {
  const chain = new Chain(alice, bob);
  const { balances, system, utility } = chain.tx;
  const pay = (value: bigint) => balances.transferKeepAlive(bob.id, value);
  const text = (size: number) => system.remark(`0x${"ab".repeat(size)}`);
  const calls = [
    ...[text(1), pay(1n), system.remarkWithEvent(INVOICE), text(2)],
    ...[pay(2n), text(64), pay(3n), text(65), pay(4n), text(0), pay(5n)],
    ...[pay(0n), text(3), pay(6n), pay(2n * RICH), text(4)],
  ];
  chain.send(alice, utility.forceBatch(calls));
  const found = eventsNamed(chain, "Referenced");
  assert.deepEqual(
    found.map(([, , amount, reference]) => [amount.toBigInt(), reference.toHex()]),
    [
      [1n, INVOICE],
      [2n, `0x${"ab".repeat(64)}`],
    ],
  );
  assert.ok(found.every(([from, to]) => from.eq(alice.id) && to.eq(bob.id)));
});

test("`forceBatch` goes on past a failure and `batch` stops at it, and both say which failed", () => {
  const chain = new Chain(alice, bob);
  const { balances, utility } = chain.tx;
  const [good, bad] = [bob, carol].map(({ id }) => balances.transferKeepAlive(id, 5n));
  const paid = ["Transfer", "ItemCompleted"];
  const nameOf = (error: any) => chain.registry.findMetaError(error.asModule).name;
  assert.deepEqual(chain.send(alice, utility.forceBatch([good, bad, good])), [
    ...[...paid, "ItemFailed", ...paid],
    "BatchCompletedWithErrors",
  ]);
  assert.equal(nameOf(eventsNamed(chain, "ItemFailed")[0][0]), "ExistentialDeposit");
  assert.deepEqual(chain.send(alice, utility.batch([good, bad, good])), [
    ...paid,
    "BatchInterrupted",
  ]);
  const [[index, error]] = eventsNamed(chain, "BatchInterrupted");
  assert.deepEqual([index.toNumber(), nameOf(error)], [1, "ExistentialDeposit"]);
  assert.deepEqual(chain.send(alice, utility.batch([good])), [...paid, "BatchCompleted"]);
  assert.equal(chain.free(bob), RICH + 20n);
});

test("a batch of any size up to the stated limit reports every item, and leaves no other key", () => {
  const chain = new Chain(alice, author);
  const { balances, utility } = chain.tx;
  chain.block();
  chain.block();
  const limit = chain.constant("utility.batchedCallsLimit").toNumber();
  assert.equal(limit, 256);
  // From 34 on, the events are more than a dispatch may return.
  let paid = 0;
  for (const size of [32, 33, 34, 35, limit]) {
    const payees = Array.from({ length: size }, () => payee(paid++));
    const batch = utility.forceBatch(payees.map(({ id }) => balances.transferKeepAlive(id, MIN)));
    const names = payees.flatMap(() => ["NewAccount", "Transfer", "ItemCompleted"]);
    assert.deepEqual(chain.send(alice, batch), [...names, "BatchCompleted"]);
    assert.deepEqual(
      eventsNamed(chain, "Transfer").map(([, to]) => to.toHex()),
      payees.map(({ id }) => u8aToHex(id)),
    );
    assert.ok([...chain.state.keys()].every((key) => !key.includes("da8933b264c9fa5f")));
  }
});

test("large batches of one sender in one block keep their own events", () => {
  const chain = new Chain(alice, bob);
  const { balances, utility } = chain.tx;
  const batchOf = (value: number) =>
    utility.batchAll(Array(100).fill(balances.transferKeepAlive(bob.id, value)));
  chain.block([0, 1, 2].map((nonce) => chain.sign(alice, batchOf(nonce + 1), { nonce })));
  const transfers = chain.events().filter(({ event }) => event.method === "Transfer");
  assert.equal(transfers.length, 300);
  assert.ok(transfers.every(({ phase, event }) => event.data[2].eq(+phase.asApplyExtrinsic + 1)));
});

test("every byte of a batch's records costs 1,000 fuel, so a block's fuel bounds them", () => {
  const chain = new Chain(alice, bob);
  const { balances, system, utility } = chain.tx;
  const longest = `0x${"ab".repeat(64)}`;
  const cheapest = [
    () => [system.remark("0x")],
    () => [system.remarkWithEvent("0x")],
    () => [balances.transferKeepAlive(bob.id, 2n * RICH)],
    (at: number) => [balances.transferKeepAlive(payee(at).id, MIN), system.remark(longest)],
    (at: number) => [
      balances.transferKeepAlive(payee(-at - 1).id, MIN),
      system.remarkWithEvent(longest),
    ],
  ];
  for (const items of cheapest) {
    const meter = (chain.dispatchMeter = new StorageFuel(chain.state));
    chain.send(alice, utility.forceBatch(Array.from({ length: 128 }, (_, at) => items(at)).flat()));
    const size = chain.state.get(chain.key("system.events"))!.length;
    assert.ok(meter.used >= 1000 * size, `${meter.used} fuel for ${size} bytes`);
  }
});

test("a batch can look up no more accounts for its fuel than one of transfers", () => {
  const chain = new Chain(alice, bob);
  const { balances, multisig, utility } = chain.tx;
  const fuelOf = (call: Call) => {
    const meter = (chain.dispatchMeter = new StorageFuel(chain.state));
    assert.match(chain.send(alice, call).at(-1)!, /^BatchCompleted/);
    return meter.used;
  };
  chain.fund({ id: createKeyMulti([alice.id, bob.id], 1), sign: bob.sign }, MIN);
  const pay = (id: Uint8Array, value: number) => balances.transferKeepAlive(id, value);
  const least = fuelOf(utility.forceBatch([pay(bob.id, 1)]));
  assert.ok(fuelOf(utility.forceBatch([pay(carol.id, 1)])) >= least);
  assert.ok(
    fuelOf(utility.batchAll([multisig.asMultiThreshold1([bob.id], pay(bob.id, 0))])) >= least,
  );
});

test("no call lies within its own kind, and a batch that outlives a failure holds only payments", () => {
  const chain = new Chain(alice);
  const { balances, multisig, store, utility } = chain.tx;
  const pay = balances.transferKeepAlive(bob.id, MIN);
  const shared = (call: unknown) => multisig.asMultiThreshold1([bob.id], call);
  const sponsored = chain.sponsored(bob, alice, pay);
  const refusalOf = (call: typeof pay) => chain.refusal(chain.sign(alice, call));
  for (const call of [
    ...[utility.forceBatch, utility.batch].flatMap((batch) =>
      [store.put("0x", "0x"), utility.batchAll([pay]), shared(pay)].map((item) => batch([item])),
    ),
    utility.batchAll([shared(utility.batchAll([]))]),
    shared(utility.batchAll([shared(pay)])),
    shared(sponsored),
    utility.batchAll([sponsored]),
    chain.sponsored(bob, alice, sponsored),
  ]) {
    assert.equal(refusalOf(call), "malformed");
  }
  assert.equal(
    refusalOf(chain.sponsored(bob, alice, shared(utility.forceBatch([pay])))),
    undefined,
  );
  assert.equal(refusalOf(utility.batchAll([shared(pay), shared(pay)])), undefined);
});

test("the program that real chains get neither offers nor admits `compute.run`", () => {
  const chain = new Chain(alice);
  const run = chain.tx.compute.run(1, 0, 0, 0, 1e5);
  const transactions = [run, chain.tx.utility.batchAll([run])].map((call) =>
    chain.sign(alice, call),
  );
  assert.ok(transactions.every((one) => chain.refusal(one) === undefined));
  chain.state.set(CODE, shipped());
  chain.loadCode();
  assert.equal(chain.tx.compute, undefined);
  assert.ok(transactions.every((one) => chain.refusal(one) === "malformed"));
  assert.ok(
    chain.send(alice, chain.tx.balances.transferKeepAlive(bob.id, MIN)).includes("Transfer"),
  );
});

test("every block's events name its author", () => {
  const chain = new Chain();
  chain.block([], carol);
  const { event } = chain
    .read("system.events")
    .find(({ event }: any) => event.method === "Authored");
  assert.ok(event.data[0].eq(carol.id) && event.data[1].eq(carol.id));
});

test("a dry run tells what a transaction would do, and changes nothing", () => {
  const chain = new Chain(alice);
  const pay = (value: bigint) => chain.tx.balances.transferKeepAlive(bob.id, value);
  const tried = (transaction: Uint8Array) =>
    chain.query("BlockBuilder_apply_extrinsic", transaction);
  const errorOf = (result: any) => chain.registry.findMetaError(result.asOk.asErr.asModule).name;
  assert.ok(tried(chain.sign(alice, pay(MIN))).asOk.isOk);
  assert.equal(errorOf(tried(chain.sign(alice, pay(1n)))), "ExistentialDeposit");
  assert.equal(errorOf(tried(chain.sign(alice, pay(RICH)))), "InsufficientBalance");
  assert.equal(
    errorOf(tried(chain.sign(alice, chain.sponsored(bob, alice, pay(0n), { nonce: 1 })))),
    "Future",
  );
  assert.ok(
    tried(chain.sign(alice, chain.sponsored(bob, alice, chain.tx.system.remark("0x")))).asOk.isOk,
  );
  assert.equal(tried(chain.sign(alice, pay(MIN), { nonce: 1 })).asErr.asInvalid.type, "Future");
  assert.equal(tried(chain.sign(bob, pay(MIN))).asErr.asInvalid.type, "Payment");
  assert.equal(chain.free(alice), RICH);
});

test("a dry run of a call needs no signature, and gives its events", () => {
  const chain = new Chain(alice);
  const { balances, utility } = chain.tx;
  const calls = [MIN, 2n * RICH].map((value) => balances.transferKeepAlive(bob.id, value));
  const tried = (call: Uint8Array) =>
    chain.query("DryRunApi_dry_run_call", [0, 1], alice.id, call, u32(5)).asOk;
  const forced = tried(utility.forceBatch(calls).toU8a());
  assert.ok(forced.executionResult.isOk);
  assert.deepEqual(
    forced.emittedEvents.map((event: any) => event.method),
    ["NewAccount", "Transfer", "ItemCompleted", "ItemFailed", "BatchCompletedWithErrors"],
  );
  const whole = tried(utility.batchAll(calls).toU8a());
  assert.equal(whole.executionResult.asErr.error.toHex(), "0x030102000000");
  assert.equal(whole.emittedEvents.length, 0);
  assert.throws(() => tried(u8aConcat(calls[0].toU8a(), [0])), /unreachable/);
});
