/** Long work on the one thread. It pauses often, so that a node can attend to its peers meanwhile. */

import { setImmediate as breathe, setTimeout as sleep } from "node:timers/promises";

const SLICE_MILLIS = 8;
/** On a crowded machine a job can seem long only because the process had to wait for a core. */
const MAX_REST_MILLIS = 200;

const PULSE_MILLIS = 50;
const pulse = { atMillis: performance.now(), attentiveMillis: 0 };
setInterval(() => {
  pulse.attentiveMillis = attentiveMillis();
  pulse.atMillis = performance.now();
}, PULSE_MILLIS).unref();

/** The clock for peers' timeouts. It stands still while this process is too late to read (N3). */
export function attentiveMillis(): number {
  return pulse.attentiveMillis + Math.min(performance.now() - pulse.atMillis, 1.5 * PULSE_MILLIS);
}

export type Steps<T> = Generator<void, T>;
type Step<T> = IteratorResult<void, T>;

export function finish<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/**
 * A share of the thread, for work that outsiders cause. It is taken a few milliseconds at a time,
 * since a vote needs many turns of the event loop to get through the disk.
 */
export class Share {
  /** By origin, in the order of their turns. The first is running, or is next. */
  private readonly queues = new Map<string, (() => void)[]>();
  /** When the jobs so far will have been paid for by resting. */
  private paidMillis = 0;
  /** While more urgent work waits, it takes a quarter as much. */
  isYielding = false;

  constructor(private readonly fraction: number) {}

  /** While less than the share is asked for, the job runs at once. */
  run(job: () => void, origin = ""): void {
    if (this.queues.get(origin)?.push(job)) return;
    if (this.queues.set(origin, [job]).size === 1) void this.runAll();
  }

  /** For work that could not be a job. */
  charge(millis: number): void {
    const fraction = this.isYielding ? this.fraction / 4 : this.fraction;
    const restMillis = Math.min(millis / fraction - millis, MAX_REST_MILLIS);
    this.paidMillis = Math.max(this.paidMillis + millis, performance.now()) + restMillis;
  }

  private async runAll(): Promise<void> {
    for (const [origin, jobs] of this.queues) {
      const owedMillis = this.paidMillis - performance.now();
      if (owedMillis >= SLICE_MILLIS) await sleep(owedMillis);
      const startMillis = performance.now();
      jobs.shift()!();
      this.charge(performance.now() - startMillis);
      this.queues.delete(origin);
      if (jobs.length > 0) this.queues.set(origin, jobs);
    }
  }
}

/** Apart, so that a crowd of strangers starves neither the pool nor RPC. */
export const SHARES = {
  strangers: new Share(1 / 4),
  members: new Share(1 / 2),
  clients: new Share(2 / 5),
};

export async function inSlices<T>(steps: Steps<T>, share?: Share, origin?: string): Promise<T> {
  for (;;) {
    await breathe();
    const step = share
      ? await new Promise<Step<T>>((resolve) => share.run(() => resolve(slice(steps)), origin))
      : slice(steps);
    if (step.done) return step.value;
  }
}

function slice<T>(steps: Steps<T>): Step<T> {
  const endMillis = performance.now() + SLICE_MILLIS;
  for (;;) {
    const step = steps.next();
    if (step.done || performance.now() > endMillis) return step;
  }
}
