// What counts toward a lock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { doubleSeal } from "./evidence.js";
import { EPOCH, LOCK, Network } from "./network.js";

/** Its first member's lock has just begun. */
function withLeaver(network = new Network(5)): Network {
  network.stepDown(network.members[0]);
  network.epochs(2);
  return network;
}

function assertEndsAfter(network: Network, blocks: number): void {
  const [leaver] = network.members;
  network.live(blocks - 1);
  assert.equal(network.refusal(doubleSeal(leaver.voter)), undefined);
  assert.deepEqual(network.unbond(leaver), ["Locked"]);
  assert.equal(network.refusal(doubleSeal(leaver.voter)), "stale");
  assert.deepEqual(network.unbond(leaver), ["Unbonded"]);
}

test("ordinary lost slots count toward a lock", () => {
  const network = withLeaver();
  network.lostSlots += 15;
  assertEndsAfter(network, LOCK - 15);
  assert.equal(network.read("staking.paused"), undefined);
});

test("a clock that jumps past the lock frees no stake", () => {
  const network = withLeaver();
  network.lostSlots += 1000 * LOCK;
  assertEndsAfter(network, LOCK - 15);
});

test(
  "nor does it under version 1",
  { todo: "known bug old-programs-keep-their-bugs: the stake is free" },
  () => {
    const network = new Network(5);
    network.install(1);
    withLeaver(network);
    network.lostSlots += 1000 * LOCK;
    network.block();
    assert.deepEqual(network.unbond(network.members[0]), ["Locked"], "the stake is free");
  },
);

test("a stall counts only until the first roll call that has no quorum", () => {
  const network = withLeaver();
  network.stop(...network.members);
  network.epochs(2 * Math.ceil(LOCK / EPOCH));
  network.start(...network.members);
  network.epochs();
  assertEndsAfter(network, LOCK - EPOCH);
});
