/**
 * The list of keepers (R5.4). It is outside the data folder, and shares a stamp with the journal, so
 * that a start can tell that its data is old, and knows whom to ask then.
 */

import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { Key, type Hash } from "../codec/block.js";
import { bool, encode, fixedHex, struct, text, toHex, tryDecode, vec } from "../codec/scale.js";
import type { Decoded } from "../codec/scale.js";
import { blake2b, hashOf } from "../crypto.js";
import { ifIntact, makeFolder, replaceFile, withChecksum } from "../disk.js";
import type { Config } from "../node/config.js";
import { report } from "../report.js";
import { STAMPS } from "./journal.js";
import { NodeName, type Disk } from "./kept.js";

export type Keeper = Decoded<typeof Keeper>;
const Keeper = struct({ identity: Key, address: text, mayBePrivate: bool, name: NodeName });
const Stamp = fixedHex(16);
const List = struct({ name: NodeName, stamp: Stamp, keepers: vec(Keeper) });
const FORMAT = "ordo keepers 1";

const REPORT_EVERY_MILLIS = 60_000;

/** Nobody has this identity. A named keeper is whoever a dial of its address reaches. */
export const UNKNOWN = toHex(Buffer.alloc(32));

type Settings = Pick<Config, "name" | "data" | "mirror" | "keepers">;

async function readList(path: string) {
  try {
    const contents = ifIntact(FORMAT, await readFile(path));
    const list = contents && tryDecode(List, contents);
    if (list) return list;
    throw new Error("it is damaged");
  } catch (error) {
    const { code, message } = error as NodeJS.ErrnoException;
    if (code !== "ENOENT") report(`WARNING: going on without the list ${path}: ${message}`);
  }
}

export class KeeperList {
  readonly name: string;
  /** What was restored or recalled relies on all of these. */
  readonly atStart: Keeper[];
  /** R5.5: until this is unset, the data may lack something that one of those has. */
  isRecalling: boolean;
  private stamp?: string;
  private readonly reliances = new Map<Hash, Keeper[]>();
  /** How many transactions rely on each. */
  private readonly counts = new Map<Keeper, number>();
  private listed: Keeper[];
  private hasFolder = false;
  private reportedMillis = -Infinity;
  private isWriteWaiting = false;
  /** Settles once the last note has ended, to whether it is durable. */
  noted = Promise.resolve(true);

  private constructor(
    readonly path: string,
    private readonly disk: Disk,
    settings: Settings,
    list?: Decoded<typeof List>,
  ) {
    const byName = settings.keepers.length > 0 && blake2b(Buffer.from(settings.name));
    const name = byName ? toHex(byName.subarray(0, 16)) : (list?.name ?? toHex(randomBytes(16)));
    const named = (address: string) => ({ identity: UNKNOWN, address, mayBePrivate: true, name });
    this.name = name;
    this.stamp = list?.stamp;
    this.listed = this.atStart = list?.keepers ?? settings.keepers.map(named);
    const isCurrent = !!list && !!disk.read(vec(Stamp), STAMPS)?.includes(list.stamp);
    this.isRecalling = !isCurrent && this.atStart.length > 0;
  }

  static async open(settings: Settings, genesis: Hash, disk: Disk): Promise<KeeperList> {
    const file = hashOf(Buffer.from(`${FORMAT} ${genesis} ${settings.data}`));
    const path = join(settings.mirror, "keepers", file);
    return new KeeperList(path, disk, settings, await readList(path));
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
    if (!this.isRecalling && this.listed.some((it) => !this.counts.has(it))) void this.note();
  }

  /** Those that come during one write share the next. */
  note(): Promise<boolean> {
    if (!this.isWriteWaiting) this.noted = this.noted.then(() => this.write());
    this.isWriteWaiting = true;
    return this.noted;
  }

  /** The stamps follow the transactions in the journal, so one sync serves for both. */
  private async write(): Promise<boolean> {
    this.isWriteWaiting = false;
    const [stamp, keepers] = [toHex(randomBytes(16)), [...this.counts.keys()]];
    this.disk.write(vec(Stamp), STAMPS, [stamp, this.stamp ?? stamp]);
    await this.disk.flush();
    try {
      if (!this.hasFolder) await makeFolder(dirname(this.path));
      const list = encode(List, { name: this.name, stamp, keepers });
      await replaceFile(this.path, withChecksum(FORMAT, list));
      [this.stamp, this.listed, this.hasFolder] = [stamp, keepers, true];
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
