/**
 * Accepted transactions on their way from one client to another (R5.2). The importing node's chain
 * may be old or empty, so it learns a sender that the file does not name only at a recent head. Until
 * then that transaction waits here.
 */

import { ClassicLevel } from "classic-level";
import { open } from "node:fs/promises";
import { join } from "node:path";
import { Database } from "../chain/database.js";
import { Transaction, type Header } from "../codec/block.js";
import { fromHex, toHex, tryDecode, type Decoded } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { ensurePlainFile, removeFile, replaceFile } from "../disk.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import type { Accepted, Disk, Host } from "./accepted.js";
import { areTimely, hasRecentHead, patienceFor } from "./ageing.js";
import { hasUnknownSender, NEVER, Stored } from "./kept.js";
import { ABOVE_ALL } from "./priority.js";

const IMPORTED = "imported/";
/** A transaction, and perhaps its sender, nonce, last block and priority. */
const LINE = /^(0x[0-9a-f]*)(?: (0x[0-9a-f]{64}) (\d{1,20}) (\d{1,20}) (\d{1,20}))?$/i;

function lineOf(stored: Decoded<typeof Stored>): string {
  const { transaction, sender, nonce, lastBlock, priority } = stored;
  const fields = hasUnknownSender(stored) ? [] : [sender, nonce, lastBlock, priority];
  return [toHex(transaction), ...fields].join(" ");
}

/** Returns how many it wrote. */
export async function exportAccepted(disk: Disk, path: string): Promise<number> {
  ensurePlainFile(path);
  const imported = disk.keys(IMPORTED).flatMap((key) => disk.read(Transaction, key) ?? []);
  const kept = disk
    .keys("kept/")
    .flatMap((key) => disk.read(Stored, key) ?? [])
    .sort((a, b) => a.acceptedAt - b.acceptedAt || a.nonce - b.nonce)
    .map(lineOf);
  const lines = [...imported.map(toHex), ...kept].map((line) => Buffer.from(`${line}\n`));
  await replaceFile(path, Buffer.concat(lines));
  return lines.length;
}

/** Returns how many it read. */
export async function importAccepted(disk: Disk, path: string): Promise<number> {
  const held = new Set(disk.keys(IMPORTED));
  let count = 0;
  for await (const line of (await open(path)).readLines()) {
    if (line === "") continue;
    count++;
    const [, hex, sender, nonce, lastBlock, priority = "0"] = LINE.exec(line) ?? [];
    const transaction = hex && BigInt(priority) < ABOVE_ALL && tryDecode(Transaction, fromHex(hex));
    if (!transaction) {
      throw new Error(
        `${path}: entry ${count} is no transaction in 0x hex, alone or with 4 fields`,
      );
    }
    const hash = hashOf(transaction);
    if (!sender) {
      if (!held.has(IMPORTED + hash)) disk.write(Transaction, IMPORTED + hash, transaction);
      continue;
    }
    const earlier = disk.read(Stored, `kept/${hash}`);
    if (earlier && !hasUnknownSender(earlier)) continue;
    disk.write(Stored, `kept/${hash}`, {
      ...{ hash, transaction, origin: "imported", room: 0, acceptedAt: 0, replaced: [] },
      sender: toHex(fromHex(sender)),
      nonce: Math.min(Number(nonce), Number.MAX_SAFE_INTEGER),
      lastBlock: Math.min(Number(lastBlock), NEVER),
      priority: BigInt(priority),
    });
  }
  await disk.flush();
  return count;
}

/** Earlier versions kept them in a database in that folder. */
export async function takeOverDatabase(folder: string, disk: Disk): Promise<void> {
  const advice = "Delete CURRENT there, and have clients send their open transactions again";
  const database = await Database.open(folder, true, advice);
  for (const key of await database.keys("kept/")) {
    disk.write(Stored, key, database.read(Stored, key)!);
  }
  for (const key of await database.keys(IMPORTED)) {
    const transaction = database.read(Transaction, key)!;
    disk.write(Transaction, IMPORTED + hashOf(transaction), transaction);
  }
  await Promise.all([disk.flush(), database.close()]);
  await removeFile(join(folder, "CURRENT"));
  await ClassicLevel.destroy(folder);
}

export class Imported {
  /** By key, with the last head at which the program refused it. */
  private readonly waiting = new Map<string, Header | undefined>();
  /** How often F has moved in a way that counts (R5). */
  private finalizations = 0;
  private isStopped = false;
  /** Settles when no pass is under way. */
  pass?: Promise<void>;

  constructor(
    private readonly node: Host,
    private readonly accepted: Pick<Accepted, "adopt">,
    private readonly disk: Disk,
  ) {
    node.on("head", () => this.passSoon());
    node.on("finalized", (headers) => {
      if (areTimely(node, headers.length)) this.finalizations++;
      this.passSoon();
    });
  }

  load(): void {
    for (const key of this.disk.keys(IMPORTED)) this.waiting.set(key, undefined);
  }

  private passSoon(): void {
    if (this.waiting.size === 0 || !hasRecentHead(this.node)) return;
    this.pass ??= inSlices(this.adopting(), SHARES.pool, "accepted").then(() => {
      this.pass = undefined;
    });
  }

  /** Once this ends, the program has been asked about each at this head or a later one (R1.1). */
  *adopting(): Steps<void> {
    const { consensus, told } = this.node;
    for (const [key, refusedAt] of this.waiting) {
      if (this.isStopped || consensus.diverged) return;
      if (refusedAt === told.head) continue;
      const transaction = this.disk.read(Transaction, key);
      const reason = transaction && this.accepted.adopt(transaction);
      if (reason !== undefined && (!refusedAt || this.finalizations <= patienceFor(reason))) {
        this.waiting.set(key, told.head);
      } else {
        this.waiting.delete(key);
        this.disk.delete(key);
      }
      yield;
    }
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await this.pass;
  }
}
