import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Pace } from "../src/pace.js";

const TICK_MILLIS = 10;

/** Calls as fast as the pace allows, for so long on a clock of the test's, and counts the calls. */
function caller(t: TestContext) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const pace = new Pace();
  let turn: Promise<void> | undefined;
  return async (seconds: number, node: "refuses" | "answers"): Promise<number> => {
    let calls = 0;
    for (let millis = 0; millis < seconds * 1000; millis += TICK_MILLIS) {
      turn ??= pace.turn(0).then((refused) => {
        [turn, calls] = [undefined, calls + 1];
        if (node === "refuses") refused();
      });
      await setImmediate();
      t.mock.timers.tick(TICK_MILLIS);
    }
    return calls;
  };
}

test("a client slows down while it is refused, and is quick again soon after", async (t) => {
  const call = caller(t);

  await call(15, "refuses");
  assert.ok((await call(5, "refuses")) <= 10);

  await call(15, "answers");
  assert.ok((await call(1, "answers")) >= 90);
});

test("a client that was refused long ago is not slow for that", async (t) => {
  const call = caller(t);

  await call(15, "refuses");
  await call(1, "answers");
  t.mock.timers.tick(60_000);
  await setImmediate();
  t.mock.timers.tick(60_000);

  assert.ok((await call(1, "answers")) >= 90);
});
