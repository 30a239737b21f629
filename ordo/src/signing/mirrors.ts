/** A whole copy of each key's log, kept outside the data folder (S10). */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Hash, Key } from "../codec/block.js";
import { EMPTY } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { ifIntact, replaceFile, withChecksum } from "../disk.js";
import type { FolderOptions } from "./folder.js";
import { SigningLog, type LogJson } from "./log.js";

export class Mirrors {
  /** The logs as they were last copied. */
  private readonly written = new Map<Key, string>();

  constructor(private readonly options: FolderOptions) {}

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
  read(key: Key): SigningLog | undefined {
    const contents = ifIntact(this.genesis + key, this.bytes(key));
    return contents && SigningLog.fromJSON(JSON.parse(contents.toString()));
  }

  /** Another data folder of this machine may have the same key, and share its mirror. */
  async write(log: LogJson, isExport: boolean): Promise<void> {
    const { folder, genesis } = this.options;
    const text = JSON.stringify(log);
    if (text === this.written.get(log.key)) return;
    const earlier = this.read(log.key);
    // The key may since have been imported into that folder.
    if (log.retired && !isExport && !earlier?.retired) return;
    const copy = SigningLog.fromJSON(log);
    if (earlier) copy.absorb(earlier);
    const contents = withChecksum(genesis + log.key, Buffer.from(JSON.stringify(copy)));
    const suffix = `.new-${hashOf(Buffer.from(folder)).slice(2, 10)}`;
    await replaceFile(this.file(log.key), contents, suffix);
    this.written.set(log.key, text);
  }
}
