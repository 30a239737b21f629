/**
 * LevelDB, made to look synchronous. A write can be read at once, and goes to disk a little later
 * in one atomic batch with its neighbours, so a crash loses only the newest writes.
 */

import { ClassicLevel } from "classic-level";
import { fromBinary, HASH_BYTES, type Binary } from "../trie/node.js";

const FLUSH_DELAY_MILLIS = 50;
const BACKLOG_BYTES = 4_000_000;

const TUNING = {
  keyEncoding: "buffer",
  valueEncoding: "buffer",
  compression: false,
  // Hashes are random keys, so each full buffer ends up rewriting most of the database.
  writeBufferSize: 50_000_000,
  cacheSize: 4 << 20,
};

export class Database {
  private waiting = new Map<Binary, Buffer | null>();
  private writing = new Map<Binary, Buffer | null>();
  private waitingBytes = 0;
  private timer: NodeJS.Timeout | undefined;
  /** Once a batch has failed this stays rejected, and nothing later is written. */
  private flushed = Promise.resolve();
  private failure: unknown;

  private constructor(
    private readonly level: ClassicLevel<Buffer, Buffer>,
    private readonly durable: boolean,
  ) {}

  /** Unless `durable`, writes survive the process but perhaps not the machine. */
  static async open(directory: string, durable: boolean): Promise<Database> {
    const level = new ClassicLevel<Buffer, Buffer>(directory, TUNING);
    await level.open().catch((error: Error) => {
      throw new Error(`cannot open the database in ${directory}: ${error.cause ?? error}`);
    });
    return new Database(level, durable);
  }

  get(key: Binary): Buffer | undefined {
    let value = this.waiting.get(key);
    if (value === undefined) value = this.writing.get(key);
    return value === undefined ? this.level.getSync(fromBinary(key)) : (value ?? undefined);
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
    for (const [key, value] of this.writing) {
      if (value) batch.put(fromBinary(key), value);
      else batch.del(fromBinary(key));
    }
    // Every batch is synced, since LevelDB's sync does not cover a log that it has since replaced.
    await batch.write({ sync: this.durable });
    this.writing = new Map();
  }
}
