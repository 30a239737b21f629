/** Long work on the one thread. It pauses often, so that a node can attend to its peers meanwhile. */

import { setImmediate as breathe } from "node:timers/promises";
import { Recent } from "./core/recent.js";
import type { Steps } from "./core/steps.js";

export { finish, type Steps } from "./core/steps.js";

const SLICE_MILLIS = 8;
/** A rest that overruns by more than this shows that the process is short of CPU. */
const OVERRUN_MILLIS = 64;
/** On a crowded machine a job can seem long only because the process had to wait for a core. */
const MAX_REST_MILLIS = 200;
/** Everyone waits out a rest, so what one long job owes is paid in parts of this length. */
const USUAL_REST_MILLIS = 32;
/** A job that seems longer was probably paused with the process, which is not its origin's doing. */
const MAX_CHARGE_MILLIS = 1000;

const LONGEST_SLICE_MILLIS = 128;
/** So many turns of the event loop make up their usual length. */
const AVERAGED_TURNS = 8;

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

type Step<T> = IteratorResult<void, T>;

let waivedMillis = 0;

/** Time that the running job spent on the node's own work. It counts against nobody. */
export function waive(millis: number): void {
  waivedMillis += millis;
}

/** What an origin has had lately. It halves whenever its queue has worked for so long. */
type Usage = { millis: number; atMillis: number };
const HALF_LIFE_MILLIS = 1000;

/** `usedMillis` is the time that its origin has had beyond its due. */
type Queue = { jobs: (() => void)[]; usedMillis: number; usage: Usage };

/**
 * Jobs by origin. Each origin gets as much time as any other, however long its jobs are. One that
 * asks little may take every second turn, so that it need not wait for a whole round of a flood.
 */
export class FairQueue {
  private readonly origins = new Map<string, Queue>();
  private readonly usages: Recent<Usage>;
  private workedMillis = 0;
  private wasOutOfTurn = false;
  length = 0;

  constructor(rememberedOrigins = 4096) {
    this.usages = new Recent(rememberedOrigins);
  }

  add(origin: string, job: () => void): void {
    this.queueOf(origin).jobs.push(job);
    this.length++;
  }

  private queueOf(origin: string): Queue {
    if (!this.origins.has(origin)) {
      const usage = this.usages.obtain(origin, () => ({ millis: 0, atMillis: 0 }));
      this.count(usage, 0);
      this.origins.set(origin, { jobs: [], usedMillis: 0, usage });
    }
    return this.origins.get(origin)!;
  }

  private count(usage: Usage, millis: number): void {
    usage.millis /= 2 ** ((this.workedMillis - usage.atMillis) / HALF_LIFE_MILLIS);
    usage.millis += millis;
    usage.atMillis = this.workedMillis += millis;
  }

  private choose(): Queue {
    let neediest!: Queue;
    let lightest: Queue | undefined;
    for (const queue of this.origins.values()) {
      if (queue.jobs.length === 0) continue;
      if (!neediest || queue.usedMillis < neediest.usedMillis) neediest = queue;
      if (this.wasOutOfTurn || queue.usedMillis > SLICE_MILLIS) continue;
      if (!lightest || queue.usage.millis < lightest.usage.millis) lightest = queue;
    }
    this.wasOutOfTurn = !!lightest && 2 * lightest.usage.millis < neediest.usage.millis;
    return this.wasOutOfTurn ? lightest! : neediest;
  }

  /** Runs one job, and says how long it took. */
  runNext(): number {
    const next = this.choose();
    const startMillis = performance.now() - waivedMillis;
    next.jobs.shift()!();
    const millis = performance.now() - waivedMillis - startMillis;
    this.length--;
    this.chargeQueue(next, millis);
    return millis;
  }

  /** For time that a job took elsewhere. A negative one corrects an estimate. */
  charge(origin: string, millis: number): void {
    this.chargeQueue(this.queueOf(origin), millis);
  }

  private chargeQueue(next: Queue, millis: number): void {
    const chargedMillis = Math.min(millis, MAX_CHARGE_MILLIS);
    next.usedMillis += chargedMillis;
    this.count(next.usage, chargedMillis);
    const dueMillis = chargedMillis / this.origins.size;
    for (const [origin, queue] of this.origins) {
      queue.usedMillis -= dueMillis;
      if (queue.usedMillis <= 0 && queue.jobs.length === 0) this.origins.delete(origin);
    }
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
  private freeUntilMillis = 0;
  private isYielding = false;
  private endRest?: () => void;
  /**
   * Sliced work gets one slice in each turn of the event loop, which is a small share where turns are
   * long. With this a slice is as long as a usual turn. That doubles the turns, so no voter can afford it.
   */
  matchesTurns = false;
  private turnMillis = 0;

  constructor(
    private readonly fraction: number,
    private readonly yieldingFraction = YIELDING_FRACTION,
    /** With little CPU every rest overruns. It then goes on for as long, up to this, before the next. */
    private readonly makeUpMillis = 0,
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
    if (this.isYielding) return YIELDING_SLICE_MILLIS;
    return Math.max(SLICE_MILLIS, this.matchesTurns ? this.turnMillis : 0);
  }

  /** How long all else took between two slices. */
  noteTurn(millis: number): void {
    this.turnMillis += (Math.min(millis, LONGEST_SLICE_MILLIS) - this.turnMillis) / AVERAGED_TURNS;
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
        const millis = Math.max(
          Math.min(owedMillis, USUAL_REST_MILLIS),
          owedMillis - MAX_REST_MILLIS,
        );
        const dueMillis = performance.now() + millis;
        await new Promise<void>((resolve) => setTimeout((this.endRest = resolve), millis));
        const lateMillis = performance.now() - dueMillis;
        if (lateMillis > OVERRUN_MILLIS)
          this.freeUntilMillis = performance.now() + Math.min(lateMillis, this.makeUpMillis);
      }
      const jobMillis = this.queue.runNext();
      if (performance.now() >= this.freeUntilMillis) this.charge(jobMillis);
    }
  }
}

/**
 * Apart, so that none starves another. RPC has most: once it falls behind, each address gets an
 * equal part (R4), and a flood from many addresses then leaves a busy wallet's too small.
 */
export const SHARES = {
  strangers: new Share(1 / 4),
  vetted: new Share(3 / 4, YIELDING_FRACTION, 4 * OVERRUN_MILLIS),
  sync: new Share(1 / 8),
  clients: new Share(3 / 4),
  /** With short slots a block or a vote is nearly always in hand, and it must still keep up. */
  pool: new Share(1 / 2, 1 / 4),
  signer: new Share(1),
  pruning: new Share(1 / 4),
};

export async function inSlices<T>(steps: Steps<T>, share?: Share, origin?: string): Promise<T> {
  for (;;) {
    const pausedMillis = performance.now();
    await breathe();
    share?.noteTurn(performance.now() - pausedMillis);
    const step = share
      ? await new Promise<Step<T>>((resolve) =>
          share.run(() => resolve(slice(steps, share.sliceMillis)), origin),
        )
      : slice(steps, SLICE_MILLIS);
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
