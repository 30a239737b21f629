/**
 * A node whose sockets' or votes' thread hangs would look alive, and hear nothing. So such a thread
 * gives a sign of life each second, and the node ends once none comes.
 */

import { getEnvironmentData, setEnvironmentData, Worker } from "node:worker_threads";
import { LocalFault } from "./disk.js";

/** No piece of their work takes a second, even on a thirtieth of a core. */
const PATIENCE_SECONDS = 60;
const PULSE = "pulse";

/** Its script must call `beat`. */
export function startWatched(what: string, script: URL, workerData?: unknown): Worker {
  const pulse = new Int32Array(new SharedArrayBuffer(4));
  setEnvironmentData(PULSE, pulse);
  const worker = new Worker(script, { workerData });
  // They are counted, so that a pause of the whole process is not.
  let stillSeconds = 0;
  const watch = setInterval(() => {
    stillSeconds = Atomics.exchange(pulse, 0, 0) ? 0 : stillSeconds + 1;
    if (stillSeconds < PATIENCE_SECONDS) return;
    throw new LocalFault(`the thread for ${what} hangs: it has done nothing for ${stillSeconds} s`);
  }, 1000).unref();
  return worker.on("exit", () => clearInterval(watch));
}

export function beat(): void {
  const pulse = getEnvironmentData(PULSE) as Int32Array;
  setInterval(() => Atomics.store(pulse, 0, 1), 1000).unref();
}
