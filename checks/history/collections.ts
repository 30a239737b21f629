export function groupBy<T, Key>(items: Iterable<T>, keyOf: (item: T) => Key): Map<Key, T[]> {
  const groups = new Map<Key, T[]>();
  for (const item of items) {
    const key = keyOf(item);
    const group = groups.get(key);
    if (group) {
      group.push(item);
    } else {
      groups.set(key, [item]);
    }
  }
  return groups;
}

/** Makes one if there is none. */
export function entryOf<Key, T>(map: Map<Key, T>, key: Key, make: () => T): T {
  return map.get(key) ?? map.set(key, make()).get(key)!;
}

/** Of the items that share a key, keeps the first. */
export function distinctBy<T>(items: Iterable<T>, keyOf: (item: T) => unknown): T[] {
  const keys = new Set();
  const distinct: T[] = [];
  for (const item of items) {
    if (keys.add(keyOf(item)).size > distinct.length) distinct.push(item);
  }
  return distinct;
}

/** Works a thing out once for each object. */
export function remembering<From extends object, T>(work: (from: From) => T): (from: From) => T {
  const known = new WeakMap<From, T>();
  return (from) => known.get(from) ?? known.set(from, work(from)).get(from)!;
}

export function byTime<T extends { t: number }>(items: T[]): T[] {
  return items.toSorted((a, b) => a.t - b.t);
}

/** Of items in time order, those that went higher than all before them. */
export function advances<T extends { number: number }>(items: T[]): T[] {
  const records: T[] = [];
  for (const item of items) {
    if (item.number > (records.at(-1)?.number ?? -1)) records.push(item);
  }
  return records;
}

/** Of items in time order, the last that is strictly before `t`. */
export function lastBefore<T extends { t: number }>(items: T[], t: number): T | undefined {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    [low, high] = items[middle].t < t ? [middle + 1, high] : [low, middle];
  }
  return items[low - 1];
}
