/** What a program sees of the state: its parent's, under the writes made so far (H2, H3, H5). */

import btree from "sorted-btree";
import { compareBytes, copyOf, isSame } from "../bytes.js";
import { countBits, toBinary, type Binary, type Cell, type Node } from "../trie/node.js";
import { Trie } from "../trie/trie.js";

export const MAX_KEY_BYTES = 512;
export const MAX_VALUE_BYTES = 4_194_304;
export const CODE = Buffer.from(":code");
export const NEXT_CODE = Buffer.from(":code:next");

const SKIP_FUEL = 50_000;
const DEPTH_FUEL = 20_000;
const NODE_FUEL = 20_000;
const CHILD_FUEL = 5000;
const FREE_REWRITE = 300_000;
export const toll = { freeNodes: 16 };

/** Looking at so many keys costs less than keeping those of a full block in order. */
const MAX_SEARCHED_KEYS = 2 ** 16;

export class Overlay {
  /** It reads each node once, and those nodes are this overlay's to mark. */
  readonly parent: Trie;
  /** The cells of keys that the parent lacks. The others are in their nodes. */
  private readonly newcomers = new Map<Binary, Cell>();
  /** For each write: its cell, what that held before, and how many nodes it was the first to touch. */
  private readonly journal = {
    cells: [] as Cell[],
    befores: [] as Cell["value"][],
    touches: [] as number[],
  };
  /** The newcomers that are set. */
  private readonly added = new Set<Cell>();
  /** Their keys in order, once a program has often asked for a next key. */
  private present?: btree.default<Buffer>;
  private searchedKeys = 0;
  /** A payment uses each of its keys about three times. */
  private readonly recent = new Array<Cell | undefined>(32).fill(undefined);

  constructor({ root, address, entries }: Trie) {
    this.parent = new Trie(root, address, entries, true);
  }

  cell(key: Uint8Array): Cell {
    const place = (key[key.length - 1] ^ key.length) & (this.recent.length - 1);
    const recent = this.recent[place];
    if (recent && isSame(recent.key, key)) return recent;
    return (this.recent[place] = this.cellInTrie(key));
  }

  private cellInTrie(key: Uint8Array): Cell {
    const last = this.parent.lastOnPath(key);
    if (last?.holds(key)) {
      return (last.cell ??= { key: copyOf(key), last, isOld: true, value: undefined });
    }
    const cell: Cell = { key: copyOf(key), last, isOld: false, value: undefined };
    const name = toBinary(cell.key);
    return this.newcomers.get(name) ?? (this.newcomers.set(name, cell), cell);
  }

  get({ value, last, isOld }: Cell): Buffer | null {
    if (value !== undefined) return value;
    return isOld ? this.parent.value(last!) : null;
  }

  write(cell: Cell, value: Buffer | null): void {
    let touched = 0;
    for (let node = cell.last; node && !node.isTouched; node = node.above, touched++) {
      node.isTouched = true;
    }
    const { cells, befores, touches } = this.journal;
    cells.push(cell);
    befores.push(cell.value);
    touches.push(touched);
    this.change(cell, value);
  }

  /** The cells that have been written, in the order of their first writes. */
  get changes(): Cell[] {
    const { cells, befores } = this.journal;
    return cells.filter((_, index) => befores[index] === undefined);
  }

  checkpoint(): number {
    return this.journal.cells.length;
  }

  undoTo(checkpoint: number): void {
    const { cells, befores, touches } = this.journal;
    while (cells.length > checkpoint) {
      const cell = cells.pop()!;
      for (let node = cell.last, left = touches.pop()!; left > 0; node = node!.above, left--) {
        node!.isTouched = false;
      }
      this.change(cell, befores.pop());
    }
  }

  /** H5 */
  depthToll({ last }: Cell): number {
    return DEPTH_FUEL * Math.max((last?.depth ?? 0) - toll.freeNodes, 0);
  }

  /** H5. All above a touched node are touched too. */
  writeToll({ last }: Cell): number {
    let cost = 0;
    for (let node: Node | undefined = last; node && !node.isTouched; node = node.above) {
      cost += NODE_FUEL + CHILD_FUEL * countBits(node.bitmap);
    }
    return Math.max(cost - FREE_REWRITE, 0);
  }

  nextKey(after: Buffer, charge: (fuel: number) => void): Buffer | undefined {
    const written = this.firstSetAfter(after);
    for (const key of this.parent.keys(after)) {
      if (key.equals(after)) continue;
      const cell = this.cell(key);
      charge(this.depthToll(cell));
      if (written && written.compare(key) <= 0) break;
      if (cell.value !== null) return key;
      charge(SKIP_FUEL);
    }
    return written;
  }

  /** Of the keys that the parent lacks. */
  firstSetAfter(after: Buffer): Buffer | undefined {
    if ((this.searchedKeys += this.newcomers.size) < MAX_SEARCHED_KEYS) {
      let first: Buffer | undefined;
      for (const cell of this.added) {
        if (compareBytes(cell.key, after) <= 0) continue;
        if (!first || compareBytes(cell.key, first) < 0) first = cell.key;
      }
      return first;
    }
    if (!this.present) {
      this.present = new btree.default<Buffer>(undefined, Buffer.compare);
      for (const { key } of this.added) this.present.set(key, undefined);
    }
    return this.present.nextHigherKey(after);
  }

  private change(cell: Cell, value: Cell["value"]): void {
    cell.value = value;
    if (cell.isOld) return;
    if (value) {
      this.added.add(cell);
      this.present?.set(cell.key, undefined);
    } else if (this.added.delete(cell)) {
      this.present?.delete(cell.key);
    }
  }
}
