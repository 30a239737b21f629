/** Accepted transactions on their way from one client to another (R5.2). */

import { open } from "node:fs/promises";
import { Key, Transaction, type Hash } from "../core/codec/block.js";
import { fromHex, toHex, tryDecode, vec } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { ensurePlainFile, exportFile, isPresent } from "../disk.js";
import { HEIR_OF, heirOf, NEVER, restored, save, SAVED, Saved, type Disk } from "./kept.js";
import { ABOVE_ALL } from "../core/execution/priority.js";

/** A transaction, and perhaps its sender, nonce, last block and priority. */
const LINE = /^(0x[0-9a-f]*)(?: (0x[0-9a-f]{64}) (\d{1,20}) (\d{1,20}) (\d{1,20}))?$/i;

const KEEPER_LINE = /^keeper 0x[0-9a-f]{64}$/;
const KEPT_LINE = /^kept 0x[0-9a-f]{64}( 0x[0-9a-f]{32})*$/;

const namesBeside = (path: string) => `${path}.names`;
const union = <T>(a: T[], b: T[] = []) => [...new Set([...a, ...b])];

/** One at a time, since all that is kept need not fit in memory. */
function* linesOf(disk: Disk, keys: string[]): Generator<string> {
  for (const key of keys) {
    const { transaction, facts } = disk.read(Saved, key)!;
    const fields = facts ? [facts.sender, facts.nonce, facts.lastBlock, facts.priority] : [];
    yield `${[toHex(transaction), ...fields].join(" ")}\n`;
  }
}

function* namesOf(disk: Disk, keys: string[], identity?: Key): Generator<string> {
  for (const keeper of union(identity ? [identity] : [], heirOf(disk))) yield `keeper ${keeper}\n`;
  for (const key of keys) {
    yield `${["kept", key.slice(SAVED.length), ...disk.read(Saved, key)!.owners].join(" ")}\n`;
  }
}

async function readNames(path: string) {
  const [keepers, owners] = [new Array<Key>(), new Map<Hash, string[]>()];
  for await (const text of isPresent(path) ? (await open(path)).readLines() : []) {
    const line = text.trim().toLowerCase();
    const [, id, ...names] = line.split(" ");
    if (KEEPER_LINE.test(line)) keepers.push(id);
    else if (KEPT_LINE.test(line)) owners.set(id, names);
    else if (line !== "")
      throw new Error(`${path}: a line is neither "keeper IDENTITY" nor "kept HASH NAME..."`);
  }
  return { keepers, owners };
}

/** Returns how many it wrote. */
export async function exportAccepted(disk: Disk, path: string, identity?: Key): Promise<number> {
  ensurePlainFile(path);
  ensurePlainFile(namesBeside(path));
  const keys = disk
    .keys(SAVED)
    .map((key) => ({ key, order: disk.read(Saved, key)!.order }))
    .sort((a, b) => a.order - b.order)
    .map(({ key }) => key);
  await exportFile(path, linesOf(disk, keys));
  await exportFile(namesBeside(path), namesOf(disk, keys, identity));
  return keys.length;
}

/** Returns how many it read. */
export async function importAccepted(disk: Disk, path: string): Promise<number> {
  const { keepers, owners } = await readNames(namesBeside(path));
  const hashes = new Set<Hash>();
  let count = 0;
  for await (const text of (await open(path)).readLines()) {
    const line = text.trim();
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
    const hash = hashOf(transaction);
    const earlier = disk.read(Saved, SAVED + hash) ?? restored(transaction);
    const names = union(earlier.owners, owners.get(hash));
    save(disk, { ...earlier, facts: earlier.facts ?? facts, isOwn: true, owners: names });
    hashes.add(hash);
  }
  // An heir answers for all that those kept, so it must have all of it.
  const isWhole = hashes.size === owners.size && [...hashes].every((hash) => owners.has(hash));
  if (isWhole && keepers.length > 0) disk.write(vec(Key), HEIR_OF, union(heirOf(disk), keepers));
  await disk.flush();
  return count;
}
