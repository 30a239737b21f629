/**
 * Locks that show whether the process which has a key's term still runs (S10.1). Each term has a
 * file in the mirror's folder. To hold it is to lock that file, and its trace is the note in it.
 */

import { tryLock } from "fs-native-extensions";
import * as fs from "node:fs";
import { join } from "node:path";
import type { Challenge, Key } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import { DiskFault } from "../disk.js";
import { compareClaims } from "./claim.js";
import type { FolderOptions } from "./mirrors.js";

/** Those that one machine mounts at a time, as Linux numbers them. */
const LOCAL_TYPES = {
  ext4: 0xef53,
  xfs: 0x58465342,
  btrfs: 0x9123683e,
  zfs: 0x2fc12fc1,
  f2fs: 0xf2f52010,
  overlayfs: 0x794c7630,
  tmpfs: 0x01021994,
};
const TERM = /^0x[0-9a-f]{32}$/;

type Claims = { key: Key; term: Challenge; claims: Challenge[] };

const noteOf = ({ term, claims }: Claims) => hashOf(Buffer.from([term, claims].join()));

/** Gives the locked file, or nothing if another process has it. */
function lock(path: string): number | undefined {
  const file = fs.openSync(path, fs.constants.O_RDWR | fs.constants.O_CREAT, 0o600);
  if (tryLock(file)) return file;
  fs.closeSync(file);
}

function isLocked(path: string): boolean {
  const file = lock(path);
  if (file !== undefined) fs.closeSync(file);
  return file === undefined;
}

export class HeldTerms {
  private readonly held = new Map<Key, { term: Challenge; file: number; note?: string }>();

  private constructor(private readonly options: FolderOptions) {}

  static ifLocal(options: FolderOptions): HeldTerms | undefined {
    const isLocal = Object.values(LOCAL_TYPES).includes(fs.statfsSync(options.mirror).type);
    return isLocal ? new HeldTerms(options) : undefined;
  }

  has(key: Key, term: Challenge): boolean {
    return this.held.get(key)?.term === term;
  }

  /** It then lets the key's other term go. It leaves no trace. */
  tryToHold(key: Key, term: Challenge): boolean {
    if (this.has(key, term)) return true;
    const file = this.inFolderOf(key, (folder) => lock(join(folder, term)));
    if (file === undefined) return false;
    this.letGo(key);
    this.held.set(key, { term, file });
    return true;
  }

  /** Before a trusted log with that term is written to the mirror. */
  holdForWriting(log: Claims): void {
    const { key, term } = log;
    if (!this.has(key, term)) this.ensureInPlace(key);
    const held = this.tryToHold(key, term) && this.held.get(key)!;
    const note = noteOf(log);
    if (held && held.note === note) return;
    this.inFolderOf(key, (folder) => {
      if (!held) return fs.truncateSync(join(folder, term));
      fs.writeSync(held.file, (held.note = note), 0);
      // The last before it may still be the mirror's.
      const lower = termsIn(folder).filter((it) => compareClaims(it, term) < 0);
      for (const old of lower.slice(0, -1).map((it) => join(folder, it))) {
        if (!isLocked(old)) fs.rmSync(old, { force: true });
      }
    });
  }

  /** After a write. A copy of the mirror has no locks, so another process may have inherited there. */
  ensureInPlace(key: Key): void {
    const held = this.held.get(key);
    if (!held) return;
    const own = fs.fstatSync(held.file, { bigint: true });
    const path = join(this.folderOf(key), held.term);
    const found = fs.statSync(path, { bigint: true, throwIfNoEntry: false });
    if (found?.dev === own.dev && found.ino === own.ino) return;
    throw new DiskFault(
      `cannot write ${this.options.mirror}: it was moved or replaced while this node ran. Start the node again`,
    );
  }

  /** Whether every process that had the mirror's term, or any other, is known to have ended. */
  mayInherit(mirror: Claims): boolean {
    const { key, term } = mirror;
    if (!this.has(key, term)) return false;
    return this.inFolderOf(key, (folder) => {
      const isOtherHeld = termsIn(folder).some((it) => it !== term && isLocked(join(folder, it)));
      return !isOtherHeld && fs.readFileSync(join(folder, term), "utf8") === noteOf(mirror);
    });
  }

  letGo(key: Key): void {
    const held = this.held.get(key);
    if (held) fs.closeSync(held.file);
    this.held.delete(key);
  }

  close(): void {
    for (const key of this.held.keys()) this.letGo(key);
  }

  private folderOf(key: Key): string {
    const { mirror, genesis } = this.options;
    return join(mirror, "terms", `${genesis.slice(2, 18)}-${key.slice(2)}`);
  }

  private inFolderOf<T>(key: Key, act: (folder: string) => T): T {
    const folder = this.folderOf(key);
    try {
      fs.mkdirSync(folder, { recursive: true });
      return act(folder);
    } catch (error) {
      throw new DiskFault(`cannot write ${folder}: ${(error as Error).message}`);
    }
  }
}

/** Ascending. */
function termsIn(folder: string): Challenge[] {
  return fs
    .readdirSync(folder)
    .filter((name) => TERM.test(name))
    .sort(compareClaims);
}
