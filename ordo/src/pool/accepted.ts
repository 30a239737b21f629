/**
 * The transactions that clients were told are accepted (R5). The pool may drop any transaction, so
 * these are kept on disk, and offered to it again until they are final or can no longer be.
 */

import { EventEmitter } from "node:events";
import type { Validation } from "../chain/chain.js";
import type { Hash, Header, Key, Transaction } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { areTimely, hasRecentHead, LACK_OF_FUNDS, LIFETIME_BLOCKS, patienceFor } from "./ageing.js";
import { weightOf } from "./arrivals.js";
import { Included } from "./included.js";
import type { Journal } from "./journal.js";
import { hasUnknownSender, NEVER, Stored, withUnknownSender, type Kept } from "./kept.js";
import type { Refusal } from "./pool.js";
import { highestFirst } from "./priority.js";
import { NO_PLACE, Rooms } from "./rooms.js";

/** As many as the price of replacing allows (X11). */
const MAX_REPLACED = 64;

const TOO_FAST: Refusal = { why: "full", reason: "this address sends too fast" };
const NO_PEER: Refusal = { why: "full", reason: "this node has no peer that could keep a copy" };
const NO_ROOM: Refusal = {
  why: "full",
  reason: "this address has too many transactions that are not final",
};

const TOO_MANY_LASTING: Refusal = {
  why: "full",
  reason: "too many transactions that never expire are waiting: sign it with an era",
};

/** What a watch is told (R2). */
export type Progress = "future" | "ready" | { inBlock: Hash } | { retracted: Hash } | Ending;
type Ending = { finalized: Hash } | { usurped: Hash } | "dropped" | "invalid";

export type Disk = Pick<Journal, "keys" | "read" | "write" | "delete" | "flush">;
export type Host = Pick<Node, "on" | "pool" | "chain" | "store" | "told"> & {
  consensus: { answersClients: boolean; diverged: boolean; slot: number };
};

export class Accepted extends EventEmitter<{ progress: [Hash, Progress, isLast: boolean] }> {
  private readonly byHash = new Map<Hash, Kept>();
  private readonly bySender = new Map<Key, Set<Kept>>();
  private readonly ofUnknownSenders = new Set<Kept>();
  private readonly rooms: Rooms;
  private readonly included: Included;
  private finalizations = 0;
  /** F's number when finality last became timely. No earlier block counts toward a lifetime (R5). */
  private timelySince?: number;
  /** Until F has reached it, a block that the head's chain lacks may still win (R1.1). */
  private contestedSlot: number;
  private isReviewDue = false;
  private isStopped = false;
  /** Settles when no review is under way. */
  review?: Promise<void>;

  constructor(
    private readonly node: Host,
    private readonly disk: Disk,
    capacity?: number,
  ) {
    super();
    if (node.consensus.answersClients) this.timelySince = node.told.finalized.number;
    this.contestedSlot = node.consensus.slot;
    this.included = new Included(node.store);
    this.rooms = new Rooms(capacity);
    node.pool.keptAt = (validation) =>
      this.rivalsOf(validation).map((kept) => ({
        ...kept,
        holdsNonce: () => !kept.block && this.holdsNonce(kept),
      }));
    node.pool.on("status", (hash, status) => {
      const kept = this.byHash.get(hash);
      if (!kept || kept.block || status === "dropped") return;
      if (typeof status === "object") return this.letGo(kept, status);
      if (status === "ready") kept.isBehindGap = false;
      this.emit("progress", hash, status, false);
    });
    node.on("head", ({ retracted, enacted }) => this.moveHead(retracted, enacted));
    node.on("finalized", (headers) => this.finalize(headers));
    node.on("diverged", () => this.endWatches());
  }

  load(): void {
    this.included.load(this.node.told.head, this.node.told.finalized);
    for (const key of this.disk.keys("kept/")) {
      const stored = this.disk.read(Stored, key);
      if (!stored) continue;
      const { transaction, ...fields } = stored;
      const block = this.included.blockOf(fields.hash);
      // A crash can come between saving a finalized block and letting its transactions go.
      if (block && this.isFinal(block)) this.disk.delete(key);
      else this.insert({ ...fields, weight: weightOf(transaction), block: block?.hash });
    }
  }

  /**
   * The caller answers only once `saved` has settled. If no peer could keep a copy, it takes nothing
   * that could not be finalized anyway (R5.3).
   */
  accept(transaction: Transaction, origin: string, isAlone = false): Refusal | undefined {
    const { pool, told } = this.node;
    const hash = hashOf(transaction);
    const earlier = this.byHash.get(hash);
    // A record can be older than F. Its own block may then be too deep to find, and a watch of it
    // would end as invalid (R2). Any watch that is open began before its nonce was used.
    if (earlier && this.hasEnded(earlier)) this.letGo(earlier, "invalid");
    else if (earlier) return void this.renew(earlier, transaction);
    const block = this.included.blockOf(hash);
    if (block && this.isFinal(block)) return undefined;
    if (this.rooms.sendsTooFast(origin)) return TOO_FAST;
    const validation = this.validate(transaction, hash, block);
    if ("refused" in validation) return { why: "invalid", reason: validation.refused };
    const depth = validation.nonce - validation.accountNonce;
    const isLasting = (validation.lastBlock ?? Infinity) > told.head.number + LIFETIME_BLOCKS;
    if (isLasting && depth > 0 && this.rooms.areOverdrawn) return TOO_MANY_LASTING;
    const hasRival = () => this.rivalsOf(validation).length > 0;
    const room = this.rooms.find(transaction, origin, depth, hasRival);
    if (room === undefined) return NO_ROOM;
    const wasKnown = !!(block ?? pool.entry(hash));
    if (isAlone && !wasKnown) return NO_PEER;
    const refusal = wasKnown ? undefined : this.submit(transaction, hash, validation);
    if (refusal) return refusal;

    this.keep(transaction, validation, {
      origin,
      room,
      earnsCredit: !wasKnown,
      block: block?.hash,
    });
    this.rooms.charge(transaction, origin, room);
    return undefined;
  }

  /** R5.2: whatever room there is. If the program refuses it, and so names no sender, gives why. */
  adopt(transaction: Transaction): string | undefined {
    const hash = hashOf(transaction);
    const block = this.included.blockOf(hash);
    if ((block && this.isFinal(block)) || this.byHash.has(hash)) return undefined;
    const validation = this.validate(transaction, hash, block);
    if ("refused" in validation) return validation.refused;
    this.keep(transaction, validation, { origin: "imported", room: 0, block: block?.hash });
    this.reviewSoon();
    return undefined;
  }

  saved(): Promise<void> {
    return this.disk.flush();
  }

  lacksCopy(hash: Hash): boolean {
    const kept = this.byHash.get(hash);
    return !!kept && !kept.hasCopy;
  }

  noteCopy(hash: Hash): void {
    const kept = this.byHash.get(hash);
    if (kept) kept.hasCopy = true;
  }

  /** R2: what a new watch of an accepted transaction is told. */
  standing(hash: Hash): { progress: Progress; ending?: Ending } {
    const kept = this.byHash.get(hash);
    const block = kept ? kept.block : this.included.blockOf(hash)?.hash;
    if (!kept) return { progress: { inBlock: block! }, ending: { finalized: block! } };
    if (block) return { progress: { inBlock: block } };
    const waits = kept.isBehindGap ? "future" : "ready";
    return { progress: this.node.pool.status(hash) ?? waits };
  }

  /** R1.1. Gives nothing if the program gives no nonce. */
  *findingNonce(sender: Key): Steps<number | "contested" | undefined> {
    const { pool, told } = this.node;
    yield* this.learningSenders();
    yield* pool.droppingDead(sender);
    const run = [...(this.bySender.get(sender) ?? [])].sort((a, b) => a.nonce - b.nonce);
    let [head, next] = [told.head, pool.nextNonce(sender)];
    for (const kept of run) {
      if (next === undefined || kept.nonce > next) break;
      if (kept.nonce < next || !this.holdsNonce(kept)) continue;
      next = pool.nextMissing(sender, next + 1);
      yield;
      // A block may have used more nonces meanwhile.
      if (head !== told.head)
        [head, next] = [told.head, Math.max(next, pool.nextNonce(sender) ?? 0)];
    }
    const mayComeBack = (kept: Kept) =>
      this.hasExpired(kept)
        ? told.finalized.number < kept.lastBlock
        : told.finalized.slot < this.contestedSlot;
    const skipped = run.filter((kept) => kept.nonce === next && this.byHash.has(kept.hash));
    return skipped.some(mayComeBack) ? "contested" : next;
  }

  /** R1.1: it has not expired at the head, and it lacks nothing there but perhaps funds. */
  private holdsNonce(kept: Kept): boolean {
    const { pool, told } = this.node;
    if (!this.byHash.has(kept.hash) || this.hasExpired(kept)) return false;
    if (kept.verdict?.head !== told.head) {
      const transaction = this.read(kept);
      const result = transaction && pool.validate(transaction);
      const mayRun = !!result && (!("refused" in result) || LACK_OF_FUNDS.includes(result.refused));
      kept.verdict = { head: told.head, mayRun };
    }
    return kept.verdict.mayRun;
  }

  /** For a block of the head's chain. */
  private isFinal({ number }: Header): boolean {
    return number <= this.node.told.finalized.number;
  }

  private hasExpired({ lastBlock }: Kept): boolean {
    return lastBlock <= this.node.told.head.number;
  }

  /** Case 1 of R5. */
  private hasEnded(kept: Kept): boolean {
    const { chain, told } = this.node;
    if (kept.block || hasUnknownSender(kept)) return false;
    const first = chain.nonce(told.finalized, kept.sender) ?? 0;
    return kept.nonce < first || kept.lastBlock <= told.finalized.number;
  }

  /** One that is accepted again keeps its place, and R5's counts begin again, as at a start. */
  private renew(kept: Kept, transaction: Transaction): void {
    Object.assign(kept, { acceptedAt: this.node.told.finalized.number, refusedSince: undefined });
    if (!kept.block) this.node.pool.submit(transaction);
  }

  /** The head may refuse one that is pooled, and does refuse one that its chain holds. */
  private validate(transaction: Transaction, hash: Hash, block?: Header) {
    const { chain, pool, store } = this.node;
    if (block) {
      const validation = chain.validate(store.header(block.parentHash)!, transaction);
      return "refused" in validation ? withUnknownSender(hash) : validation;
    }
    const entry = pool.entry(hash);
    if (!entry) return pool.validate(transaction);
    const { account, nonce, priority, lastBlock } = entry;
    return { sender: account.key, nonce, accountNonce: account.nonce, priority, lastBlock };
  }

  /** A client's transaction also replaces a kept rival that the program refuses just now. */
  private submit(
    transaction: Transaction,
    hash: Hash,
    validation: Validation,
  ): Refusal | undefined {
    const { pool } = this.node;
    const refusal = pool.submit(transaction, true, validation);
    if (refusal) return refusal;
    const rivals = this.rivalsOf(validation).filter((it) => !it.block && !this.hasExpired(it));
    pool.entry(hash)?.replaced.push(...rivals.map((rival) => rival.hash));
    for (const rival of rivals) this.letGo(rival, { usurped: hash });
    return undefined;
  }

  private rivalsOf({ sender, nonce }: Validation): Kept[] {
    return [...(this.bySender.get(sender) ?? [])].filter((kept) => kept.nonce === nonce);
  }

  private keep(
    transaction: Transaction,
    { sender, nonce, priority, lastBlock = Infinity }: Validation,
    place: Pick<Kept, "origin" | "room" | "earnsCredit" | "block">,
  ): void {
    const hash = hashOf(transaction);
    const fields = {
      ...{ hash, sender, nonce, priority, ...place },
      replaced: this.node.pool.entry(hash)?.replaced.slice(-MAX_REPLACED) ?? [],
      acceptedAt: this.node.told.finalized.number,
      lastBlock: Math.min(lastBlock, NEVER),
    };
    this.disk.write(Stored, `kept/${hash}`, { ...fields, transaction });
    this.insert({ ...fields, weight: weightOf(transaction) });
  }

  private insert(kept: Kept): void {
    const { hash, sender, origin, room, weight } = kept;
    this.byHash.set(hash, kept);
    this.bySender.set(sender, (this.bySender.get(sender) ?? new Set()).add(kept));
    if (hasUnknownSender(kept)) this.ofUnknownSenders.add(kept);
    this.rooms.take(room, origin, weight);
  }

  private remove(kept: Kept): void {
    const { hash, sender, origin, room, weight } = kept;
    this.byHash.delete(hash);
    this.ofUnknownSenders.delete(kept);
    this.bySender.get(sender)!.delete(kept);
    if (this.bySender.get(sender)!.size === 0) this.bySender.delete(sender);
    this.rooms.take(room, origin, -weight);
  }

  private letGo(kept: Kept, ending: Ending): void {
    if (this.byHash.get(kept.hash) !== kept) return;
    this.remove(kept);
    this.disk.delete(`kept/${kept.hash}`);
    this.emit("progress", kept.hash, ending, true);
  }

  /** Each kept transaction of these blocks, with its block. */
  private *within(headers: Header[]): Generator<[Kept, Hash]> {
    for (const { hash } of this.byHash.size > 0 ? headers : []) {
      for (const transaction of this.node.store.body(hash)!) {
        const kept = this.byHash.get(hashOf(transaction));
        if (kept) yield [kept, hash];
      }
    }
  }

  private moveHead(retracted: Header[], enacted: Header[]): void {
    for (const { slot } of retracted) if (slot > this.contestedSlot) this.contestedSlot = slot;
    const keptIn = (block: Header, isOnChain: boolean) =>
      this.included.note(block, isOnChain).flatMap((hash) => this.byHash.get(hash) ?? []);
    for (const kept of retracted.flatMap((block) => keptIn(block, false))) this.retract(kept);
    for (const block of enacted) {
      for (const kept of keptIn(block, true)) {
        kept.block = block.hash;
        this.emit("progress", kept.hash, { inBlock: block.hash }, false);
      }
    }
    this.reviewSoon();
  }

  private retract(kept: Kept): void {
    if (kept.block) this.emit("progress", kept.hash, { retracted: kept.block }, false);
    kept.block = kept.isBehindGap = kept.refusedSince = undefined;
  }

  private finalize(headers: Header[]): void {
    const isTimely = areTimely(this.node, headers.length);
    if (isTimely) this.finalizations++;
    this.timelySince = isTimely ? (this.timelySince ?? this.node.told.finalized.number) : undefined;
    for (const [kept, block] of this.within(headers)) {
      this.letGo(kept, { finalized: block });
      if (kept.earnsCredit) this.rooms.credit(kept.origin);
    }
    this.rooms.forgetPaid();
    this.reviewSoon();
  }

  /** They stay on disk, for a node that is patched. */
  private endWatches(): void {
    for (const kept of this.byHash.values()) {
      this.retract(kept);
      this.emit("progress", kept.hash, "dropped", true);
    }
  }

  private reviewSoon(): void {
    this.isReviewDue = hasRecentHead(this.node);
    if (this.isReviewDue) this.review ??= inSlices(this.reviewing(), SHARES.pool, "accepted");
  }

  private *reviewing(): Steps<void> {
    while (this.isReviewDue) {
      this.isReviewDue = false;
      yield* this.learningSenders();
      for (const sender of [...this.bySender.keys()]) yield* this.reviewingSender(sender);
    }
    this.review = undefined;
  }

  /** For those that have left the head's chain. */
  private *learningSenders(): Steps<void> {
    const { consensus, pool, told } = this.node;
    for (const kept of this.ofUnknownSenders) {
      if (this.isStopped || consensus.diverged) return;
      const transaction = !kept.block && kept.verdict?.head !== told.head && this.read(kept);
      if (!transaction) continue;
      const validation = pool.validate(transaction);
      if ("refused" in validation) {
        kept.verdict = { head: told.head, mayRun: false };
        this.noteRefusal(kept, validation.refused);
      } else {
        this.remove(kept);
        this.keep(transaction, validation, { origin: kept.origin, room: kept.room });
      }
      yield;
    }
  }

  /** Case 3 of R5. */
  private noteRefusal(kept: Kept, reason: string): void {
    if (this.node.consensus.answersClients) kept.refusedSince ??= this.finalizations;
    const since = kept.refusedSince ?? Infinity;
    if (this.finalizations >= since + patienceFor(reason)) this.letGo(kept, "dropped");
  }

  /** R5.1. It is saved, or a restart would fill the reserves with such ones. */
  private giveUpPlace(kept: Kept): void {
    const transaction = this.read(kept);
    if (!transaction) return;
    this.rooms.take(kept.room, kept.origin, -kept.weight);
    kept.room = NO_PLACE;
    this.rooms.take(kept.room, kept.origin, kept.weight);
    this.disk.write(Stored, `kept/${kept.hash}`, { ...kept, transaction });
  }

  /** Offers the pool what could run, in order of nonce, and lets go by R5's conditions. */
  private *reviewingSender(sender: Key): Steps<void> {
    const { pool, chain, told, consensus } = this.node;
    const isWell = (kept: Kept) => !!kept.block || pool.status(kept.hash) === "ready";
    const needsLook = (kept: Kept) => !isWell(kept) || this.isOld(kept);
    const run = [...(this.bySender.get(sender) ?? [])].filter(needsLook);
    let isPoolFull = false;
    let known: { head: Header; first: number; next: number } | undefined;
    for (const kept of run.sort(
      (a, b) => a.nonce - b.nonce || highestFirst(a.priority, b.priority),
    )) {
      if (this.isStopped || consensus.diverged) return;
      if (!this.byHash.has(kept.hash) || kept.block) continue;
      if (kept.room !== NO_PLACE && this.isOld(kept)) this.giveUpPlace(kept);
      if (hasUnknownSender(kept)) continue;
      if (known?.head !== told.head) {
        // If the program gives no nonce, each is offered, and `validate` alone decides.
        known = {
          head: told.head,
          first: chain.nonce(told.head, sender) ?? 0,
          next: pool.nextNonce(sender) ?? Infinity,
        };
      }
      kept.isBehindGap = !isPoolFull && kept.nonce > known.next;
      if (kept.lastBlock <= told.finalized.number || kept.nonce < known.first) {
        if (this.hasEnded(kept)) this.letGo(kept, "invalid");
      } else {
        const refusal = isPoolFull || kept.isBehindGap ? undefined : this.offer(kept);
        if (refusal?.why === "invalid" && this.isOld(kept)) this.noteRefusal(kept, refusal.reason);
        else kept.refusedSince = undefined;
        if (refusal?.why === "full") isPoolFull = true;
        else if (!isPoolFull && !kept.isBehindGap && refusal?.why !== "invalid") {
          known.next = pool.nextMissing(sender, known.next);
        }
      }
      yield;
    }
  }

  private offer(kept: Kept): Refusal | undefined {
    const { pool } = this.node;
    if (pool.entry(kept.hash)) return undefined;
    if (kept.priority < pool.leastPriority("")) return { why: "full", reason: "" };
    const transaction = this.read(kept);
    return transaction && pool.submit(transaction);
  }

  /** Gives nothing if its record is damaged, which the disk has then reported. */
  private read(kept: Kept): Transaction | undefined {
    const stored = this.disk.read(Stored, `kept/${kept.hash}`);
    if (!stored) this.letGo(kept, "dropped");
    return stored?.transaction;
  }

  private isOld({ acceptedAt }: Kept): boolean {
    const since = Math.max(acceptedAt, this.timelySince ?? Infinity);
    return this.node.told.finalized.number >= since + LIFETIME_BLOCKS;
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await this.review;
  }
}
