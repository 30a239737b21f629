/**
 * One file of the journal. Each line is one checksummed record in hex, which gives a key a value or
 * deletes it. No flipped bit turns a line's end into a digit, and no transaction can hold what looks
 * like a line. The first page says how long the file was when it was last saved, so that a cut is
 * noticed. That is written in place, so it shares no sector with a record.
 */

import * as fs from "node:fs";
import { promisify } from "node:util";
import {
  bytes,
  decode,
  encode,
  option,
  struct,
  text,
  u64,
  type Codec,
} from "../core/codec/scale.js";
import { ifIntact, withChecksum } from "../disk.js";

export const PAGE_BYTES = 4096;
const READ_BYTES = 2 ** 20;

const Entry = struct({ key: text, value: option(bytes()), stamp: u64 });
/** A stamp is the wall clock's milliseconds, but never below an earlier one of the journal. */
export type Entry = { key: string; value: Buffer | null; stamp: number };

const FirstPage = struct({ size: u64, since: u64, journalId: u64 });
export type Lineage = {
  /** When the file was written anew, with all that was kept. Every older record has a lower stamp. */
  since: number;
  /** Random, so that another journal's file is not taken for a later one. 0 if it is unknown. */
  journalId: number;
};

/** Of a line, counted from the file's first record. */
export type Span = { at: number; length: number };

export const toLine = (entry: Entry) => encodeLine(Entry, entry);

function encodeLine<T>(codec: Codec<T>, value: T): Buffer {
  return Buffer.from(`${withChecksum("accepted", encode(codec, value)).toString("hex")}\n`);
}

function decodeLine<T>(codec: Codec<T>, line: string): T | undefined {
  const contents = ifIntact("accepted", Buffer.from(line, "hex"));
  return contents && decode(codec, contents);
}

export type Scan = ReturnType<Copy["scan"]>;

export class Copy {
  /** Some of it read as zeros only because the disk failed, so it may be sound. */
  hasFailedRead = false;

  private constructor(
    readonly path: string,
    private readonly file: number,
    /** Where its records begin. */
    private readonly start: number,
  ) {}

  static open(path: string, start: number): Copy {
    return new Copy(path, fs.openSync(path, "r+"), start);
  }

  /** An empty one, whose name ends in `.new` until it is renamed. */
  static draft(path: string, start: number): Copy {
    const copy = new Copy(path, fs.openSync(`${path}.new`, "w+", 0o600), start);
    copy.write(Buffer.alloc(start, "\n"), -start);
    return copy;
  }

  /** Its intact records, and whether those are all that it ever had. */
  scan() {
    const { size } = fs.fstatSync(this.file);
    const saved = decodeLine(FirstPage, this.text(0, PAGE_BYTES));
    const records: (Span & { key: string; hasValue: boolean; stamp: number })[] = [];
    let intactBytes = this.start;
    let unbroken = 0;
    for (const [line, at] of this.lines(size - this.start)) {
      const entry = decodeLine(Entry, line);
      if (!entry) continue;
      intactBytes += line.length + 1;
      if (at === unbroken) unbroken += line.length + 1;
      const { key, value, stamp } = entry;
      records.push({ key, hasValue: !!value, stamp, at, length: line.length + 1 });
    }
    const { since = 0, journalId = 0 } = saved ?? {};
    return {
      ...{ copy: this as Copy, records, since, journalId },
      lastStamp: records.reduce((last, { stamp }) => Math.max(last, stamp), since),
      /** Of its records, with any that are cut off. */
      length: Math.max(size, saved?.size ?? 0) - this.start,
      isWhole: intactBytes === size && !!saved && saved.size <= size,
      /** How far its records run with no gap, or 0 if that is short of what was saved. */
      soundLength: saved && saved.size <= this.start + unbroken ? unbroken : 0,
    };
  }

  /** Each run of digits, and where it begins. */
  private *lines(length: number): Generator<[string, number]> {
    let rest = "";
    for (let at = 0; at <= length; at += READ_BYTES) {
      const page = this.text(this.start + at, READ_BYTES);
      let from = 0;
      for (const { 0: gap, index } of page.matchAll(/[^0-9a-f]+/g)) {
        yield [rest + page.slice(from, index), at + from - rest.length];
        [rest, from] = ["", index + gap.length];
      }
      rest += page.slice(from);
    }
  }

  /** Gives nothing if it is damaged, or if another record has taken its place. */
  read(key: string, { at, length }: Span): Entry | undefined {
    const entry = decodeLine(Entry, this.text(this.start + at, length));
    return entry?.key === key && entry.value ? entry : undefined;
  }

  /** What is past the end reads as zeros, and so does a page that the disk cannot read. */
  private text(position: number, length: number): string {
    const buffer = Buffer.alloc(length);
    try {
      fs.readSync(this.file, buffer, 0, length, position);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EIO") throw error;
      const half = length >> 1;
      if (length > PAGE_BYTES)
        return this.text(position, half) + this.text(position + half, length - half);
      this.hasFailedRead = true;
    }
    return buffer.toString("latin1");
  }

  write(data: Buffer, at: number): void {
    for (let done = 0; done < data.length;) {
      done += fs.writeSync(this.file, data, done, data.length - done, this.start + at + done);
    }
  }

  /**
   * Given the length of its records. The first page names that only once it is durable, or a power
   * cut would look like damage. A draft counts only after its sync, and must have that page by then.
   */
  async save(length: number, lineage: Lineage, isDraft: boolean): Promise<void> {
    const page = encodeLine(FirstPage, { size: this.start + length, ...lineage });
    if (isDraft) this.write(page, -this.start);
    await promisify(fs.fsync)(this.file);
    if (!isDraft) this.write(page, -this.start);
  }

  close(): void {
    fs.closeSync(this.file);
  }
}
