/** Writing a state: changed nodes are copied, changed in memory, and hashed once at the end. */

import type { Hash } from "../codec/block.js";
import { toHex } from "../codec/scale.js";
import { finish, type Steps } from "../steps.js";
import { digest, encodeNode, fromBinary, layout, nibbleAt, toBinary } from "./node.js";
import type { Binary, Nibbles, Node, Value } from "./node.js";
import { EMPTY_ROOT, EMPTY_TRIE, Nodes, Trie } from "./trie.js";

/** The last write to each key, with null for a clear. */
export type Writes = Map<Nibbles, Buffer | null>;

/** A new state: its root, and the entries that it adds to its parent's. */
export interface Update {
  root: Hash;
  entries: Map<Binary, Buffer>;
}

export interface Edited extends Node<Binary | Edited> {}

export class Edit {
  private readonly entries = new Map<Binary, Buffer>();

  constructor(private readonly base: Trie) {}

  *applying(writes: Writes): Steps<Update> {
    let top: Edited | undefined = this.base.top && copy(this.base.top);
    // Sets go first, so that a branch is merged only if it must be: a witness holds no more (X8).
    for (const [key, value] of writes) {
      if (value) top = this.set(top, key, 0, this.hold(value));
      yield;
    }
    for (const [key, value] of writes) {
      if (!value) top = top && this.clear(top, key, 0);
      yield;
    }
    const root = top ? toHex(fromBinary(this.keep(yield* this.encoding(top)))) : EMPTY_ROOT;
    return { root, entries: this.entries };
  }

  open(child: Binary | Edited): Edited {
    return typeof child === "string" ? copy(this.base.nodes.child(child)) : child;
  }

  private set(node: Edited | undefined, key: Nibbles, at: number, value: Value): Edited {
    if (!node) return { partial: key.slice(at), value, children: [] };
    if (!key.startsWith(node.partial, at)) node = split(node, key, at);
    at += node.partial.length;
    if (at === key.length) {
      node.value = value;
      return node;
    }
    const nibble = nibbleAt(key, at);
    const child = node.children[nibble];
    node.children[nibble] = this.set(child ? this.open(child) : undefined, key, at + 1, value);
    return node;
  }

  private clear(node: Edited, key: Nibbles, at: number): Edited | undefined {
    if (!key.startsWith(node.partial, at)) return node;
    at += node.partial.length;
    if (at === key.length) {
      node.value = undefined;
    } else {
      const nibble = nibbleAt(key, at);
      const child = node.children[nibble];
      if (child) node.children[nibble] = this.clear(this.open(child), key, at + 1);
    }
    const children = node.children.filter(Boolean).length;
    if (node.value || children > 1) return node;
    return children === 1 ? this.merge(node) : undefined;
  }

  /** A branch with no value and one child becomes part of that child's partial key (T1). */
  merge(branch: Edited): Edited {
    const nibble = branch.children.findIndex(Boolean);
    const child = this.open(branch.children[nibble]!);
    return { ...child, partial: branch.partial + nibble.toString(16) + child.partial };
  }

  private hold(value: Buffer): Value {
    const hashed = value.length >= layout.hashedValueBytes;
    return { hashed, bytes: hashed ? this.keep(value) : toBinary(value) };
  }

  private *encoding(node: Edited): Steps<Buffer> {
    const { children } = node;
    for (let nibble = 0; nibble < children.length; nibble++) {
      const child = children[nibble];
      if (typeof child !== "object") continue;
      const bytes = yield* this.encoding(child);
      children[nibble] =
        bytes.length >= layout.hashedNodeBytes ? this.keep(bytes) : toBinary(bytes);
    }
    if (children.length > 0) yield;
    return encodeNode(node as Node);
  }

  private keep(entry: Buffer): Binary {
    const hash = digest(entry);
    this.entries.set(hash, entry);
    return hash;
  }
}

function copy({ partial, value, children }: Node): Edited {
  return { partial, value, children: children.slice() };
}

/** Puts a branch above `node`, where its partial key and the rest of `key` part ways. */
function split(node: Edited, key: Nibbles, at: number): Edited {
  let shared = 0;
  while (node.partial[shared] === key[at + shared]) shared++;
  const branch: Edited = { partial: node.partial.slice(0, shared), value: undefined, children: [] };
  branch.children[nibbleAt(node.partial, shared)] = node;
  node.partial = node.partial.slice(shared + 1);
  return branch;
}

export function trieInMemory(pairs: Writes): Trie {
  const { root, entries } = finish(new Edit(EMPTY_TRIE).applying(pairs));
  return new Trie(root, new Nodes((hash) => entries.get(hash)));
}
