/** Reading a state. */

import type { Hash } from "../codec/block.js";
import { fromHex, toHex } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { countShared, nibbleAt, nibblesOf, type Nibbles } from "./nibbles.js";
import { countBits, ensureCanonical, fromBinary, HASH_BYTES, layout, NO_ADDRESS } from "./node.js";
import { Node, toBinary, type Address, type Binary } from "./node.js";
import { entryAt, findIn, nodeAt, pageNumberOf, type Pages, type Place } from "./pages.js";

export const EMPTY_ROOT = hashOf(Buffer.of(0));

/** Where the entries of states are: in a database, in memory, or in a proof. */
export interface Entries extends Pages {
  byHash(hash: Binary): Buffer | undefined;
  /** Is told of each entry that is read. */
  note?(hash: Binary, entry: Buffer): void;
}

export function entriesInMemory(byHash = new Map<Binary, Buffer>()) {
  const pages = new Map<number, Buffer>();
  let lastPage = 0;
  return {
    pages,
    find: (address: Address, place: Place) =>
      findIn(pages.get(pageNumberOf(address))!, address, place),
    newPage: () => ++lastPage,
    byHash: (hash: Binary) => byHash.get(hash),
  };
}

const whole = (encoding: Buffer, above?: Node) =>
  new Node(encoding, 0, encoding.length, NO_ADDRESS, above);
const encodingOf = ({ source, start, end }: Node) => source.subarray(start, end);

export class Trie {
  readonly top: Node | undefined;

  constructor(
    readonly root: Hash,
    readonly address: Address,
    readonly entries: Entries,
    /** It keeps each node that it has read, which suits one block's work and no more. */
    private readonly remembers = false,
  ) {
    const hash = toBinary(fromHex(root));
    if (root === EMPTY_ROOT) return;
    this.top = address ? nodeAt(entries, address) : whole(this.byHash(hash, 0));
    entries.note?.(hash, encodingOf(this.top));
  }

  private byHash(hash: Binary, leastBytes: number): Buffer {
    const entry = this.entries.byHash(hash);
    if (!entry) throw new Error(`the trie entry ${toHex(fromBinary(hash))} is missing`);
    ensureCanonical(entry.length >= leastBytes);
    return entry;
  }

  child(parent: Node, nibble: number): Node {
    const index = parent.indexOf(nibble);
    const known = parent.children?.[index];
    if (known) return known;
    const child = this.readChild(parent, index);
    if (!this.remembers) return child;
    parent.children ??= new Array(countBits(parent.bitmap));
    return (parent.children[index] = child);
  }

  private readChild(parent: Node, index: number): Node {
    const address = parent.addressOf(index);
    let child;
    if (address) {
      child = nodeAt(this.entries, address, parent);
    } else {
      const reference = parent.reference(index);
      if (reference.length < HASH_BYTES) return whole(fromBinary(reference), parent);
      child = whole(this.byHash(reference, layout.hashedNodeBytes), parent);
    }
    this.entries.note?.(parent.reference(index), encodingOf(child));
    return child;
  }

  /** A view, which keeps some kilobytes beside it. */
  value(holder: Node): Buffer {
    if (!holder.isHashed) return holder.source.subarray(holder.valueAt, holder.childrenAt);
    const address = holder.valueAddress;
    const value = address
      ? entryAt(this.entries, address)
      : this.byHash(holder.heldValue, layout.hashedValueBytes);
    this.entries.note?.(holder.heldValue, value);
    return value;
  }

  get(key: Buffer): Buffer | null {
    const holder = this.find(key);
    return holder ? this.value(holder) : null;
  }

  /** Whether a key has the same value in both states. A hashed value is not fetched. */
  agreesWith(other: Trie, key: Buffer): boolean {
    const [ours, theirs] = [this, other].map((state) => state.find(key));
    return ours?.heldValue === theirs?.heldValue && ours?.isHashed === theirs?.isHashed;
  }

  /** The node that holds a key's value. A hashed one is not fetched. */
  find(key: Uint8Array): Node | undefined {
    const last = this.lastOnPath(key);
    return last?.holds(key) ? last : undefined;
  }

  /** T5. The rest of the path is above it. */
  lastOnPath(key: Uint8Array): Node | undefined {
    let node = this.top;
    while (node) {
      const { keyAt, partialLength } = node;
      if (keyAt + partialLength >= 2 * key.length) break;
      if (partialLength > 0 && countShared(node, key, keyAt) < partialLength) break;
      const nibble = nibbleAt(key, keyAt + partialLength);
      if (!node.has(nibble)) break;
      node = this.child(node, nibble);
    }
    return node;
  }

  /** The keys from `from` on, ascending. */
  *keys(from: Buffer): Generator<Buffer> {
    for (const key of this.scan(from.toString("hex"))) yield Buffer.from(key, "hex");
  }

  /** Visits only the path to `from` and to each key that is asked for, as X8 requires. */
  private *scan(from: Nibbles, node = this.top, above: Nibbles = ""): Generator<Nibbles> {
    if (!node) return;
    const key = above + nibblesOf(node);
    if (node.hasValue && key >= from) yield key;
    for (let nibble = 0; node.bitmap >> nibble > 0; nibble++) {
      const below = key + nibble.toString(16);
      if (!node.has(nibble) || below < from.slice(0, below.length)) continue;
      yield* this.scan(from, this.child(node, nibble), below);
    }
  }
}

/** The least key above this one. */
export function keyAfter(key: Buffer): Buffer {
  return Buffer.concat([key, Buffer.of(0)]);
}

export const emptyTrie = (entries: Entries) => new Trie(EMPTY_ROOT, NO_ADDRESS, entries);
