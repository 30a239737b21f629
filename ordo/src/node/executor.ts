/** Executes and builds blocks, one at a time. Another thread runs them, so votes keep flowing. */

import type { Draft, Verdict } from "../core/execution/execution.js";
import { authors } from "../core/execution/schedule.js";
import { drawMessages, drawOf } from "../core/execution/stake.js";
import { type Draw, type Header } from "../core/codec/block.js";
import type { Duty } from "../core/consensus/consensus.js";
import { isInTheWay, isUndoubted, nextToExecute } from "../core/consensus/rationing.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import type { BlockLimit } from "./block-limit.js";
import type { Blocks } from "./blocks.js";
import { Builder, millisToBuild } from "./builder.js";
import type { Core } from "./core.js";
import type { Divergence } from "./records.js";
import { Rehearsal } from "./rehearsal.js";
import type { Saying } from "./saying.js";
import { newStopFlag, type StopFlag } from "../threads/messages.js";
import { describe, report } from "../report.js";

const LAGGING_UNITS = 2;
/** Smaller blocks leave a longer queue, so they are tried only once shedding intake has failed. */
const [SHEDDING_UNITS, SHRINKING_UNITS] = [2, 6];
/** The search for losers visits every live block, so in a long stall many jobs share one. */
const SEARCHED_PER_JOB = 256;
/** B7: higher above F than this, a block gets no transactions, so that a stall fills no disk. */
const LOADED_BLOCKS = 1024;
const LIKELY_RANKS = 2;

type Host = Core & {
  blocks: Blocks;
  startEarly(): void;
  blockLimit: BlockLimit;
  saying: Pick<Saying, "hasGivenWay">;
  pairing?: {
    drafts: {
      mustBeEmpty(slot: number): boolean;
      verdictFor(sealed: Header): Promise<Verdict | undefined>;
    };
  };
};

export class Executor {
  /** Why each rejected block was, in case it is later justified (D3). */
  readonly rejections = new WeakMap<TreeBlock, Divergence>();
  /** Settles when the block in hand is done. */
  job?: Promise<void>;
  importing?: TreeBlock;
  private stop?: StopFlag;
  /** Votes may need a block that has lost, so it gives way only once. */
  private readonly stopped = new WeakSet<TreeBlock>();
  /** For how long, and since when, every job has been too slow. */
  private lateMillis = 0;
  private lateSince?: number;
  /** Since it last found that no more valid blocks have to be dropped. */
  private jobsSinceSearch = Infinity;
  private readonly draws = new WeakMap<Duty, Draw | undefined>();
  built?: { draft: Draft; startMillis: number; endMillis: number };

  private rehearsal?: Rehearsal;

  constructor(private readonly node: Host) {}

  /** The blocks that could be executed now. */
  get ready(): TreeBlock[] {
    return [...this.node.tree.unexecuted].filter((block) => {
      return block.status === "whole" && block.parent!.status === "valid";
    });
  }

  startNext(): void {
    const { blocks, tree, consensus } = this.node;
    if (this.job || consensus.diverged) return this.stopImportIfDue();
    const isSearchDue = this.jobsSinceSearch > tree.live.size / SEARCHED_PER_JOB;
    if (isSearchDue && !blocks.dropLosers()) this.jobsSinceSearch = 0;
    const next = nextToExecute(consensus, this.ready);
    if (this.startBuild(next)) return;
    if (next) this.run(this.import(next));
    else this.rehearse();
  }

  /** An undoubted block that would become the head goes before building, so that it is built on. */
  private startBuild(next: TreeBlock | undefined): boolean {
    const { duty, tree } = this.node.consensus;
    const mayBuild = duty && duty.built === undefined && this.draws.has(duty);
    const isNewHead =
      next &&
      isUndoubted(next) &&
      !tree.isEarly(next) &&
      tree.isBetter(next.header, tree.head.header);
    if (!mayBuild || isNewHead) return false;
    this.run(this.build(duty));
    return true;
  }

  /** After a partition, a slow host takes seconds over each block of the side that has lost. */
  private stopImportIfDue(): void {
    const { importing: block, node, stop, stopped } = this;
    if (!block || !stop) return;
    const isLive = node.tree.live.get(block.header.hash) === block;
    if (isLive && (stopped.has(block) || !isInTheWay(node.consensus, block, this.ready))) return;
    stopped.add(block);
    Atomics.store(stop, 0, 1);
  }

  /** Some of this work is for nothing, and only a validator's wait delays others. */
  private rehearse(): void {
    const { consensus, told, tree } = this.node;
    // Until the pool has been told of the head, it holds what that block does.
    if (consensus.signers.length === 0 || told.head !== tree.head.header) return;
    const { clock, slots } = consensus;
    const rehearsal = (this.rehearsal ??= new Rehearsal(this.node));
    const [slot, leftMillis] = [clock.slot + 1, slots.millis - clock.millisIntoSlot];
    void rehearsal.makeHeadStart(told.head, slot, leftMillis, () => this.mayAuthor(slot));
    void rehearsal.goOn(told.head, this.blockSize, this.isBlockOnItsWay);
  }

  /** The turns are not known until the slot begins (B8), but mostly go by rank. */
  private mayAuthor(slot: number): boolean {
    const { consensus, saying, store, tree } = this.node;
    if (slot <= tree.head.header.slot || saying.hasGivenWay(slot)) return false;
    const ranked = authors(store.genesis, tree.head.nextAuthors, tree.head.header, slot);
    return ranked.slice(0, LIKELY_RANKS).some((key) => consensus.signer(key)?.voting);
  }

  /** What is pooled from now on is too late for it. */
  private get isBlockOnItsWay(): boolean {
    const { clock, slots, tree } = this.node.consensus;
    const { millisIntoSlot, slot } = clock;
    const flightMillis = Math.min(slots.T, slots.millis / 2);
    return (
      tree.head.header.slot < slot &&
      millisIntoSlot > flightMillis / 8 &&
      millisIntoSlot < flightMillis
    );
  }

  /** Ahead of the rules, or while they wait for the disk. Dropping waits for them. */
  startEarly(): void {
    const { consensus, told, tree } = this.node;
    if (this.job || consensus.diverged) return this.stopImportIfDue();
    const next = nextToExecute(consensus, this.ready);
    if (consensus.duty && consensus.duty.built === undefined) {
      const isInStep = told.head === tree.head.header && consensus.duty.parent === tree.head;
      if (isInStep && consensus.duty.slot === consensus.slot) this.startBuild(next);
    } else if (next) {
      this.run(this.import(next));
    } else {
      this.rehearse();
    }
  }

  /** Gets the draw (X12). That is no job, since a signer may be slow to answer. */
  async prepare(duty: Duty): Promise<void> {
    const { store } = this.node;
    const {
      parent,
      slot,
      signer: { key },
    } = duty;
    const messages = drawMessages(store.state(parent.header), store.genesis.hash, slot, key);
    const signatures = await Promise.all(messages.map((message) => this.node.sign(key, message)));
    if (signatures.every((it) => it !== null)) this.draws.set(duty, drawOf(signatures));
    else duty.built = null;
    this.node.wake();
  }

  /** N13: clients give way to catching up, and to finality that lags but has not stalled. */
  get isPressed(): boolean {
    const { isStalled, slot, slots } = this.node.consensus;
    const isBehind = (this.importing?.header.slot ?? slot) < slot - slots.inSlots(LAGGING_UNITS);
    return isBehind || (this.isLagging && !isStalled);
  }

  private get isLagging(): boolean {
    const { head, finalized } = this.node.tree;
    return (
      head.header.number >=
      finalized.header.number + this.node.consensus.slots.inSlots(LAGGING_UNITS)
    );
  }

  private run(job: Promise<unknown>): void {
    const startMillis = performance.now();
    this.job = job.then(() => {
      const isLate = performance.now() - startMillis > this.node.consensus.slots.blockMillis;
      this.lateSince = isLate ? (this.lateSince ?? startMillis) : undefined;
      this.lateMillis = isLate ? performance.now() - this.lateSince! : 0;
      const wasImport = !!this.importing;
      this.job = this.importing = undefined;
      this.jobsSinceSearch++;
      if (process.env.TRIAL?.includes("next") && wasImport && this.jobsSinceSearch < 8) this.node.startEarly();
      this.node.wake();
    });
  }

  /** Returns the node's own result if it rejects the block. */
  async execute(header: Header): Promise<Divergence | undefined> {
    return (await this.executeUnless(undefined, header))!.rejection;
  }

  /** Gives nothing if it is stopped before it has a verdict. */
  private async executeUnless(stop: StopFlag | undefined, header: Header) {
    const { chain, pairing, store } = this.node;
    const block = { header, body: store.body(header.hash)! };
    let asDraft = pairing && (await pairing.drafts.verdictFor(header));
    // Its parent may have been dropped since, and stored anew in other pages (F10).
    const { address } = store.state(store.header(header.parentHash)!);
    if (asDraft?.verdict === "valid" && asDraft.baseAddress !== address) asDraft = undefined;
    const verdict = asDraft ?? (await chain.judgeUnless(stop, block, chain.authorOf(header)));
    if (!verdict) return undefined;
    if (verdict.verdict === "valid") {
      chain.keep(block, verdict);
      return {};
    }
    report(`rejected ${describe(header)} by the rule ${verdict.rule}: ${verdict.reason}`);
    const { hash, number, stateRoot: headerRoot } = header;
    const computedRoot = verdict.root ?? null;
    return { rejection: { hash, number, rule: verdict.rule, headerRoot, computedRoot } };
  }

  private async import(block: TreeBlock): Promise<void> {
    this.importing = block;
    const startMillis = performance.now();
    // F11: this may be a final block's last copy, so it counts as valid only once it is on disk.
    const saved = this.node.store.flushBody(block.header.hash);
    this.stop = newStopFlag();
    const [executed] = await Promise.all([this.executeUnless(this.stop, block.header), saved]);
    this.stop = undefined;
    if (!executed || this.node.consensus.diverged) return;
    const { rejection } = executed;
    if (rejection) this.rejections.set(block, rejection);
    else this.imported("imported", block.header, Math.round(performance.now() - startMillis));
    this.node.tree.add(block.header, rejection ? "rejected" : "valid");
    this.node.wake();
    await this.node.store.database.keepUp();
  }

  private async build(duty: Duty): Promise<void> {
    const { chain, consensus, pool, tree } = this.node;
    if (duty.parent !== tree.head || duty.slot !== consensus.slot) {
      consensus.duty = undefined;
      return;
    }
    const startMillis = this.node.now();
    const { parent, slot, rank, signer } = duty;
    const isLoaded = parent.header.number < tree.finalized.header.number + LOADED_BLOCKS;
    const mayFill = isLoaded && !this.node.pairing?.drafts.mustBeEmpty(slot);
    const most = mayFill ? this.blockSize : 0;
    const order = {
      parent: parent.header,
      slot,
      rank,
      author: signer.key,
      draw: this.draws.get(duty),
    };
    const builder = new Builder(chain.executing, order);
    await builder.fill(
      pool,
      most,
      consensus.slots.T,
      millisToBuild(consensus.slots, consensus.clock.millisIntoSlot),
    );
    const draft = await builder.end();
    if (draft.verdict !== "valid") {
      report(`cannot build a block in slot ${slot}: ${draft.reason}`);
      duty.built = null;
      return;
    }
    this.built = { draft, startMillis, endMillis: this.node.now() };
    duty.built = draft.header;
  }

  private get blockSize(): number {
    return Math.ceil(Math.min(this.mostTransactions(), this.node.blockLimit.most));
  }

  /** N13: only the node's own work is a measure of load. */
  private hasBeenLateFor(units: number): boolean {
    return this.isLagging && this.lateMillis >= units * this.node.consensus.slots.U;
  }

  /** It then pools only what the next blocks can take. */
  get isShedding(): boolean {
    return this.hasBeenLateFor(SHEDDING_UNITS);
  }

  mostTransactions(): number {
    const { blockLimit, tree, store } = this.node;
    const { maxTransactions } = store.params;
    if (!this.hasBeenLateFor(SHRINKING_UNITS)) return maxTransactions;
    const half = store.body(tree.head.header.hash)!.length / 2;
    return Math.ceil(Math.max(half, maxTransactions / 16, (7 / 8) * blockLimit.pace));
  }

  /** Announces and stores the block that was built last, now that it is sealed. */
  async commit(header: Header): Promise<void> {
    const { draft, startMillis, endMillis } = this.built!;
    const { blocks, chain } = this.node;
    this.built = undefined;
    blocks.note(header.hash, "buildStarted", startMillis);
    blocks.note(header.hash, "built", endMillis);
    blocks.note(header.hash, "received");
    this.node.emit("whole", header, draft.body);
    // The announcement leaves for the sockets' thread meanwhile, and no request is read.
    await new Promise(process.nextTick);
    chain.commit(draft, header);
    this.imported("authored", header, endMillis - startMillis);
  }

  private imported(verb: string, header: Header, millis: number): void {
    const { blocks, store, tree, pool, peers } = this.node;
    blocks.note(header.hash, "imported");
    const transactions = store.body(header.hash)!.length;
    report(
      `${verb} ${describe(header)}, slot ${header.slot} rank ${header.rank}, ` +
        `${transactions} transactions in ${millis} ms; ` +
        `final #${tree.finalized.header.number}, ${peers.size} peers, ${pool.entries.size} pooled`,
    );
  }
}
