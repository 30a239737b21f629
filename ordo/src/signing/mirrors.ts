/** A whole copy of each key's log, kept outside the data folder (S10). */

import { randomBytes } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import type { Hash, Key } from "../core/codec/block.js";
import { EMPTY } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { ifIntact, renameFile, withChecksum, writeDraft } from "../disk.js";
import { Bundle } from "./bundle.js";
import { SigningLog, type LogJson } from "../core/signing/log.js";

/** The rest of the mirror is in the bundles that it names. Only this says what is trusted or retired. */
type Stored = LogJson & { bundles?: string[] };

export interface Mirror {
  readonly log: SigningLog;
  /** Those that it names, and that are whole. */
  readonly bundles: string[];
  /** Its last change may be lost. */
  isTorn: boolean;
}

export interface FolderOptions {
  folder: string;
  mirror: string;
  genesis: Hash;
  keys: Key[];
  autoResume: boolean;
}

interface Writing {
  /** The file is to name this process's bundle, if the log is trusted. */
  isBundling?: boolean;
  /** Only now are other bundles of this path and these keys an earlier process's, and no standby's. */
  isOpening?: boolean;
}

export class Mirrors {
  /** How the names of this data folder's bundles begin. Another machine may use the same path. */
  private readonly bundlePrefix: string;
  private readonly processId = randomBytes(6).toString("hex");
  private readonly bundleName: string;
  private readonly bundle: Bundle;
  /** Each bundle is read once for all keys, and anew before they are written. */
  private readonly readBundles = new Map<string, Map<Key, SigningLog>[]>();
  /** The keys whose files name this process's bundle, each with the mark that its file then had. */
  private readonly marks = new Map<Key, string>();

  constructor(private readonly options: FolderOptions) {
    const { folder, genesis, keys } = options;
    const owner = hashOf(Buffer.from([folder, ...keys.toSorted()].join()));
    this.bundlePrefix = `${genesis.slice(2, 18)}-running-${owner.slice(2, 18)}`;
    this.bundleName = `${this.bundlePrefix}-${this.processId}`;
    this.bundle = this.bundleNamed(this.bundleName);
  }

  private bundleNamed(name: string): Bundle {
    return new Bundle(join(this.options.mirror, name));
  }

  file(key: Key): string {
    return join(this.options.mirror, `${this.options.genesis.slice(2, 18)}-${key.slice(2)}`);
  }

  get genesis(): Hash {
    return this.options.genesis;
  }

  /** Empty if the file is missing or unreadable. */
  bytes(key: Key): Buffer {
    try {
      return readFileSync(this.file(key));
    } catch {
      return EMPTY;
    }
  }

  private stored(key: Key): Stored | undefined {
    const contents = ifIntact(this.genesis + key, this.bytes(key));
    return contents && (JSON.parse(contents.toString()) as Stored);
  }

  /** Nothing if it is missing, unreadable or damaged. */
  read(key: Key): Mirror | undefined {
    const stored = this.stored(key);
    if (!stored) return undefined;
    const mirror: Mirror = { log: SigningLog.fromJSON(stored), bundles: [], isTorn: false };
    for (const name of stored.bundles ?? []) {
      const files = this.readBundles.get(name) ?? this.bundleNamed(name).read();
      this.readBundles.set(name, files);
      const copies = files.flatMap((logs) => logs.get(key) ?? []);
      for (const copy of copies) mirror.log.absorb(copy);
      mirror.isTorn ||= copies.length < files.length;
      if (copies.length === files.length) mirror.bundles.push(name);
      if (copies.length === 0) mirror.log.trusted = false;
    }
    return mirror;
  }

  /**
   * Writes the bundle. Returns false if that may not be enough, since another process has removed
   * it, or replaced a file that named it.
   */
  async update(contents: Buffer): Promise<boolean> {
    if (this.marks.size === 0) return true;
    try {
      await this.bundle.update(contents);
    } catch (error) {
      if (this.bundle.exists) throw error;
      return false;
    }
    return [...this.marks.keys()].every((key) => this.isBundled(key));
  }

  /** From now on, `update` serves those of these logs that are trusted. `contents` are the bundle's. */
  async save(logs: LogJson[], contents: Buffer): Promise<void> {
    if (logs.length === 0) return;
    await this.bundle.create(contents);
    const due = logs.filter(({ key, trusted }) => !trusted || !this.isBundled(key));
    await this.write(due, { isBundling: true });
  }

  /** At a clean stop, each key's own file takes what the bundle has. */
  async unbundle(logs: LogJson[]): Promise<void> {
    await this.write(logs.filter(({ key }) => this.marks.has(key)));
    await this.bundle.remove();
  }

  private isBundled(key: Key): boolean {
    return this.marks.get(key) === this.markOf(key);
  }

  /** It changes if another process replaces the key's file. */
  private markOf(key: Key): string {
    const file = statSync(this.file(key), { throwIfNoEntry: false });
    return [file?.ino, file?.ctimeMs].join();
  }

  /** S10's writing. An earlier process's bundle goes once no key's file names it. */
  async write(logs: LogJson[], writing: Writing = {}): Promise<void> {
    const named = () => new Set(this.options.keys.flatMap((it) => this.stored(it)?.bundles ?? []));
    const before = named();
    this.readBundles.clear();
    await Promise.all(logs.map((log) => this.writeFile(log, writing)));
    const after = named().add(this.bundleName);
    for (const name of before) {
      if (name.startsWith(this.bundlePrefix) && !after.has(name)) {
        await this.bundleNamed(name).remove();
      }
    }
  }

  private async writeFile(log: LogJson, { isBundling, isOpening }: Writing): Promise<void> {
    const { key } = log;
    isBundling &&= log.trusted;
    const draft = `${this.file(key)}.new-${this.processId}`;
    // Another process may replace the file during the sync. A lock would let a frozen one stop this one.
    for (let seen: Buffer | undefined; !seen?.equals(this.bytes(key));) {
      seen = this.bytes(key);
      const text = JSON.stringify(this.withAdded(log, { isBundling, isOpening }));
      await writeDraft(draft, withChecksum(this.genesis + key, Buffer.from(text)));
    }
    const synced = renameFile(draft, this.file(key));
    if (isBundling) this.marks.set(key, this.markOf(key));
    else this.marks.delete(key);
    await synced;
  }

  /** A running process whose bundle is left out here names it again at its next change. */
  private withAdded(log: LogJson, { isBundling, isOpening }: Writing): Stored {
    const copy = SigningLog.fromJSON(log);
    const earlier = this.read(log.key);
    const { trusted, retired } = earlier?.log.isFurtherThan(copy) ? earlier.log : log;
    if (earlier) copy.absorb(earlier.log);
    const own = isOpening ? this.bundlePrefix : this.bundleName;
    const bundles = earlier?.bundles.filter((name) => !name.startsWith(own)) ?? [];
    if (isBundling) bundles.push(this.bundleName);
    return { ...copy.toJSON(), trusted, retired, bundles };
  }
}
