/** Following the chain for the kept transactions: offering leaders, and closing records (R5). */

import type { EventEmitter } from "node:events";
import type { Validation } from "../chain/chain.js";
import {
  hashesOf,
  type Hash,
  type Header,
  type Key,
  type Transaction,
} from "../core/codec/block.js";
import type { Core } from "../node/core.js";
import { report } from "../report.js";
import { Rotation } from "../rotation.js";
import { inSlices, SHARES, type Steps } from "../steps.js";
import { Births } from "./births.js";
import { factsOf, NEVER, type Kept, type Reign } from "./kept.js";
import type { Refusal } from "./pool.js";
import { leastToReplace } from "../core/execution/priority.js";
import { hasPlace, LIFETIME_BLOCKS, withoutPlace } from "./rooms.js";
import type { PaymentRecord, Table } from "./table.js";

/** For each second of a U, a pass looks at so many senders that wait, and at so many of any kind. */
const [WAITING_PER_SECOND, ANY_PER_SECOND] = [512, 128];

/** Any transfer can end these refusals (X3). */
export const isForLackOfFunds = (reason: string) => reason === "account" || reason === "fee";
const isSound = (answer: Validation | { refused: string }) =>
  !("refused" in answer) || isForLackOfFunds(answer.refused);

export function lastBlockOf({ facts, endsBy = NEVER }: Kept): number {
  return facts && facts.lastBlock !== NEVER ? facts.lastBlock : endsBy;
}

const ownFirst = (a: Kept, b: Kept) => Number(b.isOwn) - Number(a.isOwn);
const hasExpired = (kept: Kept, at: Header) => lastBlockOf(kept) <= at.number;

export type Host = Pick<Core, "on" | "pool" | "chain" | "store" | "told"> & {
  consensus: {
    answersClients: boolean;
    diverged: boolean;
    slot: number;
    slots: { perUnit: number; U: number };
  };
};

export type Progress = "future" | "ready" | { inBlock: Hash } | { retracted: Hash };
/** For the transaction itself, or for a rival, or because it is dead (R2.1). */
export type Closing = { finalized: Hash } | "used" | "invalid" | "dropped";

export interface KeptEvents {
  /** It has become one of the node's own. */
  owned: [Kept];
  progress: [Hash, Progress];
  closed: [Kept, Closing];
  /** It stays kept, but will neither run under this program nor expire. */
  stranded: [Hash];
}

export class Review {
  private readonly births: Births;
  /** The senders that had a record which was not on its way, when they were last looked at. */
  private readonly waiting = new Set<Key>();
  private readonly turns: Record<"waiting" | "any", Rotation<Key>>;
  private isDue = false;
  private isStopped = false;
  private last?: { head: Header; reign: Reign };
  /** Settles when none is under way. */
  pass?: Promise<void>;

  constructor(
    private readonly node: Host,
    private readonly table: Table,
    private readonly events: EventEmitter<KeptEvents>,
  ) {
    this.births = new Births(node);
    this.turns = { waiting: new Rotation(this.waiting), any: new Rotation(table.bySender) };
    node.pool.leaderAt = (name) => {
      const leader = this.leaderOf(table.record(name));
      return leader && { hash: leader.hash, tip: () => this.tipOf(leader) };
    };
    node.pool.on("status", (hash, status) => {
      const kept = table.byHash.get(hash);
      if (kept && status !== "ready") table.changed.add(kept);
      if (kept && !kept.block && status !== "dropped") events.emit("progress", hash, status);
    });
    node.on("head", ({ retracted, enacted }) => this.moveHead(retracted, enacted));
    node.on("finalized", (headers) => this.finalize(headers));
  }

  private get reign(): Reign {
    return this.followProgram();
  }

  private followProgram(): Reign {
    const { chain, told } = this.node;
    if (this.last?.head === told.head) return this.last.reign;
    const program = chain.program(told.head).id;
    const reign = this.last?.reign.program === program ? this.last.reign : { program };
    this.last = { head: told.head, reign };
    return reign;
  }

  /** A record also holds peers' rivals that could replace nothing (N15.2). */
  leaderOf(record: PaymentRecord): Kept | undefined {
    let leader: Kept | undefined;
    for (const kept of record.length > 1 ? record.toSorted(ownFirst) : record) {
      if (kept.isDead || this.isAside(kept)) continue;
      if (!leader || this.tipOf(kept) >= leastToReplace(this.tipOf(leader))) leader = kept;
    }
    return leader;
  }

  private isAside({ aside }: Kept): boolean {
    return !!aside && aside.reign === this.reign;
  }

  /** Only rivals need theirs, so it is seldom asked for. */
  private tipOf(kept: Kept): bigint {
    return (kept.tip ??= this.node.pool.tipOf(this.table.read(kept)));
  }

  /** R1.1: at the head, its leader lacks nothing but perhaps funds. */
  mayRun(record: PaymentRecord): boolean {
    const { pool, told } = this.node;
    const leader = this.leaderOf(record);
    if (!leader || hasExpired(leader, told.head)) return false;
    if (leader.verdict?.head !== told.head) {
      const answer = pool.validate(this.table.read(leader));
      const refused = "refused" in answer ? answer.refused : undefined;
      leader.verdict = { head: told.head, refused };
    }
    return leader.verdict.refused === undefined || isForLackOfFunds(leader.verdict.refused);
  }

  /** Closes the record, if F has decided it. */
  settle(record: PaymentRecord): void {
    const { chain, consensus, told } = this.node;
    if (record.length === 0) return;
    const [{ sender, nonce }] = record;
    const next = chain.nonce(told.finalized, sender);
    if (next !== undefined && nonce < next) return this.close(record, () => "used");
    if (!consensus.answersClients) return;
    if (nonce === next) for (const kept of record) this.askAgain(kept);
    for (let leader; (leader = this.leaderOf(record));) if (!this.rulesOut(leader)) return;
    for (const kept of record) {
      const { birth } = kept;
      kept.isDead ||= hasExpired(kept, told.finalized) || (!!birth && this.births.hasLost(birth));
    }
    if (record.every(({ isDead }) => isDead)) {
      return this.close(record, () => (next === undefined ? "dropped" : "invalid"));
    }
    for (const kept of record) {
      if (!kept.isDead && lastBlockOf(kept) === NEVER) this.events.emit("stranded", kept.hash);
    }
  }

  /** A program's fault may end by itself. */
  private askAgain(kept: Kept): void {
    if (this.isAside(kept) && kept.aside!.at !== this.node.told.finalized) kept.aside = undefined;
  }

  /** Marks it as dead or set aside, if F shows that. A substitute or an upgrade can end any refusal. */
  rulesOut(kept: Kept): boolean {
    const { chain, pool, told } = this.node;
    const { reign } = this;
    if (hasExpired(kept, told.finalized)) return (kept.isDead = true);
    if (kept.hearsay && (kept.block || isSound(pool.validate(kept.hearsay)))) {
      if (!kept.block) this.noteSound(kept, kept.hearsay);
      this.believe(kept);
      return false;
    }
    // Its era, or the head's program, may begin above F.
    if (kept.block || told.finalized.number < (kept.takenAt ?? 0)) return false;
    if (chain.program(told.finalized).id !== reign.program) return false;
    const transaction = this.table.read(kept);
    if (isSound(chain.validate(told.finalized, transaction))) {
      if (kept.hearsay) this.believe(kept);
      return false;
    }
    const era = chain.eraOf(transaction);
    if (era) kept.endsBy ??= told.head.number + era.period;
    kept.aside = { reign, at: told.finalized };
    if (kept.hearsay) this.close([kept], () => "dropped");
    return true;
  }

  private close(record: PaymentRecord, closingOf: (kept: Kept) => Closing): void {
    for (const kept of [...record]) {
      this.table.remove(kept);
      this.events.emit("closed", kept, closingOf(kept));
    }
  }

  /** Each kept transaction of these blocks, with its block. */
  private *within(headers: Header[]): Generator<[Kept, Hash]> {
    const { byHash } = this.table;
    for (const { hash } of byHash.size > 0 ? headers : []) {
      for (const transaction of hashesOf(this.node.store.body(hash)!)) {
        const kept = byHash.get(transaction);
        if (kept) yield [kept, hash];
      }
    }
  }

  private moveHead(retracted: Header[], enacted: Header[]): void {
    this.followProgram();
    for (const [kept, block] of this.within(retracted)) {
      kept.block = undefined;
      this.table.changed.add(kept);
      this.events.emit("progress", kept.hash, { retracted: block });
    }
    for (const [kept, block] of this.within(enacted)) {
      kept.block = block;
      this.events.emit("progress", kept.hash, { inBlock: block });
    }
    this.beginSoon();
  }

  private finalize(headers: Header[]): void {
    const { table } = this;
    for (const [winner, block] of this.within(headers)) {
      this.close(table.record(winner), (kept) => (kept === winner ? { finalized: block } : "used"));
      if (winner.earnsCredit) table.rooms.credit(winner.origin);
    }
    table.rooms.forgetPaid();
    this.beginSoon();
  }

  /** Any older head would judge by an old state. In a stall a restarted node has no better. */
  beginSoon(): void {
    const { consensus, told } = this.node;
    this.isDue =
      consensus.answersClients || told.head.slot >= consensus.slot - consensus.slots.perUnit;
    if (this.isDue) this.pass ??= inSlices(this.reviewing(), SHARES.pool, "accepted");
  }

  get hasEnded(): boolean {
    return this.isStopped || this.node.consensus.diverged;
  }

  private *reviewing(): Steps<void> {
    while (this.isDue && !this.hasEnded) {
      this.isDue = false;
      yield* this.naming();
      for (const kept of [...this.table.hearsay]) {
        if (this.hasEnded || !this.node.consensus.answersClients) break;
        if (this.table.hearsay.has(kept)) this.rulesOut(kept);
        yield;
      }
      yield* this.reviewingSome();
    }
    this.pass = undefined;
  }

  /** Its work follows what has changed, and the room that the pool has gained, not what is kept. */
  private *reviewingSome(): Steps<void> {
    const { table, turns, waiting } = this;
    const { consensus, pool } = this.node;
    const seconds = consensus.slots.U / 1000;
    const due = new Set(turns.any.next(ANY_PER_SECOND * seconds));
    for (const kept of [...table.changed]) {
      if (table.changed.delete(kept) && !this.needsNothing(table.record(kept)))
        due.add(kept.sender);
      yield;
    }
    let unseen = waiting.size;
    for (const sender of due) yield* this.reviewingSender(sender);
    for (let inVain = 0; inVain < WAITING_PER_SECOND * seconds && unseen-- > 0;) {
      const [sender] = turns.waiting.next(1);
      if (!sender || due.has(sender)) continue;
      const pooled = pool.entries.size;
      yield* this.reviewingSender(sender);
      if (pool.entries.size <= pooled) inVain++;
    }
  }

  /** R5.2: for those that the program could not name when they were restored. */
  *naming(): Steps<void> {
    const { chain, consensus, pool, told } = this.node;
    for (const kept of this.table.unnamed) {
      if (this.hasEnded || !consensus.answersClients) return;
      const transaction = this.table.read(kept);
      const answer = pool.validate(transaction);
      const name = "refused" in answer ? chain.identify(told.head, transaction) : answer;
      if (name && name.sender !== kept.hash) {
        this.table.amend(kept, { sender: name.sender, nonce: name.nonce });
      } else {
        report(`WARNING: let go of transaction ${kept.hash}, since it names no sender`);
        this.close(this.table.record(kept), () => "dropped");
      }
      yield;
    }
  }

  private *reviewingSender(sender: Key): Steps<void> {
    const { chain, pool, told } = this.node;
    yield* pool.droppingDead(sender);
    const records = [...(this.table.bySender.get(sender) ?? [])]
      .filter(([, record]) => !this.needsNothing(record))
      .sort(([a], [b]) => a - b);
    if (records.length > 0) this.waiting.add(sender);
    else this.waiting.delete(sender);
    let known: { head: Header; first: number; next: number } | undefined;
    let isOffering = true;
    for (const [nonce, record] of records) {
      if (this.hasEnded) return;
      if (known?.head !== told.head) {
        // If the program gives no nonce, each is offered, and `validate` alone decides.
        const first = chain.nonce(told.head, sender);
        known = { head: told.head, first: first ?? 0, next: first ?? Infinity };
      }
      if (this.table.unnamed.has(record[0])) continue;
      if (record.some((kept) => this.isAside(kept))) this.settle(record);
      const leader = this.leaderOf(record);
      if (!leader || nonce < known.first || hasExpired(leader, told.head)) {
        this.settle(record);
      } else if (isOffering) {
        if (nonce > known.next) known.next = pool.nextMissing(sender, known.next);
        const refusal = this.offerPayable(record, leader, nonce > known.next);
        if (refusal?.why === "invalid" && !isForLackOfFunds(refusal.reason)) this.settle(record);
        else if (refusal && refusal.why !== "pooled") isOffering = false;
        else if (nonce === known.next) known.next++;
      }
      for (const kept of [...record]) this.age(kept);
      yield;
    }
  }

  private needsNothing(record: PaymentRecord): boolean {
    return record.some((kept) => this.isOnItsWay(kept));
  }

  /** The pool's own checks drop what is ready but cannot run, and it is then looked at here. */
  private isOnItsWay(kept: Kept): boolean {
    const isLeading = () => this.leaderOf(this.table.record(kept)) === kept;
    const isReady = () => this.node.pool.status(kept.hash) === "ready" && isLeading();
    return !!kept.block || (isReady() && !this.isOld(kept));
  }

  /** R5: a tip that its sender cannot pay holds no rival back. Gives the leader's refusal, if all fail. */
  private offerPayable(rivals: Kept[], leader: Kept, isBehindGap: boolean): Refusal | undefined {
    const first = this.offer(leader, isBehindGap);
    let [refusal, next]: [Refusal?, Kept?] = [first, leader];
    while (refusal?.why === "invalid" && refusal.reason === "fee") {
      rivals = rivals.filter((kept) => kept !== next);
      next = this.leaderOf(rivals);
      if (!next) break;
      refusal = this.offer(next, isBehindGap);
    }
    return refusal && refusal.why !== "pooled" ? first : refusal;
  }

  private offer(kept: Kept, isBehindGap: boolean): Refusal | undefined {
    const { pool } = this.node;
    if (pool.entry(kept.hash)) return undefined;
    // In a full pool, those behind gaps would only push one another out at every head.
    const isOutranked = !!kept.facts?.priority && kept.facts.priority < pool.leastPriority("");
    if (isOutranked || (isBehindGap && !pool.hasRoomFor(kept))) return { why: "full", reason: "" };
    const transaction = this.table.read(kept);
    const answer = pool.validate(transaction);
    if (isSound(answer)) this.noteSound(kept, transaction);
    if ("refused" in answer) return { why: "invalid", reason: answer.refused };
    this.learn(kept, answer);
    return pool.submit(transaction, true, answer, kept.hash, true);
  }

  /** From an answer of `validate` at the head. */
  private learn(kept: Kept, answer: Validation): void {
    const { sender, nonce } = answer;
    // An import gives a priority of 0 if it knows only the name (R5.2).
    const isNews = !kept.facts || (kept.facts.priority === 0n && answer.priority > 0n);
    if (isNews) this.table.amend(kept, { facts: factsOf(answer), sender, nonce });
    kept.endsBy = answer.lastBlock;
  }

  /** For one that lacks nothing but perhaps funds, after that block of the head's chain. */
  noteSound(kept: Kept, transaction: Transaction, seenFrom?: number): void {
    kept.takenAt ??= this.node.told.head.number;
    kept.birth ??= this.births.of(transaction, seenFrom);
    if (!kept.facts) kept.endsBy = kept.birth?.lastBlock;
  }

  believe(kept: Kept): void {
    this.table.confirm(kept);
    this.events.emit("owned", kept);
  }

  private isOld({ room, waitsSince = Infinity }: Kept): boolean {
    return hasPlace(room) && this.node.told.finalized.number >= waitsSince + LIFETIME_BLOCKS;
  }

  /** R5.1. It is saved, or a restart would fill the reserves with such ones. */
  private age(kept: Kept): void {
    const { consensus, told } = this.node;
    if (consensus.answersClients) kept.waitsSince ??= told.finalized.number;
    if (this.isOld(kept)) this.table.amend(kept, { room: withoutPlace(kept.room) });
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await this.pass;
  }
}
