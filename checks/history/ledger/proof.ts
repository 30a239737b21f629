// Reads a proof (spec T5), with no help from the model's trie.

import { blake256 } from "../crypto.js";
import { Cursor, hex, type Hex, unhex } from "../scale.js";

const HASH_SIZE = 32;

/** What a proof shows of a key: its value, null if it is absent, or undefined if it shows nothing. */
export function proven(proof: Hex[], root: Hex, key: Hex): Hex | null | undefined {
  const entries = new Map(proof.map(unhex).map((entry) => [hex(blake256(entry)), entry]));
  let nibbles = key.slice(2);
  for (let encoding = entries.get(root); encoding;) {
    const node = Cursor.decode(encoding, readNode);
    if (!node) return undefined;
    if (!nibbles.startsWith(node.partial)) return null;
    if (nibbles === node.partial) {
      const value = node.isHashed ? entries.get(hex(node.value!)) : node.value;
      return value && hex(value);
    }
    const child = node.children[parseInt(nibbles[node.partial.length], 16)];
    if (!child) return null;
    encoding = child.length === HASH_SIZE ? entries.get(hex(child)) : child;
    nibbles = nibbles.slice(node.partial.length + 1);
  }
  return undefined;
}

function readNode(cursor: Cursor) {
  const first = cursor.number(1);
  const isHashed = first < 0x40;
  const isBranch = first >= 0x80 || first < 0x20;
  const most = isHashed ? (isBranch ? 0x0f : 0x1f) : 0x3f;
  let length = first & most;
  for (let more = length === most ? 255 : 0; more === 255; length += more) more = cursor.number(1);

  const partial = cursor
    .take(Math.ceil(length / 2))
    .toString("hex")
    .slice(length % 2);
  const bitmap = isBranch ? cursor.number(2) : 0;
  const hasValue = first >> 6 !== 2;
  const value = isHashed ? cursor.take(HASH_SIZE) : hasValue ? cursor.bytes() : null;
  const children = Array.from({ length: 16 }, (_, i) =>
    bitmap & (1 << i) ? cursor.bytes() : null,
  );
  return { partial, isHashed, value, children };
}
