/** The files that list a node's keepers (R5.4), and which of them may be its own (R5.5). */

import { realpathSync } from "node:fs";
import { dirname, join } from "node:path";
import { Hash, Key } from "../core/codec/block.js";
import { bool, encode, fixedHex, struct, text, tryDecode, vec } from "../core/codec/scale.js";
import type { Decoded } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { ifIntact, namesIn, readNowIfPresent, replaceFile } from "../disk.js";
import { unlessForbidden, withChecksum } from "../disk.js";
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

/** Gives nothing if it is missing or damaged. A failed read is thrown. */
export function readList(path: string): List | undefined {
  const stored = readNowIfPresent(path);
  const contents = stored && ifIntact(FORMAT, stored);
  return contents && (tryDecode(Whole, contents) ?? tryDecode(Short, contents));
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

/** Another node's folder may be on a disk that has failed, and that must not bar this node's start. */
function stateOf(data: string, ownData: string): "gone" | "here" | "elsewhere" | "unreadable" {
  try {
    if (!hasJournal(join(data, "accepted"))) return "gone";
    return realpathSync(data) === realpathSync(ownData) ? "here" : "elsewhere";
  } catch {
    return "unreadable";
  }
}

export function formerLists(
  ownPath: string,
  node: Pick<Required<List>, "name" | "genesis" | "data">,
): FormerList[] {
  const folder = dirname(ownPath);
  return namesIn(folder).flatMap((file) => {
    const path = join(folder, file);
    const list =
      /^0x[0-9a-f]{64}$/.test(file) && path !== ownPath && unlessForbidden(() => readList(path));
    if (!list || list.genesis !== node.genesis) return [];
    const hasName = list.name === node.name;
    const state = stateOf(list.data!, node.data);
    const isSurelyOwn = state === "here" || (hasName && state === "gone");
    return hasName || state !== "elsewhere" ? { ...list, path, isSurelyOwn } : [];
  });
}
