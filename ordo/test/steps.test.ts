import assert from "node:assert/strict";
import { test } from "node:test";
import { inGrowingSlices, type Steps } from "../src/steps.js";

test("a slice grows with the wait before it, by its weight, and within a bound", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  async function sliceMillis(weight: number, waitMillis: number): Promise<number> {
    let isFirstSlice = true;
    function* work(): Steps<number> {
      setImmediate(() => (isFirstSlice = false));
      let millis = -1;
      for (; isFirstSlice; millis++) yield void now++;
      return millis;
    }
    const done = inGrowingSlices(work(), () => weight);
    now += waitMillis;
    return done;
  }
  const slices = [];
  for (const weight of [0, 1, 4]) slices.push(await sliceMillis(weight, 40));
  assert.deepEqual([...slices, await sliceMillis(4, 5000)], [8, 40, 160, 256]);
});
