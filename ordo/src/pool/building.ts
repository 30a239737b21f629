/** The order in which an author takes ready transactions (X11, Building). */

import Heap from "tinyqueue";
import {
  highestFirst,
  inLastPlaces,
  REPORT_PRIORITY,
  type Priority,
} from "../core/execution/priority.js";

interface Ready {
  readonly priority: Priority;
  readonly arrival: number;
}

/** The next of a sender's ready transactions. `pooled` is what it held when building began. */
interface Place<T> {
  readonly ready: T[];
  readonly index: number;
  readonly pooled: number;
}

/** In a short queue, those of the usual priority that first come, first served would leave out. */
function latecomersAmong<T extends Ready>(runs: T[][], most: number): T[] {
  const ready = runs.flat();
  if (ready.length <= most || ready.length > (7 * most) / 4) return [];
  const usual = ready.map(({ priority }) => priority).sort(highestFirst)[ready.length >> 1];
  const isUsual = ({ priority }: T) => priority === usual;
  if (usual >= REPORT_PRIORITY || 2 * ready.filter(isUsual).length <= ready.length) return [];
  return runs
    .flatMap(withEarliestArrivals)
    .sort((a, b) => a.arrival - b.arrival)
    .slice(most)
    .map(({ item }) => item)
    .filter(isUsual);
}

/** A transaction is as old as the oldest that waits for it. */
function withEarliestArrivals<T extends Ready>(run: T[]) {
  let arrival = Infinity;
  return run
    .toReversed()
    .map((item) => ({ item, arrival: (arrival = Math.min(arrival, item.arrival)) }))
    .reverse();
}

export class BuildingOrder<T extends Ready> {
  private readonly open: Set<Place<T>>;
  /** Choices alternate between the two. Each also holds the places that the other has chosen. */
  private heaps: Heap<Place<T>>[];
  private readonly latecomers: Set<T>;
  private choices = 0;
  private last?: Place<T>;
  private isInLastPlaces = false;

  constructor(senders: { ready: T[]; pooled: number }[], most: number) {
    this.latecomers = new Set(
      latecomersAmong(
        senders.map(({ ready }) => ready),
        most,
      ),
    );
    const withReady = senders.filter(({ ready }) => ready.length > 0);
    this.open = new Set(withReady.map((sender) => ({ ...sender, index: 0 })));
    this.heaps = this.sorted((priority) => priority);
  }

  choose(): T | undefined {
    const heap = this.heaps[this.choices++ % 2];
    do this.last = heap.pop();
    while (this.last && !this.open.delete(this.last));
    return this.last?.ready[this.last.index];
  }

  /** The last choice is in the block, so its sender's next may follow. */
  noteTaken(): void {
    const next = { ...this.last!, index: this.last!.index + 1 };
    if (next.index === next.ready.length) return;
    this.open.add(next);
    for (const heap of this.heaps) heap.push(next);
  }

  beginLastPlaces(): void {
    if (this.isInLastPlaces) return;
    this.isInLastPlaces = true;
    this.heaps = this.sorted(inLastPlaces);
  }

  private sorted(rankOf: (priority: Priority) => Priority): Heap<Place<T>>[] {
    return [false, true].map((fewestFirst) => {
      return new Heap([...this.open], (a, b) => {
        const [first, second] = [a.ready[a.index], b.ready[b.index]];
        return (
          Number(this.latecomers.has(first)) - Number(this.latecomers.has(second)) ||
          highestFirst(rankOf(first.priority), rankOf(second.priority)) ||
          (fewestFirst && a.pooled - b.pooled) ||
          first.arrival - second.arrival
        );
      });
    });
  }
}
