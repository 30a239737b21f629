/** What every part of a running node may use: its state, its clock and its events. It knows of no part. */

import { randomBytes } from "node:crypto";
import { EventEmitter } from "node:events";
import { Chain } from "../chain/chain.js";
import { lockIn } from "../core/execution/stake.js";
import type { ChainStore } from "../chain/store.js";
import type { Body, Hash, Header, Key } from "../core/codec/block.js";
import { toHex } from "../core/codec/scale.js";
import type { Heartbeat, Roll, Justification, Vote, Word } from "../core/codec/votes.js";
import { Consensus, type SavedRounds } from "../core/consensus/consensus.js";
import type { BlockTree } from "../core/consensus/tree.js";
import { reasonToDistrust } from "../core/consensus/unread-chain.js";
import { Pool } from "../pool/pool.js";
import type { SigningFolder } from "../signing/folder.js";
import { Signer } from "../core/signing/signer.js";
import { report } from "../report.js";
import type { Config } from "./config.js";
import { Records } from "./records.js";
import { Time } from "./time.js";

const LINGERING_UNITS = 2;

interface Events {
  /** A block is live and whole, and not yet executed unless it is the node's own. */
  whole: [Header, Body];
  head: [{ head: Header; retracted: Header[]; enacted: Header[] }];
  /** Each newly final header, ascending, and the justification of the last. */
  finalized: [Header[], Justification];
  voted: [Vote];
  beat: [Heartbeat];
  roll: [Roll];
  word: [Word];
  diverged: [];
  /** A client is about to pay (N13.1). */
  needed: [];
  /** A signer has connected, and may hold other keys than before. */
  keys: [isWithinRun?: boolean];
  /** Anything else may have changed. */
  changed: [];
  /** No rule is left to fire. */
  settled: [];
}

export abstract class Core extends EventEmitter<Events> {
  readonly chain: Chain;
  readonly records: Records;
  readonly time: Time;
  readonly consensus: Consensus;
  readonly tree: BlockTree;
  readonly pool: Pool;
  /** What listeners were last told. */
  readonly told: { head: Header; finalized: Header; voting: number; alarm: boolean };
  /** The network sets this. */
  peers: { readonly size: number } = new Set();

  constructor(
    readonly config: Config,
    readonly store: ChainStore,
    signing?: SigningFolder,
    savedRounds?: SavedRounds,
  ) {
    super();
    // Its listeners are the node's parts, which are added once.
    this.setMaxListeners(0);
    this.chain = new Chain(store, config.substitutes);
    this.records = new Records(store);
    this.time = new Time(config);
    const signers = config.pairs.map((pair) => new Signer(pair, signing!.log(pair.key)));
    for (const { key, log } of signers) {
      if (log.retired) report(`key ${key} was exported, and signs nothing here`);
    }
    const active = signers.filter(({ log }) => !log.retired);
    // Whether this is a launch is settled last, once nothing else can fail.
    const start = {
      wallMillis: this.time.wall,
      challenge: toHex(randomBytes(16)),
      isLaunch: false,
    };
    const trust = {
      lockOf: (header: Header) => lockIn(store.state(header)),
      isFinal: (hash: Hash) => store.finalizedHash(store.header(hash)?.number ?? 0) === hash,
      checkpoint: config.checkpoint,
    };
    this.consensus = new Consensus(
      store.genesis,
      this.records.load(),
      active,
      { ...start, trust },
      savedRounds,
    );
    this.consensus.isRunning = true;
    for (const signer of active.filter(({ log }) => log.trusted)) {
      const reason = reasonToDistrust(this.consensus, signer, store);
      if (!reason) continue;
      report(`WARNING: the log of key ${signer.key} is no longer trusted: ${reason}`);
      signer.doubt();
      this.consensus.logsChanged = true;
    }
    this.tree = this.consensus.tree;
    const { head, finalized } = this.tree;
    this.told = { head: head.header, finalized: finalized.header, voting: 0, alarm: false };
    // With short slots, any queue at all outlasts two heads.
    const patientHeads = this.consensus.slots.inSlots(LINGERING_UNITS) - 1;
    this.pool = new Pool(this.chain, head.header, undefined, patientHeads);
  }

  abstract wake(): void;
  abstract sign(key: Key, message: Buffer): Promise<Buffer | null>;

  /** Reads the clocks into the state machine, and gives the wall clock's time. */
  now(): number {
    const { clock } = this.consensus;
    this.time.readInto(clock);
    return clock.wall;
  }
}
