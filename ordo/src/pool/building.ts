/** The order in which an author takes ready transactions (X11, Building). */

import Heap from "tinyqueue";
import { highestFirst, REPORT_PRIORITY } from "../core/execution/priority.js";
import { FIRST_PLACES, LAST_PLACES } from "./fronts.js";
import type { Order, Place, Ready, Snapshot } from "./fronts.js";

/** Gives the sender's next after this one, if that is ready. */
type Successor<T> = (item: T) => T | undefined;

/** Each sender's ready transactions, or none if there are more than so many in all. */
function runsIfAtMost<T>(most: number, fronts: Snapshot<T>, after: Successor<T>): T[][] {
  const [sorted] = fronts.sorted.values();
  if (fronts.unsorted.length + sorted.size > most) return [];
  const runs: T[][] = [];
  for (const place of [...fronts.unsorted, ...sorted.keysArray()]) {
    const run: T[] = [];
    for (let item: T | undefined = place.item; item; item = after(item)) {
      if (--most < 0) return [];
      run.push(item);
    }
    runs.push(run);
  }
  return runs;
}

/** In a short queue, those of the usual priority that first come, first served would leave out. */
function latecomersAmong<T extends Ready>(runs: T[][], most: number): T[] {
  const ready = runs.flat();
  if (ready.length <= most) return [];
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

/** The places in one order. It reads only as far into those that are sorted as it gives. */
class Line<T extends Ready> {
  private readonly heap: Heap<Place<T>>;
  /** None that is yet to be read goes before this one. */
  private lastRead?: Place<T>;

  constructor(
    order: Order,
    places: Place<T>[],
    private readonly sorted: Iterator<Place<T>>,
    private readonly isLate: (place: Place<T>) => boolean,
  ) {
    this.heap = new Heap(places, (a, b) => Number(isLate(a)) - Number(isLate(b)) || order(a, b));
    this.read();
  }

  push(place: Place<T>): void {
    this.heap.push(place);
  }

  pop(): Place<T> | undefined {
    const place = this.heap.pop();
    if (place && place === this.lastRead) this.read();
    return place;
  }

  private read(): void {
    while ((this.lastRead = this.sorted.next().value)) {
      this.heap.push(this.lastRead);
      if (!this.isLate(this.lastRead)) return;
    }
  }
}

export class BuildingOrder<T extends Ready> {
  /** Choices alternate between the two. Each also holds the places that the other has chosen. */
  private lines: Line<T>[];
  private readonly chosen = new Set<T>();
  /** All but the sorted ones. */
  private readonly places: (Place<T> & { before?: T })[];
  private readonly latecomers: Set<T>;
  private choices = 0;
  private last?: Place<T>;
  isInLastPlaces = false;

  constructor(
    private readonly fronts: Snapshot<T>,
    private readonly after: Successor<T>,
    most: number,
  ) {
    this.latecomers = new Set(latecomersAmong(runsIfAtMost((7 * most) / 4, fronts, after), most));
    this.places = [...fronts.unsorted];
    this.lines = this.linesIn(FIRST_PLACES);
  }

  choose(isPassedOver = (_: T) => false): T | undefined {
    const line = this.lines[this.choices++ % 2];
    do this.last = line.pop();
    while (this.last && (this.chosen.has(this.last.item) || isPassedOver(this.last.item)));
    if (this.last) this.chosen.add(this.last.item);
    return this.last?.item;
  }

  /** The last choice is in the block, so its sender's next may follow. */
  noteTaken(): void {
    const item = this.after(this.last!.item);
    if (!item) return;
    const next = { item, pooled: this.last!.pooled, before: this.last!.item };
    this.places.push(next);
    for (const line of this.lines) line.push(next);
  }

  /** Those that were chosen and never tried may be chosen again. */
  beginLastPlaces(untried: T[] = []): void {
    if (this.isInLastPlaces) return;
    for (const item of untried) this.chosen.delete(item);
    this.isInLastPlaces = true;
    this.lines = this.linesIn(LAST_PLACES);
  }

  private linesIn(orders: Order[]): Line<T>[] {
    const { chosen } = this;
    const open = this.places.filter(
      ({ item, before }) => !chosen.has(item) && (!before || chosen.has(before)),
    );
    const isLate = ({ item }: Place<T>) => this.latecomers.has(item);
    return orders.map((order) => {
      return new Line(order, [...open], this.fronts.sorted.get(order)!.keys(), isLate);
    });
  }
}
