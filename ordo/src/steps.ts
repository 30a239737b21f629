/** Long work on the one thread. It pauses often, so that a node can attend to its peers meanwhile. */

import { setImmediate as breathe, setTimeout as sleep } from "node:timers/promises";

const SLICE_MILLIS = 8;

export type Steps<T> = Generator<void, T>;

export function finish<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Runs a job when its time has come. */
export type Turn = (job: () => void) => void;

export const soon: Turn = (job) => setImmediate(job);

/** The first is running, or is next. */
const spareJobs: (() => void)[] = [];
/** When the spare jobs so far will have been matched by as much rest. */
let restedMillis = 0;

/**
 * For all that clients and strangers can cause. Together they get at most half of the thread, and
 * a few milliseconds at a time, since a vote needs many turns of the event loop to get through the
 * disk. While they ask for less than that, a job runs at once.
 */
export const inSpareTime: Turn = (job) => {
  if (spareJobs.push(job) === 1) void runSpareJobs();
};

async function runSpareJobs(): Promise<void> {
  for (; spareJobs.length > 0; spareJobs.shift()) {
    const owedMillis = restedMillis - performance.now();
    if (owedMillis >= SLICE_MILLIS / 2) await sleep(owedMillis);
    const startMillis = performance.now();
    spareJobs[0]();
    restedMillis = Math.max(restedMillis, startMillis) + 2 * (performance.now() - startMillis);
  }
}

/** For work that a spare job sets off, and that cannot be timed. */
export function chargeSpareTime(millis: number): void {
  restedMillis = Math.max(restedMillis, performance.now()) + 2 * millis;
}

export async function inSlices<T>(steps: Steps<T>, turn: Turn = (job) => job()): Promise<T> {
  for (;;) {
    await breathe();
    const step = await new Promise<IteratorResult<void, T>>((resolve) => {
      turn(() => resolve(slice(steps)));
    });
    if (step.done) return step.value;
  }
}

function slice<T>(steps: Steps<T>): IteratorResult<void, T> {
  const endMillis = performance.now() + SLICE_MILLIS;
  for (;;) {
    const step = steps.next();
    if (step.done || performance.now() > endMillis) return step;
  }
}
