/**
 * A cache that keeps what was used lately. When the young half has taken in `capacity` of weight it
 * becomes the old half, and the old half is dropped.
 */
export class Recent<V, K = string> {
  private young = new Map<K, V>();
  private old = new Map<K, V>();
  private weight = 0;

  constructor(
    private readonly capacity: number,
    private readonly weigh: (value: V) => number = () => 1,
  ) {}

  /** The cached value, or else what `load` gives, which is cached unless it is undefined. */
  obtain<R extends V | undefined>(key: K, load: () => R): V | R {
    const young = this.young.get(key);
    if (young !== undefined) return young;
    const value = this.old.get(key) ?? load();
    if (value === undefined) return value;
    if (this.weight >= this.capacity) {
      this.old = this.young;
      this.young = new Map();
      this.weight = 0;
    }
    this.weight += this.weigh(value);
    this.young.set(key, value);
    return value;
  }

  deleteEach(isSpent: (value: V) => boolean): void {
    for (const half of [this.young, this.old]) {
      for (const [key, value] of half) if (isSpent(value)) half.delete(key);
    }
  }

  delete(key: K): void {
    this.young.delete(key);
    this.old.delete(key);
  }
}
