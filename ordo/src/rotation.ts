/** Goes round and round a collection that changes, a few at a time. */
export class Rotation<T> {
  /** The rest of this round, last first. */
  private rest: T[] = [];

  constructor(
    private readonly all: Pick<ReadonlySet<T>, "size" | "has"> & { keys(): Iterable<T> },
  ) {}

  /** The next so many, or all if there are no more. */
  next(count: number): T[] {
    if (count >= this.all.size) return [...this.all.keys()];
    const taken: T[] = [];
    while (taken.length < count) {
      if (this.rest.length === 0) this.rest = [...this.all.keys()].reverse();
      const next = this.rest.pop()!;
      if (this.all.has(next)) taken.push(next);
    }
    return taken;
  }
}
