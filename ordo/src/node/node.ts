/**
 * The running node: it gives the state machine a clock, a disk and an executor. The network and the
 * RPC server sit outside it. They give inputs, call `wake`, and listen to its events.
 */

import type { Draft, Verdict } from "../core/execution/execution.js";
import { orDropped } from "../chain/states.js";
import { Pruning } from "../chain/pruning.js";
import type { ChainStore } from "../chain/store.js";
import type { Body, Challenge, Hash, Header, Key, UnsealedHeader } from "../core/codec/block.js";
import { encode, toHex } from "../core/codec/scale.js";
import {
  heartbeatMessage,
  Justification,
  type Ballot,
  type Beat,
  type Heartbeat,
} from "../core/codec/votes.js";
import { isValidJustification } from "../core/consensus/justification.js";
import type { Effect } from "../core/consensus/effects.js";
import { fire } from "../core/consensus/rules.js";
import { Accepted } from "../pool/accepted.js";
import { Door } from "../pool/door.js";
import type { Journal } from "../pool/journal.js";
import type { KeeperList } from "../pool/keepers.js";
import type { SigningFolder } from "../signing/folder.js";
import type { RoundsStore } from "../signing/rounds.js";
import { SHARES } from "../steps.js";
import { Arrears } from "./arrears.js";
import { BlockLimit } from "./block-limit.js";
import { Blocks } from "./blocks.js";
import type { Config } from "./config.js";
import { Core } from "./core.js";
import { Executor } from "./executor.js";
import { Failures } from "./failures.js";
import { Load } from "./load.js";
import type { Divergence } from "./records.js";
import { Reports } from "./reports.js";
import { Saying } from "./saying.js";
import { describe, report } from "../report.js";

export const CLIENT = { name: "ordo", version: "0.4.0" };

/** So that the end of a wait, or a jump of the wall clock, is soon noticed: in T/10, within these. */
const [SHORT_REST_MILLIS, LONG_REST_MILLIS] = [50, 100];
const WARN_EVERY_MILLIS = 60_000;

/** The node's side of a signer that holds its keys (G2). */
interface Pairing {
  readonly pair: { dispute: string };
  readonly line: Pick<Core, "sign">;
  readonly judge: { bases: Iterable<Pick<Header, "hash" | "number">> };
  readonly twins: { noteAsked(beat: Beat): void };
  readonly drafts: {
    wish(key: Key, header: UnsealedHeader, built: Draft): void;
    mustBeEmpty(slot: number): boolean;
    verdictFor(sealed: Header): Promise<Verdict | undefined>;
  };
  start(): void;
  stop(): Promise<void>;
  wishVote(ballot: Ballot, keys: Key[]): void;
  tellRejoined(): void;
  trusts(key: Key): boolean;
}

/** Has a peer keep a copy of each transaction that the node accepts (R5.3). */
interface Seeking {
  readonly isSufficient: boolean;
  readonly candidates: unknown[];
  askOthers(): void;
  confirm(hash: Hash, origin: string): Promise<boolean>;
}

export class Node extends Core {
  readonly accepted: Accepted;
  readonly door?: Door;
  readonly blocks: Blocks = new Blocks(this);
  readonly blockLimit: BlockLimit = new BlockLimit(this);
  readonly executor: Executor = new Executor(this);
  readonly failures: Failures = new Failures(this);
  private readonly reports: Reports = new Reports(this);
  private readonly arrears: Arrears = new Arrears(this.consensus);
  readonly load: Load = new Load(this);
  readonly saying: Saying = new Saying(this);
  private readonly pruning = new Pruning(this.store, SHARES.pruning);
  divergence?: Divergence;
  /** Set if a signer holds the keys. */
  pairing?: Pairing;
  /** The network sets these five. A node that does not relay rests (N13.1). */
  relays = true;
  /** When it last did not. */
  restedMillis = -Infinity;
  seeking!: Seeking;
  recall!: { readonly obstacle?: string; readonly hold?: Promise<void> };
  nonceQuestions!: { ask(account: Key, nonce: number): Promise<boolean> | undefined };

  private readonly warnedAtTimer = new Map<Key, number>();
  private state: "new" | "running" | "stopped" = "new";
  private compiling = Promise.resolve();
  private firing?: Promise<void>;
  private hasInput = false;
  private isInEffect = false;
  private timer?: NodeJS.Timeout;

  /** The logs are already locked, as they must be before the challenge is drawn (S2). */
  constructor(
    config: Config,
    store: ChainStore,
    readonly signing: SigningFolder | undefined,
    private readonly rounds: RoundsStore | undefined,
    journal: Journal,
    readonly keepers: KeeperList,
  ) {
    super(config, store, signing, rounds?.loaded);
    for (const block of this.tree.live.values()) this.blocks.countRivals(block);
    this.tree.admits = (block, parent) => {
      if (!this.blocks.admits(block, parent)) {
        this.reports.compareSeal(block);
        return false;
      }
      store.putHeader(block.header);
      this.reports.noteSeal(block);
      return true;
    };
    // The executing thread then works while the block is announced onward.
    this.on("whole", ({ parentHash }) => {
      if (this.state === "running" && parentHash === this.tree.head.header.hash)
        this.executor.startEarly();
    });
    this.accepted = new Accepted(this, journal);
    if (config.refusesWhenBusy) this.door = new Door(this);
  }

  /** G3: it has a block to execute, or its rules wait for the disk or the signer. */
  get isBusy(): boolean {
    const { consensus, executor, isInEffect } = this;
    return (
      isInEffect || consensus.isInArrears || executor.ready.length > 0 || consensus.isReading()
    );
  }

  /** S8.1: an operator may stop the next validator on this word. */
  votesWith(key: Key): boolean {
    const { position, set } = this.consensus;
    const signer = this.consensus.signer(key);
    if (!signer?.voting || this.pairing?.trusts(key) === false) return false;
    return !(set.has(key) && signer.passesAt(position));
  }

  /** Until now it has signed nothing, and written nothing to its logs. */
  start(): void {
    this.reportConflict();
    this.state = "running";
    this.pairing?.start();
    this.wake();
  }

  /** D3: before anything else. */
  async retryDivergence(): Promise<void> {
    const earlier = this.records.divergence;
    if (!earlier) return;
    this.divergence = await this.failures.retry(earlier);
    this.consensus.diverged = !!this.divergence;
    if (this.divergence) return this.reportDivergence();
    this.records.clearDivergence();
  }

  async stop(): Promise<void> {
    this.state = "stopped";
    this.pool.arrivals.stop();
    await this.firing;
    await this.executor.job;
    await this.compiling;
    await this.accepted.review.stop();
    await this.pruning.stop();
    await this.keepers.noted;
    await this.pairing?.stop();
    clearTimeout(this.timer);
    this.records.saveTips(this.tree);
    if (!this.rounds?.isAheadOf(this.consensus)) await this.rounds?.save(this.consensus);
  }

  /** Fires the rules soon, once for all the inputs that arrive meanwhile. */
  wake(): void {
    this.hasInput = true;
    if (this.isInEffect && this.state === "running")
      queueMicrotask(() => this.executor.startEarly());
    this.firing ??= this.fireRules();
  }

  /** A failed write rejects this promise and so ends the process, which then signs nothing (S3). */
  private async fireRules(): Promise<void> {
    do {
      await new Promise(setImmediate);
      this.hasInput = false;
      if (this.state !== "running") break;
      this.now();
      this.consensus.turns.follow(this.relays);
      for (const effect of fire(this.consensus)) {
        this.isInEffect = true;
        // A vote takes many turns of the event loop to get through the disk.
        this.giveWay(true);
        await this.publishAround(effect);
        this.now();
        this.arrears.review(this.executor.importing);
      }
      this.isInEffect = false;
      clearTimeout(this.timer);
      const { slots, clock, splitEndsAtTimer } = this.consensus;
      const toNextWindow = slots.width - (clock.millisIntoSlot % slots.width);
      const toNextSlot = slots.millis - clock.millisIntoSlot;
      const toPrecommit = Math.max(splitEndsAtTimer - clock.timer, 0) || Infinity;
      const restMillis = Math.min(Math.max(slots.T / 10, SHORT_REST_MILLIS), LONG_REST_MILLIS);
      const sleepMillis = Math.min(
        toNextWindow,
        toNextSlot,
        toPrecommit,
        this.saying.restMillis,
        restMillis,
      );
      this.timer = setTimeout(() => this.wake(), sleepMillis);
      this.time.reportSittingOut(clock);
      this.publish();
      this.emit("settled");
      this.executor.startNext();
      this.arrears.review(this.executor.importing);
      this.giveWay(this.executor.isPressed);
    } while (this.hasInput);
    this.firing = undefined;
  }

  /** Listeners take long over a new head, so the disk begins first on what the vote for it needs. */
  private publishAround(effect: Effect): Promise<unknown> {
    if (effect.type === "saveRounds") {
      const published = new Promise(process.nextTick).then(() => this.publish());
      return Promise.all([this.carryOut(effect), published]);
    }
    if (effect.type !== "voted" && effect.type !== "beat") this.publish();
    return this.carryOut(effect);
  }

  private giveWay(isPressed: boolean): void {
    SHARES.clients.matchesTurns = this.consensus.signers.length === 0;
    for (const share of [SHARES.clients, SHARES.pool, SHARES.pruning]) share.giveWay(isPressed);
  }

  async carryOut(effect: Effect): Promise<unknown> {
    switch (effect.type) {
      case "saveRounds":
        return this.rounds?.save(this.consensus, effect.ballot);
      case "saveLogs":
        return this.signing?.save();
      case "saveFinalized":
        const { block, justification } = effect;
        return this.records.saveFinalized(block.header, justification, this.consensus.set.id);
      case "diverged":
        const divergence = this.executor.rejections.get(effect.rejected)!;
        for (const { header } of this.tree.live.values()) this.store.putHeader(header);
        await this.records.saveDivergence(divergence, effect.justification);
        this.divergence = divergence;
        this.emit("diverged");
        return this.reportDivergence();
      case "build":
        return void this.executor.prepare(effect.duty);
      case "sealed":
        return this.executor.commit(effect.header);
      case "voted":
        return this.emit("voted", effect.vote);
      case "beat":
        return this.sendBeat(effect.heartbeat, effect.roll);
      case "wishSeal":
        return this.pairing!.drafts.wish(effect.key, effect.header, this.executor.built!.draft);
      case "wishVote":
        return this.pairing!.wishVote(effect.ballot, effect.keys);
      case "wishBeat":
        return void this.wishBeat(effect.key, effect.beat, effect.roll);
      case "rejoined":
        return this.pairing!.tellRejoined();
    }
  }

  /** For what needs no log (G9). Gives null if a signer holds the key, and does not sign. */
  async sign(key: Key, message: Buffer): Promise<Buffer | null> {
    return this.consensus.signer(key)?.pair?.sign(message) ?? this.pairing!.line.sign(key, message);
  }

  private async wishBeat(key: Key, beat: Beat, roll?: Challenge[]): Promise<void> {
    this.pairing!.twins.noteAsked(beat);
    const signature = await this.sign(key, heartbeatMessage(this.store.genesis.hash, beat));
    if (!signature) return;
    const heartbeat = { ...beat, key, signature };
    this.consensus.heartbeats.hold(heartbeat);
    if (roll) this.consensus.rolls.hold({ heartbeat, values: roll });
    this.sendBeat(heartbeat, roll);
    this.wake();
  }

  private sendBeat(heartbeat: Heartbeat, roll?: Challenge[]): void {
    if (roll) this.emit("roll", { heartbeat, values: roll });
    this.emit("beat", heartbeat);
  }

  /** Tells listeners what has changed. It runs before each wait for the disk, and at the end. */
  private publish(): void {
    const { told, tree, blocks } = this;
    this.records.saveTips(tree);
    const hasMoved = told.head !== tree.head.header || told.finalized !== tree.finalized.header;
    if (
      hasMoved &&
      tree.head.header.slot > tree.finalized.header.slot + this.consensus.slots.perUnit
    ) {
      this.records.saveHighSlot(tree.head.header, tree.finalized.header);
    }
    if (told.head.hash !== tree.head.header.hash) {
      const { retracted, enacted } = blocks.route(told.head, tree.head.header);
      told.head = tree.head.header;
      if (retracted.length > 0) {
        report(`left ${retracted.length} blocks for the chain of ${describe(told.head)}`);
      }
      this.emit("head", { head: told.head, retracted, enacted });
      this.pool.moveHead(told.head, this.bodies(retracted.toReversed()), this.bodies(enacted));
    }
    if (told.finalized.hash !== tree.finalized.header.hash) {
      const { enacted } = blocks.route(told.finalized, tree.finalized.header);
      told.finalized = tree.finalized.header;
      for (const { hash } of enacted) blocks.note(hash, "finalized");
      const justification = this.consensus.justifications.at(-1)!;
      const millis = this.now() - this.consensus.slots.start(told.finalized.slot);
      const when = `in round ${justification.round}, ${millis} ms after its slot began`;
      report(`finalized ${describe(told.finalized)} ${when}`);
      this.emit("finalized", enacted, justification);
      this.pruning.beginIfDue();
      const { finalized } = told;
      this.compiling = this.compiling
        .then(() => this.chain.compileAhead(finalized))
        .catch(orDropped);
    }
    this.reportChanges();
    this.reports.review();
    this.emit("changed");
  }

  private *bodies(headers: Header[]): Generator<Body> {
    for (const { hash } of headers) yield this.store.body(hash)!;
  }

  private reportChanges(): void {
    const { clock, signers, rounds } = this.consensus;
    const { alarm } = rounds;
    for (const signer of signers.filter(({ isUsedElsewhere }) => isUsedElsewhere)) {
      const { key } = signer;
      signer.isUsedElsewhere = false;
      if (clock.timer < (this.warnedAtTimer.get(key) ?? -Infinity) + WARN_EVERY_MILLIS) continue;
      this.warnedAtTimer.set(key, clock.timer);
      report(
        `KEY IN USE ELSEWHERE: another process has signed with ${key}, or claimed it. ` +
          `Run the key on one machine only`,
      );
    }
    const voting = signers.filter((signer) => signer.voting).length;
    if (voting !== this.told.voting) report(`${voting} of ${signers.length} keys are voting`);
    if (alarm && !this.told.alarm) report("ALARM: honest members vote for a block rejected here");
    Object.assign(this.told, { voting, alarm });
  }

  /** D4, for a justification whose target can never be finalized here. */
  async takeConflict(justification: Justification): Promise<void> {
    if (this.records.conflict || this.consensus.expiry.hasExpired) return;
    const { records, store, tree } = this;
    const below = Math.min(justification.targetNumber - 1, tree.finalized.header.number);
    const set = records.setAfter(store.finalizedHash(Math.max(below, 0))!);
    if (!isValidJustification(justification, set)) return;
    await records.saveConflict(justification);
    this.reportConflict();
  }

  private reportConflict(): void {
    const { conflict } = this.records;
    const proof = conflict && toHex(encode(Justification, conflict));
    if (proof) report(`ALARM: too many members are faulty. They finalized another chain: ${proof}`);
  }

  private reportDivergence(): void {
    report(
      `DIVERGED: the network finalized a block that this node rejects. It will import and sign ` +
        `nothing until it is restarted with a fix: ${JSON.stringify(this.divergence)}`,
    );
  }
}
