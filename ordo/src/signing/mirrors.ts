/** A whole copy of each key's log, kept outside the data folder (S10). */

import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import type { Hash, Key } from "../codec/block.js";
import { EMPTY } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { ifIntact, replaceFile, withChecksum } from "../disk.js";
import { Bundle } from "./bundle.js";
import { SigningLog, type LogJson } from "./log.js";

/** The rest of the mirror is in the bundles that it names. Only this says what is trusted or retired. */
type Stored = LogJson & { bundles?: string[] };

export interface Mirror {
  readonly log: SigningLog;
  /** Those that it names, and that could be read. */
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

export class Mirrors {
  private readonly bundleName: string;
  readonly bundle: Bundle;
  /** Each bundle is read once for all keys, and anew after a save. */
  private readonly readBundles = new Map<string, Map<Key, SigningLog>[]>();
  /** Each key's mark, as it was once its file named this node's bundle. */
  private readonly marks = new Map<Key, string>();

  constructor(private readonly options: FolderOptions) {
    const { folder, genesis, keys, mirror } = options;
    const owner = hashOf(Buffer.from([folder, ...keys.toSorted()].join()));
    this.bundleName = `${genesis.slice(2, 18)}-running-${owner.slice(2, 18)}`;
    this.bundle = new Bundle(join(mirror, this.bundleName));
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

  /** Nothing if it is missing, unreadable or damaged. */
  read(key: Key): Mirror | undefined {
    const contents = ifIntact(this.genesis + key, this.bytes(key));
    if (!contents) return undefined;
    const stored = JSON.parse(contents.toString()) as Stored;
    const mirror: Mirror = { log: SigningLog.fromJSON(stored), bundles: [], isTorn: false };
    for (const name of stored.bundles ?? []) {
      const files =
        this.readBundles.get(name) ?? new Bundle(join(this.options.mirror, name)).read();
      this.readBundles.set(name, files);
      const copies = files.flatMap((logs) => logs.get(key) ?? []);
      for (const copy of copies) mirror.log.absorb(copy);
      mirror.isTorn ||= copies.length < files.length;
      if (copies.length > 0) mirror.bundles.push(name);
      else mirror.log.trusted = false;
    }
    return mirror;
  }

  /** Whether each key's file names the bundle, and says what its log does of trust and retirement. */
  areCurrent(logs: SigningLog[]): boolean {
    return logs.every((log) => this.marks.get(log.key) === this.markOf(log));
  }

  /** Makes them current. `contents` are those of the bundle. */
  async save(logs: LogJson[], contents: Buffer, isExport: boolean): Promise<void> {
    const stale = logs.filter((log) => this.marks.get(log.key) !== this.markOf(log));
    await this.bundle.create(contents);
    this.readBundles.clear();
    await Promise.all(stale.map((log) => this.write(log, isExport, [this.bundleName])));
    for (const log of stale) this.marks.set(log.key, this.markOf(log));
  }

  /** At a start and at a clean stop, each key's own file becomes the whole of its mirror. */
  async unbundle(logs: LogJson[]): Promise<void> {
    this.readBundles.clear();
    await Promise.all(logs.map((log) => this.write(log, false)));
    await this.bundle.remove();
  }

  /** It changes with the log's flags, and if another process replaces the key's file. */
  private markOf({ key, trusted, retired }: LogJson | SigningLog): string {
    const file = statSync(this.file(key), { throwIfNoEntry: false });
    return [trusted, retired, file?.ino, file?.ctimeMs].join();
  }

  /** Another data folder of this machine may have the same key, and share its mirror. */
  async write(log: LogJson, isExport: boolean, ownBundles: string[] = []): Promise<void> {
    const { folder, genesis } = this.options;
    const earlier = this.read(log.key);
    // The key may since have been imported into that folder.
    if (log.retired && !isExport && !earlier?.log.retired) return;
    const copy = SigningLog.fromJSON(log);
    if (earlier) copy.absorb(earlier.log);
    const others = earlier?.bundles.filter((name) => name !== this.bundleName) ?? [];
    const stored: Stored = { ...copy.toJSON(), bundles: [...others, ...ownBundles] };
    const contents = withChecksum(genesis + log.key, Buffer.from(JSON.stringify(stored)));
    const suffix = `.new-${hashOf(Buffer.from(folder)).slice(2, 10)}`;
    await replaceFile(this.file(log.key), contents, suffix);
  }
}
