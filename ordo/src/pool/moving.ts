/** Accepted transactions on their way from one client to another (R5.2). */

import { open } from "node:fs/promises";
import { Transaction } from "../codec/block.js";
import { fromHex, toHex, tryDecode } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { ensurePlainFile, replaceFile } from "../disk.js";
import { NEVER, restored, save, SAVED, Saved, type Disk } from "./kept.js";
import { ABOVE_ALL } from "./priority.js";

/** A transaction, and perhaps its sender, nonce, last block and priority. */
const LINE = /^(0x[0-9a-f]*)(?: (0x[0-9a-f]{64}) (\d{1,20}) (\d{1,20}) (\d{1,20}))?$/i;

/** One at a time, since all that is kept need not fit in memory. */
function* linesOf(disk: Disk, keys: string[]): Generator<string> {
  for (const key of keys) {
    const { transaction, facts } = disk.read(Saved, key)!;
    const fields = facts ? [facts.sender, facts.nonce, facts.lastBlock, facts.priority] : [];
    yield `${[toHex(transaction), ...fields].join(" ")}\n`;
  }
}

/** Returns how many it wrote. */
export async function exportAccepted(disk: Disk, path: string): Promise<number> {
  ensurePlainFile(path);
  const keys = disk
    .keys(SAVED)
    .map((key) => ({ key, order: disk.read(Saved, key)!.order }))
    .sort((a, b) => a.order - b.order)
    .map(({ key }) => key);
  await replaceFile(path, linesOf(disk, keys));
  return keys.length;
}

/** Returns how many it read. */
export async function importAccepted(disk: Disk, path: string): Promise<number> {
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
    const facts = sender
      ? {
          sender: toHex(fromHex(sender)),
          nonce: Math.min(Number(nonce), Number.MAX_SAFE_INTEGER),
          lastBlock: Math.min(Number(lastBlock), NEVER),
          priority: BigInt(priority),
        }
      : null;
    const earlier = disk.read(Saved, SAVED + hashOf(transaction)) ?? restored(transaction);
    save(disk, { ...earlier, facts: earlier.facts ?? facts, isOwn: true });
  }
  await disk.flush();
  return count;
}
