/** Long work on the one thread. It pauses often, so that a node can attend to its peers meanwhile. */

import { setImmediate as breathe } from "node:timers/promises";

const SLICE_MILLIS = 8;
/** No longer wait than this makes a slice grow. */
const MAX_MATCHED_MILLIS = 64;
/** On a crowded machine a job can seem long only because the process had to wait for a core. */
const MAX_REST_MILLIS = 200;
/** A job that seems longer was probably paused with the process, which is not its origin's doing. */
const MAX_CHARGE_MILLIS = 1000;

const YIELDING_FRACTION = 1 / 16;
/** Everyone waits out the rest that follows a slice, and it is then fifteen times as long. */
const YIELDING_SLICE_MILLIS = 1;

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

let waivedMillis = 0;

/** Time that the running job spent on the node's own work. It counts against nobody. */
export function waive(millis: number): void {
  waivedMillis += millis;
}

/** `usedMillis` is the time that its origin has had beyond its due. */
type Queue = { jobs: (() => void)[]; usedMillis: number };

/** Jobs by origin. Each origin gets as much time as any other, however long its jobs are. */
export class FairQueue {
  private readonly origins = new Map<string, Queue>();
  length = 0;

  add(origin: string, job: () => void): void {
    if (!this.origins.has(origin)) this.origins.set(origin, { jobs: [], usedMillis: 0 });
    this.origins.get(origin)!.jobs.push(job);
    this.length++;
  }

  /** Runs a job of the origin that has had least, and says how long it took. */
  runNext(): number {
    let next!: Queue;
    for (const queue of this.origins.values()) {
      if (queue.jobs.length > 0 && !(next?.usedMillis <= queue.usedMillis)) next = queue;
    }
    const startMillis = performance.now() - waivedMillis;
    next.jobs.shift()!();
    const millis = performance.now() - waivedMillis - startMillis;
    this.length--;
    const chargedMillis = Math.min(millis, MAX_CHARGE_MILLIS);
    next.usedMillis += chargedMillis;
    const dueMillis = chargedMillis / this.origins.size;
    for (const [origin, queue] of this.origins) {
      queue.usedMillis -= dueMillis;
      if (queue.usedMillis <= 0 && queue.jobs.length === 0) this.origins.delete(origin);
    }
    return millis;
  }
}

/**
 * A share of the thread, for work that outsiders cause. It is taken a few milliseconds at a time,
 * since a vote needs many turns of the event loop to get through the disk.
 */
export class Share {
  private readonly queue = new FairQueue();
  /** When the jobs so far will have been paid for by resting. */
  private paidMillis = 0;
  private isYielding = false;
  private endRest?: () => void;

  constructor(
    private readonly fraction: number,
    private readonly yieldingFraction = YIELDING_FRACTION,
  ) {}

  /** While less than the share is asked for, the job runs at once. */
  run(job: () => void, origin = ""): void {
    this.queue.add(origin, job);
    if (this.queue.length === 1) void this.runAll();
  }

  /** While more urgent work waits, it takes very little. No rest outlasts that work. */
  giveWay(isYielding: boolean): void {
    if (this.isYielding && !isYielding) {
      this.paidMillis = 0;
      this.endRest?.();
    }
    this.isYielding = isYielding;
  }

  get sliceMillis(): number {
    return this.isYielding ? YIELDING_SLICE_MILLIS : SLICE_MILLIS;
  }

  /** For work that could not be a job. */
  charge(millis: number): void {
    const fraction = this.isYielding ? this.yieldingFraction : this.fraction;
    const restMillis = Math.min(millis / fraction - millis, MAX_REST_MILLIS);
    this.paidMillis = Math.max(this.paidMillis + millis, performance.now()) + restMillis;
  }

  private async runAll(): Promise<void> {
    while (this.queue.length > 0) {
      const owedMillis = this.paidMillis - performance.now();
      if (owedMillis >= SLICE_MILLIS) {
        await new Promise<void>((resolve) => setTimeout((this.endRest = resolve), owedMillis));
      }
      this.charge(this.queue.runNext());
    }
  }
}

/**
 * Apart, so that none starves another. RPC has most: once it falls behind, each address gets an
 * equal part (R4), and a flood from many addresses then leaves a busy wallet's too small.
 */
export const SHARES = {
  strangers: new Share(1 / 4),
  vetted: new Share(3 / 4),
  sync: new Share(1 / 8),
  clients: new Share(3 / 4),
  /** With short slots a block or a vote is nearly always in hand, and it must still keep up. */
  pool: new Share(1 / 2, 1 / 4),
  signer: new Share(1),
};

export async function inSlices<T>(steps: Steps<T>, share?: Share, origin?: string): Promise<T> {
  for (;;) {
    await breathe();
    const step = share
      ? await new Promise<Step<T>>((resolve) =>
          share.run(() => resolve(slice(steps, share.sliceMillis)), origin),
        )
      : slice(steps, SLICE_MILLIS);
    if (step.done) return step.value;
  }
}

/** For what the whole network waits for. On a busy thread, others' turns outlast a usual slice. */
export async function inLongSlices<T>(steps: Steps<T>): Promise<T> {
  for (;;) {
    await breathe();
    const step = slice(steps, 4 * SLICE_MILLIS);
    if (step.done) return step.value;
  }
}

/**
 * For what the node must keep up with. The less CPU it has, the more messages wait in each turn of the
 * event loop, so a slice grows with the wait before it: by `weight`, or not at all while that is 0.
 */
export async function inGrowingSlices<T>(steps: Steps<T>, weight: () => number): Promise<T> {
  for (;;) {
    const pausedMillis = performance.now();
    await breathe();
    const waitMillis = Math.min(performance.now() - pausedMillis, MAX_MATCHED_MILLIS);
    const step = slice(steps, Math.max(weight() * waitMillis, SLICE_MILLIS));
    if (step.done) return step.value;
  }
}

function slice<T>(steps: Steps<T>, millis: number): Step<T> {
  const endMillis = performance.now() + millis;
  for (;;) {
    const step = steps.next();
    if (step.done || performance.now() > endMillis) return step;
  }
}
