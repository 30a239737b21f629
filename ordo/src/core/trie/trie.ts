/** Reading a state. */

import type { Hash } from "../codec/block.js";
import { fromHex, toHex } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { ensureCanonical, fromBinary, HASH_BYTES, layout, nibbleAt, NO_ADDRESS } from "./node.js";
import {
  countBits,
  holdsAt,
  Node,
  toBinary,
  type Address,
  type Binary,
  type Nibbles,
} from "./node.js";
import { entryAt, nodeAt, type Pages } from "./pages.js";

export const EMPTY_ROOT = hashOf(Buffer.of(0));
/** The first to be read are those near the top. More would cost the collector more than they save. */
const REMEMBERED_BRANCHES = 256;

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
    page: (number: number) => pages.get(number)!,
    newPage: () => ++lastPage,
    byHash: (hash: Binary) => byHash.get(hash),
  };
}

const whole = (encoding: Buffer) => new Node(encoding, 0, encoding.length);
const encodingOf = ({ source, start, end }: Node) => source.subarray(start, end);

export class Trie {
  readonly top: Node | undefined;
  private remembered = 0;

  constructor(
    readonly root: Hash,
    readonly address: Address,
    readonly entries: Entries,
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
    if (!child.bitmap || this.remembered === REMEMBERED_BRANCHES) return child;
    this.remembered++;
    parent.children ??= new Array(countBits(parent.bitmap));
    return (parent.children[index] = child);
  }

  private readChild(parent: Node, index: number): Node {
    const address = parent.addressOf(index);
    let child;
    if (address) {
      child = nodeAt(this.entries, address);
    } else {
      const reference = parent.reference(index);
      if (reference.length < HASH_BYTES) return whole(fromBinary(reference));
      child = whole(this.byHash(reference, layout.hashedNodeBytes));
    }
    this.entries.note?.(parent.reference(index), encodingOf(child));
    return child;
  }

  /** A view of the page that holds it. */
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
    return this.read(key.toString("hex"));
  }

  read(key: Nibbles): Buffer | null {
    const holder = this.find(key);
    return holder ? this.value(holder) : null;
  }

  /** Whether a key has the same value in both states. A hashed value is not fetched. */
  agreesWith(other: Trie, key: Buffer): boolean {
    const [ours, theirs] = [this, other].map((state) => state.find(key.toString("hex")));
    return ours?.heldValue === theirs?.heldValue && ours?.isHashed === theirs?.isHashed;
  }

  /** Visits the path to a key (T5), and gives the node that holds its value. A hashed one is not fetched. */
  find(key: Nibbles, visit?: (node: Node) => void): Node | undefined {
    for (let node = this.top, at = 0; node;) {
      visit?.(node);
      if (node.partial && !holdsAt(key, node.partial, at)) break;
      at += node.partial.length;
      if (at === key.length) return node.hasValue ? node : undefined;
      const nibble = nibbleAt(key, at++);
      node = node.has(nibble) ? this.child(node, nibble) : undefined;
    }
    return undefined;
  }

  /** The keys from `from` on, ascending. */
  *keys(from: Buffer): Generator<Buffer> {
    for (const key of this.scan(from.toString("hex"))) yield Buffer.from(key, "hex");
  }

  /** Visits only the path to `from` and to each key that is asked for, as X8 requires. */
  *scan(from: Nibbles, node = this.top, above: Nibbles = ""): Generator<Nibbles> {
    if (!node) return;
    const key = above + node.partial;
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
