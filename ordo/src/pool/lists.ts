/** The files that list a node's keepers (R5.4), and which of them may be its own (R5.5). */

import { readFileSync, realpathSync } from "node:fs";
import { readdir } from "node:fs/promises";
import { dirname, join } from "node:path";
import { Hash, Key } from "../core/codec/block.js";
import { bool, encode, fixedHex, struct, text, tryDecode, vec } from "../core/codec/scale.js";
import type { Decoded } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { ifIntact, replaceFile, withChecksum } from "../disk.js";
import type { Config } from "../node/config.js";
import { hasJournal, STAMPS } from "./journal.js";
import { NodeName, type Disk } from "./kept.js";

export type Keeper = Decoded<typeof Keeper>;
const Keeper = struct({ identity: Key, address: text, mayBePrivate: bool, name: NodeName });
const Stamp = fixedHex(16);
export const Stamps = vec(Stamp);

/** A list of stored format 3 ends after these. */
const FIRST_FIELDS = { name: NodeName, stamp: Stamp, keepers: vec(Keeper) };
const Short = struct(FIRST_FIELDS);
const Whole = struct({ ...FIRST_FIELDS, past: vec(Keeper), genesis: Hash, data: text });
export type List = Decoded<typeof Short> & Partial<Decoded<typeof Whole>>;
const FORMAT = "ordo keepers 1";

export function listPath({ mirror, data }: Pick<Config, "mirror" | "data">, genesis: Hash): string {
  return join(mirror, "keepers", hashOf(Buffer.from(`${FORMAT} ${genesis} ${data}`)));
}

/** Gives nothing if it is missing, damaged or cannot be read. */
export function readList(path: string): List | undefined {
  try {
    const contents = ifIntact(FORMAT, readFileSync(path));
    return contents && (tryDecode(Whole, contents) ?? tryDecode(Short, contents));
  } catch {
    return undefined;
  }
}

export function writeList(path: string, list: Required<List>): Promise<void> {
  return replaceFile(path, withChecksum(FORMAT, encode(Whole, list)));
}

/** Whether the data has all that it had when this list was written. */
export function isCurrent({ stamp }: List, disk: Disk): boolean {
  return !!disk.read(Stamps, STAMPS)?.includes(stamp);
}

/** A list that a node may have had under another path. */
export type FormerList = List & { path: string; isSurelyOwn: boolean };

export async function formerLists(
  ownPath: string,
  node: Pick<Required<List>, "name" | "genesis" | "data">,
): Promise<FormerList[]> {
  const folder = dirname(ownPath);
  return (await readdir(folder).catch(() => [])).flatMap((file) => {
    const path = join(folder, file);
    const list = /^0x[0-9a-f]{64}$/.test(file) && path !== ownPath && readList(path);
    if (!list || list.genesis !== node.genesis) return [];
    const hasName = list.name === node.name;
    const isGone = !hasJournal(join(list.data!, "accepted"));
    const isHere = !isGone && realpathSync(list.data!) === realpathSync(node.data);
    const isSurelyOwn = isHere || (hasName && isGone);
    return hasName || isGone || isHere ? { ...list, path, isSurelyOwn } : [];
  });
}
