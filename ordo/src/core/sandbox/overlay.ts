/** What a program sees of the state: its parent's, under the writes made so far (H2, H3, H5). */

import btree from "sorted-btree";
import type { Writes } from "../trie/edit.js";
import { countBits, type Address, type Nibbles, type Node } from "../trie/node.js";
import type { Trie } from "../trie/trie.js";

export const MAX_KEY_BYTES = 512;
export const MAX_VALUE_BYTES = 4_194_304;
export const CODE: Nibbles = Buffer.from(":code").toString("hex");
export const NEXT_CODE: Nibbles = Buffer.from(":code:next").toString("hex");

const SKIP_FUEL = 50_000;
const DEPTH_FUEL = 20_000;
const NODE_FUEL = 20_000;
const CHILD_FUEL = 5000;
const FREE_REWRITE = 300_000;
export const toll = { freeNodes: 16 };

/** Names a node of the parent's state. One with no address goes by the way to it. */
type Place = Address | Nibbles;
/** The nodes on the way to a key in the parent's state, and the one that holds its value. */
type Path = { key: Nibbles; nodes: Node[]; holder: Node | undefined };

const KEPT_PATHS = 4;
/** Stands for that of a written key with no toll for its depth, which has nothing left to pay. */
const PAID: Path = { key: "", nodes: [], holder: undefined };
/** Looking at so many keys costs less than keeping those of a full block in order. */
const MAX_SEARCHED_KEYS = 2 ** 16;

function placeOf({ key, nodes }: Path, index: number): Place {
  if (nodes[index].address) return nodes[index].address;
  const depth = nodes.slice(0, index).reduce((sum, { partial }) => sum + partial.length + 1, 0);
  return key.slice(0, depth);
}

export class Overlay {
  readonly writes: Writes = new Map();
  private readonly journal: { key: Nibbles; before: Buffer | null | undefined; places: number }[] =
    [];
  /** The nodes on the paths of the keys of `writes`. */
  private readonly rewritten = new Set<Place>();
  /** The same in the order they came. The journal says how many there were before each write. */
  private readonly places: Place[] = [];
  /** The keys that `writes` sets, in order, once a program has often asked for a next key. */
  private present?: btree.default<Nibbles>;
  private searchedKeys = 0;
  /** The keys that have been written, and pay a toll for their depth. */
  private deep?: Set<Nibbles>;
  /** A call uses a few keys several times each. */
  private readonly paths: Path[] = [];
  private walks = 0;

  constructor(readonly parent: Trie) {}

  get(key: Nibbles): Buffer | null {
    const written = this.writes.get(key);
    if (written !== undefined) return written;
    const { holder } = this.pathTo(key);
    return holder ? this.parent.value(holder) : null;
  }

  private pathTo(key: Nibbles): Path {
    for (const path of this.paths) if (path.key === key) return path;
    if (this.writes.has(key) && !this.deep?.has(key)) return PAID;
    const nodes: Node[] = [];
    const holder = this.parent.find(key, (node) => nodes.push(node));
    return (this.paths[this.walks++ % KEPT_PATHS] = { key, nodes, holder });
  }

  write(key: Nibbles, value: Buffer | null): void {
    const path = this.pathTo(key);
    if (path.nodes.length > toll.freeNodes) (this.deep ??= new Set()).add(key);
    this.journal.push({ key, before: this.writes.get(key), places: this.places.length });
    for (let index = this.countRewritten(path); index < path.nodes.length; index++) {
      const place = placeOf(path, index);
      this.rewritten.add(place);
      this.places.push(place);
    }
    this.change(key, value);
  }

  checkpoint(): number {
    return this.journal.length;
  }

  undoTo(checkpoint: number): void {
    for (const { key, before, places } of this.journal.splice(checkpoint).reverse()) {
      for (const place of this.places.splice(places)) this.rewritten.delete(place);
      this.change(key, before);
    }
  }

  /** H5 */
  depthToll(key: Nibbles): number {
    return DEPTH_FUEL * Math.max(this.pathTo(key).nodes.length - toll.freeNodes, 0);
  }

  /** H5 */
  writeToll(key: Nibbles): number {
    const path = this.pathTo(key);
    let cost = 0;
    for (let index = this.countRewritten(path); index < path.nodes.length; index++) {
      cost += NODE_FUEL + CHILD_FUEL * countBits(path.nodes[index].bitmap);
    }
    return Math.max(cost - FREE_REWRITE, 0);
  }

  /** They come first, since all above a rewritten node are rewritten too. */
  private countRewritten(path: Path): number {
    let count = path.nodes.length;
    while (count > 0 && !this.rewritten.has(placeOf(path, count - 1))) count--;
    return count;
  }

  nextKey(after: Nibbles, charge: (fuel: number) => void): Nibbles | undefined {
    const written = this.firstSetAfter(after);
    for (const key of this.parent.scan(after)) {
      if (key === after) continue;
      charge(this.depthToll(key));
      if (written !== undefined && written <= key) break;
      if (this.writes.get(key) !== null) return key;
      charge(SKIP_FUEL);
    }
    return written;
  }

  firstSetAfter(after: Nibbles): Nibbles | undefined {
    if ((this.searchedKeys += this.writes.size) < MAX_SEARCHED_KEYS) {
      let first: Nibbles | undefined;
      for (const [key, value] of this.writes) {
        if (value && key > after && (first === undefined || key < first)) first = key;
      }
      return first;
    }
    if (!this.present) {
      this.present = new btree.default<Nibbles>();
      for (const [key, value] of this.writes) if (value) this.present.set(key, undefined);
    }
    return this.present.nextHigherKey(after);
  }

  private change(key: Nibbles, value: Buffer | null | undefined): void {
    if (value) this.present?.set(key, undefined);
    else this.present?.delete(key);
    if (value === undefined) this.writes.delete(key);
    else this.writes.set(key, value);
  }
}
