import assert from "node:assert/strict";
import { test } from "node:test";
import { ATTACKS } from "./catalogue/index.js";
import type { Measurements } from "./harness/honest-user.js";
import { byNetwork } from "./harness/sharing.js";
import { excessCosts, missedTargets, verdictOf, wrongOutcomes } from "./harness/verdict.js";
import { VoteTimes } from "./harness/votes.js";

const SLOT_MILLIS = 6000;
const BARELY_MET: Measurements = {
  lagSlots: 2,
  kestrelVotes: { due: 100, onTime: 99 },
  payments: { sent: 100, failed: {}, p99Millis: 9000 },
};

test("each target is met at its limit, and missed just past it", () => {
  assert.deepEqual(missedTargets(BARELY_MET, SLOT_MILLIS), []);
  const misses = [
    { lagSlots: 3 },
    { kestrelVotes: { due: 100, onTime: 98 } },
    { kestrelVotes: { due: 0, onTime: 0 } },
    { payments: { ...BARELY_MET.payments, p99Millis: 9001 } },
  ];
  for (const miss of misses) {
    assert.equal(missedTargets({ ...BARELY_MET, ...miss }, SLOT_MILLIS).length, 1);
  }
});

test("a block may cost five blocks of transfers and a third of a slot, or under any program half", () => {
  const transfers = { millis: 400, diskBytes: 10, keptBytes: 2 };
  const row = { block: "", client: "ordo", transactions: 1, fuel: 1, worstMillis: 0 } as const;
  const excesses = (changes: object) =>
    excessCosts({ ...row, millis: 2000, diskBytes: 50, keptBytes: 10, transfers, ...changes })
      .length;
  assert.equal(excesses({}), 0);
  assert.equal(excesses({ diskBytes: 51 }), 1);
  assert.equal(excesses({ keptBytes: 11 }), 1);
  assert.equal(excesses({ millis: 2001 }), 2);
  assert.equal(excesses({ millis: 3000, transfers: undefined }), 0);
  assert.equal(excesses({ millis: 3001, transfers: undefined }), 1);
});

test("one lost payment is a breach, although the p99 is met", () => {
  const payments = { ...BARELY_MET.payments, failed: { dropped: 1 } };
  assert.deepEqual(wrongOutcomes({ ...BARELY_MET, payments }), [
    "1 of 100 honest payments: dropped",
  ]);
});

test("an attack that did not happen is void, not withstood", () => {
  assert.equal(verdictOf([], ["could not connect"]), "void");
  assert.equal(verdictOf(["exited"], ["could not connect"]), "breached");
  assert.equal(verdictOf([], []), "withstood");
});

test("an attack that is named again is not judged on the network that it has used", () => {
  const [one, other] = byNetwork(ATTACKS).find((group) => group.length > 1)!;
  assert.deepEqual(byNetwork([one, other, one]), [[one, other], [one]]);
});

test("a vote is late after 4T from its round's first, or if it is never heard", () => {
  const times = new VoteTimes(SLOT_MILLIS);
  const vote = (member: number, kind: number) => ({ position: "0/1", kind, member });
  times.hear([vote(9, 0)], 1000);
  times.hear([vote(0, 0), vote(0, 1)], 5000);
  times.hear([vote(0, 0), vote(1, 0)], 5001);
  assert.deepEqual(times.count([0, 1], 0, 2000), { due: 4, onTime: 2 });
});
