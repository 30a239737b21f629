/** Encoding a changed node (T2, T3) straight into its page, with the addresses that follow it there. */

import { copyBytes, write24 } from "../bytes.js";
import { hashInto } from "../crypto.js";
import { nibbleAt } from "./nibbles.js";
import { ADDRESS_BYTES, countBits, HASH_BYTES, KINDS, layout, lowestBit } from "./node.js";
import { NO_ADDRESS, Node, type Address } from "./node.js";
import type { PageWriter } from "./pages.js";

const REFERENCE_BYTES = 1 + HASH_BYTES;
/** For a header, a bitmap, and a value with its address. */
const OTHER_BYTES = 6 + REFERENCE_BYTES + ADDRESS_BYTES;

/** How a node holds its value, and the kinds of node by that. */
const [NONE, INLINE, HASHED] = [0, 1, 2];
const [LEAVES, BRANCHES] = [false, true].map((isBranch) =>
  ["none", "inline", "hashed"].map((held) =>
    KINDS.find(({ branch, value }) => branch === isBranch && value === held)!,
  ),
);

export interface Edited {
  source: Buffer;
  partialAt: number;
  partialLength: number;
  /** A new value, or the node that holds the old one. */
  value: Buffer | Node | undefined;
  bitmap: number;
  /** By nibble, those that were opened. The others are as in `base`. */
  children: (Edited | undefined)[] | undefined;
  /** The nibbles of those, and of the children that have gone. */
  changed: number;
  base: Node | undefined;
  /** These are set once it is stored. With no address, it is written in its parent (T3). */
  encoding: Buffer;
  start: number;
  end: number;
  address: Address;
}

/** Its opened children are stored already. */
export function store(node: Edited, pages: PageWriter, isTop: boolean): void {
  const { partialLength, value } = node;
  const isOld = value instanceof Node;
  const isHashed = isOld ? value.isHashed : !!value && value.length >= layout.hashedValueBytes;
  const valueAddress = !isHashed ? NO_ADDRESS : isOld ? value.valueAddress : pages.add(value!);

  const count = countBits(node.bitmap);
  const partialBytes = (partialLength >> 1) + (partialLength >> 7);
  const start = pages.reserve(
    OTHER_BYTES + partialBytes + (REFERENCE_BYTES + ADDRESS_BYTES) * count,
  );
  const out = pages.page;
  let at = writeOpening(out, start, node, !value ? NONE : isHashed ? HASHED : INLINE);
  if (isOld) {
    at = copyBytes(value.source, value.valueAt - (isHashed ? 0 : 1), value.childrenAt, out, at);
  } else if (value) {
    if (!isHashed) out[at++] = 4 * value.length;
    at = writeOrHash(out, at, isHashed, value, 0, value.length);
  }
  if (count > 0)
    at = keepsLayout(node) ? patchChildren(out, at, node) : writeChildren(out, at, node);
  if (isHashed) writeAddress(out, at, count, valueAddress);

  // What outlives a collection of V8's young generation is copied by it.
  node.children = undefined;
  if (at - start < layout.hashedNodeBytes && !isTop) {
    node.encoding = Buffer.from(out.subarray(start, at));
    node.end = at - start;
    return;
  }
  node.encoding = out;
  node.start = start;
  node.end = at;
  node.address = pages.commit(at, at + ADDRESS_BYTES * (count + Number(isHashed)));
}

/** The header, the partial key and the bitmap. Like those below, it returns where they end. */
function writeOpening(out: Buffer, at: number, node: Edited, held: number): number {
  const { source, partialAt, partialLength, bitmap } = node;
  const { high, mask } = (bitmap > 0 ? BRANCHES : LEAVES)[held];
  out[at++] = high | Math.min(partialLength, mask);
  for (let rest = partialLength - mask; rest >= 0; rest -= layout.lengthStep) {
    out[at++] = Math.min(rest, layout.lengthStep);
  }
  const end = partialAt + partialLength;
  let from = partialAt;
  if (partialLength & 1) out[at++] = nibbleAt(source, from++);
  if (end & 1) {
    for (; from < end; from += 2)
      out[at++] = 16 * nibbleAt(source, from) + nibbleAt(source, from + 1);
  } else {
    at = copyBytes(source, from >> 1, end >> 1, out, at);
  }
  if (bitmap === 0) return at;
  out[at] = bitmap;
  out[at + 1] = bitmap >> 8;
  return at + 2;
}

/** Their references, and beyond the end their addresses. */
function writeChildren(out: Buffer, at: number, { bitmap, children, base }: Edited): number {
  const addresses: Address[] = [];
  for (let rest = bitmap; rest > 0; rest &= rest - 1) {
    const child = children?.[lowestBit(rest)];
    if (child) {
      at = writeReference(out, at, child);
      addresses.push(child.address);
      continue;
    }
    const index = base!.indexOf(lowestBit(rest));
    at = copyBytes(base!.source, base!.referenceAt(index), base!.referenceAt(index + 1), out, at);
    addresses.push(base!.addressOf(index));
  }
  addresses.forEach((address, index) => writeAddress(out, at, index, address));
  return at;
}

/** As most do: it has the children that it had, and they are referenced by hash, then and now. */
function keepsLayout({ bitmap, changed, children, base }: Edited): boolean {
  if (base?.bitmap !== bitmap || !base.address || !base.hasOnlyHashes) return false;
  for (let rest = changed; rest > 0; rest &= rest - 1) {
    if (!children![lowestBit(rest)]?.address) return false;
  }
  return true;
}

/** The same as `writeChildren` for those, with one copy in place of thirty. */
function patchChildren(
  out: Buffer,
  at: number,
  { bitmap, changed, children, base }: Edited,
): number {
  const { source, childrenAt, end: oldEnd } = base!;
  copyBytes(source, childrenAt, oldEnd + ADDRESS_BYTES * countBits(bitmap), out, at);
  const end = at + oldEnd - childrenAt;
  for (let rest = changed; rest > 0; rest &= rest - 1) {
    const child = children![lowestBit(rest)]!;
    const index = base!.indexOf(lowestBit(rest));
    writeReference(out, at + REFERENCE_BYTES * index, child);
    writeAddress(out, end, index, child.address);
  }
  return end;
}

function writeReference(
  out: Buffer,
  at: number,
  { encoding, start, end, address }: Edited,
): number {
  const isHashed = address !== NO_ADDRESS;
  out[at] = 4 * (isHashed ? HASH_BYTES : end - start);
  return writeOrHash(out, at + 1, isHashed, encoding, start, end);
}

function writeOrHash(
  out: Buffer,
  at: number,
  isHashed: boolean,
  source: Buffer,
  start: number,
  end: number,
): number {
  return isHashed
    ? hashInto(out, at, HASH_BYTES, source, start, end)
    : copyBytes(source, start, end, out, at);
}

/** Of those that follow a node's `end`. */
function writeAddress(out: Buffer, end: number, index: number, address: Address): void {
  write24(out, end + ADDRESS_BYTES * index, address & 0xffffff);
  write24(out, end + ADDRESS_BYTES * index + 3, Math.floor(address / 2 ** 24));
}
