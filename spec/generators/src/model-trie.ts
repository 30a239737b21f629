/** T1 to T5 word for word, built whole from a state's pairs. It shares no code with Ordo's trie. */

import { bytes, filled, H, hex, join, range, uint } from "./vector.js";

/** By key, in hex digits. */
export type State = Map<string, Buffer>;

export interface ModelNode {
  partial: string;
  value: Buffer | undefined;
  children: Map<string, ModelNode>;
  encoding: Buffer;
}

export const pairsOf = (state: State) => [...state].map(([key, value]) => [hex(key), value]);

function nodeFor(group: [string, Buffer][]): ModelNode {
  let partial = group[0][0];
  while (!group.every(([key]) => key.startsWith(partial))) partial = partial.slice(0, -1);
  const value = group.find(([key]) => key === partial)?.[1];
  const children = new Map<string, ModelNode>();
  for (const nibble of "0123456789abcdef") {
    const below = group.filter(([key]) => key[partial.length] === nibble);
    if (below.length > 0)
      children.set(nibble, nodeFor(below.map(([key, it]) => [key.slice(partial.length + 1), it])));
  }

  const hashed = value !== undefined && value.length >= 33;
  const high =
    children.size === 0 ? (hashed ? "001" : "01") : hashed ? "0001" : value ? "11" : "10";
  const b = 8 - high.length;
  const [n, m] = [partial.length, 2 ** b - 1];
  const bitmap = [...children.keys()].reduce((sum, nibble) => sum + 2 ** parseInt(nibble, 16), 0);
  const encoding = join(
    (parseInt(high, 2) << b) + Math.min(n, m),
    n < m ? [] : [filled(Math.floor((n - m) / 255), 255), (n - m) % 255],
    hex(n % 2 ? "0" + partial : partial),
    children.size > 0 ? uint(bitmap, 2) : [],
    value ? (hashed ? H(value) : bytes(value)) : [],
    [...children.values()].map(({ encoding }) =>
      bytes(encoding.length < 32 ? encoding : H(encoding)),
    ),
  );
  return { partial, value, children, encoding };
}

export class ModelTrie {
  readonly top: ModelNode | undefined;
  readonly root: Buffer;

  constructor(readonly state: State) {
    this.top = state.size > 0 ? nodeFor([...state]) : undefined;
    this.root = H(this.top?.encoding ?? 0);
  }

  path(key: string, node = this.top): ModelNode[] {
    if (!node) return [];
    const child = key.startsWith(node.partial) && node.children.get(key[node.partial.length]);
    return [node, ...(child ? this.path(key.slice(node.partial.length + 1), child) : [])];
  }

  /** The entries that a proof needs for these nodes, and for the values of these keys. */
  entries(nodes: ModelNode[], keys: string[]): Buffer[] {
    const hashedNodes = nodes.filter((node) => node === this.top || node.encoding.length >= 32);
    const values = keys
      .flatMap((key) => this.state.get(key) ?? [])
      .filter(({ length }) => length >= 33);
    const all = [...hashedNodes.map(({ encoding }) => encoding), ...values];
    return [...new Set(all.map((entry) => entry.toString("hex")))].sort().map(hex);
  }

  proof(key: string): Buffer[] {
    return this.entries(this.path(key), [key]);
  }
}

/** Numbers below a bound, which depend only on the label. */
export function dice(label: string): (bound: number) => number {
  let throws = 0;
  return (bound) => H(label, uint(throws++, 4)).readUInt32LE() % bound;
}

/** Short keys over few bytes, so that many are prefixes of others. */
export function awkwardKey(roll: (bound: number) => number): Buffer {
  return join(range(roll(4)).map(() => [0x00, 0x01, 0x10, 0xff][roll(4)]));
}

export function awkwardValue(roll: (bound: number) => number): Buffer {
  return filled([0, 1, 5, 27, 28, 29, 30, 31, 32, 33, 40][roll(11)], roll(256));
}

/**
 * Keys of three bytes. 000000 and 001000 each lie under five branches of 16 children, and share
 * three of them. What starts with 1 is a copy of what starts with 0.
 */
export function wideKeys(): string[] {
  const branches = ["0", "00", "000", "0000", "001", "0010"];
  const keys = ["", ...branches, ...branches.map((it) => "1" + it.slice(1))].flatMap((branch) => {
    return range(16).map((nibble) => (branch + nibble.toString(16)).padEnd(6, "0"));
  });
  return [...new Set(keys)];
}
