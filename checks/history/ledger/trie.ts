// The model's state: an immutable trie (spec T1 to T4), so a fork or an undone call is only an older
// reference. A key's hex digits are its nibbles.

import { blake256, blake256Bytes } from "../crypto.js";
import { hex, type Hex } from "../scale.js";

const HASH_SIZE = 32;
const NO_CHILDREN: readonly (Node | undefined)[] = [];
const EMPTY_BRANCH: Node["children"] = Array.from({ length: 16 }, () => undefined);
/** A node's kind, bitmap, value and sixteen references. */
const MOST_BUT_PARTIAL = 4 + 17 * (1 + HASH_SIZE);

/** Where each node is encoded, to be hashed. */
let scratch = Buffer.alloc(0);

interface Node {
  readonly partial: string;
  readonly value: Buffer | undefined;
  readonly children: readonly (Node | undefined)[];
  reference: Uint8Array | undefined;
  /** 0 until it is asked for. */
  height: number;
}

export class Trie {
  constructor(private readonly top?: Node) {}

  get(key: Hex): Buffer | undefined {
    let at = 2;
    for (let node = this.top; node && follows(key, at, node.partial);) {
      at += node.partial.length;
      if (at === key.length) return node.value;
      node = node.children[nibbleAt(key, at++)];
    }
    return undefined;
  }

  /** With the key set, or cleared if there is no value. */
  with(key: Hex, value: Buffer | undefined): Trie {
    return new Trie(update(this.top, key, 2, value));
  }

  /** The first keys that start with `prefix` and are above `after`, ascending. */
  keys(prefix: Hex, count: number, after = ""): Hex[] {
    const found: Hex[] = [];
    function visit(node: Node | undefined, above: Hex): void {
      if (!node || found.length >= count) return;
      const path: Hex = `${above}${node.partial}`;
      if (!path.startsWith(prefix) && !prefix.startsWith(path)) return;
      if (path < after && !after.startsWith(path)) return;
      if (node.value && path.startsWith(prefix) && path > after) found.push(path);
      node.children.forEach((child, nibble) => visit(child, `${path}${nibble.toString(16)}`));
    }
    visit(this.top, "0x");
    return found;
  }

  /** Spec T5: how many children each node on the path to a key has. */
  path(key: Hex): number[] {
    const counts = [];
    let at = 2;
    for (let node = this.top; node; node = node.children[nibbleAt(key, at++)]) {
      counts.push(node.children.filter(Boolean).length);
      if (!follows(key, at, node.partial)) break;
      at += node.partial.length;
    }
    return counts;
  }

  /** The most nodes on the path to any key that starts with `prefix`. */
  depthUnder(prefix: Hex): number {
    let [at, above] = [2, 0];
    for (let node = this.top; node; node = node.children[nibbleAt(prefix, at++)]) {
      if (node.partial.startsWith(prefix.slice(at))) return above + height(node);
      if (!follows(prefix, at, node.partial)) break;
      at += node.partial.length;
      above++;
    }
    return 0;
  }

  root(): Hex {
    return hex(blake256(this.top ? encode(this.top) : Buffer.of(0)));
  }
}

function height(node: Node | undefined): number {
  return node ? (node.height ||= 1 + Math.max(0, ...node.children.map(height))) : 0;
}

/** `startsWith` compares a character at a time, and took most of a lookup. */
function follows(key: string, at: number, partial: string): boolean {
  return partial.length === 0 || key.substring(at, at + partial.length) === partial;
}

function nibbleAt(digits: string, at: number): number {
  const code = digits.charCodeAt(at);
  return code <= 57 ? code - 48 : code - 87;
}

/** Sets the key whose digits from `at` on are still to be followed. */
function update(
  node: Node | undefined,
  key: Hex,
  at: number,
  value: Buffer | undefined,
): Node | undefined {
  if (!node) return make(key.slice(at), value, NO_CHILDREN);
  let { partial, value: ownValue, children } = node;
  if (!follows(key, at, partial)) {
    let common = 0;
    while (partial[common] === key[at + common]) common++;
    const lower = make(partial.slice(common + 1), ownValue, children);
    children = withChild(NO_CHILDREN, nibbleAt(partial, common), lower);
    [partial, ownValue] = [partial.slice(0, common), undefined];
  }
  const end = at + partial.length;
  if (end === key.length) return make(partial, value, children);
  const nibble = nibbleAt(key, end);
  const child = update(children[nibble], key, end + 1, value);
  return make(partial, ownValue, withChild(children, nibble, child));
}

function withChild(children: Node["children"], nibble: number, child: Node | undefined) {
  const changed = (children.length > 0 ? children : EMPTY_BRANCH).slice();
  changed[nibble] = child;
  return changed;
}

/** A node with no value needs two children; with one it merges into it, and with none it is gone. */
function make(
  partial: string,
  value: Buffer | undefined,
  children: Node["children"],
): Node | undefined {
  let [first, count] = [0, 0];
  for (let nibble = 0; nibble < children.length && count < 2; nibble++) {
    if (children[nibble] && count++ === 0) first = nibble;
  }
  if (value || count === 2) {
    const kept = count === 0 ? NO_CHILDREN : children;
    return { partial, value, children: kept, reference: undefined, height: 0 };
  }
  const only = children[first];
  return only && make(partial + first.toString(16) + only.partial, only.value, only.children);
}

/** What it gives is overwritten by the next call. */
function encode({ partial, value, children }: Node): Buffer {
  let bitmap = 0;
  for (let nibble = 0; nibble < children.length; nibble++) {
    const child = children[nibble];
    if (!child) continue;
    child.reference ??= referenceTo(child);
    bitmap |= 1 << nibble;
  }
  if (scratch.length < partial.length + MOST_BUT_PARTIAL) {
    scratch = Buffer.alloc(partial.length + MOST_BUT_PARTIAL);
  }
  const isHashed = value !== undefined && value.length > HASH_SIZE;
  let at = writeKind(bitmap > 0, value !== undefined, isHashed, partial.length);
  const odd = partial.length % 2;
  if (odd) scratch[at++] = nibbleAt(partial, 0);
  if (partial.length > 1) at += scratch.write(partial.slice(odd), at, "hex");
  if (bitmap > 0) at = scratch.writeUInt16LE(bitmap, at);
  if (value) at = isHashed ? write(blake256Bytes(value), at) : writePrefixed(value, at);
  for (const child of children) {
    if (child) at = writePrefixed(child.reference!, at);
  }
  return scratch.subarray(0, at);
}

function writeKind(isBranch: boolean, hasValue: boolean, isHashed: boolean, nibbles: number) {
  const plainKind = isBranch ? (hasValue ? 0xc0 : 0x80) : 0x40;
  const hashedKind = isBranch ? 0x10 : 0x20;
  const most = isHashed ? hashedKind - 1 : 0x3f;
  scratch[0] = (isHashed ? hashedKind : plainKind) | Math.min(nibbles, most);
  let at = 1;
  for (let rest = nibbles - most; rest >= 0; rest -= 255) scratch[at++] = Math.min(rest, 255);
  return at;
}

function write(bytes: Uint8Array, at: number): number {
  scratch.set(bytes, at);
  return at + bytes.length;
}

/** Of at most a hash's size, so that the length takes one byte. */
function writePrefixed(bytes: Uint8Array, at: number): number {
  scratch[at] = 4 * bytes.length;
  return write(bytes, at + 1);
}

function referenceTo(node: Node): Uint8Array {
  const encoding = encode(node);
  return encoding.length < HASH_SIZE ? new Uint8Array(encoding) : blake256Bytes(encoding);
}
