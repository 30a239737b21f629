import assert from "node:assert/strict";
import { test } from "node:test";
import { u8aConcat } from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import { alice, bob, Chain, MIN, Person, RICH } from "./chain.js";
import { EPOCH, LOCK, Network, STAKE } from "./network.js";

/** Tries in each block of a lock, but for those that hold a roll call's answers, without which it pauses. */
function assertLockedThroughout(network: Network, attempt: () => string[]): void {
  for (let left = LOCK; left > 0; left--) {
    if (left > 1 && network.number % EPOCH === EPOCH - 1) network.live(1);
    else assert.deepEqual(attempt(), ["Locked"]);
  }
}

test("a stake is 0 or at least the minimum, and keeps its account alive", () => {
  const chain = new Chain(alice, bob);
  const { bond, unbond } = chain.tx.staking;
  assert.deepEqual(chain.send(alice, bond(10n ** 12n - 1n)), ["StakeTooSmall"]);
  assert.deepEqual(chain.send(alice, bond(RICH - MIN)), ["InsufficientBalance"]);
  assert.deepEqual(chain.send(alice, bond(10n ** 12n)), ["Bonded"]);
  assert.deepEqual(chain.send(alice, unbond(1n)), ["StakeTooSmall"]);
  assert.deepEqual(chain.send(alice, chain.tx.balances.transferAll(bob.id, false)), ["Transfer"]);
  assert.equal(chain.free(alice), MIN);
});

test("money alone wins no seat", () => {
  const network = new Network(4, 9);
  const idle = network.candidate("no node");
  network.running.delete(idle.voter);
  const small = network.candidate("small", STAKE / 2n - 1n);
  network.epochs(4);
  assert.equal(network.announced.length, 4);
  assert.deepEqual(network.register(small), ["StakeTooSmall"]);
  assert.deepEqual(network.unbond(idle), ["Locked"]);
  network.send(idle, network.tx.staking.stepDown());
  assert.deepEqual(network.unbond(idle), ["Unbonded"]);
});

test("a key is registered once, by the account that it names", () => {
  const network = new Network(4);
  const [first, second] = network.members;
  const key = new Person("new key");
  assert.deepEqual(network.register(first, key, second), ["BadProof"]);
  assert.deepEqual(network.register(first, second.voter), ["KeyTaken"]);
  assert.deepEqual(network.register(first, key), ["Registered"]);
});

test("stake stays locked for the whole lock after the last term", () => {
  const network = new Network(4);
  const [operator] = network.members;
  assert.deepEqual(network.send(operator, network.tx.staking.stepDown()), ["SteppedDown"]);
  network.epochs(2);
  assert.ok(!network.serves(operator.voter));
  assertLockedThroughout(network, () => network.unbond(operator));
  assert.deepEqual(network.unbond(operator), ["Unbonded"]);
  assert.equal(network.read("system.account", operator.id).data.reserved.toNumber(), 0);
});

test("rewards go to the account, and the voting key owns nothing", () => {
  const network = new Network(4);
  const [operator, payer] = network.members;
  network.block(
    [network.sign(payer, network.tx.utility.batchAll([]), { tip: MIN })],
    operator.voter,
  );
  assert.ok(network.free(operator)! > RICH + MIN);
  assert.equal(network.free(operator.voter), undefined);
  assert.ok(network.read("authorship.author").eq(operator.id));
});

test("the seed changes each epoch, by the secrets that were committed to long enough before", () => {
  const secret = (name: string) => blake2AsU8a(name);
  const seedAfter = (committed: string, revealed: string, blocksBetween: number) => {
    const network = new Network(6);
    const { voter } = network.members[0];
    network.block([], voter, u8aConcat(new Uint8Array(32), blake2AsU8a(secret(committed))));
    for (let block = 0; block < blocksBetween; block++) network.block();
    network.block([], voter, u8aConcat(secret(revealed), new Uint8Array(32)));
    const during = network.seed;
    network.epochs();
    assert.notEqual(network.seed, during);
    return network.seed;
  };
  const withheld = seedAfter("a", "nothing", 2);
  assert.equal(new Set([withheld, seedAfter("a", "a", 2), seedAfter("b", "b", 2)]).size, 3);
  assert.equal(seedAfter("a", "b", 2), withheld);
  assert.equal(seedAfter("a", "a", 1), withheld);
});

test("one who has stepped down stands again only when the lock has passed", () => {
  const network = new Network(4);
  const [operator] = network.members;
  network.send(operator, network.tx.staking.stepDown());
  assert.deepEqual(network.send(operator, network.tx.staking.stepDown()), ["NoKey"]);
  network.epochs(2);
  const next = new Person("next key");
  assertLockedThroughout(network, () => network.register(operator, next));
  assert.deepEqual(network.register(operator, next), ["Registered"]);
});

test("a staker with nothing left is removed, and an account that is gone can do nothing", () => {
  const chain = new Chain(alice, bob);
  const { bond, unbond } = chain.tx.staking;
  chain.send(alice, bond(STAKE));
  assert.deepEqual(chain.send(alice, unbond(STAKE)), ["Unbonded"]);
  assert.equal(chain.read("staking.stakers", alice.id), undefined);
  for (const call of [bond(0), unbond(0)]) {
    const batch = chain.tx.utility.batchAll([chain.tx.balances.transferAll(bob.id, false), call]);
    assert.deepEqual(chain.send(alice, batch), ["InsufficientBalance"]);
  }
});
