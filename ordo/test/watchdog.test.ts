import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { isMainThread, parentPort } from "node:worker_threads";
import { beat, startWatched } from "../src/watchdog.js";

if (isMainThread) {
  test("a thread that hangs ends the node, and one that is idle does not", async (context) => {
    context.mock.timers.enable({ apis: ["setInterval"] });
    const worker = startWatched("votes", new URL(import.meta.url));
    context.after(() => worker.terminate());
    const wait = (seconds: number) => context.mock.timers.tick(1000 * seconds);
    await once(worker, "message");
    wait(50);
    worker.postMessage("hang");
    await once(worker, "message");
    wait(60);
    assert.throws(() => wait(1), /the thread for votes hangs/);
  });
} else {
  beat();
  parentPort!.postMessage("ready");
  // Timers of one length run in order, so it beats before it hangs.
  parentPort!.on("message", () =>
    setTimeout(() => {
      parentPort!.postMessage("hanging");
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    }, 1000),
  );
}
