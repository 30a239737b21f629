/** The records of R5, one for each sender and nonce, and the kept transactions in them. */

import btree from "sorted-btree";
import type { Hash, Key, Transaction } from "../core/codec/block.js";
import { hashOf } from "../core/crypto.js";
import { weightOf } from "./arrivals.js";
import { save, SAVED, Saved, type Disk, type Kept } from "./kept.js";
import { MarkCounts, markOf } from "./nonce-marks.js";
import { Rooms } from "./rooms.js";

/** The rivals of one sender and nonce, oldest first. It is empty once it has closed. */
export type PaymentRecord = Kept[];
type Named = Pick<Kept, "sender" | "nonce">;

export class Table {
  readonly byHash = new Map<Hash, Kept>();
  readonly bySender = new Map<Key, Map<number, PaymentRecord>>();
  /** Those that nothing has named yet. */
  readonly unnamed = new Set<Kept>();
  readonly hearsay = new Set<Kept>();
  /** Those that the review has yet to look at, since they or their records changed. */
  readonly changed = new Set<Kept>();
  /** By an owner's name, and then the hash. */
  private readonly byOwner = new btree.default<string, Kept>();
  /** Of the senders that it was asked for, so that a flood of refusals searches nothing. */
  private readonly highestNonces = new Map<Key, number>();
  readonly marks = new MarkCounts();
  readonly rooms: Rooms;

  constructor(
    private readonly disk: Disk,
    capacity?: number,
  ) {
    this.rooms = new Rooms(capacity);
  }

  record({ sender, nonce }: Named): PaymentRecord {
    return this.bySender.get(sender)?.get(nonce) ?? [];
  }

  /** Whether that sender has a record with that nonce, or a later one. */
  holdsFrom({ sender, nonce }: Named): boolean {
    const records = this.bySender.get(sender);
    if (!records) return false;
    const highest =
      this.highestNonces.get(sender) ?? [...records.keys()].reduce((a, b) => Math.max(a, b));
    this.highestNonces.set(sender, highest);
    return highest >= nonce;
  }

  /** In the order of their hashes. */
  *keptFor(owner: string, from: Hash): Generator<Kept> {
    for (const [key, kept] of this.byOwner.entries(owner + from)) {
      if (!key.startsWith(owner)) return;
      yield kept;
    }
  }

  *readAll(): Generator<Saved> {
    for (const key of this.disk.keys(SAVED)) yield this.disk.read(Saved, key)!;
  }

  read({ hash, hearsay }: Kept): Transaction {
    return hearsay ?? this.disk.read(Saved, SAVED + hash)!.transaction;
  }

  /** Only in memory. */
  insert(
    saved: Saved & Pick<Kept, "hearsay">,
    name?: Named,
    hash = hashOf(saved.transaction),
  ): Kept {
    const { transaction, facts, order, origin, room, isOwn, owners, hearsay } = saved;
    const { sender, nonce } = facts ?? name ?? { sender: hash, nonce: 0 };
    // V8 copies a spread or a rest field by field, outside compiled code.
    // prettier-ignore
    const kept: Kept = {
      facts, order, origin, room, isOwn, owners, hearsay,
      hash, length: transaction.length, sender, nonce,
    };
    this.file(kept);
    return kept;
  }

  add(saved: Saved, name?: Named, hash?: Hash): Kept {
    const kept = this.insert(saved, name, hash);
    save(this.disk, saved, kept.hash);
    return kept;
  }

  amend(kept: Kept, changes: Partial<Kept>): void {
    const transaction = this.read(kept);
    this.unfile(kept);
    this.file(Object.assign(kept, changes));
    if (!kept.hearsay) save(this.disk, { ...kept, transaction }, kept.hash);
  }

  /** Saves one that was hearsay. */
  confirm(kept: Kept): void {
    const transaction = this.read(kept);
    kept.hearsay = undefined;
    this.hearsay.delete(kept);
    save(this.disk, { ...kept, transaction }, kept.hash);
  }

  remove(kept: Kept): void {
    this.unfile(kept);
    this.disk.delete(SAVED + kept.hash);
  }

  private file(kept: Kept): void {
    const { hash, sender, nonce, origin, room } = kept;
    const records = this.bySender.get(sender) ?? new Map<number, PaymentRecord>();
    const record = this.record(kept);
    record.splice(record.findLastIndex(({ order }) => order <= kept.order) + 1, 0, kept);
    this.bySender.set(sender, records.set(nonce, record));
    this.byHash.set(hash, kept);
    if (nonce > (this.highestNonces.get(sender) ?? Infinity)) this.highestNonces.set(sender, nonce);
    this.marks.count(markOf(sender, nonce), 1);
    this.changed.add(kept);
    if (sender === hash) this.unnamed.add(kept);
    if (kept.hearsay) this.hearsay.add(kept);
    for (const owner of kept.owners) this.byOwner.set(owner + hash, kept);
    this.rooms.take(room, origin, weightOf(kept));
  }

  private unfile(kept: Kept): void {
    const { hash, sender, nonce, origin, room } = kept;
    const [records, record] = [this.bySender.get(sender)!, this.record(kept)];
    record.splice(record.indexOf(kept), 1);
    if (record.length === 0) records.delete(nonce);
    if (records.size === 0) this.bySender.delete(sender);
    this.byHash.delete(hash);
    if (nonce === this.highestNonces.get(sender)) this.highestNonces.delete(sender);
    this.marks.count(markOf(sender, nonce), -1);
    this.changed.delete(kept);
    for (const rival of record) this.changed.add(rival);
    this.unnamed.delete(kept);
    this.hearsay.delete(kept);
    for (const owner of kept.owners) this.byOwner.delete(owner + hash);
    this.rooms.take(room, origin, -weightOf(kept));
  }
}
