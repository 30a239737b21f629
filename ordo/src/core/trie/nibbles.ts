/** Keys are bytes, and a trie goes through them half a byte at a time (T1). */

/** A key or part of one, as hex digits without `0x`. String order is the order of keys. */
export type Nibbles = string;

/** A node's partial key, where it lies. Both numbers count nibbles. */
export interface Partial {
  readonly source: Buffer;
  readonly partialAt: number;
  readonly partialLength: number;
}

export const nibbleAt = (bytes: Uint8Array, at: number) =>
  at & 1 ? bytes[at >> 1] & 15 : bytes[at >> 1] >> 4;

export function nibblesOf({ source, partialAt, partialLength }: Partial): Nibbles {
  const odd = partialAt & 1;
  const digits = source.toString("hex", partialAt >> 1, (partialAt + partialLength + 1) >> 1);
  return digits.slice(odd, odd + partialLength);
}

/** How far the partial key agrees with `key` from its nibble `at` on. */
export function countShared(partial: Partial, key: Uint8Array, at: number): number {
  const { source, partialAt } = partial;
  const most = Math.min(partial.partialLength, 2 * key.length - at);
  const areAligned = ((partialAt ^ at) & 1) === 0;
  let count = 0;
  while (count < most && nibbleAt(source, partialAt + count) === nibbleAt(key, at + count)) {
    count++;
    if (!areAligned || (at + count) & 1) continue;
    let ours = (partialAt + count) >> 1;
    let theirs = (at + count) >> 1;
    while (count + 2 <= most && source[ours++] === key[theirs++]) count += 2;
  }
  return count;
}
