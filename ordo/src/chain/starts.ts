/**
 * Counts the starts on a database that ended early without closing it. LevelDB aborts the process
 * at some damage, and nothing can then say why, so a later start must find out.
 */

import { randomBytes } from "node:crypto";
import { readdirSync, writeFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join } from "node:path";

const PREFIX = "started-";
const EARLY_MILLIS = 600_000;
/** One is most likely a kill or a power cut, after which the node should be back soon. */
const SUSPECT_ENDS = 2;

export class Start {
  private readonly earlier: string[];
  private readonly own: string;
  private readonly timer: NodeJS.Timeout;

  constructor(folder: string) {
    const names = readdirSync(folder).filter((name) => name.startsWith(PREFIX));
    this.earlier = names.map((name) => join(folder, name));
    this.own = join(folder, PREFIX + randomBytes(6).toString("hex"));
    writeFileSync(this.own, "");
    this.timer = setTimeout(() => void this.noteSuccess(), EARLY_MILLIS).unref();
  }

  get followsEarlyEnds(): boolean {
    return this.earlier.length >= SUSPECT_ENDS;
  }

  /** It has said why it failed, or another process has the database. */
  withdraw(): Promise<void> {
    clearTimeout(this.timer);
    return rm(this.own, { force: true });
  }

  async forgetEarlier(): Promise<void> {
    await Promise.all(this.earlier.splice(0).map((path) => rm(path, { force: true })));
  }

  async noteSuccess(): Promise<void> {
    await Promise.all([this.withdraw(), this.forgetEarlier()]);
  }
}
