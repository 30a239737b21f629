/** The logs on disk: their lock (S1), their mirror (S10), and moving them (S11). */

import { ClassicLevel } from "classic-level";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { openLevel } from "../chain/database.js";
import { Hash, type Key } from "../codec/block.js";
import { encode, struct, tryDecode, u64, u8 } from "../codec/scale.js";
import { ifIntact, makeFolder, overwriteFile, readIfPresent } from "../disk.js";
import { removeFile, replaceFile, withChecksum } from "../disk.js";
import { report } from "../report.js";
import { compareProgress, SigningLog, type LogJson, type Reach } from "./log.js";

const FORMAT = "tessera-history-1";
const MirrorRecord = struct({ genesis: Hash, setId: u64, round: u64, stage: u8, slot: u64 });
const MIRROR_BYTES = 57;

export interface History {
  format: string;
  genesis: Hash;
  logs: LogJson[];
}

export function history(genesis: Hash, logs: Iterable<SigningLog>): History {
  return { format: FORMAT, genesis, logs: [...logs].map((log) => log.toJSON()) };
}

function parseHistory(text: string, genesis: Hash, path: string): SigningLog[] {
  try {
    const parsed = JSON.parse(text) as History;
    if (parsed.format !== FORMAT) throw new Error(`its format is not ${FORMAT}`);
    if (parsed.genesis.toLowerCase() !== genesis) throw new Error("it is for another genesis");
    return parsed.logs.map(SigningLog.fromJSON);
  } catch (error) {
    throw new Error(`cannot use the signing history in ${path}: ${(error as Error).message}`);
  }
}

export interface FolderOptions {
  folder: string;
  mirror: string;
  genesis: Hash;
  keys: Key[];
  autoResume: boolean;
}

export class SigningFolder {
  /** Also those of keys that the node no longer has, which are kept as they are. */
  private readonly logs = new Map<Key, SigningLog>();
  private readonly mirrored = new Map<Key, Reach>();
  private readonly file: string;

  private constructor(
    private readonly options: FolderOptions,
    private readonly lock: ClassicLevel,
  ) {
    this.file = join(options.folder, "logs");
  }

  /** Locks the folder, loads or creates each key's log, and applies S10. */
  static async open(options: FolderOptions): Promise<SigningFolder> {
    await makeFolder(options.folder);
    await makeFolder(options.mirror);
    // Node has no file locks. LevelDB's dies with the process, which a file with a pid would not.
    const lock = new ClassicLevel(join(options.folder, "lock"));
    await openLevel(lock).catch((error: Error) => {
      throw new Error(`cannot lock ${options.folder}; is a node running? (${error.cause})`);
    });
    const folder = new SigningFolder(options, lock);
    await folder.load();
    return folder;
  }

  private async load(): Promise<void> {
    const { keys, autoResume } = this.options;
    for (const log of await this.readLogs()) this.logs.set(log.key, log);
    for (const key of keys) {
      const log = this.log(key);
      const mirror = await this.readMirror(key);
      const isBehind = !mirror || log.isBehind(mirror);
      if (isBehind && log.trusted) {
        const why = mirror ? "ahead of it" : "missing or unreadable";
        report(`the log of ${key} is now untrusted: ${this.mirrorFile(key)} is ${why}`);
      }
      if (mirror) log.recordSlots([mirror.slot]);
      if (isBehind || !autoResume) log.trusted = false;
    }
    await this.save();
  }

  private async readLogs(): Promise<SigningLog[]> {
    const stored = await readIfPresent(this.file);
    if (!stored) return [];
    const text = ifIntact(FORMAT, stored)?.toString();
    if (text) return parseHistory(text, this.options.genesis, this.file);
    throw new Error(`${this.file} is corrupt. Delete it, and the keys will rejoin as untrusted`);
  }

  log(key: Key): SigningLog {
    if (!this.logs.has(key)) this.logs.set(key, new SigningLog(key));
    return this.logs.get(key)!;
  }

  get own(): SigningLog[] {
    return this.options.keys.map((key) => this.log(key));
  }

  /** Steps 2 and 3 of S3. All keys share one file, so twenty keys cost one write. */
  async save(): Promise<void> {
    const text = JSON.stringify(history(this.options.genesis, this.logs.values()));
    // A mirror that was made for an untrusted log would vouch for a backup that is restored next.
    const reached = this.own
      .filter(({ key, trusted }) => trusted || this.mirrored.has(key))
      .map(({ key, reach }) => ({ key, reach }));
    await replaceFile(this.file, withChecksum(FORMAT, Buffer.from(text)));
    await Promise.all(reached.map(({ key, reach }) => this.raiseMirror(key, reach)));
  }

  private mirrorFile(key: Key): string {
    return join(this.options.mirror, `${this.options.genesis.slice(2, 18)}-${key.slice(2)}`);
  }

  private async readMirror(key: Key): Promise<Reach | undefined> {
    const file = await readFile(this.mirrorFile(key)).catch(() => Buffer.alloc(0));
    const record = ifIntact("", file);
    // An older mirror has no slot, which reads as 0.
    const reach = record && tryDecode(MirrorRecord, Buffer.concat([record], MIRROR_BYTES));
    if (reach) this.mirrored.set(key, reach);
    return reach;
  }

  /** Overwrites in place. A torn write fails its checksum, which only makes the log untrusted. */
  private async raiseMirror(key: Key, reach: Reach): Promise<void> {
    const earlier = this.mirrored.get(key);
    const progress = earlier && compareProgress(earlier, reach) >= 0 ? earlier : reach;
    if (progress === earlier && earlier.slot >= reach.slot) return;
    const raised = { ...progress, slot: Math.max(reach.slot, earlier?.slot ?? 0) };
    const record = encode(MirrorRecord, { genesis: this.options.genesis, ...raised });
    await (earlier ? overwriteFile : replaceFile)(this.mirrorFile(key), withChecksum("", record));
    this.mirrored.set(key, raised);
  }

  async exportTo(path: string): Promise<void> {
    for (const log of this.own) log.retired = true;
    await this.save();
    await replaceFile(path, JSON.stringify(history(this.options.genesis, this.own), null, 2));
  }

  async importFrom(path: string): Promise<void> {
    for (const theirs of parseHistory(await readFile(path, "utf8"), this.options.genesis, path)) {
      const log = this.log(theirs.key);
      const conflict = theirs.votes.find((vote) => log.find(vote) && !log.holds(vote));
      if (conflict) {
        const where = `set ${conflict.setId}, round ${conflict.round}`;
        throw new Error(`${path} conflicts with the log of ${log.key} in ${where}`);
      }
      const known = [log.reach, (await this.readMirror(log.key)) ?? log.reach];
      const isLatest = !known.some((reach) => theirs.isBehind(reach));
      log.trusted = theirs.trusted && theirs.retired && isLatest;
      log.retired = false;
      log.recordSlots(theirs.slots, theirs.slotFloor);
      log.votes.push(...theirs.votes.filter((vote) => !log.holds(vote)));
      log.raiseFloor(theirs.floor);
    }
    await this.save();
  }

  /** Gives the way to take that back, with any mirror that it made, if it is no launch after all. */
  async trustForLaunch(): Promise<() => Promise<void>> {
    const untrusted = this.own.filter(({ trusted }) => !trusted);
    const unmirrored = untrusted.filter(({ key }) => !this.mirrored.has(key));
    for (const log of untrusted) log.trusted = true;
    await this.save();
    return async () => {
      for (const log of untrusted) log.trusted = false;
      for (const { key } of unmirrored) {
        this.mirrored.delete(key);
        await removeFile(this.mirrorFile(key));
      }
      await this.save();
    };
  }

  /** The mirrors start again from the logs, or the next start would undo this. */
  async trust(): Promise<void> {
    for (const log of this.own) log.trusted = true;
    this.mirrored.clear();
    await this.save();
  }

  close(): Promise<void> {
    return this.lock.close();
  }
}
