/** Finds the sender that a full pool drops from, without a look at every sender for each newcomer. */

import Heap from "tinyqueue";
import { highestFirst, type Priority } from "../core/execution/priority.js";

interface Standing<T> {
  readonly sender: T;
  readonly priority: Priority;
  readonly weight: number;
}

const weakestFirst = <T>(a: Standing<T>, b: Standing<T>) =>
  highestFirst(b.priority, a.priority) || b.weight - a.weight;

export class Weakest<T extends { weight: number }> {
  /** It also holds standings that are no longer the latest. */
  private readonly heap = new Heap<Standing<T>>([], weakestFirst);
  private readonly latest = new Map<T, Standing<T>>();
  /** The pool adds each sender that it changes. */
  readonly changed: Set<T>;

  constructor(
    senders: Iterable<T>,
    private readonly priorityOf: (sender: T) => Priority,
  ) {
    this.changed = new Set(senders);
  }

  /** How much it holds. */
  get size(): number {
    return this.heap.length + this.changed.size;
  }

  /** Of the lowest priority, the one that holds most. */
  besides(newcomer: T): T | undefined {
    this.changed.delete(newcomer);
    this.latest.delete(newcomer);
    for (const sender of this.changed) this.rank(sender);
    this.changed.clear();
    this.changed.add(newcomer);
    for (let top; (top = this.heap.peek());) {
      const isLatest = this.latest.get(top.sender) === top;
      if (isLatest && this.priorityOf(top.sender) === top.priority) return top.sender;
      this.heap.pop();
      if (isLatest) this.rank(top.sender);
    }
    return undefined;
  }

  /** The newcomer loses a tie. */
  including(newcomer: T): T {
    const other = this.besides(newcomer);
    const isWeaker = other && weakestFirst(this.standingOf(other), this.standingOf(newcomer)) < 0;
    return isWeaker ? other : newcomer;
  }

  private rank(sender: T): void {
    if (sender.weight === 0) return void this.latest.delete(sender);
    const standing = this.standingOf(sender);
    this.latest.set(sender, standing);
    this.heap.push(standing);
  }

  private standingOf(sender: T): Standing<T> {
    return { sender, priority: this.priorityOf(sender), weight: sender.weight };
  }
}
