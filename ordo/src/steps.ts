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

/** Runs a slice of work when its time has come. */
type Turn = <T>(slice: () => T) => Promise<T>;

export const soon: Turn = (slice) => breathe().then(slice);

let spareTime = Promise.resolve();
let owedMillis = 0;

/**
 * For all that clients and strangers can cause. They queue here, and each slice is followed by a
 * rest as long, since a vote needs many turns of the event loop to get through the disk.
 */
export const inSpareTime: Turn = (slice) => {
  const done = spareTime.then(breathe).then(() => {
    const startMillis = performance.now();
    const result = slice();
    oweRest(performance.now() - startMillis);
    return result;
  });
  spareTime = done.then(async () => {
    if (owedMillis < SLICE_MILLIS / 2) return;
    await sleep(owedMillis);
    owedMillis = 0;
  });
  return done;
};

export function oweRest(millis: number): void {
  owedMillis += millis;
}

export async function inSlices<T>(steps: Steps<T>, turn = soon): Promise<T> {
  for (;;) {
    const step = await turn(() => {
      const end = performance.now() + SLICE_MILLIS;
      for (;;) {
        const next = steps.next();
        if (next.done || performance.now() > end) return next;
      }
    });
    if (step.done) return step.value;
  }
}
