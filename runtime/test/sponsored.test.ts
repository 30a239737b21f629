import assert from "node:assert/strict";
import { test } from "node:test";
import { u8aConcat } from "@polkadot/util";
import { alice, bob, carol, Chain, hashOf, MIN, Person, RICH } from "./chain.js";

const dave = new Person("dave");
const PAID = ["Transfer", "Dispatched"];

/** Alice and Carol sponsor, Bob signs, and Dave is paid. */
function story() {
  const chain = new Chain(alice, bob, carol, dave);
  const pay = (value = MIN) => chain.tx.balances.transferKeepAlive(dave.id, value);
  return { chain, pay };
}

test("the sponsor pays the fee and nothing else, and the signer's own nonce stays", () => {
  const { chain, pay } = story();
  const own = chain.sign(bob, pay());
  assert.deepEqual(chain.send(alice, chain.sponsored(bob, alice, pay())), PAID);
  const [, signer, sponsor] = chain.events().find(({ event }) => event.method === "Dispatched")!
    .event.data;
  assert.ok(signer.eq(bob.id) && sponsor.eq(alice.id));
  const fee = chain.read("transactionPayment.totals").collected.toBigInt();
  assert.deepEqual(
    [alice, bob, dave].map((one) => chain.free(one)! - RICH),
    [-fee, -MIN, MIN],
  );
  assert.equal(chain.refusal(own), undefined);
});

test("a signer needs no account", () => {
  const { chain } = story();
  const call = chain.sponsored(
    new Person("nobody"),
    alice,
    chain.tx.system.remarkWithEvent("0x01"),
  );
  assert.deepEqual(chain.send(alice, call), ["Remarked", "Dispatched"]);
});

test("the signature covers the chain, the sponsor and every byte of the call", () => {
  const { chain, pay } = story();
  const call = chain.sponsored(bob, alice, pay());
  assert.equal(chain.refusal(chain.sign(carol, call)), "signature");
  const foreign = chain.sponsored(bob, alice, pay(), { genesis: hashOf(99) });
  assert.equal(chain.refusal(chain.sign(alice, foreign)), "signature");
  const [whole, bytes] = [chain.sign(alice, call), call.toU8a()];
  const head = whole.subarray(0, whole.length - bytes.length);
  for (let at = 2; at < bytes.length; at++) {
    const bent = bytes.with(at, bytes[at] ^ 1);
    // The sponsor's own signature is waved through, so that only the signer's is tested.
    const verifies = (signature: Uint8Array, message: Uint8Array, key: Uint8Array) =>
      Buffer.from(key).equals(alice.id) ||
      (Buffer.from(key).equals(bob.id) && Buffer.from(signature).equals(bob.signature(message)));
    assert.equal(chain.ask("admit", u8aConcat(head, bytes), { verifies })[0], 0);
    assert.equal(chain.ask("admit", u8aConcat(head, bent), { verifies })[0], 1, `byte ${at}`);
  }
});

test("a call that failed, or aborted, cannot be sent again once it would succeed", () => {
  const { chain, pay } = story();
  const early = chain.sponsored(bob, alice, pay(2n * RICH));
  assert.deepEqual(chain.send(alice, early), ["InsufficientBalance"]);
  chain.fund(bob, 3n * RICH);
  assert.deepEqual(chain.send(alice, early), ["Stale"]);

  const greedy = chain.sponsored(bob, alice, chain.tx.compute.run(0, 0, 0, 2 ** 24 + 1, 1e7));
  assert.deepEqual(chain.send(alice, greedy), ["Aborted"]);
  assert.deepEqual(chain.send(alice, greedy), ["Stale"]);
});

test("of two calls with one nonce only the first runs, though their sponsors' nonces are equal", () => {
  const { chain, pay } = story();
  chain.block([alice, carol].map((one) => chain.sign(one, chain.sponsored(bob, one, pay()))));
  assert.equal(chain.free(dave), RICH + MIN);
});

test("it runs up to its last block and in its turn, and uses no nonce otherwise", () => {
  const { chain, pay } = story();
  const send = (terms: object) => chain.send(alice, chain.sponsored(bob, alice, pay(), terms));
  assert.deepEqual(send({ nonce: 1 }), ["Future"]);
  assert.deepEqual(send({ nonce: 0, lastBlock: chain.number }), ["Expired"]);
  assert.deepEqual(send({ nonce: 0, lastBlock: chain.number + 1 }), PAID);
  assert.deepEqual(send({ nonce: 0, lastBlock: 0 }), ["Stale"]);
  assert.deepEqual(send({ nonce: 1 }), PAID);
  const last = chain.sponsored(bob, alice, pay(), { nonce: 2 ** 32 - 1 });
  assert.equal(chain.refusal(chain.sign(alice, last)), "malformed");
});

test("nothing that a signer does gets a pooled transaction of its sponsor refused", () => {
  const { chain, pay } = story();
  const pooled = chain.sign(alice, chain.sponsored(bob, alice, pay(), { lastBlock: 2 }));
  const verdict = chain.ask("validate", pooled);
  assert.deepEqual([...verdict.subarray(0, 33)], [0, ...alice.id]);
  const leave = chain.tx.balances.transferAll(dave.id, false);
  assert.ok(chain.send(carol, chain.sponsored(bob, carol, leave)).includes("KilledAccount"));
  chain.block();
  assert.deepEqual(chain.ask("validate", pooled), verdict);
  chain.block([pooled]);
  assert.ok(chain.free(alice)! < RICH);
});
