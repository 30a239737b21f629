/**
 * The accepted transactions on disk (R5). No other node may have them, so every record is in two
 * files, and is lost only if it is damaged in both. A database would lose whole blocks of them.
 */

import { ClassicLevel } from "classic-level";
import { randomInt } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { decode, encode, type Codec } from "../core/codec/scale.js";
import { DiskFault, isPresent, makeFolder, renameFile, setAside } from "../disk.js";
import { report } from "../report.js";
import { inSlices, type Steps } from "../steps.js";
import {
  Copy,
  PAGE_BYTES,
  toLine,
  type Entry,
  type Lineage,
  type Scan,
  type Span,
} from "./copy.js";

/** Their records begin at different places, so damage at one offset of both touches no record twice. */
const FILES = [
  { name: "journal", start: PAGE_BYTES },
  { name: "journal.copy", start: 3 * PAGE_BYTES },
];
/** The files are written anew once each has this much more than twice what is kept. */
const SLACK_BYTES = 2 ** 24;
/** Records go to the files together, at a save or at so many bytes, since a write costs as much as the rest. */
const GATHERED_BYTES = 2 ** 16;
const FLUSH_DELAY_MILLIS = 50;
/** Under load, syncs that follow one another at once would each serve only a few clients. */
const SAVE_EVERY_MILLIS = 20;

/** The key of what vouches that nothing is missing (R5.4). It goes once something may be. */
export const STAMPS = "stamps";

export function hasJournal(folder: string): boolean {
  return FILES.some(({ name }) => isPresent(join(folder, name)));
}

type Place = Span & { copies: Copy[] };

/**
 * A whole file accounts for every record of its journal from before it was written anew. But a file
 * that has a later record is not the one that it was written from.
 */
function supersedes(newer: Scan, { journalId, lastStamp }: Scan): boolean {
  return newer.isWhole && lastStamp < newer.since && [0, newer.journalId].includes(journalId);
}

/** Whether, for all that can be seen, the one has whatever the other had before its damage. */
function makesUpFor(one: Scan, other: Scan): boolean {
  if (other.journalId !== 0 && supersedes(one, other)) return true;
  return one.isWhole && other.lastStamp <= one.lastStamp && other.length <= one.length;
}

export class Journal {
  private readonly places = new Map<string, Place>();
  private readonly deleted = new Set<string>();
  private copies: Copy[] = [];
  private lineage: Lineage = { since: 0, journalId: 0 };
  private lastStamp = 0;
  /** Of the records in each. */
  private length = 0;
  /** The last of those, which are not in the files yet. */
  private gathered = { lines: [] as Buffer[], bytes: 0 };
  private savedLength = 0;
  private keptBytes = 0;
  private needsRewrite = false;
  private timer?: NodeJS.Timeout;
  /** Once a save has failed this stays rejected. */
  private flushed = Promise.resolve();
  /** A save waits for the one before it, and so will cover what is written now. */
  private savedMillis = -Infinity;
  private isSaveWaiting = false;

  private constructor(
    private readonly folder: string,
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
    const journal = new Journal(folder, lock);
    try {
      await journal.load();
      if (journal.needsRewrite) await journal.rewrite();
    } catch (error) {
      await journal.release();
      journal.fail(error as Error);
    }
    return journal;
  }

  /** Either file may be old, missing or damaged, so the records of both count, oldest first. */
  private async load(): Promise<void> {
    const present = FILES.filter(({ name }) => isPresent(join(this.folder, name)));
    this.copies = present.map(({ name, start }) => Copy.open(join(this.folder, name), start));
    const scans = this.copies.map((copy) => copy.scan());
    const records = scans
      .filter((scan) => !scans.some((other) => supersedes(other, scan)))
      .flatMap(({ records, copy }) => records.map((record) => ({ ...record, copy })));
    records.sort((a, b) => a.stamp - b.stamp || a.at - b.at);
    for (const { key, hasValue, at, length, copy } of records) {
      const copies = this.places.get(key)?.at === at ? this.copies : [copy];
      this.forget(key);
      if (hasValue) this.place(key, { copies, at, length });
    }
    const isMadeUp = scans.some((one) => scans.every((other) => makesUpFor(one, other)));
    const unread = this.copies.find((copy) => copy.hasFailedRead);
    if (unread && !isMadeUp) {
      throw new Error(
        `the disk cannot read all of ${unread.path}, and no whole copy makes up for it. Nothing was ` +
          `changed: try again. If it lasts, replace each file by what dd conv=noerror,sync reads of it`,
      );
    }
    // If records may be lacking it goes on as a new journal, so as to supersede no file that has them.
    const isSame = isMadeUp && scans[0].journalId === scans.at(1)?.journalId;
    this.lineage = { since: scans.at(0)?.since ?? 0, journalId: isSame ? scans[0].journalId : 0 };
    this.lastStamp = Math.max(0, ...scans.map(({ lastStamp }) => lastStamp));
    this.length = scans.at(0)?.length ?? 0;
    const [first, second] = scans.map(({ copy, ...contents }) => contents);
    this.needsRewrite = !second?.isWhole || !isDeepStrictEqual(first, second);
    if (!isMadeUp) this.keepSoundStamps(scans);
    this.reportFaults(scans, isMadeUp);
    for (const { copy, isWhole } of scans) {
      if (isWhole || (isMadeUp && !copy.hasFailedRead)) continue;
      report(`${copy.path} as it was is now ${await setAside(copy.path)}, which may be deleted`);
    }
  }

  /** R5.5: a power cut can tear the ends of both files, but that takes nothing from before a stamp. */
  private keepSoundStamps(scans: Scan[]): void {
    this.forget(STAMPS);
    const [last] = scans
      .flatMap(({ copy, records, soundLength }) =>
        records
          .filter(({ key, at }) => key === STAMPS && at < soundLength)
          .map((record) => ({ ...record, copy })),
      )
      .sort((a, b) => b.stamp - a.stamp || b.at - a.at);
    if (last?.hasValue)
      this.place(STAMPS, { copies: [last.copy], at: last.at, length: last.length });
  }

  private reportFaults(scans: Scan[], isMadeUp: boolean): void {
    const damaged = scans.filter(({ isWhole }) => !isWhole).map(({ copy }) => copy);
    this.reportDamage(damaged, !isMadeUp);
    const [first, second] = scans;
    // A crash can leave a first start with one empty file, and the copy one rewrite behind.
    if (!second && first?.records.length) {
      report(
        `WARNING: the other copy of ${first.copy.path} is missing. If this one was put back ` +
          `from a backup, have clients send their open transactions again, unchanged`,
      );
    } else if (second && first.isWhole && first.since < second.since) {
      report(
        `WARNING: ${first.copy.path} is older than its copy, whose transactions are kept. ` +
          `Unless it was put back from a backup, check the disk`,
      );
    }
  }

  private reportDamage(copies: Copy[], mayHaveLost: boolean): void {
    const outcome = mayHaveLost
      ? `The ${this.places.size} intact transactions are kept. After a power cut nothing that was ` +
        `confirmed is lost. Otherwise have clients send their open transactions again, unchanged`
      : `The other copy makes up for it. Unless the power was cut, check the disk`;
    for (const { path } of copies) report(`WARNING: ${path} is damaged or cut short. ${outcome}`);
  }

  keys(prefix: string): string[] {
    return [...this.places.keys()].filter((key) => key.startsWith(prefix));
  }

  read<T>(codec: Codec<T>, key: string): T | undefined {
    const value = this.trying(() => this.entry(key))?.value;
    return value ? decode(codec, value) : undefined;
  }

  /** If both files have lost it since the start, only a new start can get it back (R5.5). */
  private entry(key: string): Entry | undefined {
    const place = this.places.get(key);
    if (!place) return undefined;
    if (place.copies === this.copies && place.at >= this.length - this.gathered.bytes)
      this.writeGathered();
    let entry: Entry | undefined;
    const damaged = place.copies.filter((copy) => !(entry ??= copy.read(key, place)));
    if (!entry)
      throw new Error(`${key} is damaged or unreadable in both files. Start the node again`);
    if (damaged.length > 0 && !this.needsRewrite) {
      this.reportDamage(damaged, false);
      this.needsRewrite = true;
      this.flushSoon();
    }
    return entry;
  }

  write<T>(codec: Codec<T>, key: string, value: T): void {
    const place = this.trying(() => this.append(this.line(key, encode(codec, value))));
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
    await this.release();
  }

  private async release(): Promise<void> {
    for (const copy of this.copies) copy.close();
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

  private line(key: string, value: Buffer | null): Buffer {
    this.lastStamp = Math.max(this.lastStamp, Date.now());
    return toLine({ key, value, stamp: this.lastStamp });
  }

  private append(data: Buffer): Place {
    const { copies, length: at } = this;
    this.gathered.lines.push(data);
    this.length += data.length;
    if ((this.gathered.bytes += data.length) >= GATHERED_BYTES) this.writeGathered();
    return { copies, at, length: data.length };
  }

  private writeGathered(): void {
    const data = Buffer.concat(this.gathered.lines);
    for (const copy of this.copies) copy.write(data, this.length - data.length);
    this.gathered = { lines: [], bytes: 0 };
  }

  /** What replaces a record is on disk before its deletion can be. */
  private async save(): Promise<void> {
    const restMillis = this.savedMillis + SAVE_EVERY_MILLIS - performance.now();
    if (restMillis > 0) await sleep(restMillis);
    this.savedMillis = performance.now();
    this.isSaveWaiting = false;
    const deleted = [...this.deleted];
    this.deleted.clear();
    await this.sync();
    const gone = deleted.filter((key) => !this.places.has(key));
    const deletions = Buffer.concat(gone.map((key) => this.line(key, null)));
    // Twice, so that one damaged record brings nothing back.
    this.append(Buffer.concat([deletions, deletions]));
    if (gone.length > 0) await this.sync();
    this.needsRewrite ||= this.length > 2 * this.keptBytes + SLACK_BYTES;
    if (this.needsRewrite) await this.rewrite();
  }

  private async sync(): Promise<void> {
    if (this.savedLength === this.length) return;
    this.writeGathered();
    const isDraft = this.savedLength < 0;
    this.savedLength = this.length;
    await Promise.all(this.copies.map((copy) => copy.save(this.length, this.lineage, isDraft)));
  }

  /** What is written meanwhile goes to the new files, and is confirmed only by the next save. */
  private async rewrite(): Promise<void> {
    this.writeGathered();
    const old = this.copies;
    this.copies = FILES.map(({ name, start }) => Copy.draft(join(this.folder, name), start));
    [this.length, this.savedLength] = [0, -1];
    this.lastStamp = Math.max(this.lastStamp + 1, Date.now());
    const journalId = this.lineage.journalId || randomInt(1, 2 ** 47);
    this.lineage = { since: this.lastStamp, journalId };
    await inSlices(this.copying());
    this.needsRewrite = false;
    await this.sync();
    for (const { path } of this.copies) await renameFile(`${path}.new`, path);
    for (const copy of old) copy.close();
  }

  private *copying(): Steps<void> {
    for (const [key, place] of this.places) {
      if (place.copies === this.copies) continue;
      Object.assign(place, this.append(this.line(key, this.entry(key)!.value)));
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
    throw new DiskFault(`cannot use the journal in ${this.folder}: ${error.message}`);
  }
}
