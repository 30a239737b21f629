import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { FairQueue, inSlices, Share, type Steps } from "../src/steps.js";

/** A queue whose clock moves only by its jobs. */
function timedQueue(context: TestContext) {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const queue = new FairQueue();
  function add(origin: string, jobs: number, millis: number): void {
    while (jobs-- > 0) queue.add(origin, () => (now += millis));
  }
  /** Runs the queue until that origin has had one more job. Gives how long that job waited. */
  function waitOf(origin: string, millis: number): number {
    const addedMillis = now;
    let waitMillis: number | undefined;
    queue.add(origin, () => {
      waitMillis = now - addedMillis;
      now += millis;
    });
    while (waitMillis === undefined) queue.runNext();
    return waitMillis;
  }
  return { queue, add, waitOf };
}

test("an origin that asks little waits for one job, however many others flood", (context) => {
  const { queue, add, waitOf } = timedQueue(context);
  for (let origin = 0; origin < 50; origin++) add(`flood ${origin}`, 100, 8);
  for (let turns = 50; turns < 70; turns++) {
    for (let turn = 0; turn < turns; turn++) queue.runNext();
    const waits = [1, 2, 3].map(() => waitOf("bystander", 0.125));
    assert.ok(Math.max(...waits) <= 8, `it waited for ${waits} ms`);
  }
});

const todo = "known bug ordo-late-under-floods: it waited for";
test("so it does if the flood's origins have asked as little so far", { todo }, (context) => {
  const { add, waitOf } = timedQueue(context);
  waitOf("bystander", 0.125);
  for (let origin = 0; origin < 50; origin++) add(`flood ${origin}`, 1, 8);
  const waitMillis = waitOf("bystander", 0.125);
  assert.ok(waitMillis <= 8, `it waited for ${waitMillis} ms`);
});

test("an origin that has asked much is not starved by ever new ones", (context) => {
  const { queue, add, waitOf } = timedQueue(context);
  for (let job = 0; job < 1000; job++) waitOf("busy", 8);
  let count = 0;
  function addNewcomer(): void {
    if (count === 1000) return;
    const origin = `new ${count++}`;
    queue.add(origin, addNewcomer);
    add(origin, 1, 1);
  }
  addNewcomer();
  waitOf("busy", 1);
  assert.ok(count <= 4, `${count} newcomers went first`);
});

test("nor does it get less time than a newcomer with long jobs", (context) => {
  const { add, waitOf } = timedQueue(context);
  for (let job = 0; job < 1000; job++) waitOf("busy", 8);
  add("new", 100, 20);
  let waitMillis = 0;
  for (let job = 0; job < 100; job++) waitMillis += waitOf("busy", 1);
  assert.ok(waitMillis <= 100 + 2 * 20, `the newcomer had ${waitMillis} ms to its 100`);
});

test("a step that the machine held up is paid for by several short rests", async (context) => {
  let now = 0;
  const rests: number[] = [];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "setTimeout", (end: () => void, millis: number) => {
    rests.push(millis);
    now += millis;
    end();
  });
  function* working(): Steps<void> {
    for (let step = 0; step < 1000; step++) yield void (now += step % 200 === 0 ? 12 : 0.25);
  }
  const share = new Share(3 / 4);
  share.giveWay(true);
  await inSlices(working(), share);
  assert.ok(Math.max(...rests) <= 32, `it rested for ${Math.max(...rests)} ms`);
  assert.ok(now > 16 * 306, `309 ms of work took only ${now}`);
});

test("where all else takes 60 ms of each turn, work that matches turns gets half of the thread", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "setTimeout", (end: () => void) => end());
  async function shareOfThread(matchesTurns: boolean, isYielding = false): Promise<string> {
    const share = Object.assign(new Share(3 / 4), { matchesTurns });
    share.giveWay(isYielding);
    function* working(): Steps<void> {
      for (let step = 0; step < 8000; step++) yield void (now += 1);
    }
    const startMillis = now;
    let next = setImmediate(function others() {
      now += 60;
      next = setImmediate(others);
    });
    await inSlices(working(), share);
    clearImmediate(next);
    return (8000 / (now - startMillis)).toFixed(1);
  }
  const shares = [
    await shareOfThread(true),
    await shareOfThread(false),
    await shareOfThread(true, true),
  ];
  assert.deepEqual(shares, ["0.5", "0.1", "0.0"]);
});
