/**
 * The logs of all of a running node's keys, beside their mirrors, so that a vote costs one write there
 * however many keys cast it. Two files take turns, and a crash can tear only the one being written.
 */

import { readFileSync } from "node:fs";
import type { Key } from "../codec/block.js";
import { bytes, EMPTY, encode, Reader } from "../codec/scale.js";
import { ifIntact, overwriteFile, removeFile, replaceFile, withChecksum } from "../disk.js";
import type { LogJson } from "./log.js";

const FORMAT = "ordo bundle 1";

/** With its length, since a longer one may have been there before. */
const contentsOf = (logs: LogJson[]) =>
  encode(bytes(), withChecksum(FORMAT, Buffer.from(JSON.stringify(logs))));

export class Bundle {
  private readonly files: string[];

  constructor(path: string) {
    this.files = [`${path}.0`, `${path}.1`];
  }

  /** What each file holds. One that is missing or damaged holds nothing. */
  read(): Map<Key, LogJson>[] {
    return this.files.map((file) => {
      try {
        const text = ifIntact(FORMAT, bytes().read(new Reader(readFileSync(file)))) ?? EMPTY;
        return new Map((JSON.parse(text.toString()) as LogJson[]).map((log) => [log.key, log]));
      } catch {
        return new Map();
      }
    });
  }

  async create(logs: LogJson[]): Promise<void> {
    await Promise.all(this.files.map((file) => replaceFile(file, contentsOf(logs))));
  }

  update(logs: LogJson[]): Promise<void> {
    return overwriteFile(this.files.reverse()[0], contentsOf(logs));
  }

  async remove(): Promise<void> {
    await Promise.all(this.files.map(removeFile));
  }
}
