/** Writing a state: the writes are made in copies of the nodes on their paths, which are then stored (T4). */

import type { Hash } from "../codec/block.js";
import { EMPTY } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { finish, type Steps } from "../steps.js";
import { countShared, nibbleAt, nibblesOf, type Nibbles } from "./nibbles.js";
import { countBits, lowestBit, NO_ADDRESS, type Address, type Cell, type Node } from "./node.js";
import { PageWriter } from "./pages.js";
import { store, type Edited } from "./store.js";
import { EMPTY_ROOT, emptyTrie, entriesInMemory, Trie } from "./trie.js";

const NODES_PER_STEP = 64;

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

export class Edit {
  private readonly pages: PageWriter;
  private top: Edited | undefined;
  private visits = 0;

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
    if (top) store(top, this.pages, true);
    const root = top ? hashOf(top.encoding.subarray(top.start, top.end)) : EMPTY_ROOT;
    const address = top?.address ?? NO_ADDRESS;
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
  private *settling(top: Edited): Steps<Edited | undefined> {
    // One generator for each branch would cost a tenth of the walk.
    const path = [{ node: top, rest: top.changed }];
    for (;;) {
      const last = path[path.length - 1];
      if (last.rest > 0) {
        const child = last.node.children![lowestBit(last.rest)]!;
        if (child.bitmap || !child.value) path.push({ node: child, rest: child.changed });
        else last.rest &= last.rest - 1;
        continue;
      }
      const settled = this.settled(path.pop()!.node);
      if (path.length === 0) return settled;
      const above = path[path.length - 1];
      setChild(above.node, lowestBit(above.rest), settled);
      above.rest &= above.rest - 1;
      if (++this.visits % NODES_PER_STEP === 0) yield;
    }
  }

  /** All below it are settled. */
  private settled(node: Edited): Edited | undefined {
    const children = countBits(node.bitmap);
    if (!node.value && children <= 1) return children === 1 ? this.merge(node) : undefined;
    return this.withChildrenStored(node);
  }

  withChildrenStored(node: Edited): Edited {
    for (let rest = node.changed; rest > 0; rest &= rest - 1) {
      const child = node.children![lowestBit(rest)];
      if (child) store(child, this.pages, false);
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
    encoding: EMPTY,
    start: 0,
    end: 0,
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
