/** The files that list a node's keepers (R5.4), and which of them may be its own (R5.5). */

import { realpathSync } from "node:fs";
import { basename, dirname, join } from "node:path";
import { Hash, Key } from "../core/codec/block.js";
import { bool, encode, fixedHex, struct, text, tryDecode, vec } from "../core/codec/scale.js";
import type { Decoded } from "../core/codec/scale.js";
import { hashOf } from "../core/crypto.js";
import { ifIntact, isPresent, namesIn, readNowIfPresent, replaceFile } from "../disk.js";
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

/** A place, and an identity unless an earlier release wrote it. Machines may share a mirror. */
const FILE_NAME = /^(0x[0-9a-f]{64})(?:-(0x[0-9a-f]{64}))?$/;

export function listPath(
  { mirror, data }: Pick<Config, "mirror" | "data">,
  genesis: Hash,
  identity: Key,
): string {
  const place = hashOf(Buffer.from(`${FORMAT} ${genesis} ${data}`));
  return join(mirror, "keepers", `${place}-${identity}`);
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

/** Whether its keepers may have what the data lacks. */
export function isNewer(list: List, disk: Disk): boolean {
  return list.keepers.length > 0 && !isCurrent(list, disk);
}

export type Owner = Pick<Required<List>, "name" | "genesis" | "data">;
export type Found = List & { path: string; isSurelyOwn: boolean };

/** Another node's folder may be on a disk that has failed, and that must not bar this node's start. */
function stateOf(data: string, ownData: string): "gone" | "here" | "elsewhere" | "unreadable" {
  try {
    if (data === ownData) return "here";
    if (!hasJournal(join(data, "accepted"))) return "gone";
    return realpathSync(data) === realpathSync(ownData) ? "here" : "elsewhere";
  } catch {
    return "unreadable";
  }
}

/** The lists that a node may have had under another path or identity, and the damaged ones of its place. */
export function formerLists(ownPath: string, node: Owner, disk: Disk) {
  const folder = dirname(ownPath);
  const [, ownPlace, ownIdentity] = FILE_NAME.exec(basename(ownPath)) ?? [];
  const [lists, ofPlace, damaged] = [new Array<Found>(), new Array<Found>(), new Array<string>()];
  for (const file of namesIn(folder)) {
    const [path, [, place, identity]] = [join(folder, file), FILE_NAME.exec(file) ?? []];
    if (!place || path === ownPath) continue;
    const isOfPlace = place === ownPlace;
    const list = isOfPlace ? readList(path) : unlessForbidden(() => readList(path));
    if (!list && isOfPlace && isPresent(path)) damaged.push(path);
    if (!list || !(isOfPlace || list.genesis === node.genesis)) continue;
    const hasName = list.name === node.name;
    const state = stateOf(list.data ?? node.data, node.data);
    const isNamedSo = identity ? identity === ownIdentity : hasName || isCurrent(list, disk);
    const found = { ...list, path, isSurelyOwn: isNamedSo && ["here", "gone"].includes(state) };
    if (isOfPlace) ofPlace.push(found);
    if (hasName || state !== "elsewhere") lists.push(found);
  }
  // It has then only been upgraded, or given a new identity.
  const isIntact = !isPresent(ownPath) && ofPlace.some((list) => isCurrent(list, disk));
  return { lists: isIntact ? ofPlace : lists, damaged };
}

/** A list of this place by which a start would wait for keepers, if there is one. */
export function newerList(
  ownPath: string,
  node: Omit<Owner, "name">,
  disk: Disk,
): string | undefined {
  const own = readList(ownPath);
  if (own && isCurrent(own, disk)) return undefined;
  const lists = [
    ...(own ? [{ ...own, path: ownPath }] : []),
    ...formerLists(ownPath, { ...node, name: "" }, disk).lists,
  ];
  return lists.find(({ data = node.data, ...list }) => data === node.data && isNewer(list, disk))
    ?.path;
}
