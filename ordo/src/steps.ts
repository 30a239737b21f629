/** Long work on the one thread. It pauses often, so that a node can attend to its peers meanwhile. */

import { setImmediate as breathe } from "node:timers/promises";

const SLICE_MILLIS = 8;

export type Steps<T> = Generator<void, T>;

export function finish<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

export async function inSlices<T>(steps: Steps<T>): Promise<T> {
  for (;;) {
    await breathe();
    for (const end = performance.now() + SLICE_MILLIS; performance.now() < end;) {
      const step = steps.next();
      if (step.done) return step.value;
    }
  }
}
