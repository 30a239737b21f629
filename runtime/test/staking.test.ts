import assert from "node:assert/strict";
import { test } from "node:test";
import { bnToU8a, compactToU8a, u8aConcat } from "@polkadot/util";
import { alice, bob, carol, Chain, MIN, type Person, RICH } from "./chain.js";

const STAKE = 10n ** 12n;
const NO_CHANGE = Uint8Array.of(0);

function announcing(...ids: Uint8Array[]): Uint8Array {
  return u8aConcat([1], compactToU8a(ids.length), ...ids);
}

function story(seats: number) {
  const chain = new Chain(alice, bob, carol);
  chain.write("staking.epochLength", 10);
  chain.write("staking.validatorCount", seats);
  chain.write("staking.validators", [alice.id]);
  const endEpoch = () => {
    while (chain.number % 10 < 9) assert.deepEqual(chain.block(), NO_CHANGE);
    return chain.block();
  };
  const bond = (person: Person, value: bigint) => chain.send(person, chain.tx.staking.bond(value));
  const unbond = (person: Person, value: bigint) =>
    chain.send(person, chain.tx.staking.unbond(value));
  return { chain, endEpoch, bond, unbond };
}

test("the top stakes are announced at an epoch's end, when the members change", () => {
  const { chain, endEpoch, bond, unbond } = story(2);
  bond(alice, STAKE);
  bond(bob, 2n ** 70n);
  bond(carol, 2n * STAKE);
  assert.deepEqual(endEpoch(), announcing(bob.id, carol.id));
  assert.equal(chain.events()[0].event.method, "NewValidators");

  bond(carol, 2n ** 71n);
  assert.deepEqual(endEpoch(), NO_CHANGE);
  unbond(bob, 2n ** 70n);
  assert.deepEqual(endEpoch(), announcing(carol.id, alice.id));
});

test("the set is never empty", () => {
  const { chain, endEpoch, bond, unbond } = story(2);
  bond(bob, STAKE);
  unbond(bob, STAKE);
  assert.deepEqual(endEpoch(), NO_CHANGE);
  assert.equal(chain.read("staking.validators").length, 1);
});

test("at most 1,000 are elected, and equal stakes go to the lowest accounts", () => {
  const { chain, endEpoch } = story(5000);
  const bigEndian = (value: bigint, bitLength: number) =>
    bnToU8a(value, { bitLength, isLe: false });
  const ids = Array.from({ length: 1001 }, (_, index) => bigEndian(BigInt(index), 256));
  for (const id of ids) {
    chain.write("staking.ranking", null, u8aConcat(bigEndian(2n ** 128n - 1n - STAKE, 128), id));
  }
  assert.deepEqual(endEpoch(), announcing(...ids.slice(0, 1000)));
});

test("a stake is 0 or at least the minimum, and keeps its account alive", () => {
  const { chain, bond, unbond } = story(1);
  assert.deepEqual(bond(alice, STAKE - 1n), ["StakeTooSmall"]);
  assert.deepEqual(bond(alice, RICH - MIN), ["InsufficientBalance"]);
  assert.deepEqual(bond(alice, STAKE), ["Bonded"]);
  assert.deepEqual(unbond(alice, STAKE + 1n), ["NotBonded"]);
  assert.deepEqual(unbond(alice, 1n), ["StakeTooSmall"]);
  assert.deepEqual(chain.send(alice, chain.tx.balances.transferAll(bob.id, false)), ["Transfer"]);
  assert.equal(chain.free(alice), MIN);
  assert.equal(chain.read("system.account", alice.id).data.reserved.toBigInt(), STAKE);
});
