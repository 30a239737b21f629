/** The places of some ready transactions, by priority (R5.1). */

import btree from "sorted-btree";
import { ABOVE_ALL, type Priority } from "../core/execution/priority.js";

export class Ranks {
  private readonly byPriority = new btree.default<Priority, number>(
    undefined,
    btree.simpleComparator as (a: unknown, b: unknown) => number,
  );

  /** With 1 for one that joins, and -1 for one that leaves. */
  count({ priority, places }: { priority: Priority; places: number }, change: 1 | -1): void {
    const left = (this.byPriority.get(priority) ?? 0) + change * places;
    if (left > 0) this.byPriority.set(priority, left);
    else this.byPriority.delete(priority);
  }

  /** Whether those of that priority or higher take so many. It takes at most as many steps. */
  fill(places: number, priority: Priority): boolean {
    this.byPriority.forRange(priority, ABOVE_ALL, true, (_, taken) =>
      (places -= taken) > 0 ? undefined : { break: true },
    );
    return places <= 0;
  }
}
