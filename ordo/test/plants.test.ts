import assert from "node:assert/strict";
import { test } from "node:test";
import { plant } from "./plants/plants.js";
import { replay } from "./replay.js";

/** For each plant, a file, and a vector in it that shows the bug. */
const CAUGHT_BY = {
  "map-order": ["hosts", "H3 next_key takes new keys in key order"],
  "allocator-kept": ["calls", "P7 globals, memory and top start afresh, second time"],
  "fuel-off-by-one": ["calls", "P7 nothing, with exactly its fuel"],
  "stack-off-by-one": ["calls", "P10 narrow frames that sum to 16,384"],
  "memory-off-by-one": ["calls", "P11 top at 16777216"],
  "inline-node-boundary": ["tries", "T3 a leaf child of 31 bytes"],
  "hashed-value-boundary": ["tries", "T2 a leaf's value of 32"],
  "long-partial-key": ["tries", "T2 leaf with a partial key of 317"],
  "unmerged-branch": ["chains", "T1 awkward block"],
  "stale-code-after-reorg": ["chains", "X2 the fork runs the old code"],
  "stale-value-after-reorg": ["chains", "X2 the fork runs the old code, on its own state"],
  "strict-signatures": ["signatures", "E7 S = L - 1"],
  "failed-writes-kept": ["chains", "X4 every outcome"],
  "next-key-skip-free": ["hosts", "H3 next_key skips cleared keys"],
  "toll-off-by-one": ["hosts", "H5 get at a depth of 17"],
  "sr25519-no-marker": ["signatures", "H6 no marker"],
  "wrong-seed": ["chains", "X3 a new seed, with a set"],
  "wrong-root@2": ["chains", "B2 rank 1"],
  "threshold-low": ["finality", "F1: a set of 600"],
  "tie-break": ["forks", "B6: number, then slot, then rank"],
  "vote-target": ["finality", "F5: the vote stays on the estimate's chain"],
  "no-cap-at-change": ["finality", "F3: the old set votes no further"],
  "no-silence": ["restarts", "S2: a start before genesis is silent"],
};

for (const [name, [file, vector]] of Object.entries(CAUGHT_BY)) {
  test(`the vectors catch ${name}`, async () => {
    const failures = await replay(file, ["--plant", name], vector);
    assert.ok(
      failures.some((it) => it.startsWith(vector)),
      failures.slice(0, 3).join("\n"),
    );
  });
}

test("a misspelt plant is refused", () => {
  for (const name of ["map", "map-order@1", "wrong-root", "wrong-root@", "wrong-root@x"]) {
    assert.throws(() => plant(name), /no plant/);
  }
});
