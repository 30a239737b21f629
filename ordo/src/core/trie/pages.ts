/**
 * The entries that a block adds lie side by side in numbered pages, each after its length. A leaf
 * is next to its value and its branch, so one read finds all three, and new pages sort after old
 * ones, so the database need not merge them. See journal/decisions/ordo/ordo-pages.md.
 */

import { crc32 } from "node:zlib";
import { read24, write24 } from "../bytes.js";
import { EMPTY } from "../codec/scale.js";
import { ADDRESS_BYTES, Node, type Address } from "./node.js";

/** An entry that is larger has a page to itself. */
export const PAGE_BYTES = 2048;
const OFFSETS = 2 ** 11;
const LENGTH_BYTES = 3;
/** Each page ends in one. It starts from the page's number, so that none can pass for another. */
const CHECKSUM_BYTES = 4;
/** Pages are cut from slabs, which grow to this as a block adds more. */
const MAX_SLAB_BYTES = 2 ** 18;

/** An entry is found with what follows it, of which a branch with a value has most. */
export const MOST_FOLLOWING_BYTES = 17 * ADDRESS_BYTES;

/** Bytes that never change, and where in them an entry's length begins. */
export type Place = { source: Buffer; at: number };

export interface Pages {
  find(address: Address, place: Place): void;
  /** A number above 0 that no page has. */
  newPage(): number;
}

export const pageNumberOf = (address: Address) => Math.floor(address / OFFSETS);
export const offsetOf = (address: Address) => address & (OFFSETS - 1);
export const endOfEntry = (source: Uint8Array, at: number) =>
  at + LENGTH_BYTES + read24(source, at);

export function findIn(page: Buffer, address: Address, place: Place): void {
  place.source = page;
  place.at = offsetOf(address);
}

const found: Place = { source: EMPTY, at: 0 };

export function nodeAt(pages: Pages, address: Address, above?: Node): Node {
  pages.find(address, found);
  const { source, at } = found;
  return new Node(source, at + LENGTH_BYTES, endOfEntry(source, at), address, above);
}

export function entryAt(pages: Pages, address: Address): Buffer {
  pages.find(address, found);
  const { source, at } = found;
  return source.subarray(at + LENGTH_BYTES, endOfEntry(source, at));
}

const checksumOf = (page: Buffer, number: number) =>
  crc32(page.subarray(0, -CHECKSUM_BYTES), number % 2 ** 32);

export function isIntact(page: Buffer, number: number): boolean {
  const end = page.length - CHECKSUM_BYTES;
  return end > 0 && page.readUInt32LE(end) === checksumOf(page, number);
}

export class PageWriter {
  private readonly written = new Map<number, Buffer>();
  private slab: Buffer = Buffer.alloc(0);
  page = this.slab;
  private number = 0;
  private length = 0;

  constructor(private readonly pages: Pages) {}

  /** Gives where in `page` the next entry is to be written, with what follows it. */
  reserve(mostBytes: number): number {
    const needed = LENGTH_BYTES + mostBytes + CHECKSUM_BYTES;
    if (this.length + needed > Math.min(this.page.length, PAGE_BYTES)) {
      this.close();
      this.page = needed > PAGE_BYTES ? Buffer.allocUnsafeSlow(needed) : this.cutPage();
      this.number = this.pages.newPage();
      this.length = 0;
    }
    return this.length + LENGTH_BYTES;
  }

  /** That entry ends at `entryEnd`, and what follows it at `end`. */
  commit(entryEnd: number, end: number): Address {
    const offset = this.length;
    write24(this.page, offset, entryEnd - offset - LENGTH_BYTES);
    this.length = end;
    return this.number * OFFSETS + offset;
  }

  add(entry: Buffer): Address {
    const start = this.reserve(entry.length);
    this.page.set(entry, start);
    return this.commit(start + entry.length, start + entry.length);
  }

  private cutPage(): Buffer {
    if (this.slab.length === 0) {
      const bytes = Math.min(PAGE_BYTES * (this.written.size + 1), MAX_SLAB_BYTES);
      this.slab = Buffer.allocUnsafeSlow(bytes);
    }
    const page = this.slab.subarray(0, PAGE_BYTES);
    this.slab = this.slab.subarray(PAGE_BYTES);
    return page;
  }

  close(): Map<number, Buffer> {
    if (this.length === 0) return this.written;
    const page = this.page.subarray(0, this.length + CHECKSUM_BYTES);
    page.writeUInt32LE(checksumOf(page, this.number), this.length);
    return this.written.set(this.number, page);
  }
}
