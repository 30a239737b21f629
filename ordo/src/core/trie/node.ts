/**
 * The state is a radix-16 Merkle trie (T1). No node is ever changed, so forks share what they have
 * in common. This file is the encoding of one node (T2, T3), which is read where it lies.
 */

import { read24 } from "../bytes.js";
import { blake2b } from "../crypto.js";
import { countShared, type Partial } from "./nibbles.js";

/** Bytes, one a character. V8 slices and looks up such strings far faster than buffers. */
export type Binary = string;

export const toBinary = (bytes: Buffer): Binary => bytes.toString("latin1");
export const fromBinary = (text: Binary): Buffer => Buffer.from(text, "latin1");
export const digest = (bytes: Buffer): Binary => toBinary(blake2b(bytes));

export const HASH_BYTES = 32;
export const layout = { hashedNodeBytes: 32, hashedValueBytes: 33, lengthStep: 255 };

/** Where an entry lies (see pages.ts). With none, it is found by its hash. */
export type Address = number;
export const NO_ADDRESS: Address = 0;
export const ADDRESS_BYTES = 6;

export const KINDS = [
  { high: 0x40, mask: 63, branch: false, value: "inline" },
  { high: 0x20, mask: 31, branch: false, value: "hashed" },
  { high: 0x80, mask: 63, branch: true, value: "none" },
  { high: 0xc0, mask: 63, branch: true, value: "inline" },
  { high: 0x10, mask: 15, branch: true, value: "hashed" },
];

export function ensureCanonical(condition: unknown): asserts condition {
  if (!condition) throw new Error("a trie node is not in canonical form (T5)");
}

const KIND_BY_BYTE = Array.from({ length: 256 }, (_, byte) =>
  KINDS.find(({ high, mask }) => (byte & ~mask) === high),
);

const BITS_IN_BYTE = new Uint8Array(256).map((_, byte) => byte.toString(2).split("1").length - 1);

/** Of 16. */
export function countBits(bitmap: number): number {
  return BITS_IN_BYTE[bitmap & 255] + BITS_IN_BYTE[bitmap >> 8];
}

export const lowestBit = (bitmap: number) => 31 - Math.clz32(bitmap & -bitmap);

/** A key that a block uses. `value` is what the block last wrote to it, with null for a clear. */
export interface Cell {
  readonly key: Buffer;
  /** Of the nodes on its path (T5). */
  readonly last: Node | undefined;
  /** That node holds its value in the parent's state. */
  readonly isOld: boolean;
  value: Buffer | null | undefined;
}

/** In a page, the addresses of its children follow its encoding, and then that of a hashed value. */
export class Node implements Partial {
  // A field that is not only declared is set twice, and V8 then does not know its type.
  declare readonly source: Buffer;
  declare readonly start: number;
  declare readonly end: number;
  declare readonly address: Address;
  declare readonly above: Node | undefined;
  /** How many nodes are on the path to it, itself included. */
  declare readonly depth: number;
  /** The nibble of a key at which its partial key begins. */
  declare readonly keyAt: number;
  declare readonly partialAt: number;
  declare readonly partialLength: number;
  declare readonly bitmap: number;
  declare readonly hasValue: boolean;
  declare readonly isHashed: boolean;
  /** Of the value itself, or its hash. It ends where the references to the children (T3) begin. */
  declare readonly valueAt: number;
  declare readonly childrenAt: number;
  /** These three are for a trie that remembers its nodes. Children are by index. */
  declare children: (Node | undefined)[] | undefined;
  /** H5 */
  declare isTouched: boolean;
  declare cell: Cell | undefined;

  constructor(source: Buffer, start: number, end: number, address: Address, above?: Node) {
    this.source = source;
    this.start = start;
    this.end = end;
    this.address = address;
    this.above = above;
    this.depth = above ? above.depth + 1 : 1;
    this.keyAt = above ? above.keyAt + above.partialLength + 1 : 0;
    this.children = undefined;
    this.isTouched = false;
    this.cell = undefined;
    const kind = KIND_BY_BYTE[source[start]];
    ensureCanonical(kind);
    let at = start + 1;
    let length = source[start] & kind.mask;
    if (length === kind.mask) {
      do length += source[at];
      while (source[at++] === layout.lengthStep);
    }
    ensureCanonical(length % 2 === 0 || source[at] < 16);
    this.partialAt = 2 * at + (length & 1);
    this.partialLength = length;
    at += (length + 1) >> 1;
    this.bitmap = kind.branch ? source[at++] | (source[at++] << 8) : 0;
    this.hasValue = kind.value !== "none";
    this.isHashed = kind.value === "hashed";
    const isInline = kind.value === "inline";
    const valueBytes = isInline
      ? this.lengthAt(at++, layout.hashedValueBytes - 1)
      : this.isHashed
        ? HASH_BYTES
        : 0;
    this.valueAt = at;
    this.childrenAt = at + valueBytes;
    if (address) return;
    const children = countBits(this.bitmap);
    ensureCanonical(this.skipReferences(children) === end);
    ensureCanonical(!kind.branch || children > (this.hasValue ? 0 : 1));
  }

  /** For the last node on the path to that key. */
  holds(key: Uint8Array): boolean {
    const { hasValue, keyAt, partialLength } = this;
    if (!hasValue || keyAt + partialLength !== 2 * key.length) return false;
    return countShared(this, key, keyAt) === partialLength;
  }

  /** The value itself, or its hash. */
  get heldValue(): Binary {
    return this.source.toString("latin1", this.valueAt, this.childrenAt);
  }

  get valueAddress(): Address {
    return this.addressOf(countBits(this.bitmap));
  }

  has(nibble: number): boolean {
    return (this.bitmap & (1 << nibble)) !== 0;
  }

  /** How many children come before this one. */
  indexOf(nibble: number): number {
    return countBits(this.bitmap & ((1 << nibble) - 1));
  }

  addressOf(index: number): Address {
    if (!this.address) return NO_ADDRESS;
    const at = this.end + ADDRESS_BYTES * index;
    return read24(this.source, at) + read24(this.source, at + 3) * 2 ** 24;
  }

  /** No child is written in place. */
  get hasOnlyHashes(): boolean {
    return this.end - this.childrenAt === (1 + HASH_BYTES) * countBits(this.bitmap);
  }

  /** Where the reference begins, with its length. */
  referenceAt(index: number): number {
    return this.hasOnlyHashes
      ? this.childrenAt + (1 + HASH_BYTES) * index
      : this.skipReferences(index);
  }

  reference(index: number): Binary {
    const at = this.referenceAt(index);
    return this.source.toString("latin1", at + 1, at + 1 + this.lengthAt(at, HASH_BYTES));
  }

  private skipReferences(count: number): number {
    let at = this.childrenAt;
    while (count-- > 0) at += 1 + this.lengthAt(at, HASH_BYTES);
    return at;
  }

  private lengthAt(at: number, most: number): number {
    const prefix = this.source[at];
    ensureCanonical(prefix % 4 === 0 && prefix <= 4 * most);
    return prefix >> 2;
  }
}
