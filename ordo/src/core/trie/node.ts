/**
 * The state is a radix-16 Merkle trie (T1). No node is ever changed, so forks share what they have
 * in common. This file is the encoding of one node (T2, T3), which is read where it lies.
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

export function nibbleAt(key: Nibbles, index: number): number {
  const code = key.charCodeAt(index);
  return code < 97 ? code - 48 : code - 87;
}

/** `startsWith` goes a character at a time, and a leaf has about 90. */
export const holdsAt = (key: Nibbles, part: Nibbles, at: number) =>
  key.slice(at, at + part.length) === part;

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

/** In a page, the addresses of its children follow its encoding, and then that of a hashed value. */
export class Node {
  readonly partial: Nibbles;
  readonly bitmap: number;
  readonly hasValue: boolean;
  readonly isHashed: boolean;
  /** Of the value itself, or its hash. It ends where the references to the children (T3) begin. */
  readonly valueAt: number;
  readonly childrenAt: number;
  /** By index, those that a trie has remembered. */
  children: (Node | undefined)[] | undefined;

  constructor(
    readonly source: Buffer,
    readonly start: number,
    readonly end: number,
    readonly address = NO_ADDRESS,
  ) {
    const kind = KIND_BY_BYTE[source[start]];
    ensureCanonical(kind);
    let at = start + 1;
    let length = source[start] & kind.mask;
    if (length === kind.mask) {
      do length += source[at];
      while (source[at++] === layout.lengthStep);
    }
    ensureCanonical(length % 2 === 0 || source[at] < 16);
    this.partial = length
      ? source.toString("hex", at, (at += (length + 1) >> 1)).slice(length % 2)
      : "";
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
    return this.source.readUIntLE(this.end + ADDRESS_BYTES * index, ADDRESS_BYTES);
  }

  /** Those of the children from one index until another. */
  copyAddresses(target: Buffer, at: number, first: number, until: number): void {
    for (let from = ADDRESS_BYTES * first; from < ADDRESS_BYTES * until; from++) {
      target[at++] = this.address ? this.source[this.end + from] : NO_ADDRESS;
    }
  }

  /** Where the reference begins, with its length. */
  referenceAt(index: number): number {
    const areHashes = this.end - this.childrenAt === (1 + HASH_BYTES) * countBits(this.bitmap);
    return areHashes ? this.childrenAt + (1 + HASH_BYTES) * index : this.skipReferences(index);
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
