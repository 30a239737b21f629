/** Reading a state. */

import type { Hash } from "../codec/block.js";
import { fromHex, toHex } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { Recent } from "../recent.js";
import { decodeNode, ensureCanonical, fromBinary, HASH_BYTES, layout } from "./node.js";
import { nibbleAt, toBinary, type Binary, type Nibbles, type Node, type Value } from "./node.js";

export const EMPTY_ROOT = hashOf(Buffer.of(0));

/** Half of the node cache, in rough bytes of heap: what a full block reads, and then changes. */
const CACHE_BYTES = 16_000_000;
const heapBytes = (node: Node) => 300 + node.partial.length + 70 * node.children.length;

/** Nodes and hashed values, found by their hashes: in a database, or in a proof. */
export class Nodes {
  constructor(
    private readonly find: (hash: Binary) => Buffer | undefined,
    private readonly decoded = new Recent(CACHE_BYTES, heapBytes),
  ) {}

  /** Others that share this cache. */
  through(find: (hash: Binary) => Buffer | undefined): Nodes {
    return new Nodes(find, this.decoded);
  }

  entry(hash: Binary, leastBytes = 0): Buffer {
    const entry = this.find(hash);
    if (!entry) throw new Error(`the trie entry ${toHex(fromBinary(hash))} is missing`);
    ensureCanonical(entry.length >= leastBytes);
    return entry;
  }

  child(reference: Binary): Node {
    if (reference.length < HASH_BYTES) return decodeNode(fromBinary(reference));
    return this.decoded.obtain(reference, () =>
      decodeNode(this.entry(reference, layout.hashedNodeBytes)),
    );
  }

  value({ hashed, bytes }: Value): Buffer {
    return hashed ? this.entry(bytes, layout.hashedValueBytes) : fromBinary(bytes);
  }
}

export class Trie {
  readonly top: Node | undefined;

  constructor(
    readonly root: Hash,
    readonly nodes: Nodes,
  ) {
    this.top = root === EMPTY_ROOT ? undefined : decodeNode(nodes.entry(toBinary(fromHex(root))));
  }

  get(key: Buffer): Buffer | null {
    return this.read(key.toString("hex"));
  }

  read(key: Nibbles): Buffer | null {
    const value = this.find(key);
    return value ? this.nodes.value(value) : null;
  }

  /** Whether a key has the same value in both states. A hashed value is not fetched. */
  agreesWith(other: Trie, key: Buffer): boolean {
    const [ours, theirs] = [this, other].map((state) => state.find(key.toString("hex")));
    return ours?.bytes === theirs?.bytes && ours?.hashed === theirs?.hashed;
  }

  /** Visits the path to a key (T5), and does not fetch a hashed value. */
  find(key: Nibbles, visit?: (node: Node, depthNibbles: number) => void): Value | undefined {
    for (let node = this.top, at = 0; node;) {
      visit?.(node, at);
      if (!key.startsWith(node.partial, at)) break;
      at += node.partial.length;
      if (at === key.length) return node.value;
      const child = node.children[nibbleAt(key, at++)];
      node = child === undefined ? undefined : this.nodes.child(child);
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
    if (node.value && key >= from) yield key;
    for (const [nibble, child] of node.children.entries()) {
      const below = key + nibble.toString(16);
      if (child === undefined || below < from.slice(0, below.length)) continue;
      yield* this.scan(from, this.nodes.child(child), below);
    }
  }
}

/** The least key above this one. */
export function keyAfter(key: Buffer): Buffer {
  return Buffer.concat([key, Buffer.of(0)]);
}

export const EMPTY_TRIE = new Trie(EMPTY_ROOT, new Nodes(() => undefined));
