/** Writing a state: one walk takes all writes down, and stores the changed nodes on its way back (T4). */

import type { Hash } from "../codec/block.js";
import { EMPTY, toHex } from "../codec/scale.js";
import { blake2b } from "../crypto.js";
import { finish, type Steps } from "../steps.js";
import {
  ADDRESS_BYTES,
  countBits,
  holdsAt,
  KINDS,
  layout,
  nibbleAt,
  NO_ADDRESS,
  Node,
} from "./node.js";
import type { Address, Nibbles } from "./node.js";
import { PageWriter } from "./pages.js";
import { EMPTY_ROOT, emptyTrie, entriesInMemory, Trie } from "./trie.js";

const NODES_PER_STEP = 16;
/** Of a node with all its children and their addresses, apart from its partial key. */
const MAX_NODE_BYTES = 1024;

/** The last write to each key, with null for a clear. */
export type Writes = Map<Nibbles, Buffer | null>;
/** A write that is no clear of an absent key. */
type Change = { key: Nibbles; value: Buffer | null };

/** A new state, and the pages that it adds to those of the state at `baseAddress`. */
export interface Update {
  root: Hash;
  address: Address;
  baseAddress: Address;
  pages: Map<number, Buffer>;
}

export interface Edited {
  partial: Nibbles;
  /** A new value, or the node that holds the old one. */
  value: Buffer | Node | undefined;
  bitmap: number;
  /** By nibble, those that were opened. The others are as in `base`. */
  children: (Edited | undefined)[];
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
  private visits = 0;
  private readonly addresses = Buffer.alloc(17 * ADDRESS_BYTES);

  constructor(private readonly base: Trie) {
    this.pages = new PageWriter(base.entries);
  }

  *applying(writes: Writes): Steps<Update> {
    const changes: Change[] = [];
    for (const [key, value] of writes) {
      if (value || this.base.find(key)) changes.push({ key, value });
      if (!value) yield;
    }
    let top = this.base.top && copy(this.base.top);
    if (changes.length > 0) top = yield* this.changing(top, changes, 0);
    if (top) this.store(top, true);
    const [root, address] = top ? [toHex(top.reference), top.address] : [EMPTY_ROOT, NO_ADDRESS];
    return { root, address, baseAddress: this.base.address, pages: this.pages.close() };
  }

  private open({ bitmap, children, base }: Edited, nibble: number): Edited | undefined {
    if (!(bitmap & (1 << nibble))) return undefined;
    return children[nibble] ?? copy(this.base.child(base!, nibble));
  }

  /**
   * Makes all the changes at and below a node, whose partial key begins at `at`. The result is not
   * stored yet, since its parent may merge with it. A branch is merged only if it must be: a witness
   * holds no more (X8).
   */
  private *changing(
    node: Edited | undefined,
    changes: Change[],
    at: number,
  ): Steps<Edited | undefined> {
    node ??= edited(changes[0].key.slice(at));
    for (const { key } of changes) {
      if (node.partial && !holdsAt(key, node.partial, at)) node = split(node, key, at);
    }
    at += node.partial.length;
    let below: Change[][] | undefined;
    for (const change of changes) {
      if (change.key.length === at) {
        node.value = change.value ?? undefined;
        continue;
      }
      const nibble = nibbleAt(change.key, at);
      below ??= new Array(16);
      if (!below[nibble]?.push(change)) below[nibble] = [change];
    }
    for (let nibble = 0; below && nibble < 16; nibble++) {
      if (!below[nibble]) continue;
      setChild(node, nibble, yield* this.changing(this.open(node, nibble), below[nibble], at + 1));
    }
    if (++this.visits % NODES_PER_STEP === 0) yield;
    const children = countBits(node.bitmap);
    if (!node.value && children <= 1) return children === 1 ? this.merge(node) : undefined;
    return this.withChildrenStored(node);
  }

  withChildrenStored(node: Edited): Edited {
    for (const child of node.children) if (child) this.store(child, false);
    return node;
  }

  /** A branch with no value and one child becomes part of that child's partial key (T1). */
  merge(branch: Edited): Edited {
    const nibble = 31 - Math.clz32(branch.bitmap);
    const child = this.open(branch, nibble)!;
    return { ...child, partial: branch.partial + nibble.toString(16) + child.partial };
  }

  /** Encodes it (T2), with the addresses that follow in a page. Its opened children are stored. */
  private store(node: Edited, isTop: boolean): void {
    const { partial, value, bitmap, children, base } = node;
    if (this.scratch.length < MAX_NODE_BYTES + partial.length) {
      this.scratch = Buffer.allocUnsafe(MAX_NODE_BYTES + partial.length);
    }
    const out = this.scratch;
    const isOld = value instanceof Node;
    const isHashed = isOld ? value.isHashed : !!value && value.length >= layout.hashedValueBytes;
    let at = writeOpening(out, node, !value ? "none" : isHashed ? "hashed" : "inline");

    let valueAddress = NO_ADDRESS;
    if (isOld) {
      at += value.source.copy(out, at, value.valueAt - (isHashed ? 0 : 1), value.childrenAt);
      if (isHashed) valueAddress = value.valueAddress;
    } else if (isHashed) {
      at = append(out, at, blake2b(value!));
      valueAddress = this.pages.add(value!, value!.length);
    } else if (value) {
      out[at] = 4 * value.length;
      at = append(out, at + 1, value);
    }

    const { addresses } = this;
    let count = 0;
    for (let nibble = 0; bitmap >> nibble > 0;) {
      const child = children[nibble];
      if (child) {
        out[at] = 4 * child.reference.length;
        at = append(out, at + 1, child.reference);
        addresses.writeUIntLE(child.address, ADDRESS_BYTES * count++, ADDRESS_BYTES);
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
      at += base.source.copy(out, at, base.referenceAt(first), base.referenceAt(until));
      base.copyAddresses(addresses, ADDRESS_BYTES * count, first, until);
      count += until - first;
    }

    // What outlives a collection of V8's young generation is copied by it.
    node.children = [];
    if (at < layout.hashedNodeBytes && !isTop) {
      node.reference = Buffer.from(out.subarray(0, at));
      return;
    }
    if (isHashed) addresses.writeUIntLE(valueAddress, ADDRESS_BYTES * count++, ADDRESS_BYTES);
    out.set(addresses, at);
    node.reference = blake2b(out.subarray(0, at));
    node.address = this.pages.add(out, at, at + ADDRESS_BYTES * count);
  }
}

/** The header, the partial key and the bitmap. Returns their length. */
function writeOpening(out: Buffer, { partial, bitmap }: Edited, held: string): number {
  const { high, mask } = KINDS.find((kind) => kind.branch === bitmap > 0 && kind.value === held)!;
  let at = 0;
  out[at++] = high | Math.min(partial.length, mask);
  for (let rest = partial.length - mask; rest >= 0; rest -= layout.lengthStep) {
    out[at++] = Math.min(rest, layout.lengthStep);
  }
  const odd = partial.length % 2;
  if (odd) out[at++] = nibbleAt(partial, 0);
  if (partial.length > 1) at += out.write(partial.slice(odd), at, "hex");
  return bitmap > 0 ? out.writeUInt16LE(bitmap, at) : at;
}

function append(out: Buffer, at: number, bytes: Buffer): number {
  out.set(bytes, at);
  return at + bytes.length;
}

function edited(partial: Nibbles, value?: Edited["value"], base?: Node): Edited {
  const bitmap = base?.bitmap ?? 0;
  return {
    partial,
    value,
    bitmap,
    children: [],
    changed: 0,
    base,
    reference: EMPTY,
    address: NO_ADDRESS,
  };
}

const copy = (node: Node) => edited(node.partial, node.hasValue ? node : undefined, node);

function setChild(node: Edited, nibble: number, child: Edited | undefined): void {
  if (!node.changed) node.children = new Array(16);
  node.children[nibble] = child;
  node.changed |= 1 << nibble;
  node.bitmap = child ? node.bitmap | (1 << nibble) : node.bitmap & ~(1 << nibble);
}

/** Puts a branch above `node`, where its partial key and the rest of `key` part ways. */
function split(node: Edited, key: Nibbles, at: number): Edited {
  let shared = 0;
  while (node.partial[shared] === key[at + shared]) shared++;
  const branch = edited(node.partial.slice(0, shared));
  setChild(branch, nibbleAt(node.partial, shared), node);
  node.partial = node.partial.slice(shared + 1);
  return branch;
}

export function trieInMemory(pairs: Writes): Trie {
  const entries = entriesInMemory();
  const { root, address, pages } = finish(new Edit(emptyTrie(entries)).applying(pairs));
  for (const page of pages) entries.pages.set(...page);
  return new Trie(root, address, entries);
}
