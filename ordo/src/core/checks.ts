/**
 * Ed25519 checks that other threads may do ahead of need. The node never waits for one of them: it
 * does itself whatever is not ready. They start only under load. See journal/decisions/ordo/ordo-speed.md.
 */

import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { CheckRing, MAX_MESSAGE_BYTES, PLACES, type Question } from "./check-ring.js";
import { SCHEMES } from "./crypto.js";

const THREADS = Math.min(availableParallelism() - 1, 3);
/** So many take a twelfth of the node's thread. A block of 2,000 with its votes needs fewer. */
const [BUSY_CHECKS, PERIOD_MILLIS] = [6000, 4000];
/** A bad signature wastes no more checks than this. */
export const CHECKS_AHEAD = 32;

let ring: CheckRing | undefined;
const posted: (Check | undefined)[] = [];
let isWakingDue = false;
let load = { period: 0, checks: 0 };

export function startThreads(count = THREADS): Worker[] {
  const { memory: workerData } = (ring ??= new CheckRing());
  const script = new URL("./check-thread.js", import.meta.url);
  const threads = Array.from({ length: count }, () => new Worker(script, { workerData }));
  for (const thread of threads) thread.unref();
  return threads;
}

export const hasThreads = () => !!ring;

function noteCheck(): void {
  const period = Math.floor(performance.now() / PERIOD_MILLIS);
  if (period !== load.period) load = { period, checks: 0 };
  if (++load.checks === BUSY_CHECKS && THREADS > 0) startThreads();
}

/** For the checks that are still open when the node turns to something else. */
function wakeForTheRest(): void {
  if (isWakingDue) return;
  isWakingDue = true;
  process.nextTick(() => {
    isWakingDue = false;
    ring!.wakeIfWaiting();
  });
}

export class Check {
  private verdict?: boolean;
  /** Kept here once its place is used again. Nobody may ever ask for the verdict. */
  private question?: Question;
  private readonly place: number = 0;

  constructor(key: Buffer, message: Buffer, signature: Buffer) {
    if (!ring) noteCheck();
    if (!ring || message.length > MAX_MESSAGE_BYTES) {
      this.verdict = SCHEMES.ed25519(key, message, signature);
      return;
    }
    this.place = ring.nextPlace;
    posted[this.place]?.leave();
    posted[this.place] = this;
    ring.post(key, message, signature);
    wakeForTheRest();
  }

  get isOpen(): boolean {
    return this.verdict === undefined;
  }

  /** Whether asking for the verdict would cost nothing. */
  get isReady(): boolean {
    return !this.isOpen || (!this.question && ring!.isAccepted(this.place));
  }

  get isValid(): boolean {
    if (this.question) this.verdict ??= SCHEMES.ed25519(...this.question);
    // While another thread is at this one, there may be a later one to do.
    for (
      let ahead = 1;
      ahead <= CHECKS_AHEAD && this.isOpen && ring!.isTaken(this.place);
      ahead++
    ) {
      const place = (this.place + ahead) % PLACES;
      if (ring!.take(place)) posted[place]!.settle();
    }
    return this.settle();
  }

  private leave(): void {
    if (ring!.isAccepted(this.place)) this.verdict = true;
    else if (this.isOpen) this.question = ring!.read(this.place);
  }

  private settle(): boolean {
    if (this.verdict !== undefined) return this.verdict;
    ring!.take(this.place);
    return (this.verdict =
      ring!.isAccepted(this.place) || SCHEMES.ed25519(...ring!.read(this.place)));
  }
}
