/** Bounds on what many connections hold together. */

/** Those who must go so that the others fit: the greediest of the origins that hold most. */
export function overBudget<T extends { heldBytes: number; origin?: string }>(
  all: Iterable<T>,
  bytes: number,
): T[] {
  const totals = new Map<unknown, number>();
  return [...all]
    .map((holder) => ({ holder, held: holder.heldBytes }))
    .sort((a, b) => a.held - b.held)
    .map(({ holder, held }) => {
      const origin = holder.origin ?? holder;
      totals.set(origin, (totals.get(origin) ?? 0) + held);
      return { holder, held, total: totals.get(origin)! };
    })
    .sort((a, b) => a.total - b.total)
    .flatMap(({ holder, held }) => ((bytes -= held) < 0 ? [holder] : []));
}

/** Sorted out by origin, or by group of origins. */
export function crowds<T extends { origin: string }>(
  all: Iterable<T>,
  groupOf = (origin: string) => origin,
): T[][] {
  const groups = new Map<string, T[]>();
  for (const one of all) {
    if (!groups.get(groupOf(one.origin))?.push(one)) groups.set(groupOf(one.origin), [one]);
  }
  return [...groups.values()];
}

export function largestCrowd<T extends { origin: string }>(
  all: Iterable<T>,
  groupOf?: (origin: string) => string,
): T[] {
  return crowds(all, groupOf).reduce((a, b) => (b.length > a.length ? b : a), []);
}

/** A table that addresses share (R4). None may hold more than it leaves free, so none can fill it. */
export class Room {
  private readonly held = new Map<string, number>();

  private free: number;

  constructor(capacity: number) {
    this.free = capacity;
  }

  fits(origin: string, weight: number): boolean {
    return (this.held.get(origin) ?? 0) + 2 * weight <= this.free;
  }

  /** A negative weight gives room back. */
  take(origin: string, weight: number): void {
    const held = (this.held.get(origin) ?? 0) + weight;
    if (held > 0) this.held.set(origin, held);
    else this.held.delete(origin);
    this.free -= weight;
  }
}

/** Lets so many tasks run at once. The others wait, in order. */
export class Limit {
  private tasks = 0;
  private readonly waiting: (() => void)[] = [];

  constructor(private readonly most: number) {}

  /** With room, the task begins before this returns. */
  async run<T>(task: () => Promise<T>): Promise<T> {
    if (++this.tasks > this.most) await new Promise<void>((resolve) => this.waiting.push(resolve));
    try {
      return await task();
    } finally {
      this.tasks--;
      this.waiting.shift()?.();
    }
  }
}
