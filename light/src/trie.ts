// Reading a value out of a proof (T2, T5). The root is a final block's, so every node that a hash
// leads to is canonical, and is not checked again.

import { demand, hashOf, toHex } from "./bytes.js";

const HASH_BYTES = 32;
const EMPTY_ROOT = hashOf(Uint8Array.of(0));

/** By the first byte's high bits. `most` masks the others. */
const KINDS = [
  { bits: 0x40, most: 63, isBranch: false, value: "plain" },
  { bits: 0x80, most: 63, isBranch: true, value: "none" },
  { bits: 0xc0, most: 63, isBranch: true, value: "plain" },
  { bits: 0x20, most: 31, isBranch: false, value: "hashed" },
  { bits: 0x10, most: 15, isBranch: true, value: "hashed" },
] as const;

/** Null if the proof shows that the key is absent. It throws if the proof shows nothing. */
export function provenValue(root: string, proof: Uint8Array[], key: Uint8Array): Uint8Array | null {
  const find = finderIn(proof);
  const node = nodeAt(root, find, key);
  return node?.isHashed ? find(toHex(node.value!)) : (node?.value ?? null);
}

/** The same for the value's hash, for which the proof need not hold a long value. */
export function provenHash(root: string, proof: Uint8Array[], key: Uint8Array): string | null {
  const node = nodeAt(root, finderIn(proof), key);
  if (!node?.value) return null;
  return node.isHashed ? toHex(node.value) : hashOf(node.value);
}

function finderIn(proof: Uint8Array[]): (hash: string) => Uint8Array {
  const entries = new Map(proof.map((entry) => [hashOf(entry), entry]));
  return (hash) => {
    const entry = entries.get(hash);
    demand(entry, "a proof is incomplete");
    return entry;
  };
}

function nodeAt(root: string, find: (hash: string) => Uint8Array, key: Uint8Array) {
  if (root === EMPTY_ROOT) return null;
  let rest = toHex(key).slice(2);
  let node = decode(find(root));
  while (rest.startsWith(node.partialKey)) {
    rest = rest.slice(node.partialKey.length);
    if (rest === "") return node;
    const child = node.children[parseInt(rest[0], 16)];
    if (!child) break;
    node = decode(child.length === HASH_BYTES ? find(toHex(child)) : child);
    rest = rest.slice(1);
  }
  return null;
}

function decode(encoding: Uint8Array) {
  let at = 1;
  const take = (count: number) => encoding.slice(at, (at += count));
  // No length is over 32, so each is a `Compact` of one byte.
  const takeBytes = () => take(encoding[at++] >> 2);
  const kind = KINDS.find(({ bits, most }) => (encoding[0] & ~most) === bits)!;
  let nibbles = encoding[0] & kind.most;
  for (let more = nibbles === kind.most ? 255 : 0; more === 255; nibbles += more)
    more = encoding[at++];
  const partialKey = toHex(take(Math.ceil(nibbles / 2))).slice(2 + (nibbles % 2));
  const [low, high] = kind.isBranch ? take(2) : [0, 0];
  const isHashed = kind.value === "hashed";
  const value = kind.value === "none" ? null : isHashed ? take(HASH_BYTES) : takeBytes();
  const children = Array.from({ length: 16 }, (_, nibble) =>
    (((high << 8) | low) >> nibble) & 1 ? takeBytes() : null,
  );
  return { partialKey, isHashed, value, children };
}
