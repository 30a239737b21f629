/**
 * Taking transactions to keep, for clients and for peers (R5), and giving out the nonces that are
 * not taken (R1.1). The pool may drop any transaction, so these are on disk until finality decides.
 */

import { EventEmitter } from "node:events";
import type { Hash, Header, Key, Transaction } from "../core/codec/block.js";
import { hashOf } from "../core/crypto.js";
import type { Validation } from "../core/execution/validation.js";
import type { Steps } from "../steps.js";
import { Fates } from "./fates.js";
import { factsOf, heirOf, nextOrder, restored, type Disk, type Kept, type Saved } from "./kept.js";
import type { Refusal } from "./pool.js";
import { isForLackOfFunds, Review, type Host, type KeptEvents } from "./review.js";
import { LIFETIME_BLOCKS } from "./rooms.js";
import { Table } from "./table.js";

/** N15.2 */
const MAX_OWNERS = 8;

const full = (reason: string): Refusal => ({ why: "full", reason });
export const busy = (retryMillis: number): Refusal => ({
  why: "full",
  reason: "the network is busy, and this would wait too long. Send it again later",
  retryMillis,
});
const TOO_FAST = full("this address sends too fast");
const NO_PEER = full("this node has no peer that could keep a copy");
const NO_ROOM = full("this address has too many transactions that are not final");
const TOO_MANY_OWNERS = full("it is kept for too many nodes");
const TOO_MANY_LASTING = full(
  "too many transactions that never expire are waiting: sign it with an era",
);

/** A client, or a peer that asks for a copy, perhaps under its name. */
export type Source = {
  origin: string;
  /** Asked of one that is new and valid. Gives how long to wait, if it is refused. */
  refusal?: (valid: Validation) => number | undefined;
} & (
  | { isOwn: true; isAlone?: boolean; owner?: undefined }
  | { isOwn: false; isAlone?: undefined; owner?: string }
);

/** It is kept, or else final. It is new if it was not kept before. */
export type Taken = { hash: Hash; finalIn?: Hash; isNew?: true };

export class Accepted extends EventEmitter<KeptEvents> {
  readonly table: Table;
  readonly fates: Fates;
  readonly review: Review;
  readonly heirOf: Key[];

  constructor(
    private readonly node: Host,
    private readonly disk: Disk,
    capacity?: number,
  ) {
    super();
    this.heirOf = heirOf(disk);
    this.table = new Table(disk, capacity);
    this.fates = new Fates(node);
    this.review = new Review(node, this.table, this);
    for (const saved of this.table.readAll()) this.table.insert(saved, this.nameFor(saved));
  }

  private nameFor({ facts, transaction }: Saved) {
    return facts ?? this.node.chain.identify(this.node.told.head, transaction);
  }

  /** R5.2: whatever the room, the tip or `validate` says. */
  restore(transaction: Transaction): Kept {
    const saved = restored(transaction);
    const earlier = this.table.byHash.get(hashOf(transaction));
    const kept = earlier ?? this.table.add(saved, this.nameFor(saved));
    this.adopt(kept);
    this.review.beginSoon();
    return kept;
  }

  /** It keeps its names, its age and its place. */
  adopt(kept: Kept): void {
    if (!kept.isOwn) this.table.amend(kept, { isOwn: true });
    if (kept.hearsay) this.table.confirm(kept);
    this.emit("owned", kept);
  }

  /** R5.7: from a peer that no list names, which may have forged it. */
  restoreHearsay(transaction: Transaction): Kept {
    const earlier = this.table.byHash.get(hashOf(transaction));
    if (earlier) return earlier.hearsay ? earlier : this.restore(transaction);
    // A copy, since it may be a small part of a large message.
    const saved = { ...restored(transaction), hearsay: Buffer.from(transaction) };
    const kept = this.table.insert(saved, this.nameFor(saved));
    this.review.beginSoon();
    return kept;
  }

  /** The caller answers only once `saved` has settled. */
  accept(transaction: Transaction, source: Source): Refusal | Taken {
    const hash = hashOf(transaction);
    const earlier = this.table.byHash.get(hash);
    // The review may not have got to it since F moved.
    if (earlier) this.review.settle(this.table.record(earlier));
    if (earlier && this.table.hearsay.has(earlier)) this.review.rulesOut(earlier);
    const refusal =
      this.table.byHash.has(hash) && !earlier!.hearsay
        ? this.takeAgain(earlier!, transaction, source)
        : this.takeNew(transaction, hash, source);
    return refusal ?? { hash };
  }

  private takeAgain(kept: Kept, transaction: Transaction, source: Source): Refusal | undefined {
    const { origin, isOwn, owner } = source;
    const { table } = this;
    if (!kept.block && !this.node.pool.entry(kept.hash)) {
      kept.block = this.fates.blockHolding(transaction)?.hash;
    }
    if (isOwn ? kept.isOwn : !owner || kept.owners.includes(owner)) return undefined;
    if (owner && kept.owners.length >= MAX_OWNERS) return TOO_MANY_OWNERS;
    if (owner && table.rooms.sendsTooFast(origin)) return TOO_FAST;
    table.amend(kept, owner ? { owners: [...kept.owners, owner] } : { isOwn });
    table.rooms.charge(transaction, origin);
    if (isOwn) this.emit("owned", kept);
    return undefined;
  }

  private takeNew(transaction: Transaction, hash: Hash, source: Source): Refusal | Taken {
    const { chain, pool, store, told } = this.node;
    const { table } = this;
    const { origin, isOwn, isAlone, owner } = source;
    const mayHaveLost = pool.mayHaveLost(hash);
    // A keeper that is behind gets mostly these.
    const recent = isOwn || pool.entry(hash) ? undefined : this.fates.recentBlockHolding(hash);
    if (recent && recent.number <= told.finalized.number) return { hash, finalIn: recent.hash };
    let answer = pool.validationOf(hash) ?? pool.validate(transaction);
    let block: Header | undefined;
    if ("refused" in answer && (block = this.fates.blockHolding(transaction))) {
      if (block.number <= told.finalized.number) return { hash, finalIn: block.hash };
      // This refuses it too, if the block that holds it also funded its sender.
      answer = chain.validate(store.header(block.parentHash)!, transaction);
    }
    const [validation, reason] = "refused" in answer ? [undefined, answer.refused] : [answer, ""];
    const mayBeRefused = !!block || (!isOwn && isForLackOfFunds(reason));
    const name = validation ?? (mayBeRefused ? chain.identify(told.head, transaction) : undefined);
    if (!name) return { why: "invalid", reason };

    if (table.rooms.sendsTooFast(origin)) return TOO_FAST;
    this.review.settle(table.record(name));
    const depth = validation ? validation.nonce - validation.accountNonce : block ? 0 : Infinity;
    const isLasting = (validation?.lastBlock ?? Infinity) > told.head.number + LIFETIME_BLOCKS;
    const needsCredit = isLasting && depth > 0 && table.rooms.areOverdrawn;
    const hasLeader = !!this.review.leaderOf(table.record(name));
    const room =
      validation || block
        ? table.rooms.find(transaction, origin, hasLeader ? Infinity : depth, needsCredit)
        : table.rooms.findUnfunded(transaction, origin, !chain.eraOf(transaction));
    if (room === undefined) return needsCredit ? TOO_MANY_LASTING : NO_ROOM;
    const isNew = !block && !pool.entry(hash);
    if (isNew) {
      if (isAlone) return NO_PEER;
      const retryMillis = validation && source.refusal?.(validation);
      if (retryMillis) return busy(retryMillis);
      const refusal = validation
        ? pool.submit(transaction, isOwn, validation, hash)
        : pool.refusalAsRival(transaction, hash, name);
      // N15.2: what that node has replaced may yet run, so it needs its copy too.
      const isReplaced = refusal?.why === "pooled" && !isOwn;
      if (refusal && !isReplaced) return refusal;
    }

    const facts = validation ? factsOf(validation) : null;
    const saved = {
      transaction,
      facts,
      order: nextOrder(),
      origin,
      room,
      isOwn: isOwn || table.byHash.has(hash),
      owners: owner ? [owner] : [],
    };
    const hearsay = table.byHash.get(hash);
    if (hearsay) table.remove(hearsay);
    const kept = table.add(saved, name, hash);
    kept.takenAt = told.head.number;
    if (!mayHaveLost) this.review.noteSound(kept, transaction, block && block.number - 1);
    kept.waitsSince = told.finalized.number;
    kept.earnsCredit = isNew;
    kept.block = block?.hash;
    table.rooms.charge(transaction, origin, room);
    if (kept.isOwn) this.emit("owned", kept);
    return { hash, isNew: true };
  }

  saved(): Promise<void> {
    return this.disk.flush();
  }

  /** R1.1. Gives nothing if the program gives no nonce. */
  *findingNonce(sender: Key): Steps<number | { undecided: number } | undefined> {
    const { chain, pool, told } = this.node;
    yield* this.review.naming();
    yield* pool.droppingDead(sender);
    for (let next = 0, head; ; next++) {
      // A block may have used more nonces meanwhile.
      const first = head === told.head ? next : chain.nonce((head = told.head), sender);
      if (first === undefined) return undefined;
      next = pool.nextMissing(sender, Math.max(next, first));
      const record = this.table.record({ sender, nonce: next });
      if (!this.review.mayRun(record)) this.review.settle(record);
      if (record.length === 0) return next;
      if (!this.review.mayRun(record)) return { undecided: next };
      yield;
    }
  }
}
