/**
 * The file of accepted transactions (R5). It may hold their only copy, so damage must cost only the
 * records that it touches, where a database would lose whole blocks of them.
 *
 * Each line is one checksummed record in hex, which gives a key a value or deletes it. No flipped
 * bit turns a line's end into a digit, and no transaction can hold what looks like a line. The first
 * page says how long the file was when it was last saved, so that a cut is noticed.
 */

import { ClassicLevel } from "classic-level";
import * as fs from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { bytes, decode, encode, option, struct, text, u64, type Codec } from "../codec/scale.js";
import { DiskFault, ifIntact, makeFolder, renameFile, withChecksum } from "../disk.js";
import { report } from "../report.js";
import { inSlices, type Steps } from "../steps.js";

/** It is written in place, so it shares no sector with a record. */
const FIRST_PAGE_BYTES = 4096;
const READ_BYTES = 2 ** 20;
/** The file is written anew once it has this much more than twice what is kept. */
const SLACK_BYTES = 2 ** 24;
const FLUSH_DELAY_MILLIS = 50;

const Entry = struct({ key: text, value: option(bytes()) });

type Place = { file: number; at: number; length: number };

function toLine<T>(codec: Codec<T>, value: T): Buffer {
  return Buffer.from(`${withChecksum("accepted", encode(codec, value)).toString("hex")}\n`);
}

function fromLine<T>(codec: Codec<T>, line: string): T | undefined {
  const contents = ifIntact("accepted", Buffer.from(line, "hex"));
  return contents && decode(codec, contents);
}

function readAt({ file, at, length }: Place): Buffer {
  const buffer = Buffer.alloc(length);
  return buffer.subarray(0, fs.readSync(file, buffer, 0, length, at));
}

/** Each run of digits after the first page, and where it begins. */
function* lines(file: number): Generator<[string, number]> {
  let rest = "";
  for (let at = FIRST_PAGE_BYTES; ; at += READ_BYTES) {
    const read = readAt({ file, at, length: READ_BYTES }).toString("latin1");
    const page = read.length < READ_BYTES ? `${read}\n` : read;
    let from = 0;
    for (const { 0: gap, index } of page.matchAll(/[^0-9a-f]+/g)) {
      yield [rest + page.slice(from, index), at + from - rest.length];
      [rest, from] = ["", index + gap.length];
    }
    rest += page.slice(from);
    if (read.length < READ_BYTES) return;
  }
}

export class Journal {
  private readonly places = new Map<string, Place>();
  private readonly deleted = new Set<string>();
  private file = -1;
  private length = 0;
  private savedLength = 0;
  private keptBytes = 0;
  private timer?: NodeJS.Timeout;
  /** Once a save has failed this stays rejected. */
  private flushed = Promise.resolve();
  /** A save waits for the one before it, and so will cover what is written now. */
  private isSaveWaiting = false;

  private constructor(
    private readonly path: string,
    private readonly lock: ClassicLevel,
  ) {}

  static async open(folder: string): Promise<Journal> {
    await makeFolder(folder);
    // Only LevelDB's lock is wanted. Without this file it starts afresh, so no damage can stop it.
    fs.rmSync(join(folder, "lock", "CURRENT"), { force: true });
    const lock = new ClassicLevel(join(folder, "lock"));
    await lock.open().catch((error: Error) => {
      throw new Error(`cannot lock ${folder}; is a node running? (${error.cause})`);
    });
    const journal = new Journal(join(folder, "journal"), lock);
    const isWhole = fs.existsSync(journal.path) && journal.trying(() => journal.load());
    if (!isWhole) await journal.rewrite().catch((error) => journal.fail(error));
    return journal;
  }

  /** Returns false if it is damaged. */
  private load(): boolean {
    const file = (this.file = fs.openSync(this.path, "r+"));
    const saved = fromLine(u64, readAt({ file, at: 0, length: FIRST_PAGE_BYTES }).toString());
    this.length = fs.fstatSync(file).size;
    let intactBytes = FIRST_PAGE_BYTES;
    for (const [line, at] of lines(file)) {
      const entry = fromLine(Entry, line);
      if (!entry) continue;
      intactBytes += line.length + 1;
      this.forget(entry.key);
      if (entry.value) this.place(entry.key, { file, at, length: line.length + 1 });
    }
    const isWhole = intactBytes === this.length && (saved ?? Infinity) <= this.length;
    if (!isWhole) this.reportDamage();
    return isWhole;
  }

  private reportDamage(): void {
    report(
      `WARNING: ${this.path} is damaged or cut short. Its ${this.places.size} intact ` +
        `transactions are kept. After a power cut nothing that was confirmed is lost. ` +
        `Otherwise have clients send their open transactions again, unchanged`,
    );
  }

  keys(prefix: string): string[] {
    return [...this.places.keys()].filter((key) => key.startsWith(prefix));
  }

  /** Gives nothing if the record has been damaged since the start. */
  read<T>(codec: Codec<T>, key: string): T | undefined {
    const place = this.places.get(key);
    const value = place && fromLine(Entry, this.trying(() => readAt(place)).toString())?.value;
    if (value) return decode(codec, value);
    this.delete(key);
    if (place) this.reportDamage();
    return undefined;
  }

  write<T>(codec: Codec<T>, key: string, value: T): void {
    const place = this.trying(() =>
      this.append(toLine(Entry, { key, value: encode(codec, value) })),
    );
    this.forget(key);
    this.place(key, place);
    this.flushSoon();
  }

  delete(key: string): void {
    if (!this.places.has(key)) return;
    this.forget(key);
    this.deleted.add(key);
    this.flushSoon();
  }

  /** Resolves once every earlier write and deletion is on disk. */
  flush(): Promise<void> {
    clearTimeout(this.timer);
    this.timer = undefined;
    if (this.isSaveWaiting) return this.flushed;
    this.isSaveWaiting = true;
    this.flushed = this.flushed.then(() => this.save().catch((error) => this.fail(error)));
    return this.flushed;
  }

  async close(): Promise<void> {
    await this.flush();
    fs.closeSync(this.file);
    await this.lock.close();
  }

  /** A failure rejects that promise, and so ends the process. */
  private flushSoon(): void {
    this.timer ??= setTimeout(() => void this.flush(), FLUSH_DELAY_MILLIS);
  }

  private place(key: string, place: Place): void {
    this.places.set(key, place);
    this.keptBytes += place.length;
  }

  private forget(key: string): void {
    this.keptBytes -= this.places.get(key)?.length ?? 0;
    this.places.delete(key);
  }

  private append(data: Buffer): Place {
    const { file, length: at } = this;
    for (let done = 0; done < data.length;) {
      done += fs.writeSync(file, data, done, data.length - done, at + done);
    }
    this.length += data.length;
    return { file, at, length: data.length };
  }

  /** What replaces a record is on disk before its deletion can be. */
  private async save(): Promise<void> {
    this.isSaveWaiting = false;
    const deleted = [...this.deleted];
    this.deleted.clear();
    await this.sync();
    const gone = deleted.filter((key) => !this.places.has(key));
    const deletions = Buffer.concat(gone.map((key) => toLine(Entry, { key, value: null })));
    // Twice, since a damaged one would bring back a payment that its sender has replaced.
    this.append(Buffer.concat([deletions, deletions]));
    if (gone.length > 0) await this.sync();
    if (this.length > 2 * this.keptBytes + SLACK_BYTES) await this.rewrite();
  }

  private async sync(): Promise<void> {
    if (this.savedLength === this.length) return;
    this.savedLength = this.length;
    fs.writeSync(this.file, toLine(u64, this.length), 0, undefined, 0);
    await promisify(fs.fsync)(this.file);
  }

  /** What is written meanwhile goes to the new file, and is confirmed only by the next save. */
  private async rewrite(): Promise<void> {
    const old = this.file;
    this.file = fs.openSync(`${this.path}.new`, "w+", 0o600);
    this.length = this.savedLength = 0;
    this.append(Buffer.alloc(FIRST_PAGE_BYTES, "\n"));
    await inSlices(this.copying(old));
    await this.sync();
    await renameFile(`${this.path}.new`, this.path);
    if (old >= 0) fs.closeSync(old);
  }

  private *copying(old: number): Steps<void> {
    for (const place of this.places.values()) {
      if (place.file !== old) continue;
      // A cut may have taken the line's end alone.
      const line = Buffer.alloc(place.length, "\n");
      readAt(place).copy(line, 0, 0, place.length - 1);
      Object.assign(place, this.append(line));
      yield;
    }
  }

  private trying<T>(action: () => T): T {
    try {
      return action();
    } catch (error) {
      this.fail(error as Error);
    }
  }

  private fail(error: Error): never {
    if (error instanceof DiskFault) throw error;
    throw new DiskFault(`cannot use ${this.path}: ${error.message}`);
  }
}
