import { Cursor, hex, type Hex, unhex } from "../../history/scale.js";
import { hashOf } from "../common/program.js";

interface TrieNode {
  /** In hex digits, each of which is a nibble. */
  partialKey: string;
  value: Hex | null;
  isValueHashed: boolean;
  children: (Buffer | undefined)[];
}

/** The value that a proof shows for a key (spec T5). Throws if an entry is missing. */
export function provenValue(root: Hex, proof: Hex[], key: Hex): Hex | null {
  const entries = new Map(proof.map((entry) => [hashOf(entry), entry]));
  const entry = (hash: Hex) => {
    if (!entries.has(hash)) throw new Error(`the proof lacks ${hash}`);
    return entries.get(hash)!;
  };
  let node = readNode(unhex(entry(root)));
  let rest = key.slice(2);
  while (rest !== node.partialKey) {
    const { partialKey, children } = node;
    const child = rest.startsWith(partialKey) && children[parseInt(rest[partialKey.length], 16)];
    if (!child) return null;
    node = readNode(child.length === 32 ? unhex(entry(hex(child))) : child);
    rest = rest.slice(partialKey.length + 1);
  }
  return node.isValueHashed ? entry(node.value!) : node.value;
}

/** Spec T2. The first byte's high bits give the node's kind, and the others begin a length. */
function readNode(encoded: Buffer): TrieNode {
  const cursor = new Cursor(encoded);
  const first = cursor.number(1);
  const lengthBits = first >> 6 ? 6 : first >> 5 ? 5 : 4;
  const length = readLength(cursor, first, (1 << lengthBits) - 1);
  const partialKey = cursor
    .take(Math.ceil(length / 2))
    .toString("hex")
    .slice(length % 2);
  const isBranch = first >> 7 === 1 || lengthBits === 4;
  const bitmap = isBranch ? cursor.number(2) : 0;
  const isValueHashed = lengthBits < 6;
  const hasValue = first >> 6 !== 2;
  const value = isValueHashed ? cursor.hash() : hasValue ? hex(cursor.bytes()) : null;
  const children = Array.from({ length: 16 }, (_, nibble) =>
    bitmap & (1 << nibble) ? cursor.bytes() : undefined,
  );
  return { partialKey, value, isValueHashed, children };
}

function readLength(cursor: Cursor, first: number, most: number): number {
  let length = first & most;
  for (let hasMore = length === most; hasMore;) {
    const more = cursor.number(1);
    length += more;
    hasMore = more === 255;
  }
  return length;
}
