/** Runs the program over the stored chain: for blocks (X3, X5), the pool (X7) and clients. */

import {
  Key,
  type Block,
  type Header,
  type Transaction,
  type Witness,
} from "../core/codec/block.js";
import {
  byteLength,
  fromHex,
  prefixed,
  struct,
  tryDecode,
  u64,
  type Decoded,
} from "../core/codec/scale.js";
import { Priority } from "../core/execution/priority.js";
import { Recent } from "../core/recent.js";
import type { Assumption } from "../core/sandbox/machine.js";
import { Overlay } from "../core/sandbox/overlay.js";
import type { Outcome, Program } from "../core/sandbox/program.js";
import type { Steps } from "../steps.js";
import {
  contextAfter,
  Execution,
  MAX_TRANSACTION_BYTES,
  reasonForRefusal,
} from "../core/execution/execution.js";
import type {
  Candidates,
  Draft,
  Setting,
  TracedCall,
  Valid,
  Verdict,
} from "../core/execution/execution.js";
import { eraOf, Name, nameByLayout } from "../core/execution/names.js";
import { authors } from "../core/execution/schedule.js";
import type { ChainStore } from "./store.js";
import { programOf, type Substitute } from "../core/execution/substitutes.js";
import { witnessing } from "../core/execution/witness.js";

const standing = { sender: Key, nonce: u64, accountNonce: u64, priority: Priority };
const Immortal = prefixed("\x00", struct(standing));
const IMMORTAL_BYTES = 1 + 32 + 3 * 8;
const Mortal = prefixed("\x00", struct({ ...standing, lastBlock: u64 }));
export type Validation = Decoded<typeof Immortal> & { lastBlock?: number };

/** All that a block is built from, apart from its transactions. */
type Order = Pick<Setting, "parent" | "slot" | "author" | "draw"> & { rank: number };

function* holding(assumed: Assumption[]): Steps<boolean> {
  for (const { isValid } of assumed) {
    if (!isValid) return false;
    yield;
  }
  return true;
}

export class Chain {
  /** What the transactions of recent blocks used. */
  private readonly fuel = new Recent<number>(64);
  private readonly contexts = new Recent<Buffer>(4);
  private readonly foreseen = new WeakMap<
    Transaction,
    { at: Header; outcome: Outcome; assumed: Assumption[] }
  >();

  constructor(
    readonly store: ChainStore,
    private readonly substitutes: Substitute[] = [],
  ) {}

  /** X2.2, for a valid block. */
  program(at: Header): Program {
    return programOf(this.substitutes, at.number, this.store.state(at));
  }

  /** Executes a block that passed B3 and E6, on a valid parent, and stores it if it is valid. */
  *importing(block: Block, author: Key, trace?: TracedCall[]): Steps<Verdict> {
    const verdict = yield* this.judging(block, author, trace);
    if (verdict.verdict === "valid") this.keep(block, verdict);
    return verdict;
  }

  /** The same, but it stores nothing. */
  *judging(block: Block, author: Key, trace?: TracedCall[]): Steps<Verdict> {
    const assumed: Assumption[] | undefined = trace ? undefined : [];
    let verdict = yield* this.execution(block, author, trace, assumed).checking(block);
    if (!(yield* holding(assumed ?? [])))
      verdict = yield* this.execution(block, author).checking(block);
    return verdict;
  }

  execution(block: Block, author: Key, trace?: TracedCall[], assumed?: Assumption[]): Execution {
    const setting = this.setting(this.parentOf(block), block.header.slot, author);
    return new Execution({ draw: block.header.draw, trace, assumed, ...setting });
  }

  builder({ parent, slot, author, draw }: Omit<Order, "rank">): Execution {
    return new Execution({ draw, ...this.setting(parent, slot, author) });
  }

  building(order: Order, candidates: Candidates, builder = this.builder(order)) {
    return builder.building(order.rank, candidates);
  }

  /** Stores a draft as valid, under its sealed header. */
  commit(draft: Draft, header: Header): void {
    this.keep({ header, body: draft.body }, draft);
  }

  keep(block: Block, valid: Valid): void {
    this.store.putValid(block, valid);
    const used = valid.receipts.reduce((sum, it) => sum + it.admitUsed + it.dispatchUsed, 0);
    this.fuel.obtain(block.header.hash, () => used);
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

  /** For one that will soon be validated, so that other threads check its signature meanwhile. */
  foresee(at: Header, transaction: Transaction): void {
    const assumed: Assumption[] = [];
    this.foreseen.set(transaction, {
      at,
      assumed,
      outcome: this.askToValidate(at, transaction, assumed),
    });
  }

  private askToValidate(at: Header, transaction: Transaction, assumed?: Assumption[]): Outcome {
    const context = this.contexts.obtain(at.hash, () => contextAfter(this.store.genesis, at));
    return this.ask(at, "Tessera_validate", Buffer.concat([context, transaction]), assumed);
  }

  validate(at: Header, transaction: Transaction): Validation | { refused: string } {
    const early = this.foreseen.get(transaction);
    if (early) this.foreseen.delete(transaction);
    const holds = early?.at === at && early.assumed.every(({ isValid }) => isValid);
    const outcome = holds ? early.outcome : this.askToValidate(at, transaction);
    const validation = tryDecode<Validation>(
      outcome.output.length > IMMORTAL_BYTES ? Mortal : Immortal,
      outcome.output,
    );
    return validation ?? { refused: reasonForRefusal(outcome) };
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

  /** The program is the parent's for the whole block, whatever the block writes (X2). */
  setting(parent: Header, slot: number, author: Key): Setting {
    const state = new Overlay(this.store.state(parent));
    const program = this.program(parent);
    return { genesis: this.store.genesis, parent, slot, author, program, state };
  }

  /** Its writes are discarded. */
  ask(at: Header, entry: string, input: Buffer, assumed?: Assumption[]) {
    const state = new Overlay(this.store.state(at));
    const fuel = this.store.params.admitFuel;
    return this.program(at).call({ entry, input, fuel, state, assumed });
  }

  private parentOf({ header }: Block): Header {
    const parent = this.store.header(header.parentHash);
    if (!parent) throw new Error(`the parent of block ${header.hash} is not stored`);
    return parent;
  }
}
