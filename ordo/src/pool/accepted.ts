/**
 * The transactions that clients were told are accepted (R5). The pool may drop any transaction, so
 * these are kept on disk, and offered to it again until they are final or can no longer be.
 */

import { EventEmitter } from "node:events";
import { Room } from "../budget.js";
import type { Database } from "../chain/database.js";
import { Hash, Key, type Header, type Transaction } from "../codec/block.js";
import { bytes, struct, text, u32, u64, u8 } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { isSmall, weightOf } from "./arrivals.js";
import type { Refusal } from "./pool.js";
import { Priority } from "./priority.js";

export const REFUSED_BLOCKS = 64;
const GAP_BLOCKS = 256;
const LIFETIME_BLOCKS = 8192;
/** Of the ordinary room. Each reserve (R5.1) has an eighth as much. */
const CAPACITY = 2 ** 28;
/** R5.1's rooms, in order, by the depth that a transaction must be below. */
const DEPTHS = [Infinity, 16, Infinity, 1];
const CREDIT_ROOM = 2;
const CREDIT_GAINED = 2;
const MAX_CREDIT = 4096;
const MAX_CREDITORS = 4096;
/** What one address may have written (R4): this much at once, and a quarter of it each second. */
const BURST_BYTES = 2 ** 24;
const BURST_MILLIS = 4000;

const NO_ROOM: Refusal = {
  why: "full",
  reason: "this address has too many transactions that are not final",
};

export const Stored = struct({
  hash: Hash,
  sender: Key,
  nonce: u64,
  priority: Priority,
  lastBlock: u32,
  origin: text,
  room: u8,
  /** F's number when it was accepted. */
  acceptedAt: u32,
  transaction: bytes(),
});

/** What a watch is told (R2). */
export type Progress = "future" | "ready" | { inBlock: Hash } | { retracted: Hash } | Ending;
type Ending = { finalized: Hash } | { usurped: Hash } | "dropped" | "invalid";

/** Its bytes are only on disk. */
interface Kept {
  readonly hash: Hash;
  readonly sender: Key;
  readonly nonce: number;
  readonly priority: Priority;
  readonly lastBlock: number;
  readonly origin: string;
  readonly room: number;
  readonly acceptedAt: number;
  readonly weight: number;
  /** This node first had it from that address, which gains credit if it is finalized (R5.1). */
  readonly earnsCredit?: boolean;
  /** The block of the head's chain that holds it, if that is known. */
  block?: Hash;
  /** Why it cannot run, and how often F had moved when that began. F has risen by at least as much. */
  trouble?: { why: "refused" | "gap"; since: number };
}

export type Disk = Pick<Database, "keys" | "read" | "write" | "delete" | "flush">;
export type Host = Pick<Node, "on" | "pool" | "chain" | "store" | "told"> & {
  consensus: { caughtUp: boolean; diverged: boolean };
};

export class Accepted extends EventEmitter<{ progress: [Hash, Progress, isLast: boolean] }> {
  private readonly byHash = new Map<Hash, Kept>();
  private readonly bySender = new Map<Key, Set<Kept>>();
  private readonly rooms: Room[];
  /** For each address, when the disk will have paid for what it wrote. */
  private readonly paidMillis = new Map<string, number>();
  /** Each place in `CREDIT_ROOM` uses one. The latest to gain come last. */
  private readonly credits = new Map<string, number>();
  private finalizations = 0;
  /** F's number when this process caught up. No earlier block counts toward a lifetime (R5). */
  private caughtUpAt?: number;
  private isReviewDue = false;
  private isStopped = false;
  /** Settles when no review is under way. */
  review?: Promise<void>;

  constructor(
    private readonly node: Host,
    private readonly disk: Disk,
    capacity = CAPACITY,
  ) {
    super();
    this.noteCatchingUp();
    this.rooms = DEPTHS.map((_, room) => new Room(room === 0 ? capacity : capacity / 8));
    node.pool.on("status", (hash, status) => {
      const kept = this.byHash.get(hash);
      if (!kept || kept.block || status === "dropped") return;
      if (typeof status === "object") return this.letGo(kept, status);
      if (status === "ready" || kept.trouble?.why === "refused") kept.trouble = undefined;
      this.emit("progress", hash, status, false);
    });
    node.on("head", ({ retracted, enacted }) => this.moveHead(retracted, enacted));
    node.on("finalized", (headers) => this.finalize(headers));
    node.on("diverged", () => this.endWatches());
  }

  async load(): Promise<void> {
    for (const key of await this.disk.keys("kept/")) {
      const { transaction, ...fields } = this.disk.read(Stored, key)!;
      this.insert({ ...fields, weight: weightOf(transaction) });
    }
  }

  /** The caller answers its client only once `saved` has settled. */
  accept(transaction: Transaction, origin: string, mayBePooled: boolean): Refusal | undefined {
    const { pool, told } = this.node;
    const hash = hashOf(transaction);
    const paidMillis = Math.max(this.paidMillis.get(origin) ?? 0, performance.now());
    if (paidMillis > performance.now() + BURST_MILLIS) {
      return { why: "full", reason: "this address sends too fast" };
    }
    const earlier = this.byHash.get(hash);
    const room = earlier?.room ?? this.roomFor(transaction, origin);
    if (typeof room === "object") return room;
    const wasPooled = !!pool.entry(hash);
    const refusal = mayBePooled && wasPooled ? undefined : pool.submit(transaction);
    if (refusal) return refusal;

    // One that is accepted again keeps its place, and R5's counts begin again.
    const { account, nonce, priority, lastBlock } = pool.entry(hash)!;
    const fields = {
      ...{ hash, sender: account.key, nonce, priority },
      ...{ origin: earlier?.origin ?? origin, room, acceptedAt: told.finalized.number },
      lastBlock: Math.min(lastBlock, 2 ** 32 - 1),
    };
    this.disk.write(Stored, `kept/${hash}`, { ...fields, transaction });
    this.paidMillis.set(origin, paidMillis + (BURST_MILLIS * transaction.length) / BURST_BYTES);
    if (earlier) return void Object.assign(earlier, fields, { trouble: undefined });
    this.insert({ ...fields, weight: weightOf(transaction), earnsCredit: !wasPooled });
    if (room === CREDIT_ROOM) this.credits.set(origin, this.credits.get(origin)! - 1);
    return undefined;
  }

  saved(): Promise<void> {
    return this.disk.flush();
  }

  /** R5.1: what may never pay cannot take the reserves. */
  private roomFor(transaction: Transaction, origin: string): number | Refusal {
    const { chain, told } = this.node;
    const hasSpace = (room: Room) => room.fits(origin, weightOf(transaction));
    if (hasSpace(this.rooms[0])) return 0;
    if (!isSmall(transaction)) return NO_ROOM;
    const result = chain.validate(told.head, transaction);
    if ("refused" in result) return { why: "invalid", reason: result.refused };
    const { sender, nonce, accountNonce } = result;
    const hasRival = [...(this.bySender.get(sender) ?? [])].some((kept) => kept.nonce === nonce);
    const mayUse = (room: number) =>
      nonce - accountNonce < DEPTHS[room] && (room !== CREDIT_ROOM || !!this.credits.get(origin));
    const room = this.rooms.findIndex((it, index) => mayUse(index) && hasSpace(it));
    return room < 0 || hasRival ? NO_ROOM : room;
  }

  private insert(kept: Kept): void {
    const { hash, sender, origin, room, weight } = kept;
    this.byHash.set(hash, kept);
    this.bySender.set(sender, (this.bySender.get(sender) ?? new Set()).add(kept));
    this.rooms[room].take(origin, weight);
  }

  private letGo(kept: Kept, ending: Ending): void {
    const { hash, sender, origin, room, weight } = kept;
    this.byHash.delete(hash);
    this.bySender.get(sender)!.delete(kept);
    if (this.bySender.get(sender)!.size === 0) this.bySender.delete(sender);
    this.rooms[room].take(origin, -weight);
    this.disk.delete(`kept/${hash}`);
    this.emit("progress", hash, ending, true);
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
    for (const [kept] of this.within(retracted)) this.retract(kept);
    for (const [kept, block] of this.within(enacted)) {
      kept.block = block;
      this.emit("progress", kept.hash, { inBlock: block }, false);
    }
    this.reviewSoon();
  }

  private retract(kept: Kept): void {
    if (kept.block) this.emit("progress", kept.hash, { retracted: kept.block }, false);
    kept.block = kept.trouble = undefined;
  }

  private finalize(headers: Header[]): void {
    this.finalizations++;
    this.noteCatchingUp();
    for (const [kept, block] of this.within(headers)) {
      this.letGo(kept, { finalized: block });
      if (kept.earnsCredit) this.credit(kept.origin);
    }
    for (const [origin, paidMillis] of this.paidMillis) {
      if (paidMillis < performance.now()) this.paidMillis.delete(origin);
    }
    this.reviewSoon();
  }

  private noteCatchingUp(): void {
    if (this.node.consensus.caughtUp) this.caughtUpAt ??= this.node.told.finalized.number;
  }

  private credit(origin: string): void {
    const { credits } = this;
    const credit = Math.min((credits.get(origin) ?? 0) + CREDIT_GAINED, MAX_CREDIT);
    credits.delete(origin);
    credits.set(origin, credit);
    if (credits.size > MAX_CREDITORS) credits.delete(credits.keys().next().value!);
  }

  /** They stay on disk, for a node that is patched. */
  private endWatches(): void {
    for (const kept of this.byHash.values()) {
      this.retract(kept);
      this.emit("progress", kept.hash, "dropped", true);
    }
  }

  /** A node that is catching up would judge by an old state. */
  private reviewSoon(): void {
    this.isReviewDue = this.node.consensus.caughtUp;
    if (this.isReviewDue) this.review ??= inSlices(this.reviewing(), SHARES.pool, "accepted");
  }

  private *reviewing(): Steps<void> {
    while (this.isReviewDue) {
      this.isReviewDue = false;
      for (const sender of [...this.bySender.keys()]) yield* this.reviewingSender(sender);
    }
    this.review = undefined;
  }

  /** Offers the pool what could run, in order of nonce, and lets go by R5's conditions. */
  private *reviewingSender(sender: Key): Steps<void> {
    const { pool, chain, told, consensus } = this.node;
    const isWell = (kept: Kept) => !!kept.block || pool.status(kept.hash) === "ready";
    const needsLook = (kept: Kept) => !isWell(kept) || this.isOld(kept);
    const run = [...(this.bySender.get(sender) ?? [])].filter(needsLook);
    let isPoolFull = false;
    let known: { head: Header; first: number; next: number } | undefined;
    for (const kept of run.sort((a, b) => a.nonce - b.nonce)) {
      if (this.isStopped || consensus.diverged) return;
      if (!this.byHash.has(kept.hash) || kept.block) continue;
      if (known?.head !== told.head) {
        // If the program gives no nonce, each is offered, and `validate` alone decides.
        known = {
          head: told.head,
          first: chain.nonce(told.head, sender) ?? 0,
          next: pool.nextNonce(sender) ?? Infinity,
        };
      }
      if (kept.lastBlock <= told.finalized.number) {
        this.letGo(kept, "invalid");
      } else if (kept.nonce < known.first) {
        kept.trouble = undefined;
        if (kept.nonce < (chain.nonce(told.finalized, sender) ?? 0)) this.letGo(kept, "invalid");
      } else if (this.isOld(kept)) {
        this.letGo(kept, "dropped");
      } else if (isPoolFull) {
        kept.trouble = undefined;
      } else if (kept.nonce > known.next) {
        this.noteTrouble(kept, "gap", GAP_BLOCKS);
      } else {
        const why = this.offer(kept);
        if (why === "full") [kept.trouble, isPoolFull] = [undefined, true];
        else if (why === "invalid") this.noteTrouble(kept, "refused", REFUSED_BLOCKS);
        else [kept.trouble, known.next] = [undefined, pool.nextMissing(sender, known.next)];
      }
      yield;
    }
  }

  private offer({ hash, priority }: Kept): Refusal["why"] | undefined {
    const { pool } = this.node;
    if (pool.entry(hash)) return undefined;
    if (priority < pool.leastPriority("")) return "full";
    return pool.submit(this.disk.read(Stored, `kept/${hash}`)!.transaction)?.why;
  }

  private isOld({ acceptedAt }: Kept): boolean {
    const since = Math.max(acceptedAt, this.caughtUpAt ?? Infinity);
    return this.node.told.finalized.number >= since + LIFETIME_BLOCKS;
  }

  private noteTrouble(kept: Kept, why: "refused" | "gap", blocks: number): void {
    if (kept.trouble?.why !== why) kept.trouble = { why, since: this.finalizations };
    if (this.finalizations >= kept.trouble.since + blocks) this.letGo(kept, "dropped");
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await this.review;
  }
}
