/** Reads LevelDB's manifest and tables, to find and name a damaged file before LevelDB reads it. */

import { ensure, Reader } from "../core/codec/scale.js";

const LOG_BLOCK_BYTES = 32_768;
const RECORD_HEADER_BYTES = 7;
const [UNWRITTEN, WHOLE, LAST] = [0, 1, 4];
const FOOTER_BYTES = 48;

/** The tags of a manifest's fields. */
const [COMPARATOR, LOG_NUMBER, COMPACT_POINTER, DELETED_TABLE, NEW_TABLE] = [1, 2, 5, 6, 7];

/** Its row r has the remainder of each byte that is followed by r zeros. */
const CRC_TABLE = Int32Array.from({ length: 8 * 256 }, (_, index) => {
  let crc = index & 255;
  for (let bit = 0; bit < 8 + 8 * (index >> 8); bit++)
    crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  return crc;
});

/** CRC-32C, masked as LevelDB stores it. A start waits for it, so it takes eight bytes at a time. */
function checksum(bytes: Buffer): number {
  let [crc, at] = [-1, 0];
  for (; at + 8 <= bytes.length; at += 8) {
    crc =
      CRC_TABLE[7 * 256 + ((crc ^ bytes[at]) & 255)] ^
      CRC_TABLE[6 * 256 + (((crc >> 8) ^ bytes[at + 1]) & 255)] ^
      CRC_TABLE[5 * 256 + (((crc >> 16) ^ bytes[at + 2]) & 255)] ^
      CRC_TABLE[4 * 256 + (((crc >> 24) ^ bytes[at + 3]) & 255)] ^
      CRC_TABLE[3 * 256 + bytes[at + 4]] ^
      CRC_TABLE[2 * 256 + bytes[at + 5]] ^
      CRC_TABLE[256 + bytes[at + 6]] ^
      CRC_TABLE[bytes[at + 7]];
  }
  for (; at < bytes.length; at++) crc = (crc >>> 8) ^ CRC_TABLE[(crc ^ bytes[at]) & 255];
  return (((~crc >>> 15) | (~crc << 17)) + 0xa282ead8) >>> 0;
}

class Fields extends Reader {
  number(): number {
    const byte = this.byte();
    return byte < 128 ? byte : byte - 128 + 128 * this.number();
  }

  skipText(): void {
    this.skip(this.number());
  }
}

/** A last record that was cut short is left out, as LevelDB leaves it. */
function* recordsOf(file: Buffer): Generator<Fields> {
  const parts = [];
  for (let start = 0; start < file.length; start += LOG_BLOCK_BYTES) {
    let rest = file.subarray(start, start + LOG_BLOCK_BYTES);
    while (rest.length >= RECORD_HEADER_BYTES) {
      const [end, type] = [RECORD_HEADER_BYTES + rest.readUInt16LE(4), rest[6]];
      if (type === UNWRITTEN || end > rest.length) break;
      ensure(checksum(rest.subarray(6, end)) === rest.readUInt32LE(), "a checksum fails");
      parts.push(rest.subarray(RECORD_HEADER_BYTES, end));
      if (type === WHOLE || type === LAST) yield new Fields(Buffer.concat(parts.splice(0)));
      rest = rest.subarray(end);
    }
  }
}

/** The numbers of the tables, and of the oldest log that no table has taken up. */
export function readManifest(file: Buffer): { tables: number[]; log: number } {
  const tables = new Set<number>();
  let log = 0;
  for (const edit of recordsOf(file)) {
    while (edit.remaining > 0) {
      const [tag, value] = [edit.number(), edit.number()];
      if (tag === COMPARATOR) edit.skip(value);
      if (tag === LOG_NUMBER) log = value;
      if (tag === COMPACT_POINTER) edit.skipText();
      if (tag === DELETED_TABLE) tables.delete(edit.number());
      if (tag !== NEW_TABLE) continue;
      tables.add(edit.number());
      // Its size, and its first and last keys.
      edit.number();
      edit.skipText();
      edit.skipText();
    }
  }
  return { tables: [...tables], log };
}

/** Throws a `DecodeError` unless every block of the table has its checksum. */
export function checkTable(file: Buffer): void {
  function blockAt(handle: Fields): Buffer {
    const stored = new Reader(file, handle.number());
    const withType = stored.take(handle.number() + 1);
    ensure(checksum(withType) === stored.take(4).readUInt32LE(), "a checksum fails");
    return withType;
  }
  const footer = new Fields(file.subarray(-FOOTER_BYTES));
  for (const index of [blockAt(footer), blockAt(footer)]) {
    const isCompressed = index.at(-1) !== 0;
    if (isCompressed) continue;
    const restarts = index.readUInt32LE(index.length - 5);
    const entries = new Fields(index.subarray(0, -5 - 4 * restarts));
    while (entries.remaining > 0) {
      const [, keyBytes, handleBytes] = [entries.number(), entries.number(), entries.number()];
      entries.skip(keyBytes);
      blockAt(new Fields(entries.take(handleBytes)));
    }
  }
}
