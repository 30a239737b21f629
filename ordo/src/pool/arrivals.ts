/** Transactions that wait to be validated. Their origins share the room, and the time (N4). */

import { orDropped } from "../chain/states.js";
import { shortId, type Hash, type Header, type Transaction } from "../core/codec/block.js";
import type { Priority } from "../core/execution/priority.js";
import type { Answer } from "../core/execution/validation.js";
import { Recent } from "../core/recent.js";
import { SIGNATURE_BYTES } from "../core/crypto.js";
import { ECDSA } from "../core/execution/names.js";
import { FairQueue, SHARES } from "../steps.js";

/** Another thread validates them, a batch at a time. With two, it need not wait for this one. */
const MAX_BATCHES = 2;
/** A batch ends at so many, or when it should take so long, by what its origins' last ones took. */
const [BATCH_COUNT, BATCH_MILLIS] = [128, 8];
/** One origin's turn is of so many at most, and of only one if two would take longer. */
const [TURN_COUNT, TURN_MILLIS] = [8, 0.4];
/** With so many waiting, the two batches may each have a thread. */
const BEHIND_COUNT = 4 * BATCH_COUNT;
const REMEMBERED_ORIGINS = 4096;

/** Roughly the bytes that it takes to hold, so that one bound serves for number and size. */
export function weightOf({ length }: { length: number }): number {
  return Math.max(length, 1024);
}

/** R5.1's `SMALL`. These never wait behind others (N9). */
export const isSmall = ({ length }: { length: number }) => length <= 512;

/**
 * Only `validate` knows a priority, and a flood can outrun it. This reads where today's program
 * keeps the tip. It decides only which queue to wait in.
 */
export function likelyTip(transaction: Transaction): number {
  const lengthAt = (at: number) => [1, 2, 4, 5 + (transaction[at] >> 2)][transaction[at] & 3];
  const scheme = lengthAt(0) + 34;
  const era = scheme + 1 + SIGNATURE_BYTES[transaction[scheme] === ECDSA ? "ecdsa" : "ed25519"];
  const nonce = era + (transaction[era] === 0 ? 1 : 2);
  const tip = nonce + lengthAt(nonce);
  const end = Math.min(tip + lengthAt(tip), transaction.length);
  let whole = 0;
  for (let at = end - 1; at >= tip; at--) whole = 256 * whole + transaction[at];
  return Math.floor(whole / (end - tip > 4 ? 256 : 4));
}

export type Arrival = { id: string; hash: Hash; transaction: Transaction };
/** `queue` is the shortest that it waits in. */
type Item = Arrival & {
  tip: number;
  sinceMillis: number;
  queue?: Queue;
  isSent: boolean;
  /** Until it is judged, or a block holds it. */
  isWaiting: boolean;
};
/** `priority` is that of the last to be pooled from it. */
type Queue = { origin: string; weight: number; items: Item[]; priority?: Priority };
/** Its origin has been charged `millis` for it. */
type Sent = { item: Item; queue: Queue; millis: number };

interface Host {
  head(): Header;
  validateAll(
    at: Header,
    all: Transaction[],
    isBehind: boolean,
  ): Promise<{ answer: Answer; millis: number }[]>;
  /** For an answer at a block that is no longer the head: whether it will still do. */
  outlasts(at: Header, arrival: Arrival, answer: Answer): boolean;
  /** Gives its priority, if it is pooled. */
  take(arrival: Arrival, answer: Answer, at: Header): Priority | void;
}

const bySize = (origin: string, { transaction }: Item) =>
  isSmall(transaction) ? origin : `${origin}/large`;

export class Arrivals {
  /** By short id. */
  private readonly waiting = new Map<string, Item>();
  private readonly queues = new Map<string, Queue>();
  /** Only from these can a transaction be hastened. Every offer asks, and mostly there are none. */
  private readonly longQueues = new Set<Queue>();
  private readonly turns = new FairQueue();
  /** What one of each origin's last took. */
  private readonly costs = new Recent<{ millis: number }>(REMEMBERED_ORIGINS);
  private weight = 0;
  private batches = 0;
  /** Those whose turn has just come. */
  private next: Sent[] = [];
  private isStopped = false;

  constructor(
    private readonly capacity: number,
    private readonly host: Host,
  ) {}

  get isIdle(): boolean {
    return this.batches === 0;
  }

  /** Of the oldest. */
  get waitMillis(): number {
    const [oldest] = this.waiting.values();
    return oldest ? performance.now() - oldest.sinceMillis : 0;
  }

  find(id: string): Item | undefined {
    return this.waiting.get(id);
  }

  /** What would wait behind a long queue had better stay with its peer (N13). */
  leastPriority(origin: string, sources = 1): Priority {
    const queue = this.queues.get(origin);
    return queue && queue.weight > (sources * this.capacity) / 64
      ? (queue.priority ?? 0n) + 1n
      : 0n;
  }

  /** Returns false if there is no room, and that origin has its share already. */
  add(hash: Hash, transaction: Transaction, origin: string, id = shortId(hash)): boolean {
    if (this.waiting.has(id)) return true;
    const tip = likelyTip(transaction);
    return this.enqueue(
      {
        id,
        hash,
        transaction,
        tip,
        sinceMillis: performance.now(),
        queue: undefined,
        isSent: false,
        isWaiting: true,
      },
      origin,
    );
  }

  /** Another origin has it too. Being first with a transaction must be no way to bury it in junk. */
  hasten(id: string, origin: string): void {
    const item = this.longQueues.size > 0 && this.waiting.get(id);
    if (!item) return;
    const { weight = 0 } = this.queues.get(bySize(origin, item)) ?? {};
    if (item.queue!.weight > 2 * weight + this.capacity / 256) this.enqueue(item, origin);
  }

  private enqueue(item: Item, origin: string): boolean {
    const { id, transaction, tip } = item;
    origin = bySize(origin, item);
    if (tip > (this.queues.get(origin)?.items[0]?.tip ?? Infinity)) origin += "/tipped";
    const queue = this.queues.get(origin) ?? { origin, weight: 0, items: [] };
    if (Math.min(this.weight, queue.weight * this.queues.size) >= this.capacity) return false;
    item.queue = queue;
    queue.items.push(item);
    this.weigh(queue, weightOf(transaction));
    if (queue.items.length === 1) {
      this.turns.add(origin, () => this.takeTurn(queue));
      this.queues.set(origin, queue);
    }
    this.waiting.set(id, item);
    if (this.batches < MAX_BATCHES) void this.work();
    return true;
  }

  private weigh(queue: Queue, added: number): void {
    this.weight += added;
    if ((queue.weight += added) > this.capacity / 256) this.longQueues.add(queue);
    else if (this.longQueues.size > 0) this.longQueues.delete(queue);
  }

  delete(id: string): void {
    const item = this.waiting.get(id);
    if (item) this.end(item);
  }

  private end(item: Item): void {
    item.isWaiting = false;
    this.waiting.delete(item.id);
  }

  private async work(): Promise<void> {
    this.batches++;
    // The rest of the message that brought this one.
    await new Promise(setImmediate);
    while (this.turns.length > 0 && !this.isStopped) {
      for (let batch = this.chooseBatch(); batch.length > 0;) batch = await this.validate(batch);
    }
    this.batches--;
  }

  /** What counts is time, since refusing a bad signature is slow. */
  private chooseBatch(): Sent[] {
    const batch: Sent[] = [];
    for (
      let millis = 0;
      this.turns.length > 0 && batch.length < BATCH_COUNT && millis < BATCH_MILLIS;
    ) {
      this.turns.runNext();
      if (this.next.length === 0) continue;
      const chargedMillis = this.next.length * this.next[0].millis;
      this.turns.charge(this.next[0].queue.origin, chargedMillis);
      millis += chargedMillis;
      batch.push(...this.next);
    }
    return batch;
  }

  private takeTurn(queue: Queue): void {
    const { millis } = this.costOf(queue);
    const count = Math.min(Math.floor(TURN_MILLIS / millis) || 1, TURN_COUNT);
    this.next = [];
    for (let left = count; left > 0 && queue.items.length > 0; left--) {
      const item = queue.items.shift()!;
      this.weigh(queue, -weightOf(item.transaction));
      if (item.isSent || !item.isWaiting) continue;
      item.isSent = true;
      this.next.push({ item, queue, millis });
    }
    if (queue.items.length > 0) this.turns.add(queue.origin, () => this.takeTurn(queue));
    else this.queues.delete(queue.origin);
  }

  /** A new origin's may be of any cost, so its first ends a batch. */
  private costOf({ origin }: Queue): { millis: number } {
    return this.costs.obtain(origin, () => ({ millis: BATCH_MILLIS }));
  }

  /** Gives those that must be validated again, since the head has moved meanwhile. */
  private async validate(batch: Sent[]): Promise<Sent[]> {
    const head = this.host.head();
    const transactions = batch.map(({ item }) => item.transaction);
    const isBehind = this.waiting.size > BEHIND_COUNT;
    const results = await this.host.validateAll(head, transactions, isBehind).catch(orDropped);
    return new Promise((resolve) => {
      SHARES.pool.run(() => {
        if (this.isStopped) resolve([]);
        else resolve(results ? this.takeAll(head, batch, results) : batch);
      }, "arrivals");
    });
  }

  private takeAll(
    at: Header,
    batch: Sent[],
    results: { answer: Answer; millis: number }[],
  ): Sent[] {
    const hasMoved = at !== this.host.head();
    const again: Sent[] = [];
    const totals = new Map<Queue, { count: number; millis: number; chargedMillis: number }>();
    let lastMillis = performance.now();
    for (const [index, { item, queue, millis }] of batch.entries()) {
      const { answer } = results[index];
      if (item.isWaiting && hasMoved && !this.host.outlasts(at, item, answer)) {
        again.push(batch[index]);
        continue;
      }
      if (item.isWaiting) {
        this.end(item);
        const priority = this.host.take(item, answer, at);
        queue.priority = priority ?? queue.priority;
      }
      const total = totals.get(queue) ?? { count: 0, millis: 0, chargedMillis: 0 };
      total.count++;
      total.millis += results[index].millis + -lastMillis + (lastMillis = performance.now());
      total.chargedMillis += millis;
      totals.set(queue, total);
    }
    for (const [queue, { count, millis, chargedMillis }] of totals) {
      this.costOf(queue).millis = millis / count;
      this.turns.charge(queue.origin, millis - chargedMillis);
    }
    return again;
  }

  stop(): void {
    this.isStopped = true;
  }
}
