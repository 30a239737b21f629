/** Each sender's next ready transaction, kept so that an author need not look at them all (X11). */

import btree from "sorted-btree";
import { highestFirst, inLastPlaces, type Priority } from "../core/execution/priority.js";

/** To put so many in order takes an author less than to keep them so takes every node. */
const MAX_UNSORTED = 4096;
/** A sender often changes several times in a row. */
const MAX_CHANGED = 256;

export interface Ready {
  readonly priority: Priority;
  readonly arrival: number;
}

/** A ready transaction, and how many its sender has pooled. */
export type Place<T> = { readonly item: T; readonly pooled: number };
export type Order = (a: Place<Ready>, b: Place<Ready>) => number;

function ordersBy(rankOf: (priority: Priority) => Priority): Order[] {
  return [false, true].map((fewestFirst): Order => {
    return (a, b) =>
      highestFirst(rankOf(a.item.priority), rankOf(b.item.priority)) ||
      (fewestFirst && a.pooled - b.pooled) ||
      a.item.arrival - b.item.arrival;
  });
}

/** An author's choices alternate between the two of each. */
export const FIRST_PLACES = ordersBy((priority) => priority);
export const LAST_PLACES = ordersBy(inLastPlaces);

/** A place is in `unsorted`, or else in each of `sorted`. */
export interface Snapshot<T> {
  unsorted: Place<T>[];
  sorted: Map<Order, btree.default<Place<T>>>;
}

export class Fronts<Sender, T extends Ready> {
  private readonly changed = new Set<Sender>();
  private readonly places = new Map<Sender, Place<T>>();
  private readonly unsorted = new Set<Place<T>>();
  private readonly sorted = new Map(
    [...FIRST_PLACES, ...LAST_PLACES].map((order) => {
      return [order, new btree.default<Place<T>>(undefined, order)];
    }),
  );

  constructor(
    private readonly frontOf: (sender: Sender) => Place<T> | undefined,
    private readonly maxUnsorted = MAX_UNSORTED,
  ) {}

  noteChange(sender: Sender): void {
    if (this.changed.size >= MAX_CHANGED) this.update();
    this.changed.add(sender);
  }

  /** A tree is copied only where it later changes. */
  snapshot(): Snapshot<T> {
    this.update();
    const sorted = new Map([...this.sorted].map(([order, tree]) => [order, tree.clone()]));
    return { unsorted: [...this.unsorted], sorted };
  }

  private update(): void {
    for (const sender of this.changed) {
      const [old, place] = [this.places.get(sender), this.frontOf(sender)];
      if (old?.item === place?.item && old?.pooled === place?.pooled) continue;
      if (old && !this.unsorted.delete(old)) this.sorted.forEach((tree) => tree.delete(old));
      if (place) this.add(sender, place);
      else this.places.delete(sender);
    }
    this.changed.clear();
  }

  private add(sender: Sender, place: Place<T>): void {
    this.places.set(sender, place);
    if (this.unsorted.size < this.maxUnsorted) this.unsorted.add(place);
    else this.sorted.forEach((tree) => tree.set(place, undefined));
  }
}
