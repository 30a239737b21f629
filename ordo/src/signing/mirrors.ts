/** A whole copy of each key's log, kept outside the data folder (S10). */

import { randomBytes, randomInt } from "node:crypto";
import { readdirSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Hash, Key } from "../core/codec/block.js";
import { EMPTY } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { beginDraft, codeOf, ifIntact, overwriteFile, readNowIfPresent } from "../disk.js";
import { renameFile, setAside, withChecksum } from "../disk.js";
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

const DRAFT = ".draft";
/** In the name of a first try's draft. Only that leaves out bundles that seem to be torn or abandoned. */
const TIDYING = "tidying";

/** It changes if another process replaces the file, and not when the file is renamed. */
function markOf(path: string): string {
  const file = statSync(path, { throwIfNoEntry: false });
  return [file?.ino, file?.mtimeMs].join();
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
  /** By the file that each is for, until the others for that file have been deleted. */
  private readonly newDrafts = new Map<string, string>();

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

  /** Empty if the file is missing. A failed read is thrown, since it says nothing against the file. */
  bytes(key: Key): Buffer {
    return readNowIfPresent(this.file(key)) ?? EMPTY;
  }

  private stored(key: Key): Stored | undefined {
    const contents = ifIntact(this.genesis + key, this.bytes(key));
    return contents && (JSON.parse(contents.toString()) as Stored);
  }

  /** Nothing if it is missing or damaged. */
  read(key: Key): Mirror | undefined {
    const stored = this.stored(key);
    if (!stored) return undefined;
    const mirror: Mirror = { log: SigningLog.fromJSON(stored), bundles: [], isTorn: false };
    for (const name of stored.bundles ?? []) {
      const files = this.readBundles.get(name) ?? this.bundleNamed(name).read();
      this.readBundles.set(name, files);
      const copies = files.flatMap((logs) => logs.get(key) ?? []);
      for (const copy of copies) mirror.log.absorbMirrored(copy);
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
    // One that has read the bundle before this change must not go on to leave it out.
    const files = [...this.marks.keys()].map((key) => `${this.file(key)}.${TIDYING}`);
    this.deleteDrafts((path) => files.some((file) => path.startsWith(file)));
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
    return this.marks.get(key) === markOf(this.file(key));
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

  /**
   * A lock would let a frozen process stop this one. So a writer first makes its draft, then deletes
   * all others, and only then reads. Of two that overlap, one finds its draft gone, and begins again.
   */
  private async writeFile(log: LogJson, writing: Writing): Promise<void> {
    const { key } = log;
    const isBundling = writing.isBundling && log.trusted;
    for (let tries = 0; ; tries++) {
      const isTidying = tries === 0;
      const draft = `${this.file(key)}.${isTidying ? TIDYING : "keeping"}-${randomBytes(6).toString("hex")}${DRAFT}`;
      beginDraft(draft);
      this.newDrafts.set(this.file(key), draft);
      // Those of all keys exist by now, so one listing, and one reading of each bundle, serve them all.
      await Promise.resolve();
      this.deleteRivals();
      const seen = this.bytes(key);
      if (seen.length > 0 && !ifIntact(this.genesis + key, seen)) await setAside(this.file(key));
      const text = JSON.stringify(this.withAdded(log, { ...writing, isBundling }, isTidying));
      try {
        await overwriteFile(draft, withChecksum(this.genesis + key, Buffer.from(text)));
        // A process of version 0.2.0 deletes no drafts.
        if (seen.equals(this.bytes(key))) return await this.rename(draft, key, isBundling);
      } catch (error) {
        if (codeOf(error) !== "ENOENT") throw error;
      }
      await sleep(randomInt(2 ** Math.min(tries, 10)));
      this.readBundles.clear();
    }
  }

  private deleteRivals(): void {
    if (this.newDrafts.size === 0) return;
    const own = [...this.newDrafts];
    this.deleteDrafts((path) =>
      own.some(([file, draft]) => path.startsWith(file) && path !== draft),
    );
    this.newDrafts.clear();
  }

  private deleteDrafts(isRival: (path: string) => boolean): void {
    const { mirror } = this.options;
    const drafts = readdirSync(mirror).filter((name) => name.endsWith(DRAFT));
    for (const path of drafts.map((name) => join(mirror, name))) {
      if (isRival(path)) rmSync(path, { force: true });
    }
  }

  private rename(draft: string, key: Key, isBundling?: boolean): Promise<void> {
    if (isBundling) this.marks.set(key, markOf(draft));
    else this.marks.delete(key);
    return renameFile(draft, this.file(key));
  }

  /** A running process whose bundle is left out here names it again at its next change. */
  private withAdded(log: LogJson, { isBundling, isOpening }: Writing, isTidying: boolean): Stored {
    const copy = SigningLog.fromJSON(log);
    const earlier = this.read(log.key);
    const { trusted, retired } = earlier?.log.isFurtherThan(copy) ? earlier.log : log;
    if (earlier) copy.absorbMirrored(earlier.log);
    const own = isOpening && isTidying ? this.bundlePrefix : this.bundleName;
    const named = isTidying ? earlier?.bundles : this.stored(log.key)?.bundles;
    const bundles = named?.filter((name) => !name.startsWith(own)) ?? [];
    if (isBundling) bundles.push(this.bundleName);
    return { ...copy.toJSON(), trusted, retired, bundles };
  }
}
