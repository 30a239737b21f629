/** Transactions that wait to be validated. Their origins share the room, and the time (N4). */

import { CHECKS_AHEAD, hasThreads } from "../core/checks.js";
import { shortId, type Hash, type Transaction } from "../core/codec/block.js";
import { FairQueue, inSlices, SHARES, type Steps } from "../steps.js";
import type { Priority } from "../core/execution/priority.js";

/** Other threads can check signatures only while the node has more to do. */
const GATHERING_MILLIS = 12;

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
function likelyTip(transaction: Transaction): number {
  const lengthAt = (at: number) => [1, 2, 4, 5 + (transaction[at] >> 2)][transaction[at] & 3];
  const era = lengthAt(0) + 99;
  const nonce = era + (transaction[era] === 0 ? 1 : 2);
  const tip = nonce + lengthAt(nonce);
  const bytes = transaction.subarray(tip, tip + lengthAt(tip));
  const whole = bytes.reduceRight((sum, byte) => 256 * sum + byte, 0);
  return Math.floor(whole / (bytes.length > 4 ? 256 : 4));
}

/** `queue` is the shortest that it waits in. */
type Item = { hash: Hash; transaction: Transaction; tip: number; queue?: Queue };
/** `priority` is that of the last to be pooled from it. Its first `foreseen` items have been. */
type Queue = { weight: number; items: Item[]; foreseen: number; priority?: Priority };

const bySize = (origin: string, { transaction }: Item) =>
  isSmall(transaction) ? origin : `${origin}/large`;

export class Arrivals {
  /** By short id. */
  private readonly waiting = new Map<string, Item>();
  private readonly queues = new Map<string, Queue>();
  private readonly turns = new FairQueue();
  private weight = 0;
  private state: "idle" | "working" | "stopped" = "idle";

  constructor(
    private readonly capacity: number,
    private readonly check: (hash: Hash, transaction: Transaction) => Priority | void,
    private readonly foresee: (transaction: Transaction) => void = () => {},
  ) {}

  get isIdle(): boolean {
    return this.state === "idle";
  }

  find(id: string): Item | undefined {
    return this.waiting.get(id);
  }

  /** What would wait behind a long queue had better stay with its peer (N13). */
  leastPriority(origin: string): Priority {
    const queue = this.queues.get(origin);
    return queue && queue.weight > this.capacity / 64 ? (queue.priority ?? 0n) + 1n : 0n;
  }

  /** Returns false if there is no room, and that origin has its share already. */
  add(hash: Hash, transaction: Transaction, origin: string): boolean {
    if (this.waiting.has(shortId(hash))) return true;
    return this.enqueue({ hash, transaction, tip: likelyTip(transaction) }, origin);
  }

  /** Another origin has it too. Being first with a transaction must be no way to bury it in junk. */
  hasten(id: string, origin: string): void {
    const item = this.weight > this.capacity / 256 && this.waiting.get(id);
    if (!item) return;
    const { weight = 0 } = this.queues.get(bySize(origin, item)) ?? {};
    if (item.queue!.weight > 2 * weight + this.capacity / 256) this.enqueue(item, origin);
  }

  private enqueue(item: Item, origin: string): boolean {
    const { hash, transaction, tip } = item;
    origin = bySize(origin, item);
    if (tip > (this.queues.get(origin)?.items[0]?.tip ?? Infinity)) origin += "/tipped";
    const queue = this.queues.get(origin) ?? { weight: 0, items: [], foreseen: 0 };
    if (Math.min(this.weight, queue.weight * this.queues.size) >= this.capacity) return false;
    item.queue = queue;
    queue.items.push(item);
    queue.weight += weightOf(transaction);
    this.weight += weightOf(transaction);
    if (!this.queues.has(origin)) this.turns.add(origin, () => this.checkNext(origin));
    this.queues.set(origin, queue);
    this.waiting.set(shortId(hash), item);
    if (this.state === "idle") {
      this.state = "working";
      const work = () => void inSlices(this.working(), SHARES.pool, "arrivals");
      if (hasThreads()) setTimeout(work, GATHERING_MILLIS);
      else work();
    }
    return true;
  }

  delete(id: string): void {
    this.waiting.delete(id);
  }

  /** What counts is time, since refusing a bad signature is slow. */
  private *working(): Steps<void> {
    while (this.state === "working") {
      this.turns.runNext();
      if (this.turns.length > 0) yield;
      else this.state = "idle";
    }
  }

  private checkNext(origin: string): void {
    const queue = this.queues.get(origin)!;
    const isFirstLook = hasThreads() && queue.foreseen === 0;
    while (hasThreads() && queue.foreseen < Math.min(queue.items.length, CHECKS_AHEAD)) {
      const { hash, transaction } = queue.items[queue.foreseen++];
      if (this.waiting.has(shortId(hash))) this.foresee(transaction);
    }
    if (isFirstLook) return this.turns.add(origin, () => this.checkNext(origin));
    const { hash, transaction } = queue.items.shift()!;
    queue.foreseen = Math.max(queue.foreseen - 1, 0);
    queue.weight -= weightOf(transaction);
    this.weight -= weightOf(transaction);
    if (queue.items.length > 0) this.turns.add(origin, () => this.checkNext(origin));
    else this.queues.delete(origin);
    if (!this.waiting.delete(shortId(hash))) return;
    queue.priority = this.check(hash, transaction) ?? queue.priority;
  }

  stop(): void {
    this.state = "stopped";
  }
}
