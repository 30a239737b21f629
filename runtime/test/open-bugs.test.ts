// What elections should do, and do not. Each bug's entry in journal/ says why.

import assert from "node:assert/strict";
import { test } from "node:test";
import { doubleSeal, header, offendWith, vote, votes } from "./evidence.js";
import { EPOCH, Network, ROLL, STAKE } from "./network.js";

const PASS = 3;

test(
  "a member that is cut off keeps its seat from a poorer candidate",
  { todo: "known bug candidates-take-silent-seats: the seat was taken" },
  () => {
    const network = new Network(4);
    network.candidate("poor", STAKE / 2n);
    network.stop(network.members[0]);
    network.epochs(7);
    assert.ok(network.serves(network.members[0].voter), "the seat was taken");
  },
);

test(
  "a pass beside a prevote for another block is evidence",
  { todo: "known bug pass-hides-second-prevote: the report is refused" },
  () => {
    const network = new Network(4);
    const { voter } = network.members[0];
    const pass = vote(voter, header(voter, "b"), { kind: PASS });
    const report = votes(vote(voter, header(voter, "a")), pass);
    assert.equal(network.refusal(report), undefined, "the report is refused");
  },
);

test(
  "no set takes over that has lost its quorum since the roll call",
  { todo: "known bug stop-before-handover: the set has no quorum" },
  () => {
    const network = new Network(4);
    const [leaver, stopper] = network.members;
    network.stepDown(leaver);
    network.epochs();
    network.runTo(2 * EPOCH - ROLL);
    network.block(network.members.map(({ voter }) => network.presence(voter)));
    network.stop(stopper);
    network.epochs();
    assert.ok(network.serves(leaver.voter), "the set has no quorum");
  },
);

test(
  "a third who offend lose their seats at one handover",
  { todo: "known bug offenders-leave-slowly: offenders still serve" },
  () => {
    const network = new Network(30);
    network.block(network.members.slice(0, 10).map(({ voter }) => doubleSeal(voter)));
    network.epochs(2);
    assert.equal(network.announced.length, 20, "offenders still serve");
  },
);

test(
  "a third who offend lose everything, though half of them are poor",
  { todo: "known bug a-third-does-not-lose-all: some stake is left" },
  () => {
    const network = new Network(10);
    const stakes = [STAKE / 1000n, STAKE / 1000n, STAKE, STAKE];
    network.block();
    stakes.forEach((stake, index) => offendWith(network, network.members[index], stake));
    assert.equal(network.stake(network.members[3]), 0n, "some stake is left");
  },
);
