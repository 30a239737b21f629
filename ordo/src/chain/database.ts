/**
 * LevelDB, made to look synchronous. A write can be read at once, and goes to disk a little later
 * in one atomic batch with its neighbours, so a crash loses only the newest writes.
 */

import { ClassicLevel } from "classic-level";
import { join } from "node:path";
import { DiskFault, readIfPresent } from "../disk.js";
import { fromBinary, HASH_BYTES, type Binary } from "../trie/node.js";

const FLUSH_DELAY_MILLIS = 50;
const BACKLOG_BYTES = 4_000_000;

/**
 * LevelDB skips a damaged part of its log, and applies what follows. So each batch replaces the
 * numbered key of the one before, and a batch lost from the middle leaves two such keys.
 */
const LAST_BATCH = "the-last-batch-written/";

const TUNING = {
  keyEncoding: "buffer",
  valueEncoding: "buffer",
  compression: false,
  // Hashes are random keys, so each full buffer ends up rewriting most of the database.
  writeBufferSize: 50_000_000,
  cacheSize: 4 << 20,
};

export class Database {
  private waiting = new Map<Binary, Buffer>();
  private writing = new Map<Binary, Buffer>();
  private waitingBytes = 0;
  private timer: NodeJS.Timeout | undefined;
  /** Once a batch has failed this stays rejected, and nothing later is written. */
  private flushed = Promise.resolve();
  private failure: unknown;
  private batches = 0;

  private constructor(
    private readonly level: ClassicLevel<Buffer, Buffer>,
    private readonly durable: boolean,
  ) {}

  static async open(directory: string, durable: boolean): Promise<Database> {
    const level = new ClassicLevel<Buffer, Buffer>(directory, TUNING);
    const database = new Database(level, durable);
    try {
      await level.open();
      await database.checkRecovery();
      return database;
    } catch (error) {
      await level.close();
      throw database.fault(error);
    }
  }

  private async checkRecovery(): Promise<void> {
    const [gt, lt] = [LAST_BATCH, `${LAST_BATCH}~`].map(fromBinary);
    const keys = await this.level.keys({ gt, lt }).all();
    if (keys.length > 1) throw this.damage("a part of its log is lost");
    this.batches = parseInt(keys.at(0)?.toString("latin1", LAST_BATCH.length) ?? "0");
    const { location } = this.level;
    if ((await readIfPresent(join(location, "LOG")))?.includes("Corruption")) {
      console.error(`${location}: its last writes were damaged or cut short, and are dropped`);
    }
  }

  damage(what: string): DiskFault {
    const advice = "Delete that folder, and no other, and the node will fetch the chain again";
    return new DiskFault(`the database in ${this.level.location} is corrupt: ${what}. ${advice}`);
  }

  private fault(error: unknown): DiskFault {
    if (error instanceof DiskFault) return error;
    const { message } = ((error as Error).cause ?? error) as Error;
    if (message.startsWith("Corruption")) return this.damage(message);
    return new DiskFault(`cannot use the database in ${this.level.location}: ${message}`);
  }

  get(key: Binary): Buffer | undefined {
    try {
      return this.waiting.get(key) ?? this.writing.get(key) ?? this.level.getSync(fromBinary(key));
    } catch (error) {
      throw this.fault(error);
    }
  }

  put(key: Binary, value: Buffer): void {
    if (this.failure) throw this.failure;
    this.waiting.set(key, value);
    this.waitingBytes += key.length + value.length;
    this.timer ??= setTimeout(() => this.flushInBackground(), FLUSH_DELAY_MILLIS);
  }

  /** Resolves once every earlier write is on disk. */
  flush(): Promise<void> {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.flushed = this.flushed.then(() => this.writeBatch());
    return this.flushed;
  }

  /** A fast writer awaits this now and then, which bounds what is held in memory. */
  async keepUp(): Promise<void> {
    if (this.waitingBytes < BACKLOG_BYTES) return;
    await this.flushed;
    this.flushInBackground();
  }

  /** Leaves one sorted level. Otherwise the first reads of a new database set off its compaction. */
  async compact(): Promise<void> {
    await this.flush();
    await this.level.compactRange(Buffer.of(0), Buffer.alloc(HASH_BYTES, 255));
  }

  async close(): Promise<void> {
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
    for (const [key, value] of this.writing) batch.put(fromBinary(key), value);
    batch.del(fromBinary(LAST_BATCH + this.batches));
    batch.put(fromBinary(LAST_BATCH + ++this.batches), Buffer.of(0));
    // Every batch is synced, since LevelDB's sync does not cover a log that it has since replaced.
    await batch.write({ sync: this.durable }).catch((error) => {
      throw this.fault(error);
    });
    this.writing = new Map();
  }
}
