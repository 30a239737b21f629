// Which offences count as made together.

import assert from "node:assert/strict";
import { test } from "node:test";
import { doubleSeal, offendWith } from "./evidence.js";
import { LATEST } from "./host.js";
import { EPOCH, LOCK, Network, type Operator, STAKE } from "./network.js";

const QUARTER = Math.floor(LOCK / 4);

/** What each has left when it withdraws. */
function withdraw(network: Network, offenders: Operator[]): bigint[] {
  network.start(...network.members);
  network.epochs(5 + Math.ceil(LOCK / EPOCH));
  return offenders.map((offender) => {
    assert.equal(network.unbond(offender).at(-1), "Unbonded");
    const { event } = network.events().find(({ event }) => event.method === "Unbonded")!;
    return BigInt(event.data[1].toString());
  });
}

test("a cheap offender does not join two slips that are over half a lock apart", () => {
  const network = new Network(10, 10, 1000);
  const [first, cheap, second] = network.members;
  network.block();
  network.block([doubleSeal(first.voter)]);
  network.runTo(network.number + LOCK / 2 - 2);
  offendWith(network, cheap, STAKE / 1000n);
  network.runTo(network.number + LOCK / 2 - 2);
  network.block([doubleSeal(second.voter)]);

  assert.ok(STAKE - network.stake(second) <= STAKE / 100n + STAKE / 1000n);
});

test("a third who are reported within a quarter of a lock lose everything, whenever they begin", () => {
  for (let start = 1; start <= QUARTER; start++) {
    const network = new Network(10);
    const offenders = network.members.slice(0, 4);
    network.live(start);
    network.block(offenders.slice(0, 2).map(({ voter }) => doubleSeal(voter)));
    network.live(QUARTER - 1);
    network.block(offenders.slice(2).map(({ voter }) => doubleSeal(voter)));

    assert.deepEqual(withdraw(network, offenders), [0n, 0n, 0n, 0n], `from block ${start}`);
  }
});

test("an offender that keeps its seat counts with later ones, and never twice", () => {
  for (const count of [1, 4]) {
    const network = new Network(10);
    const offenders = network.members.slice(0, count);
    // The rest are a bare quorum, so none of them can retire.
    network.stop(...network.members.slice(7));
    for (const { voter } of offenders) {
      network.block([doubleSeal(voter)]);
      network.epochs(Math.ceil(LOCK / EPOCH));
    }

    assert.ok(offenders.every(({ voter }) => network.serves(voter)));
    const left = count === 1 ? [STAKE - STAKE / 100n] : [0n, 0n, 0n, 0n];
    assert.deepEqual(withdraw(network, offenders), left);
  }
});

test("an incident of version 4 keeps its penalties, and its seated offenders count on", () => {
  for (const later of [0, 2]) {
    const network = new Network(10);
    network.install(4);
    const offenders = network.members.slice(0, 2 + later);
    network.block(offenders.slice(0, 2).map(({ voter }) => doubleSeal(voter)));
    network.install(LATEST);
    network.block(offenders.slice(2).map(({ voter }) => doubleSeal(voter)));

    assert.equal(withdraw(network, offenders)[0], later ? 0n : (84n * STAKE) / 100n);
  }
});

test("it stays open for a while after its offenders have left, and nobody can prolong it", () => {
  for (const wait of [0, LOCK / 2]) {
    const network = new Network(10);
    network.install(4);
    const offenders = network.members.slice(0, 4);
    network.block(offenders.slice(0, 2).map(({ voter }) => doubleSeal(voter)));
    network.epochs(2);
    network.install(LATEST);
    network.block([doubleSeal(offenders[2].voter)]);
    network.live(wait);
    network.block([doubleSeal(offenders[3].voter)]);

    const left = withdraw(network, offenders);
    if (wait === 0) assert.deepEqual(left, [0n, 0n, 0n, 0n]);
    else assert.equal(left[0], (51n * STAKE) / 100n);
  }
});

test("an election counts at most 32 offenders again, and the next counts the rest", () => {
  const network = new Network(120, 120, 4);
  const offenders = network.members.slice(0, 40);
  const incidentOf = ({ id }: Operator) => network.read("staking.stakers", id).incident.toNumber();
  // A stall stops the clock after the first election.
  network.stop(...network.members);
  network.block(offenders.map(({ voter }) => doubleSeal(voter)));
  const counts = [1, 2].map(() => {
    network.epochs();
    return offenders.filter((one) => incidentOf(one) > 1).length;
  });

  assert.deepEqual(counts, [32, 40]);
});
