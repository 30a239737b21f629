/**
 * Opening a LevelDB so that nothing is destroyed. Left to itself, it passes over a log that it cannot
 * read, or over the lost end of its manifest, and then deletes the files that had the data.
 * So it recovers in a folder of links, and the real folder takes the result only if that is whole.
 */

import { ClassicLevel } from "classic-level";
import * as fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { DecodeError } from "../core/codec/scale.js";
import { readIfPresent, removeFile, renameFile, syncFolder } from "../disk.js";
import { checkTable, readManifest } from "./level-files.js";

const TRIAL = "opening-";
const FIRST_CURRENT = "MANIFEST-000001\n";
const DATA_FILE = /^\d+\.(log|ldb)$/;
/** Of the newest tables. To check them all would make a start as long as the chain. */
const CHECKED_BYTES = 2 ** 27;
/** The others are checked while the node runs, with a rest of a millisecond for so many bytes. */
const BYTES_PER_MILLI = 20_000;

/** Its message begins as LevelDB's own do. */
const corruption = (what: string) => new Error(`Corruption: ${what}`);
const fileName = (number: number, kind: string) => `${String(number).padStart(6, "0")}.${kind}`;

/**
 * For one with no data. LevelDB names its first manifest in CURRENT without syncing it, so a power cut
 * can leave that empty. It says only that the database is new, and is written again if CURRENT is gone.
 */
export async function openEmpty(level: { location: string; open(): Promise<void> }): Promise<void> {
  await level.open().catch(async (error: Error) => {
    const current = join(level.location, "CURRENT");
    const isCorrupt = (error.cause as Error | undefined)?.message.startsWith("Corruption");
    if (!isCorrupt || `${await readIfPresent(current)}` !== FIRST_CURRENT) throw error;
    await removeFile(current);
    await level.open();
  });
}

export function holdsData(folder: string): boolean {
  const hasBytes = (name: string) => fs.statSync(join(folder, name)).size > 0;
  return fs.readdirSync(folder).some((name) => DATA_FILE.test(name) && hasBytes(name));
}

/**
 * Leaves the folder with an empty log, so that opening it can lose nothing.
 * `recover` opens and closes the database in the folder that it is given, and throws if it is not whole.
 * Gives the tables that it has not checked.
 */
export async function recoverAside(folder: string, recover: (trial: string) => Promise<void>) {
  const trial = fs.mkdtempSync(join(folder, TRIAL));
  // An empty database holds the real one's lock meanwhile.
  fs.mkdirSync(join(trial, "lock"));
  fs.symlinkSync("../../LOCK", join(trial, "lock", "LOCK"));
  const lock = new ClassicLevel(join(trial, "lock"));
  try {
    await lock.open();
    for (const name of fs.readdirSync(folder)) {
      const path = join(folder, name);
      if (name.startsWith(TRIAL) && path !== trial) fs.rmSync(path, { recursive: true });
    }
    const { files, unchecked } = checkFiles(folder);
    for (const name of files) fs.symlinkSync(`../${name}`, join(trial, name));
    // LevelDB tells only its own log what it has passed over. A failed read is no damage.
    const told = () => fs.readFileSync(join(trial, "LOG"), "utf8").replaceAll(trial, folder);
    await recover(trial).finally(() => {
      const failure = /IO error.*/.exec(told());
      if (failure) throw new Error(failure[0]);
    });
    if (told().includes("Corruption")) {
      console.error(`${folder}: its last writes were damaged or cut short, and are dropped`);
    }
    await adopt(trial, folder);
    return unchecked;
  } finally {
    await lock.close();
    fs.rmSync(trial, { recursive: true, force: true });
  }
}

function parseFile<T>(name: string, file: Buffer, parse: (file: Buffer) => T): T {
  try {
    return parse(file);
  } catch (error) {
    throw error instanceof DecodeError ? corruption(`${name}: ${error.message}`) : error;
  }
}

/** Those that recovery reads. It writes to none of them. */
function checkFiles(folder: string) {
  const parsed = <T>(name: string, parse: (file: Buffer) => T) =>
    parseFile(name, readNamed(join(folder, name)), parse);
  const manifest = parsed("CURRENT", String).trimEnd();
  if (!/^MANIFEST-\d+$/.test(manifest)) throw corruption("CURRENT names no manifest");
  const { tables, log } = parsed(manifest, readManifest);
  const logs = fs.readdirSync(folder).filter((name) => name.endsWith(".log"));
  if (!logs.includes(fileName(log, "log"))) {
    throw corruption(`${fileName(log, "log")} is missing, or the end of ${manifest} is`);
  }
  const newestFirst = tables.sort((a, b) => b - a).map((number) => fileName(number, "ldb"));
  const unchecked = [...newestFirst];
  for (let bytes = 0; unchecked.length > 0 && bytes < CHECKED_BYTES;) {
    const name = unchecked.shift()!;
    parsed(name, checkTable);
    bytes += fs.statSync(join(folder, name)).size;
  }
  return { files: ["CURRENT", manifest, ...logs, ...newestFirst], unchecked };
}

/** For an open database, whose compactions delete tables meanwhile. */
export async function checkSlowly(folder: string, tables: string[], signal: AbortSignal) {
  for (const name of tables) {
    const file = await readIfPresent(join(folder, name));
    if (file) parseFile(name, file, checkTable);
    await sleep((file?.length ?? 0) / BYTES_PER_MILLI, undefined, { signal });
  }
}

function readNamed(path: string): Buffer {
  try {
    return fs.readFileSync(path);
  } catch (error) {
    const { code, message } = error as NodeJS.ErrnoException;
    throw code === "ENOENT" ? corruption(`${path} is missing`) : new Error(`${path}: ${message}`);
  }
}

/** Until CURRENT is replaced, the other new files count for nothing. */
async function adopt(trial: string, folder: string): Promise<void> {
  for (const entry of fs.readdirSync(trial, { withFileTypes: true })) {
    const isNew = entry.isFile() && (DATA_FILE.test(entry.name) || /^MANIFEST/.test(entry.name));
    if (isNew) fs.renameSync(join(trial, entry.name), join(folder, entry.name));
  }
  await syncFolder(folder);
  await renameFile(join(trial, "CURRENT"), join(folder, "CURRENT"));
}
