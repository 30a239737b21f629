/**
 * The state is a radix-16 Merkle trie (T1). Ordo stores each node under its hash, so a root names a
 * state for ever, forks share what they have in common, and a proof is just a smaller database.
 *
 * This file is the encoding of one node (T2, T3).
 */

import { blake2b } from "../crypto.js";

/** A key or part of one, as hex digits without `0x`. String order is the order of keys. */
export type Nibbles = string;

/** Bytes, one a character. V8 slices and looks up such strings far faster than buffers. */
export type Binary = string;

export const toBinary = (bytes: Buffer): Binary => bytes.toString("latin1");
export const fromBinary = (text: Binary): Buffer => Buffer.from(text, "latin1");
export const digest = (bytes: Buffer): Binary => toBinary(blake2b(bytes));

export const HASH_BYTES = 32;
export const layout = { hashedNodeBytes: 32, hashedValueBytes: 33, lengthStep: 255 };

export interface Value {
  readonly hashed: boolean;
  /** The value itself, or its hash. */
  readonly bytes: Binary;
}

export interface Node<Child = Binary> {
  partial: Nibbles;
  value: Value | undefined;
  /** References (T3), by nibble. */
  children: (Child | undefined)[];
}

const KINDS = [
  { high: 0x40, mask: 63, branch: false, value: "inline" },
  { high: 0x20, mask: 31, branch: false, value: "hashed" },
  { high: 0x80, mask: 63, branch: true, value: "none" },
  { high: 0xc0, mask: 63, branch: true, value: "inline" },
  { high: 0x10, mask: 15, branch: true, value: "hashed" },
];

export function nibbleAt(key: Nibbles, index: number): number {
  const code = key.charCodeAt(index);
  return code < 97 ? code - 48 : code - 87;
}

const char = String.fromCharCode;

/** `Bytes`, for the lengths below 64 that a node can hold. */
const shortBytes = (bytes: Binary) => char(4 * bytes.length) + bytes;

export function encodeNode({ partial, value, children }: Node): Buffer {
  let bitmap = 0;
  let references = "";
  for (let nibble = 0; nibble < children.length; nibble++) {
    const child = children[nibble];
    if (child === undefined) continue;
    bitmap |= 1 << nibble;
    references += shortBytes(child);
  }
  const held = !value ? "none" : value.hashed ? "hashed" : "inline";
  const { high, mask } = KINDS.find((kind) => kind.branch === bitmap > 0 && kind.value === held)!;

  let head = char(high | Math.min(partial.length, mask));
  for (let rest = partial.length - mask; rest >= 0; rest -= layout.lengthStep) {
    head += char(Math.min(rest, layout.lengthStep));
  }
  let tail = bitmap > 0 ? char(bitmap & 255, bitmap >> 8) : "";
  if (value) tail += value.hashed ? value.bytes : shortBytes(value.bytes);
  tail += references;

  const padded = partial.length % 2 ? "0" + partial : partial;
  const encoding = Buffer.allocUnsafe(head.length + padded.length / 2 + tail.length);
  encoding.write(head, "latin1");
  if (padded) encoding.write(padded, head.length, "hex");
  encoding.write(tail, encoding.length - tail.length, "latin1");
  return encoding;
}

export function ensureCanonical(condition: unknown): asserts condition {
  if (!condition) throw new Error("a trie node is not in canonical form (T5)");
}

export function decodeNode(encoding: Buffer): Node {
  const text = toBinary(encoding);
  let at = 1;
  const take = (length: number) => text.slice(at, (at += length));
  const takeBytes = (most: number) => {
    const prefix = encoding[at++];
    ensureCanonical(prefix % 4 === 0 && prefix / 4 <= most);
    return take(prefix / 4);
  };

  const kind = KINDS.find(({ high, mask }) => (encoding[0] & ~mask) === high);
  ensureCanonical(kind);
  let length = encoding[0] & kind.mask;
  if (length === kind.mask) {
    do length += encoding[at];
    while (encoding[at++] === layout.lengthStep);
  }
  ensureCanonical(length % 2 === 0 || encoding[at] < 16);
  const partial = encoding.toString("hex", at, (at += Math.ceil(length / 2))).slice(length % 2);
  const bitmap = kind.branch ? encoding[at++] | (encoding[at++] << 8) : 0;

  const hashed = kind.value === "hashed";
  const value =
    kind.value === "none"
      ? undefined
      : { hashed, bytes: hashed ? take(HASH_BYTES) : takeBytes(layout.hashedValueBytes - 1) };
  const children: Node["children"] = [];
  for (let rest = bitmap; rest > 0; rest >>= 1) {
    children.push(rest & 1 ? takeBytes(HASH_BYTES) : undefined);
  }
  const forks = (bitmap & (bitmap - 1)) > 0;
  ensureCanonical(at === encoding.length && (!kind.branch || forks || (bitmap > 0 && value)));
  return { partial, value, children };
}
