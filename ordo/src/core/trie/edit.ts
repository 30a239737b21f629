/** Writing a state: the writes are made in copies of the nodes on their paths, which are then stored (T4). */

import type { Hash } from "../codec/block.js";
import { copyBytes, write24 } from "../bytes.js";
import { EMPTY, toHex } from "../codec/scale.js";
import { hashInto } from "../crypto.js";
import { finish, type Steps } from "../steps.js";
import { countShared, nibbleAt, nibblesOf, type Nibbles } from "./nibbles.js";
import { ADDRESS_BYTES, countBits, HASH_BYTES, KINDS, layout, NO_ADDRESS } from "./node.js";
import { Node, type Address, type Cell } from "./node.js";
import { PageWriter } from "./pages.js";
import { EMPTY_ROOT, emptyTrie, entriesInMemory, Trie } from "./trie.js";

const NODES_PER_STEP = 64;
/** Of a node with all its children and their addresses, apart from its partial key. */
const MAX_NODE_BYTES = 1024;

/** The last write to each key, with null for a clear. */
export type Writes = Map<Nibbles, Buffer | null>;

/** For `applying`, on that state. */
export function cellOf(base: Trie, key: Buffer, value: Buffer | null): Cell {
  const last = base.lastOnPath(key);
  return { key, last, isOld: !!last?.holds(key), value };
}

export const cellsOf = (base: Trie, writes: Writes): Cell[] =>
  Array.from(writes, ([key, value]) => cellOf(base, Buffer.from(key, "hex"), value));

/** A new state, and the pages that it adds to those of the state at `baseAddress`. */
export interface Update {
  root: Hash;
  address: Address;
  baseAddress: Address;
  pages: Map<number, Buffer>;
}

export interface Edited {
  source: Buffer;
  partialAt: number;
  partialLength: number;
  /** A new value, or the node that holds the old one. */
  value: Buffer | Node | undefined;
  bitmap: number;
  /** By nibble, those that were opened. The others are as in `base`. */
  children: (Edited | undefined)[] | undefined;
  /** The nibbles of those, and of the children that have gone. */
  changed: number;
  base: Node | undefined;
  /** These two are set once it is stored. */
  reference: Buffer;
  address: Address;
}

export class Edit {
  private readonly pages: PageWriter;
  private scratch = Buffer.allocUnsafe(2 * MAX_NODE_BYTES);
  private top: Edited | undefined;
  private visits = 0;
  private readonly addresses = Buffer.alloc(17 * ADDRESS_BYTES);

  constructor(private readonly base: Trie) {
    this.pages = new PageWriter(base.entries);
    this.top = base.top && copy(base.top);
  }

  /** No two cells have the same key. */
  *applying(cells: Cell[]): Steps<Update> {
    // Every path is opened before any is split.
    const newcomers: [Cell, Edited | undefined][] = [];
    for (const cell of cells) {
      const { key, last, isOld, value } = cell;
      if (isOld) this.opened(last!, key).value = value ?? undefined;
      else if (value) newcomers.push([cell, last && this.opened(last, key)]);
    }
    for (const [{ key, last, value }, node] of newcomers) {
      this.top ??= edited(key, 0, 2 * key.length);
      insert(node ?? this.top, key, last?.keyAt ?? 0, value!);
      if (++this.visits % NODES_PER_STEP === 0) yield;
    }
    const top = this.top && (yield* this.settling(this.top));
    if (top) this.store(top, true);
    const [root, address] = top ? [toHex(top.reference), top.address] : [EMPTY_ROOT, NO_ADDRESS];
    return { root, address, baseAddress: this.base.address, pages: this.pages.close() };
  }

  /** The copy of a node on the path to that key. */
  private opened(node: Node, key: Buffer): Edited {
    if (!node.above) return this.top!;
    const above = this.opened(node.above, key);
    const nibble = nibbleAt(key, node.keyAt - 1);
    return above.children?.[nibble] ?? setChild(above, nibble, copy(node))!;
  }

  /**
   * Removes and merges what T1 does not allow, at and below a node. The result is not stored yet,
   * since its parent may merge with it. A branch is merged only if it must be: a witness holds no
   * more (X8).
   */
  private *settling(node: Edited): Steps<Edited | undefined> {
    for (let rest = node.changed; rest > 0; rest &= rest - 1) {
      const nibble = 31 - Math.clz32(rest & -rest);
      const child = node.children![nibble]!;
      if (child.bitmap || !child.value) setChild(node, nibble, yield* this.settling(child));
    }
    if (++this.visits % NODES_PER_STEP === 0) yield;
    const children = countBits(node.bitmap);
    if (!node.value && children <= 1) return children === 1 ? this.merge(node) : undefined;
    return this.withChildrenStored(node);
  }

  withChildrenStored(node: Edited): Edited {
    const { children } = node;
    for (let nibble = 0; children && nibble < 16; nibble++) {
      if (children[nibble]) this.store(children[nibble]!, false);
    }
    return node;
  }

  /** A branch with no value and one child becomes part of that child's partial key (T1). */
  merge(branch: Edited): Edited {
    const nibble = 31 - Math.clz32(branch.bitmap);
    const child = branch.children?.[nibble] ?? copy(this.base.child(branch.base!, nibble));
    const partial = nibblesOf(branch) + nibble.toString(16) + nibblesOf(child);
    const source = Buffer.from(partial + "0", "hex");
    return { ...child, source, partialAt: 0, partialLength: partial.length };
  }

  /** Encodes it (T2), with the addresses that follow in a page. Its opened children are stored. */
  private store(node: Edited, isTop: boolean): void {
    const { partialLength, value, bitmap, children, base } = node;
    if (this.scratch.length < MAX_NODE_BYTES + partialLength) {
      this.scratch = Buffer.allocUnsafe(MAX_NODE_BYTES + partialLength);
    }
    const out = this.scratch;
    const isOld = value instanceof Node;
    const isHashed = isOld ? value.isHashed : !!value && value.length >= layout.hashedValueBytes;
    let at = writeOpening(out, node, !value ? "none" : isHashed ? "hashed" : "inline");

    let valueAddress = NO_ADDRESS;
    if (isOld) {
      at = copyBytes(value.source, value.valueAt - (isHashed ? 0 : 1), value.childrenAt, out, at);
      if (isHashed) valueAddress = value.valueAddress;
    } else if (isHashed) {
      at = hashInto(out, at, HASH_BYTES, value!, 0, value!.length);
      valueAddress = this.pages.add(value!, value!.length);
    } else if (value) {
      out[at] = 4 * value.length;
      at = append(out, at + 1, value);
    }

    const { addresses } = this;
    let count = 0;
    for (let nibble = 0; bitmap >> nibble > 0;) {
      const child = children?.[nibble];
      if (child) {
        out[at] = 4 * child.reference.length;
        at = append(out, at + 1, child.reference);
        writeAddress(addresses, count++, child.address);
      }
      if (node.changed & (1 << nibble) || !base) {
        nibble++;
        continue;
      }
      // The children up to the next change are copied together.
      const first = base.indexOf(nibble);
      while (nibble < 16 && !(node.changed & (1 << nibble))) nibble++;
      const until = base.indexOf(nibble);
      if (first === until) continue;
      at = copyBytes(base.source, base.referenceAt(first), base.referenceAt(until), out, at);
      base.copyAddresses(addresses, ADDRESS_BYTES * count, first, until);
      count += until - first;
    }

    // What outlives a collection of V8's young generation is copied by it.
    node.children = undefined;
    if (at < layout.hashedNodeBytes && !isTop) {
      node.reference = Buffer.from(out.subarray(0, at));
      return;
    }
    if (isHashed) writeAddress(addresses, count++, valueAddress);
    out.set(addresses, at);
    node.reference = Buffer.allocUnsafe(HASH_BYTES);
    hashInto(node.reference, 0, HASH_BYTES, out, 0, at);
    node.address = this.pages.add(out, at, at + ADDRESS_BYTES * count);
  }
}

/** The header, the partial key and the bitmap. Returns their length. */
function writeOpening(out: Buffer, node: Edited, held: string): number {
  const { source, partialAt, partialLength, bitmap } = node;
  const { high, mask } = KINDS.find((kind) => kind.branch === bitmap > 0 && kind.value === held)!;
  let at = 0;
  out[at++] = high | Math.min(partialLength, mask);
  for (let rest = partialLength - mask; rest >= 0; rest -= layout.lengthStep) {
    out[at++] = Math.min(rest, layout.lengthStep);
  }
  const end = partialAt + partialLength;
  let from = partialAt;
  if (partialLength & 1) out[at++] = nibbleAt(source, from++);
  if (end & 1) {
    for (; from < end; from += 2)
      out[at++] = 16 * nibbleAt(source, from) + nibbleAt(source, from + 1);
  } else {
    at = copyBytes(source, from >> 1, end >> 1, out, at);
  }
  if (bitmap === 0) return at;
  out[at] = bitmap;
  out[at + 1] = bitmap >> 8;
  return at + 2;
}

function writeAddress(addresses: Buffer, index: number, address: Address): void {
  write24(addresses, ADDRESS_BYTES * index, address % 2 ** 24);
  write24(addresses, ADDRESS_BYTES * index + 3, Math.floor(address / 2 ** 24));
}

function append(out: Buffer, at: number, bytes: Buffer): number {
  out.set(bytes, at);
  return at + bytes.length;
}

function edited(source: Buffer, partialAt: number, partialLength: number, base?: Node): Edited {
  return {
    source,
    partialAt,
    partialLength,
    value: base?.hasValue ? base : undefined,
    bitmap: base?.bitmap ?? 0,
    children: undefined,
    changed: 0,
    base,
    reference: EMPTY,
    address: NO_ADDRESS,
  };
}

const copy = (node: Node) => edited(node.source, node.partialAt, node.partialLength, node);

function setChild(node: Edited, nibble: number, child: Edited | undefined) {
  (node.children ??= new Array(16))[nibble] = child;
  node.changed |= 1 << nibble;
  node.bitmap = child ? node.bitmap | (1 << nibble) : node.bitmap & ~(1 << nibble);
  return child;
}

/** Sets a key that ends at or below a node, whose partial key begins at the nibble `at`. */
function insert(node: Edited, key: Buffer, at: number, value: Buffer): void {
  for (;;) {
    const shared = countShared(node, key, at);
    if (shared < node.partialLength) split(node, shared);
    at += shared;
    if (at === 2 * key.length) return void (node.value = value);
    const nibble = nibbleAt(key, at++);
    node = node.children?.[nibble] ?? setChild(node, nibble, edited(key, at, 2 * key.length - at))!;
  }
}

/** Makes it a branch with the first `shared` nibbles of its partial key, above what it was. */
function split(node: Edited, shared: number): void {
  const { source, partialAt, partialLength } = node;
  const rest = {
    ...node,
    partialAt: partialAt + shared + 1,
    partialLength: partialLength - shared - 1,
  };
  Object.assign(node, edited(source, partialAt, shared));
  setChild(node, nibbleAt(source, partialAt + shared), rest);
}

export function trieInMemory(pairs: Writes): Trie {
  const entries = entriesInMemory();
  const empty = emptyTrie(entries);
  const { root, address, pages } = finish(new Edit(empty).applying(cellsOf(empty, pairs)));
  for (const page of pages) entries.pages.set(...page);
  return new Trie(root, address, entries);
}
