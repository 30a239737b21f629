import assert from "node:assert/strict";
import { test } from "node:test";
import { compactAddLength, compactStripLength, u8aConcat } from "@polkadot/util";
import { alice, bob, Chain, MIN, RICH, u32 } from "./chain.js";
import { doubleSeal } from "./evidence.js";

const TIP = 7n;
const EXTERNAL = 2;

function story() {
  const chain = new Chain(alice);
  return { chain, pay: chain.tx.balances.transferKeepAlive(bob.id, MIN) };
}

function validity(chain: Chain, transaction: Uint8Array): any {
  const name = "TaggedTransactionQueue_validate_transaction";
  return chain.query(name, [EXTERNAL], transaction, new Uint8Array(32));
}

test("a quote is what admission takes, less the tip, also at a raised price", () => {
  const { chain, pay } = story();
  chain.write("transactionPayment.prices", { step: 3, changes: 3 }, 0);
  const transaction = chain.sign(alice, pay, { tip: TIP, era: { current: 0, period: 64 } });
  const length = u32(transaction.length);
  const { partialFee, weight } = chain.query(
    "TransactionPaymentApi_query_info",
    transaction,
    length,
  );
  const details = chain.query("TransactionPaymentApi_query_fee_details", transaction, length);
  chain.block([transaction]);

  const taken = RICH - MIN - chain.free(alice)!;
  assert.equal(partialFee.toBigInt(), taken - TIP);
  assert.equal(weight.refTime.toNumber(), 800_000);
  const parts = [...details.inclusionFee.unwrap().values(), details.tip];
  assert.equal(
    parts.reduce((sum, part) => sum + part.toBigInt(), 0n),
    taken,
  );
  assert.equal(chain.query("AccountNonceApi_account_nonce", alice.id).toNumber(), 1);
});

test("a transaction that is cut short has no quote", () => {
  const { chain, pay } = story();
  const cut = chain.sign(alice, pay).subarray(0, -1);
  assert.throws(
    () => chain.query("TransactionPaymentApi_query_info", cut, u32(cut.length)),
    WebAssembly.RuntimeError,
  );
});

test("a valid transaction requires what the one before it provides", () => {
  const { chain, pay } = story();
  const first = validity(chain, chain.sign(alice, pay, { tip: TIP })).asOk;
  const second = validity(chain, chain.sign(alice, pay, { nonce: 1 })).asOk;
  assert.equal(first.priority.toBigInt(), 8n << 32n);
  assert.equal(first.requires.length, 0);
  assert.ok(first.longevity.eq(1) && first.propagate.isTrue);
  assert.equal(second.requires.toHex(), first.provides.toHex());
});

test("each refusal has Polkadot's name", () => {
  const { chain, pay } = story();
  const used = chain.sign(alice, pay);
  chain.block([used]);
  const forged = { id: alice.id, sign: (message: Uint8Array) => bob.sign(message) };
  const refused = {
    Call: used.subarray(0, -1),
    ExhaustsResources: chain.sign(alice, chain.tx.compute.run(0, 0, 0, 0, 2e9)),
    AncientBirthBlock: chain.sign(alice, pay, { era: { current: 9, period: 64 } }),
    BadProof: chain.sign(forged, pay),
    Stale: used,
    Payment: chain.sign(bob, pay),
  };
  for (const [name, transaction] of Object.entries(refused)) {
    assert.equal(validity(chain, transaction).asErr.asInvalid.type, name);
  }
});

test("a quote names a normal class, no proof, and at most the weight that four bytes hold", () => {
  const { chain } = story();
  const heavy = chain.sign(alice, chain.tx.compute.run(0, 0, 0, 0, 2e9));
  const info = chain.query("TransactionPaymentApi_query_info", heavy, u32(heavy.length));
  assert.deepEqual(info.weight.toJSON(), { refTime: 2 ** 30 - 1, proofSize: 0 });
  assert.equal(info.class.type, "Normal");
});

test("a fee's parts are for the transaction, its bytes and its weight, and a report has none", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay);
  const length = u32(transaction.length);
  const details = chain.query("TransactionPaymentApi_query_fee_details", transaction, length);
  assert.deepEqual([...details.inclusionFee.unwrap().values()].map(Number), [
    150_000_000,
    200_000 * transaction.length,
    120 * 800_000,
  ]);

  const report = doubleSeal(bob);
  const info = chain.query("TransactionPaymentApi_query_info", report, u32(report.length));
  assert.equal(info.partialFee.toNumber(), 0);
});

test("a query with a byte too few or too many is not answered as if it were whole", () => {
  const { chain, pay } = story();
  const transaction = chain.sign(alice, pay);
  const padded = compactAddLength(u8aConcat(compactStripLength(transaction)[1], [0]));
  assert.throws(
    () => chain.query("AccountNonceApi_account_nonce", alice.id.subarray(1)),
    WebAssembly.RuntimeError,
  );
  assert.throws(
    () => chain.query("TransactionPaymentApi_query_info", padded, u32(padded.length)),
    WebAssembly.RuntimeError,
  );
  assert.equal(validity(chain, u8aConcat(transaction, [0])).asErr.asInvalid.type, "Call");
});
