/**
 * Runs the program over the stored chain. Blocks (X3, X5) run on one thread, and what peers send for
 * the pool (X7) on another. Only single calls and witnesses run on the caller's.
 */

import { availableParallelism } from "node:os";
import { forOrigin } from "../core/checks.js";
import { Body, type Block, type Draw, type Header, type Key } from "../core/codec/block.js";
import type { Transaction, Witness } from "../core/codec/block.js";
import { byteLength, EMPTY, encode, fromHex, toHex, tryDecode, u64 } from "../core/codec/scale.js";
import { contextAfter, MAX_TRANSACTION_BYTES } from "../core/execution/execution.js";
import type { Draft, Rejected, TracedCall, Valid, Verdict } from "../core/execution/execution.js";
import { wouldAbort } from "../core/execution/dry-run.js";
import { eraOf, Name, nameByLayout } from "../core/execution/names.js";
import { placesOf } from "../core/execution/places.js";
import { authors } from "../core/execution/schedule.js";
import { programOf, type Substitute } from "../core/execution/substitutes.js";
import {
  askToValidate,
  validationIn,
  type Answer,
  type Asked,
} from "../core/execution/validation.js";
import { witnessing } from "../core/execution/witness.js";
import { Recent } from "../core/recent.js";
import type { Assumption } from "../core/sandbox/machine.js";
import { NEXT_CODE, Overlay } from "../core/sandbox/overlay.js";
import { Program, type Outcome } from "../core/sandbox/program.js";
import type { Steps } from "../steps.js";
import type { Jobs } from "../threads/jobs.js";
import { asBuffer, type StopFlag } from "../threads/messages.js";
import { Thread, unpacked } from "../threads/thread.js";
import type { ChainStore } from "./store.js";

export type { Validation } from "../core/execution/validation.js";

/** The node's own thread and the executing one need a core each. */
const VALIDATING_THREADS = availableParallelism() >= 4 ? 2 : 1;

/** All that a block is built from, apart from its transactions. */
export type Order = { parent: Header; slot: number; rank: number; author: Key; draw?: Draw };

export type Built = ReturnType<Jobs["drafted"]>;

function validOf(sent: Omit<Exclude<Built, Rejected>, "header" | "count">): Valid {
  const receipts = sent.receipts ? asBuffer(sent.receipts) : EMPTY;
  return { ...sent, pages: unpacked(sent.pages), receipts };
}

/** `taken` is what the thread took, before `end` made it give any back (X5). */
export function draftOf(built: Built, taken: Body): Draft | Rejected {
  if (built.verdict !== "valid") return built;
  const { header, count, ...valid } = built;
  const inherent = header.inherent && Buffer.from(header.inherent);
  return { ...validOf(valid), header: { ...header, inherent }, body: taken.slice(0, count) };
}

export class Chain {
  readonly executing: Thread;
  /** How many calls of imported blocks did not have to run, since they were rehearsed. */
  replays = 0;
  /** The second starts only if the first falls behind. */
  private readonly validating: Thread[];
  /** The hash of the last program that was scheduled. */
  private compiledAhead?: string;
  /** What the transactions of recent blocks used. */
  private readonly fuel = new Recent<number>(64);
  private readonly contexts = new Recent<Buffer>(4);
  private readonly foreseen = new WeakMap<
    Transaction,
    { at: Header; outcome: Outcome; assumed: Assumption[] }
  >();

  /** Its threads end when the store's database is closed. */
  constructor(
    readonly store: ChainStore,
    private readonly substitutes: Substitute[] = [],
    givesReceipts = false,
  ) {
    const listed = substitutes.map(({ from, replaces, code }) => {
      return { from, replaces, code: toHex(code) };
    });
    const { cachedPages } = store.states;
    const thread = (isHumble: boolean) =>
      new Thread(store, { substitutes: listed, givesReceipts, cachedPages, isHumble });
    this.executing = thread(false);
    this.validating = Array.from({ length: VALIDATING_THREADS }, () => thread(true));
  }

  /** X2.2, for a valid block. */
  program(at: Header): Program {
    return programOf(this.substitutes, at.number, this.store.state(at));
  }

  /** Executes a block that passed B3 and E6, on a valid parent, and stores it if it is valid. */
  async import(block: Block, author: Key, calls?: TracedCall[]): Promise<Verdict> {
    const verdict = await this.judge(block, author, calls);
    if (verdict.verdict === "valid") this.keep(block, verdict);
    return verdict;
  }

  /** The same, but it stores nothing. */
  async judge(block: Block, author: Key, calls?: TracedCall[]): Promise<Verdict> {
    return (await this.judgeUnless(undefined, block, author, calls))!;
  }

  /** Gives nothing if it is stopped before it has a verdict. */
  async judgeUnless(
    stop: StopFlag | undefined,
    block: Block,
    author: Key,
    calls?: TracedCall[],
  ): Promise<Verdict | undefined> {
    const { executing } = this;
    const parent = this.parentOf(block);
    const encoded = [block.header.bytes, encode(Body, block.body)] as const;
    const base = executing.baseOf(parent);
    const judged = await executing.run(parent, "judge", base, ...encoded, author, !!calls, stop);
    if (!judged) return undefined;
    const { verdict, trace, replays } = judged;
    this.replays += replays;
    for (const call of trace ?? []) calls!.push(call);
    return verdict.verdict === "valid" ? validOf(verdict) : verdict;
  }

  async build({ parent, slot, rank, author, draw }: Order, candidates: Body) {
    const { executing } = this;
    const input = [executing.baseOf(parent), { slot, author, draw }, rank] as const;
    const { draft, isTaken } = await executing.run(
      parent,
      "build",
      ...input,
      encode(Body, candidates),
    );
    return draftOf(
      draft,
      candidates.filter((_, index) => isTaken[index]),
    );
  }

  /** For a block on that parent that may come. It changes no verdict. */
  rehearse(parent: Header, transactions: Body): Promise<void> {
    const { executing } = this;
    return executing.run(parent, "rehearse", executing.baseOf(parent), encode(Body, transactions));
  }

  /** For the same block. */
  makeHeadStart(parent: Header): Promise<void> {
    return this.executing.run(parent, "makeHeadStart", this.executing.baseOf(parent));
  }

  /**
   * If that block's state has a program scheduled, one thread compiles it for all. The largest would
   * otherwise hold up each of them for a second when it is enacted. It changes no verdict.
   */
  async compileAhead(at: Header): Promise<void> {
    const next = this.store.state(at).find(NEXT_CODE)?.heldValue;
    if (!next || next === this.compiledAhead) return;
    const [compiling, base] = [this.validating.at(-1)!, this.executing.baseOf(at)];
    const compiled = await compiling.run(at, "compileNext", base);
    if (compiled) {
      Program.of(this.store.state(at).get(NEXT_CODE)!).adopt(compiled);
      for (const thread of [this.executing, ...this.validating.slice(0, -1)])
        await thread.run(at, "adoptNext", base, compiled);
    }
    // Only now, since that state may have been dropped meanwhile.
    this.compiledAhead = next;
  }

  /** Gives each one's answer, and the time that it took. */
  async validateAll(
    at: Header,
    transactions: Body,
    isBehind = false,
  ): Promise<{ answer: Answer; millis: number }[]> {
    const [first, second] = this.validating;
    const validating = isBehind && second?.jobCount < first.jobCount ? second : first;
    return validating.run(at, "validate", validating.baseOf(at), encode(Body, transactions));
  }

  /** Stores a draft as valid, under its sealed header. */
  commit(draft: Draft, header: Header): void {
    this.keep({ header, body: draft.body }, draft);
  }

  keep(block: Block, valid: Valid): void {
    this.store.putValid(block, valid);
    this.fuel.obtain(block.header.hash, () => valid.fuelUsed);
  }

  /** X11, for a valid block. */
  isFull({ hash }: Header): boolean {
    const { maxTransactions, maxBodyBytes, blockFuel } = this.store.params;
    const body = this.store.body(hash)!;
    const fuel = this.fuel.obtain(hash, () => undefined) ?? 0;
    return (
      Math.max(body.length / maxTransactions, byteLength(body) / maxBodyBytes, fuel / blockFuel) >=
      0.9
    );
  }

  /** B2, for a child of a valid block. */
  authorOf({ parentHash, slot, rank }: Pick<Header, "parentHash" | "slot" | "rank">): Key {
    const set = this.store.lastChange(parentHash).announcement!;
    const author = authors(this.store.genesis, set, this.store.header(parentHash)!, slot).at(rank);
    if (!author) throw new Error("there is no such rank");
    return author;
  }

  witnessing(block: Block): Steps<Witness> {
    const author = this.authorOf(block.header);
    const parent = this.parentOf(block);
    const { genesis } = this.store;
    return witnessing(
      { genesis, parent, block, author },
      this.store.state(parent),
      this.substitutes,
    );
  }

  /** For one that will soon be validated, so that its signature shares a batch with that origin's others. */
  foresee(at: Header, transaction: Transaction, origin: string): void {
    const assumed: Assumption[] = [];
    this.foreseen.set(transaction, {
      at,
      assumed,
      outcome: forOrigin(origin, () => askToValidate(this.asking(at), transaction, assumed)),
    });
  }

  private asking(at: Header): Asked {
    const context = this.contexts.obtain(at.hash, () => contextAfter(this.store.genesis, at));
    const [program, state] = [this.program(at), new Overlay(this.store.state(at))];
    return { program, state, context, fuel: this.store.params.admitFuel };
  }

  /** R1 */
  wouldAbort(at: Header, transaction: Buffer): boolean {
    return wouldAbort(this.asking(at), transaction);
  }

  /** R5.1 */
  placesOf(at: Header, transaction: Transaction): number {
    return placesOf(this.asking(at), this.store.params, transaction);
  }

  validate(at: Header, transaction: Transaction): Answer {
    const early = this.foreseen.get(transaction);
    if (early) this.foreseen.delete(transaction);
    const holds = early && early.assumed.every(({ isValid }) => isValid) && early.at === at;
    return validationIn(holds ? early.outcome : askToValidate(this.asking(at), transaction));
  }

  /** Nothing if the program gives none. Its blocks are still valid, so the node must go on. */
  nonce(at: Header, account: Key): number | undefined {
    return tryDecode(u64, this.ask(at, "Tessera_nonce", fromHex(account)).output);
  }

  /** X7. It reads no state, so any recent block will do. */
  identify(at: Header, transaction: Transaction): Name | undefined {
    if (transaction.length > MAX_TRANSACTION_BYTES) return undefined;
    if (!this.exports(at, "Tessera_identify")) return nameByLayout(transaction);
    return tryDecode(Name, this.ask(at, "Tessera_identify", transaction).output);
  }

  exports(at: Header, entry: string): boolean {
    return this.program(at).module.entries.has(entry);
  }

  /** P12 */
  customSection(at: Header, name: string): Buffer | undefined {
    return this.program(at).module.customSections.get(name);
  }

  readonly eraOf = eraOf;

  /** Its writes are discarded. */
  ask(at: Header, entry: string, input: Buffer) {
    const state = new Overlay(this.store.state(at));
    const fuel = this.store.params.admitFuel;
    return this.program(at).call({ entry, input, fuel, state });
  }

  private parentOf({ header }: Block): Header {
    const parent = this.store.header(header.parentHash);
    if (!parent) throw new Error(`the parent of block ${header.hash} is not stored`);
    return parent;
  }
}
