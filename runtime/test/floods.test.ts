// On real nodes a flood takes ten cores for minutes (lab/scenarios/floods/), so this plays each in
// the model of the shipped fees and order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DESIGNS } from "../tools/floods/designs.js";
import { type Flood, PUT, Run, TRANSFER, UNIT } from "../tools/floods/run.js";

function assertPaymentsGetThrough(flood: Flood): void {
  const { p99Seconds } = new Run(DESIGNS.shipped, { flood }, 1).play();
  assert.ok(p99Seconds <= 30, `their p99 is ${p99Seconds} s`);
}

test(
  "ordinary payments get through a flood of transfers within 30 s",
  { todo: "known bug transfer-flood: their p99 is" },
  () => assertPaymentsGetThrough({ kind: TRANSFER, tip: UNIT }),
);

test(
  "so they do through a flood of puts that tip three fees",
  { todo: "known bug tipping-puts-shut-out-payments: their p99 is" },
  () => assertPaymentsGetThrough({ kind: PUT, tip: 3 }),
);
