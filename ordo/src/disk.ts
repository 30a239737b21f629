/** Small files that must survive a power cut, and noticing when a disk fails or lies. */

import { randomBytes } from "node:crypto";
import {
  closeSync,
  fdatasync,
  fsync,
  linkSync,
  lstatSync,
  openSync,
  readFileSync,
  readdirSync,
  renameSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { mkdir, readFile, rm } from "node:fs/promises";
import { dirname } from "node:path";
import { promisify } from "node:util";
import { Limit } from "./budget.js";
import { blake2b } from "./core/crypto.js";

const CHECKSUM_BYTES = 8;

/** A local fault (X6) that ends a running node. Its message is for the operator. */
export class LocalFault extends Error {}
export class DiskFault extends LocalFault {}

function writeFault(path: string, cause: unknown): DiskFault {
  return new DiskFault(`cannot write ${path}: ${(cause as Error).message}`, { cause });
}

function checksum(name: string, contents: Buffer): Buffer {
  return blake2b(Buffer.concat([Buffer.from(name), contents])).subarray(0, CHECKSUM_BYTES);
}

/** The name counts too, so that one record cannot pass for another. */
export function withChecksum(name: string, contents: Buffer): Buffer {
  return Buffer.concat([checksum(name, contents), contents]);
}

export function ifIntact(name: string, stored: Buffer): Buffer | undefined {
  const contents = stored.subarray(CHECKSUM_BYTES);
  return checksum(name, contents).equals(stored.subarray(0, CHECKSUM_BYTES)) ? contents : undefined;
}

/** The system's own word for what went wrong. */
export function codeOf(error: unknown): string | undefined {
  return ((error instanceof DiskFault ? error.cause : error) as NodeJS.ErrnoException)?.code;
}

/** Only the system's word that there is no such file means absent. Any other failure may pass. */
function absentOrThrow(path: string, cause: unknown): undefined {
  if (codeOf(cause) === "ENOENT" || codeOf(cause) === "ENOTDIR") return undefined;
  throw new DiskFault(`cannot read ${path}: ${(cause as Error).message}`, { cause });
}

function ifPresent<T>(path: string, read: () => T): T | undefined {
  try {
    return read();
  } catch (error) {
    return absentOrThrow(path, error);
  }
}

export function readIfPresent(path: string): Promise<Buffer | undefined> {
  return readFile(path).catch((error) => absentOrThrow(path, error));
}

export function readNowIfPresent(path: string): Buffer | undefined {
  return ifPresent(path, () => readFileSync(path));
}

/** `existsSync` would take a failure for an absence. */
export function isPresent(path: string): boolean {
  return !!ifPresent(path, () => statSync(path));
}

export function namesIn(folder: string): string[] {
  return ifPresent(folder, () => readdirSync(folder)) ?? [];
}

/** For a look at what may be another user's, and is then no concern of this node. */
export function unlessForbidden<T>(look: () => T): T | undefined {
  try {
    return look();
  } catch (error) {
    if (codeOf(error) !== "EACCES") throw error;
  }
}

/** Gives a file that is about to be replaced a second name, which keeps it. Doing so again adds none. */
export async function setAside(path: string): Promise<string> {
  const aside = `${path}.aside-${statSync(path, { bigint: true }).ino}`;
  linkUnlessPresent(path, aside);
  await syncFolder(dirname(path));
  return aside;
}

function linkUnlessPresent(from: string, path: string): void {
  try {
    linkSync(from, path);
  } catch (error) {
    if (codeOf(error) !== "EEXIST") throw writeFault(path, error);
  }
}

/** For a file that an operator may have edited. A byte order mark is left out. */
export function readText(path: string): string {
  return new TextDecoder().decode(readFileSync(path));
}

/** Parts are for what may not fit in memory. */
type Contents = string | Buffer | Generator<string>;

/** Each holds a file open, and a node writes the mirrors of all its keys at once. */
export const MAX_SYNCING = 32;
const syncing = new Limit(MAX_SYNCING);

function sync(path: string, flags: string, contents?: Contents): Promise<void> {
  return syncing.run(() => syncNow(path, flags, contents));
}

/**
 * Opens a file or a folder, writes the contents if there are any, and syncs it. Only the sync is
 * awaited: each wait costs a turn of the event loop, and under attack a turn is long.
 */
async function syncNow(path: string, flags: string, contents?: Contents) {
  try {
    const file = openSync(path, flags, 0o600);
    try {
      const isWhole = typeof contents === "string" || Buffer.isBuffer(contents);
      for (const part of isWhole ? [contents] : (contents ?? [])) writeFileSync(file, part);
      await promisify(flags === "r+" ? fdatasync : fsync)(file);
    } finally {
      closeSync(file);
    }
  } catch (error) {
    throw writeFault(path, error);
  }
}

/** Makes the names of its files durable. */
export function syncFolder(path: string): Promise<void> {
  return sync(path, "r");
}

/** Its entry is durable, and so are those of any new folders above it. The path is absolute. */
export async function makeFolder(path: string): Promise<void> {
  const top = await mkdir(path, { recursive: true }).catch((error: Error) => {
    throw new DiskFault(`cannot make ${path}: ${error.message}`);
  });
  const first = top ?? path;
  for (let made = path; made.length >= first.length; made = dirname(made)) {
    await syncFolder(dirname(made));
  }
}

/** A crash leaves either the old contents or the new. */
export async function replaceFile(path: string, contents: Contents) {
  await sync(`${path}.new`, "w", contents);
  await renameFile(`${path}.new`, path);
}

/** Makes an empty file that is to be written and renamed, unless another process deletes it first. */
export function beginDraft(path: string): void {
  try {
    closeSync(openSync(path, "wx", 0o600));
  } catch (error) {
    throw writeFault(path, error);
  }
}

/** Writes over the start of a file. That takes one sync, and not two, but a crash may tear it. */
export function overwriteFile(path: string, contents: Buffer): Promise<void> {
  return sync(path, "r+", contents);
}

/** For a path that an operator names, since `replaceFile` would replace a pipe or a link itself. */
export function ensurePlainFile(path: string): void {
  if (lstatSync(path, { throwIfNoEntry: false })?.isFile() === false) {
    throw new Error(`${path} is not a plain file: name one, or one that does not exist yet`);
  }
}

/** Replaces a file that an operator names. Any fixed name for the draft might be another of theirs. */
export async function exportFile(path: string, contents: Contents): Promise<void> {
  const draft = newDraftFor(path);
  try {
    await sync(draft, "wx", contents);
    await renameFile(draft, path);
  } finally {
    await rm(draft, { force: true });
  }
}

const newDraftFor = (path: string) => `${path}.${randomBytes(8).toString("hex")}`;

export async function renameFile(from: string, path: string): Promise<void> {
  try {
    renameSync(from, path);
  } catch (error) {
    throw writeFault(path, error);
  }
  await syncFolder(dirname(path));
}

/** For a key. If another process makes the file first, that one's stays. */
export async function createUnlessPresent(path: string, contents: string): Promise<void> {
  const draft = newDraftFor(path);
  await sync(draft, "wx", contents);
  linkUnlessPresent(draft, path);
  await removeFile(draft);
}

/** Makes an empty file, and fails if there is one. */
export async function createFile(path: string): Promise<void> {
  await sync(path, "wx");
  await syncFolder(dirname(path));
}

export async function removeFile(path: string): Promise<void> {
  await rm(path, { force: true });
  await syncFolder(dirname(path));
}
