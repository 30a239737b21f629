// On real nodes a flood takes ten cores for minutes (lab/scenarios/floods/), so this plays one in
// the model of the shipped fees and order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DESIGNS } from "../tools/floods/designs.js";
import { Run, TRANSFER, UNIT } from "../tools/floods/run.js";

test(
  "ordinary payments get through a flood of transfers within 30 s",
  { todo: "known bug transfer-flood: their p99 is" },
  () => {
    const flood = { kind: TRANSFER, tip: UNIT };
    const { p99Seconds } = new Run(DESIGNS.shipped, { flood }, 1).play();
    assert.ok(p99Seconds <= 30, `their p99 is ${p99Seconds} s`);
  },
);
