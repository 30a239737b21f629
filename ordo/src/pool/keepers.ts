/**
 * The list of keepers (R5.4). It is outside the data folder, and shares a stamp with the journal, so
 * that a start can tell that its data is old, and knows whom to ask then.
 */

import { randomBytes } from "node:crypto";
import { dirname } from "node:path";
import type { Hash, Key } from "../core/codec/block.js";
import { toHex } from "../core/codec/scale.js";
import { blake2b } from "../core/crypto.js";
import { isPresent, makeFolder, removeFile, setAside } from "../disk.js";
import type { Config } from "../node/config.js";
import { report } from "../report.js";
import { STAMPS } from "./journal.js";
import type { Disk } from "./kept.js";
import { formerLists, isCurrent, isNewer, listPath, readList, Stamps, writeList } from "./lists.js";
import type { Found, Keeper, Owner } from "./lists.js";

const REPORT_EVERY_MILLIS = 60_000;
const PAST_KEEPERS = 4;

/** Nobody has this identity. A named keeper is whoever a dial of its address reaches. */
export const UNKNOWN = toHex(Buffer.alloc(32));

type Settings = Pick<Config, "name" | "data" | "mirror" | "keepers">;

const keyOf = ({ identity, address, name }: Keeper) => `${identity} ${address} ${name}`;

/** Each once, at its last place, and none of `but`. */
function distinct(keepers: Keeper[], but: Keeper[] = []): Keeper[] {
  const byKey = new Map(keepers.toReversed().map((keeper) => [keyOf(keeper), keeper]));
  for (const keeper of but) byKey.delete(keyOf(keeper));
  return [...byKey.values()].reverse();
}

export class KeeperList {
  readonly name: string;
  /** R5.5 */
  readonly awaited: Keeper[];
  /** The other keepers of its lists, past ones included (R5.7). */
  readonly others: Keeper[];
  /** What was restored or recalled relies on all of these. */
  readonly atStart: Keeper[];
  /** Of its own list, and of the others that it waits by. */
  readonly paths: string[];
  /** A list of its place that is damaged, if the data does not vouch for itself. */
  readonly unreadable?: string;
  /** R5.5: until this is unset, the data may lack something that a keeper has. */
  isRecalling: boolean;
  private readonly damaged: string[];
  private readonly former: Found[];
  private stamp?: string;
  private readonly reliances = new Map<Hash, Keeper[]>();
  /** How many transactions rely on each. */
  private readonly counts = new Map<Keeper, number>();
  private listed: Keeper[];
  private past: Keeper[];
  private isOutdated: boolean;
  private hasFolder = false;
  private reportedMillis = -Infinity;
  private isWriteWaiting = false;
  /** Settles once the last note has ended, to whether it is durable. */
  noted = Promise.resolve(true);

  private constructor(
    readonly path: string,
    private readonly disk: Disk,
    private readonly owner: Owner,
    settings: Settings,
  ) {
    const { name } = owner;
    const own = readList(path);
    const isUpToDate = !!own && isCurrent(own, disk);
    const others = isUpToDate ? { lists: [], damaged: [] } : formerLists(path, owner, disk);
    this.former = others.lists;
    this.damaged = [...(!own && isPresent(path) ? [path] : []), ...others.damaged];
    this.unreadable = disk.read(Stamps, STAMPS) ? undefined : this.damaged.at(0);
    const lists = [...this.former, ...(own ? [{ ...own, path }] : [])];
    const newer = lists.filter((list) => isNewer(list, disk));
    const named = (address: string) => ({ identity: UNKNOWN, address, mayBePrivate: true, name });
    this.name = name;
    this.stamp = (own ?? lists.find((list) => isCurrent(list, disk)))?.stamp;
    this.listed = lists.flatMap(({ keepers }) => keepers);
    this.past = lists.flatMap(({ past = [] }) => past);
    this.awaited = distinct([...settings.keepers.map(named), ...newer.flatMap((it) => it.keepers)]);
    this.others = distinct([...this.past, ...this.listed], this.awaited);
    this.atStart = [...this.awaited, ...distinct(this.listed, this.awaited)];
    this.paths = [...new Set([path, ...this.damaged, ...newer.map((list) => list.path)])];
    this.isOutdated = !isUpToDate || own.name !== name || own.data !== owner.data;
    this.isRecalling = !!this.unreadable || this.awaited.length > 0;
  }

  /** The name comes from the identity's secret, so that every backup has it, and no stranger can guess it. */
  static async open(
    settings: Settings,
    genesis: Hash,
    disk: Disk,
    { key, secret }: { key: Key; secret: Buffer },
  ) {
    const path = listPath(settings, genesis, key);
    const source = settings.keepers.length > 0 ? Buffer.from(settings.name) : secret;
    const owner = { name: toHex(blake2b(source).subarray(0, 16)), genesis, data: settings.data };
    const list = new KeeperList(path, disk, owner, settings);
    for (const damaged of list.damaged) report(`WARNING: the list ${damaged} is damaged`);
    if (list.damaged.includes(path)) await setAside(path);
    return list;
  }

  /** With no keepers, for one whose record has closed. */
  rely(hash: Hash, keepers: Keeper[]): void {
    for (const keeper of this.reliances.get(hash) ?? []) this.count(keeper, -1);
    for (const keeper of keepers) this.count(keeper, 1);
    if (keepers.length > 0) this.reliances.set(hash, keepers);
    else this.reliances.delete(hash);
  }

  private count(keeper: Keeper, change: number): void {
    const count = (this.counts.get(keeper) ?? 0) + change;
    if (count > 0) this.counts.set(keeper, count);
    else this.counts.delete(keeper);
  }

  /** At each slot, so that no start waits in vain for one that nothing relies on. */
  trim(): void {
    if (this.isRecalling) return;
    if (this.isOutdated || distinct(this.listed, [...this.counts.keys()]).length > 0)
      void this.note();
  }

  /** Those that come during one write share the next. */
  note(): Promise<boolean> {
    if (!this.isWriteWaiting) this.noted = this.noted.then(() => this.write());
    this.isWriteWaiting = true;
    return this.noted;
  }

  /** The stamps follow the transactions in the journal, so one sync serves for both. */
  private async write(): Promise<boolean> {
    this.isWriteWaiting = this.isOutdated = false;
    const [stamp, keepers] = [toHex(randomBytes(16)), distinct([...this.counts.keys()])];
    const past = distinct([...this.past, ...this.listed], keepers).slice(-PAST_KEEPERS);
    this.disk.write(Stamps, STAMPS, [stamp, this.stamp ?? stamp]);
    await this.disk.flush();
    try {
      if (!this.hasFolder) await makeFolder(dirname(this.path));
      await writeList(this.path, { ...this.owner, stamp, keepers, past });
      [this.stamp, this.listed, this.past, this.hasFolder] = [stamp, keepers, past, true];
      for (const { path, isSurelyOwn } of this.former.splice(0))
        if (isSurelyOwn) await removeFile(path);
      return true;
    } catch (error) {
      this.hasFolder = false;
      this.reportFailure(error as Error);
      return false;
    }
  }

  private reportFailure({ message }: Error): void {
    if (performance.now() < this.reportedMillis + REPORT_EVERY_MILLIS) return;
    this.reportedMillis = performance.now();
    report(
      `WARNING: cannot save the list of keepers, so clients are answered only at finality: ` +
        `${message}. Set validator.mirror to a writable folder outside data`,
    );
  }
}
