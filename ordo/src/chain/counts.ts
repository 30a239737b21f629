/**
 * Which trie entries can go with a valid block that is dropped (F10). States share entries, so each
 * that such a block brings has a count of the blocks that brought it. One with no count stays for
 * good. So does one that a finalized block or an earlier run counted, since nobody counts it down.
 */

import type { Hash, Header } from "../codec/block.js";
import { bytes, u32 } from "../codec/scale.js";
import { fromBinary, HASH_BYTES, toBinary, type Binary } from "../trie/node.js";
import type { Database } from "./database.js";

const countKey = (entry: Binary) => `count/${entry}`;

export class EntryCounts {
  /** Counting costs two reads and a write for each entry, so it is on only while many blocks lose. */
  isOn = false;
  /** The blocks above F that this process has counted, with their numbers. */
  private readonly blocks = new Map<Hash, number>();

  constructor(private readonly database: Database) {}

  has(block: Hash): boolean {
    return this.blocks.has(block);
  }

  /** Just before the block's entries are stored. */
  add({ hash, number }: Header, entries: Iterable<Binary>): void {
    const { database } = this;
    if (this.has(hash)) return;
    if (!this.isOn) {
      for (const entry of this.blocks.size > 0 ? entries : []) database.delete(countKey(entry));
      return;
    }
    const counted = [];
    for (const entry of entries) {
      const count = database.get(entry) ? database.read(u32, countKey(entry)) : 0;
      if (count === undefined) continue;
      database.write(u32, countKey(entry), count + 1);
      counted.push(entry);
    }
    database.write(bytes(), `counted/${hash}`, fromBinary(counted.join("")));
    this.blocks.set(hash, number);
  }

  /** Deletes the entries that only this block brought. Its descendants must go too. */
  remove(block: Hash): void {
    const { database } = this;
    const counted = toBinary(database.read(bytes(), `counted/${block}`) ?? Buffer.of());
    for (let at = 0; at < counted.length; at += HASH_BYTES) {
      const entry = counted.slice(at, at + HASH_BYTES);
      const count = database.read(u32, countKey(entry));
      if (count === 1) for (const key of [entry, countKey(entry)]) database.delete(key);
      else if (count) database.write(u32, countKey(entry), count - 1);
    }
    this.end(block);
  }

  /** The blocks up to F's number are kept for good. */
  keepUpTo(finalizedNumber: number): void {
    for (const [block, number] of this.blocks) if (number <= finalizedNumber) this.end(block);
  }

  private end(block: Hash): void {
    this.database.delete(`counted/${block}`);
    this.blocks.delete(block);
  }
}
