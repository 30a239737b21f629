import assert from "node:assert/strict";
import { test } from "node:test";
import { Run } from "./fuzz/run.js";
import { LATEST } from "./host.js";

// On earlier rules, seeds 1 and 4 handed over to a dead set, and 5 and 30 starved candidates.
// In 2032 a candidate bonds again and again.
for (const seed of [1, 4, 5, 30, 2032]) {
  test(`elections keep their promises through random run ${seed}`, () => {
    for (const version of [4, LATEST]) {
      const run = new Run(seed, "small", version);
      run.play();
      assert.ok(run.judge.counts.handover > 0);
    }
  });
}
