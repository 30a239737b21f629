/**
 * What all of a running node's keys have signed, so that a vote costs one write and one sync however
 * many keys cast it. There is one beside the logs, and one beside their mirrors. Two files take turns,
 * and a crash can tear only the one being written.
 */

import type { Key } from "../core/codec/block.js";
import { bytes, EMPTY, encode, Reader } from "../core/codec/scale.js";
import { ifIntact, isPresent, overwriteFile, readNowIfPresent } from "../disk.js";
import { removeFile, replaceFile, withChecksum } from "../disk.js";
import { SigningLog, type LogJson } from "../core/signing/log.js";

const FORMAT = "ordo bundle 1";

/** Keys vote alike, so a log leaves out the votes and floor of the one before it. */
export function bundled(logs: SigningLog[]): Buffer {
  const entries = logs.map((log, index) =>
    index > 0 && log.hasVotesOf(logs[index - 1]) ? log.withoutVotes() : log.toJSON(),
  );
  // With its length, since a longer one may have been there before.
  return encode(bytes(), withChecksum(FORMAT, Buffer.from(JSON.stringify(entries))));
}

function unbundled(contents: Buffer): Map<Key, SigningLog> {
  const text = ifIntact(FORMAT, bytes().read(new Reader(contents))) ?? EMPTY;
  let whole: LogJson;
  const logs = (JSON.parse(text.toString()) as LogJson[]).map((entry) =>
    SigningLog.fromJSON((whole = { ...whole, ...entry })),
  );
  return new Map(logs.map((log) => [log.key, log]));
}

export class Bundle {
  private readonly files: string[];

  constructor(path: string) {
    this.files = [`${path}.0`, `${path}.1`];
  }

  /** What each file holds. One that is missing or damaged holds nothing. */
  read(): Map<Key, SigningLog>[] {
    return this.files.map((file) => {
      const contents = readNowIfPresent(file) ?? EMPTY;
      try {
        return unbundled(contents);
      } catch {
        return new Map();
      }
    });
  }

  get exists(): boolean {
    return this.files.every(isPresent);
  }

  async create(contents: Buffer): Promise<void> {
    await Promise.all(this.files.map((file) => replaceFile(file, contents)));
  }

  update(contents: Buffer): Promise<void> {
    return overwriteFile(this.files.reverse()[0], contents);
  }

  async remove(): Promise<void> {
    await Promise.all(this.files.map(removeFile));
  }
}
