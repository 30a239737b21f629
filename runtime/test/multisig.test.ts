import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@polkadot/types/interfaces";
import { u8aSorted, u8aToHex } from "@polkadot/util";
import { blake2AsU8a, createKeyMulti } from "@polkadot/util-crypto";
import { alice, bob, carol, Chain, MIN, Person, RICH } from "./chain.js";

const dave = new Person("dave");
const WEIGHT = { refTime: 1, proofSize: 1 };

/** The account is the one that polkadot.js derives. */
function story(threshold: number, members = [alice, bob, carol]) {
  const chain = new Chain(alice, bob, carol);
  const { multisig, balances } = chain.tx;
  const ids = members.map(({ id }) => id);
  const vault = { id: createKeyMulti(ids, threshold), sign: () => new Uint8Array() };
  chain.fund(vault, 10n * MIN);
  const others = (sender: Person) => u8aSorted(ids.filter((id) => id !== sender.id));
  const pay = balances.transferKeepAlive(dave.id, MIN);
  const stored = (call = pay) => chain.read("multisig.multisigs", vault.id, call.hash);
  const run = (sender: Person, call: Call = pay, when: unknown = stored(call)?.when ?? null) =>
    chain.send(sender, multisig.asMulti(threshold, others(sender), when, call, WEIGHT));
  const approve = (sender: Person, when: unknown = stored()?.when ?? null) =>
    chain.send(sender, multisig.approveAsMulti(threshold, others(sender), when, pay.hash, WEIGHT));
  const cancel = (sender: Person, when: unknown = stored()?.when) =>
    chain.send(sender, multisig.cancelAsMulti(threshold, others(sender), when, pay.hash));
  const reserved = () => chain.read("system.account", alice.id).data.reserved.toBigInt();
  return { chain, vault, others, pay, stored, run, approve, cancel, reserved };
}

const PAID = ["Unreserved", "NewAccount", "Transfer", "MultisigExecuted"];

test("a call runs once, when enough different signatories have approved it", () => {
  const { chain, vault, stored, run, approve, reserved } = story(3);
  assert.deepEqual(approve(alice), ["Reserved", "NewMultisig"]);
  const deposit = ["Base", "Factor"].map((name) =>
    chain.constant(`multisig.deposit${name}`).toBigInt(),
  );
  assert.equal(reserved(), deposit[0] + 3n * deposit[1]);
  assert.deepEqual(run(alice), ["AlreadyApproved"]);
  assert.deepEqual(run(bob), ["MultisigApproval"]);
  assert.deepEqual(run(bob), ["AlreadyApproved"]);
  const { when, approvals } = stored();
  assert.deepEqual(
    approvals.map((one: Uint8Array) => u8aToHex(one)),
    [alice, bob].map(({ id }) => u8aToHex(id)).sort(),
  );
  assert.deepEqual(run(carol), PAID);
  assert.deepEqual(run(bob, undefined, when), ["UnexpectedTimepoint"]);
  assert.deepEqual([chain.free(vault), reserved(), stored()], [9n * MIN, 0n, undefined]);
});

test("approvals by hash wait for someone to bring the call", () => {
  const { chain, run, approve } = story(2);
  approve(alice);
  assert.deepEqual(approve(bob), ["MultisigApproval"]);
  assert.deepEqual(approve(carol), ["AlreadyApproved"]);
  assert.equal(chain.free(dave), undefined);
  assert.deepEqual(run(alice), PAID);
});

test("an approval counts only for the operation that it names", () => {
  const { run, cancel, stored, reserved } = story(2);
  assert.deepEqual(cancel(alice, { height: 1, index: 0 }), ["NotFound"]);
  run(alice);
  const first = stored().when;
  assert.deepEqual(run(bob, undefined, null), ["NoTimepoint"]);
  assert.deepEqual(cancel(bob), ["NotOwner"]);
  assert.deepEqual(cancel(alice), ["Unreserved", "MultisigCancelled"]);
  assert.equal(reserved(), 0n);
  run(alice);
  assert.deepEqual(run(bob, undefined, first), ["WrongTimepoint"]);
  assert.deepEqual(cancel(alice, first), ["WrongTimepoint"]);
  // Some wallets take the index from the block, and not from storage.
  assert.deepEqual(run(bob, undefined, { height: stored().when.height, index: 7 }), PAID);
});

test("if the call fails so does the transaction, and the operation stays open", () => {
  const { chain, vault, run, stored } = story(2);
  const { balances, utility } = chain.tx;
  const both = utility.batchAll(
    [6n, 6n].map((share) => balances.transferKeepAlive(dave.id, share * MIN)),
  );
  run(alice, both);
  assert.deepEqual(run(bob, both), ["InsufficientBalance"]);
  assert.deepEqual([chain.free(dave), stored(both).approvals.length], [undefined, 1]);
  chain.fund(vault, RICH);
  assert.equal(run(bob, both).at(-1), "MultisigExecuted");
  assert.equal(chain.free(dave), 12n * MIN);
});

test("a threshold of one runs at once, and only by its own call", () => {
  const { chain, vault, others, pay } = story(1);
  const { asMultiThreshold1, asMulti } = chain.tx.multisig;
  assert.deepEqual(chain.send(bob, asMultiThreshold1(others(bob), pay)), [
    "NewAccount",
    "Transfer",
  ]);
  assert.equal(chain.free(vault), 9n * MIN);
  assert.deepEqual(chain.send(bob, asMulti(1, others(bob), null, pay, WEIGHT)), [
    "MinimumThreshold",
  ]);
});

test("nobody is a signatory twice, and the threshold can be reached", () => {
  const { chain, others, pay } = story(2);
  const open = (threshold: number, list: Uint8Array[]) =>
    chain.send(alice, chain.tx.multisig.asMulti(threshold, list, null, pay, WEIGHT));
  assert.deepEqual(open(2, []), ["TooFewSignatories"]);
  assert.deepEqual(open(4, others(alice)), ["TooFewSignatories"]);
  assert.deepEqual(open(2, others(alice).reverse()), ["SignatoriesOutOfOrder"]);
  assert.deepEqual(open(2, [bob.id, bob.id]), ["SignatoriesOutOfOrder"]);
  assert.deepEqual(open(2, others(dave)), ["SenderInSignatories"]);
  chain.fund(alice, (3n * MIN) / 2n);
  assert.deepEqual(open(2, others(alice)), ["InsufficientBalance"]);
});

test("the most signatories can all approve, and one more is malformed", () => {
  const members = Array.from({ length: 100 }, (_, index) => new Person(`signatory ${index}`));
  const { chain, others, pay, run, approve } = story(100, members);
  assert.equal(chain.constant("multisig.maxSignatories").toNumber(), members.length);
  members.forEach((member) => chain.fund(member, RICH));
  members.slice(1).forEach((member) => approve(member));
  assert.deepEqual(run(members[0]), PAID);
  const crowded = chain.tx.multisig.asMultiThreshold1(others(alice), pay);
  assert.equal(chain.refusal(chain.sign(alice, crowded)), "malformed");
});

test("the transaction with the most events has room for them", () => {
  const chain = new Chain(alice, bob);
  const { multisig, balances, utility } = chain.tx;
  // Each takes 5,000,000 of the 10^9 that a transaction may use.
  const most = Array.from({ length: 199 }, (_, index) => {
    const third = blake2AsU8a(`third ${index}`);
    const vault = { id: createKeyMulti([alice.id, bob.id, third], 2), sign: () => third };
    chain.fund(vault, MIN + 1n);
    const pay = balances.transferAllowDeath(third, MIN);
    return (other: Person, when: unknown) =>
      multisig.asMulti(2, u8aSorted([other.id, third]), when, pay, WEIGHT);
  });
  chain.send(alice, utility.batchAll(most.map((one) => one(bob, null))));
  const last = utility.batchAll(most.map((one) => one(alice, { height: 1, index: 0 })));
  assert.equal(chain.send(bob, last).length, 6 * most.length + 1);
});
