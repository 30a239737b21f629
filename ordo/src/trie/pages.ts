/**
 * The entries that a block adds lie side by side in numbered pages, each after its length. A leaf
 * is next to its value and its branch, so one read finds all three, and new pages sort after old
 * ones, so the database need not merge them. See journal/ordo-pages.md.
 */

import { Node, type Address } from "./node.js";

/** An entry that is larger has a page to itself. */
const PAGE_BYTES = 2048;
const OFFSETS = 2 ** 11;
const LENGTH_BYTES = 3;

export interface Pages {
  page(number: number): Buffer;
  /** A number above 0 that no page has. */
  newPage(): number;
}

function at<T>(
  pages: Pages,
  address: Address,
  view: (page: Buffer, start: number, end: number) => T,
) {
  const page = pages.page(Math.floor(address / OFFSETS));
  const start = (address & (OFFSETS - 1)) + LENGTH_BYTES;
  return view(page, start, start + page.readUIntLE(start - LENGTH_BYTES, LENGTH_BYTES));
}

const asNode = (page: Buffer, start: number, end: number) => new Node(page, start, end, true);
const asBytes = (page: Buffer, start: number, end: number) => page.subarray(start, end);
export const nodeAt = (pages: Pages, address: Address) => at(pages, address, asNode);
export const entryAt = (pages: Pages, address: Address) => at(pages, address, asBytes);

export class PageWriter {
  private readonly written = new Map<number, Buffer>();
  private page = Buffer.alloc(0);
  private number = 0;
  private length = 0;

  constructor(private readonly pages: Pages) {}

  /** Takes the first `bytes` of the source, of which the first `entryBytes` are the entry. */
  add(source: Buffer, entryBytes: number, bytes = entryBytes): Address {
    if (this.length + LENGTH_BYTES + bytes > this.page.length) {
      this.close();
      this.page = Buffer.allocUnsafe(Math.max(PAGE_BYTES, LENGTH_BYTES + bytes));
      this.number = this.pages.newPage();
      this.length = 0;
    }
    const offset = this.length;
    this.page.writeUIntLE(entryBytes, offset, LENGTH_BYTES);
    this.length += LENGTH_BYTES + source.copy(this.page, offset + LENGTH_BYTES, 0, bytes);
    return this.number * OFFSETS + offset;
  }

  close(): Map<number, Buffer> {
    if (this.length > 0) this.written.set(this.number, this.page.subarray(0, this.length));
    return this.written;
  }
}
