/**
 * LevelDB, made to look synchronous. A write can be read at once, and goes to disk a little later
 * in one atomic batch with its neighbours, so a crash loses only the newest writes.
 */

import { ClassicLevel } from "classic-level";
import { mkdirSync, readdirSync, statSync } from "node:fs";
import { createRequire } from "node:module";
import { basename, join } from "node:path";
import { decode, encode, type Codec } from "../core/codec/scale.js";
import {
  DiskFault,
  ifIntact,
  overwriteFile,
  readIfPresent,
  replaceFile,
  syncFolder,
  withChecksum,
} from "../disk.js";
import { fromBinary, HASH_BYTES, type Binary } from "../core/trie/node.js";
import { checkSlowly, holdsData, openEmpty, recoverAside } from "./recovery.js";

const FLUSH_DELAY_MILLIS = 50;
const BACKLOG_BYTES = 4_000_000;

/**
 * LevelDB skips a damaged part of its log, and applies what follows. So each batch replaces the
 * numbered key of the one before, and a batch lost from the middle leaves two such keys.
 */
const LAST_BATCH = "the-last-batch-written/";

/** A lost end of the log leaves no such sign. So this file names a batch that must be there. */
const VITAL_BATCH = "vital-batch";

const BUFFER_BYTES = 16_000_000;

const TUNING = {
  multithreading: true,
  keyEncoding: "buffer",
  valueEncoding: "buffer",
  compression: false,
  cacheSize: 4 << 20,
  blockSize: 1024,
};

/** The binding falls back to its publisher's binary in silence. */
function requireCheckedReads(): void {
  const loaded = Object.keys(createRequire(import.meta.url).cache);
  if (loaded.some((path) => basename(path) === "checked.node")) return;
  throw new Error("this LevelDB would not notice damage. Run bin/build-leveldb");
}

function damageOf(folder: string, advice: string, what: string): DiskFault {
  return new DiskFault(`the database in ${folder} is corrupt: ${what}. ${advice}`);
}

function faultOf(folder: string, advice: string, error: unknown): DiskFault {
  if (error instanceof DiskFault) return error;
  const { message } = ((error as Error).cause ?? error) as Error;
  if (message.startsWith("Corruption")) return damageOf(folder, advice, message);
  return new DiskFault(`cannot use the database in ${folder}: ${message}`);
}

/** For another thread of the process that has it open. */
export async function openForReading(folder: string) {
  const level = new ClassicLevel<Buffer, Buffer>(folder, { ...TUNING, createIfMissing: false });
  await level.open();
  return level;
}

export class Database {
  /** The threads that have it open. */
  readonly readers = new Set<{ stop(): Promise<void> }>();
  /** Null deletes. */
  private waiting = new Map<Binary, Buffer | null>();
  private writing = new Map<Binary, Buffer | null>();
  private waitingBytes = 0;
  private timer: NodeJS.Timeout | undefined;
  /** Once a batch has failed this stays rejected, and nothing later is written. */
  private flushed = Promise.resolve();
  private failure: unknown;
  private batches = 0;
  /** The log that has the last batch, and whose name is durable. */
  private log?: { path: string; bytes: number };
  private hasVitalFile = false;
  private readonly closing = new AbortController();
  /** Settles once its older tables have been checked. If one is damaged, the next write fails. */
  checked?: Promise<void>;

  private constructor(
    readonly folder: string,
    private readonly level: ClassicLevel<Buffer, Buffer>,
    private readonly durable: boolean,
    private readonly advice: string,
  ) {}

  /** `advice` tells the operator what to do if it is corrupt. */
  static async open(
    directory: string,
    durable: boolean,
    advice: string,
    writeBufferSize = BUFFER_BYTES,
  ): Promise<Database> {
    const at = (location: string, createIfMissing = false) => {
      const options = { ...TUNING, writeBufferSize, createIfMissing };
      return new Database(directory, new ClassicLevel(location, options), durable, advice);
    };
    try {
      requireCheckedReads();
      mkdirSync(directory, { recursive: true });
      if (!holdsData(directory)) return await at(directory, true).start(openEmpty);
      const unchecked = await recoverAside(directory, async (trial) =>
        (await at(trial).start()).close(),
      );
      const database = await at(directory).start();
      database.checked = database.check(unchecked);
      return database;
    } catch (error) {
      throw faultOf(directory, advice, error);
    }
  }

  private async start(open: typeof openEmpty = (level) => level.open()): Promise<this> {
    try {
      await open(this.level);
      await this.checkRecovery();
      return this;
    } catch (error) {
      await this.level.close();
      throw error;
    }
  }

  private async checkRecovery(): Promise<void> {
    const keys = await this.keys(LAST_BATCH);
    if (keys.length > 1) throw this.damage("a part of its log is lost");
    this.batches = parseInt(keys.at(0)?.slice(LAST_BATCH.length) ?? "0");
    const vital = (await readIfPresent(join(this.folder, VITAL_BATCH))) ?? 0;
    if (this.batches >= Number(vital)) return;
    throw this.damage(
      `a part of its log is lost (if no peer has that, delete only ${VITAL_BATCH} to go on without it)`,
    );
  }

  private async check(tables: string[]): Promise<void> {
    const { signal } = this.closing;
    await checkSlowly(this.folder, tables, signal).catch((error) => {
      if (!signal.aborted) this.failure ??= this.fault(error);
    });
  }

  damage(what: string): DiskFault {
    return damageOf(this.folder, this.advice, what);
  }

  fault(error: unknown): DiskFault {
    return faultOf(this.folder, this.advice, error);
  }

  get(key: Binary): Buffer | undefined {
    const unwritten = (this.waiting.has(key) ? this.waiting : this.writing).get(key);
    if (unwritten !== undefined) return unwritten ?? undefined;
    try {
      return this.level.getSync(fromBinary(key));
    } catch (error) {
      throw this.fault(error);
    }
  }

  /** Whether only this thread can read its last write. */
  isUnwritten(key: Binary): boolean {
    return this.waiting.has(key) || this.writing.has(key);
  }

  /** The readable names with this prefix that are on disk. */
  async keys(prefix: string, after = prefix, limit = Infinity): Promise<string[]> {
    const [gt, lt] = [after, `${prefix}~`].map(fromBinary);
    const keys = await this.level
      .keys({ gt, lt, limit })
      .all()
      .catch((error) => {
        throw this.fault(error);
      });
    return keys.map((key) => key.toString("latin1"));
  }

  /** Earlier releases compacted tables unchecked, so LevelDB's own checksums are not enough. */
  read<T>(codec: Codec<T>, key: string): T | undefined {
    const stored = this.get(key);
    const value = stored && ifIntact(key, stored);
    if (stored && !value) throw this.damage(`${key} fails its checksum`);
    return value && decode(codec, value);
  }

  /** Gives the value's encoding. */
  write<T>(codec: Codec<T>, key: string, value: T): Buffer {
    const encoding = encode(codec, value);
    this.put(key, withChecksum(key, encoding));
    return encoding;
  }

  delete(key: Binary): void {
    this.put(key, null);
  }

  put(key: Binary, value: Buffer | null): void {
    if (this.failure) throw this.failure;
    this.waiting.set(key, value);
    this.waitingBytes += key.length + (value?.length ?? 0);
    this.timer ??= setTimeout(() => this.flushInBackground(), FLUSH_DELAY_MILLIS);
  }

  /** Resolves once every earlier write is on disk. */
  flush(): Promise<void> {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.flushed = this.flushed.then(() => this.writeBatch());
    return this.flushed;
  }

  /** For what others will be told of. If damage ever undoes it, the database does not open. */
  async flushVital(): Promise<void> {
    await (this.flushed = this.flush().then(() => this.noteVital()));
  }

  /** The number only grows, and lies in one sector, so writing over it tears nothing. */
  private async noteVital(): Promise<void> {
    const write = this.hasVitalFile ? overwriteFile : replaceFile;
    await write(join(this.folder, VITAL_BATCH), Buffer.from(`${this.batches}\n`));
    this.hasVitalFile = true;
  }

  /** Resolves once the last write of that key is on disk, and starts no batch in vain. */
  async flushKey(key: Binary): Promise<void> {
    if (this.waiting.has(key)) await this.flush();
    else if (this.writing.has(key)) await this.flushed;
  }

  /** A fast writer awaits this now and then, which bounds what is held in memory. */
  async keepUp(): Promise<void> {
    if (this.waitingBytes < BACKLOG_BYTES) return;
    await this.flushed;
    this.flushInBackground();
  }

  /** Frees what was deleted. In a new database, the first reads would set this off. */
  async compact(from: Binary = "\0", to: Binary = "\xff".repeat(HASH_BYTES)): Promise<void> {
    await this.flush();
    await this.level.compactRange(fromBinary(from), fromBinary(to));
  }

  async close(): Promise<void> {
    this.closing.abort();
    await Promise.all([...this.readers].map((reader) => reader.stop()));
    await this.flush().finally(() => this.level.close());
  }

  private flushInBackground(): void {
    this.flush().catch((error) => (this.failure = error));
  }

  private async writeBatch(): Promise<void> {
    if (this.waiting.size === 0) return;
    this.writing = this.waiting;
    this.waiting = new Map();
    this.waitingBytes = 0;
    const batch = this.level.batch();
    for (const [key, value] of this.writing) {
      if (value) batch.put(fromBinary(key), value);
      else batch.del(fromBinary(key));
    }
    batch.del(fromBinary(LAST_BATCH + this.batches));
    batch.put(fromBinary(LAST_BATCH + ++this.batches), Buffer.of(0));
    // Every batch is synced, since LevelDB's sync does not cover a log that it has since replaced.
    await batch.write({ sync: this.durable }).catch((error) => {
      throw this.fault(error);
    });
    if (this.durable) await this.syncNewLog();
    this.writing = new Map();
  }

  /** LevelDB does not sync the name of a new log. It has begun one if the last has not grown. */
  private async syncNewLog(): Promise<void> {
    const sized = (path: string) => {
      return { path, bytes: statSync(path, { throwIfNoEntry: false })?.size ?? 0 };
    };
    const earlier = this.log;
    try {
      if (earlier && (this.log = sized(earlier.path)).bytes > earlier.bytes) return;
      const logs = readdirSync(this.folder).filter((name) => /^\d+\.log$/.test(name));
      this.log = sized(join(this.folder, logs.sort((a, b) => parseInt(b) - parseInt(a))[0]));
    } catch (error) {
      throw this.fault(error);
    }
    await syncFolder(this.folder);
  }
}
