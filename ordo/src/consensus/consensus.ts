/**
 * What a node knows about the chain, and the inputs that change it (F9). It touches no clock, file
 * or socket. After an input, the caller runs `fire` in rules.ts and carries out the effects.
 */

import type { Header, Key, UnsealedHeader } from "../codec/block.js";
import { heartbeatMessage, voteMessage } from "../codec/votes.js";
import type { Heartbeat, Justification, Vote } from "../codec/votes.js";
import { verify } from "../crypto.js";
import type { Signer } from "../signing/signer.js";
import { isValidJustification } from "./justification.js";
import { Rounds } from "./rounds.js";
import { ValidatorSet, type Position } from "./set.js";
import { Slots, STALL_SLOTS } from "./slots.js";
import { BlockTree, type Status, type TreeBlock } from "./tree.js";

/** How far apart two honest clocks may be (S7). */
const CLOCK_SPREAD_MILLIS = 1000;

/** What a node finds on its disk when it starts. */
export interface Saved {
  finalized: Header;
  set: ValidatorSet;
  round: number;
  votes: Vote[];
  blocks: { header: Header; status: Status }[];
}

export function nothingSaved(genesis: Header): Saved {
  return { finalized: genesis, set: ValidatorSet.first(genesis), round: 1, votes: [], blocks: [] };
}

/** A block that a key is to author (B7). */
export interface Duty {
  readonly signer: Signer;
  readonly parent: TreeBlock;
  readonly slot: number;
  readonly rank: number;
  /** Set by the caller once the block is built; null if there is no block (X5). */
  built?: UnsealedHeader | null;
}

export class Consensus {
  readonly slots: Slots;
  readonly tree: BlockTree;
  /** In ascending key order. */
  readonly signers: Signer[];
  readonly heartbeats = new Map<Key, Heartbeat>();
  rounds: Rounds;
  now: number;
  /** F6 */
  heights = { h0: 0, h1: -1, h2: -1 };
  wakeMillis?: number;
  duty?: Duty;
  caughtUp = false;
  diverged = false;
  /** A log has changed, and must be durable before anything else happens. */
  logsChanged = false;

  constructor(
    readonly genesis: Header,
    saved: Saved,
    signers: Signer[],
    readonly startMillis: number,
  ) {
    this.now = Math.max(startMillis, ...signers.map((signer) => signer.since));
    this.slots = new Slots(genesis.params!);
    this.signers = signers.toSorted((a, b) => (a.key < b.key ? -1 : 1));
    this.tree = new BlockTree(genesis, this.slots, saved.finalized, saved.set.keys);
    this.rounds = new Rounds(this.tree, saved.set, saved.round);
    this.startKeys();
    for (const { header, status } of saved.blocks) this.tree.add(header, status);
    for (const vote of saved.votes) this.hold(vote);
    this.openSet();
  }

  /** S2 */
  startKeys(): void {
    if (!this.slots.isFresh(0, this.now)) return;
    this.caughtUp = this.logsChanged = true;
    for (const signer of this.signers) signer.startVoting();
  }

  get set(): ValidatorSet {
    return this.rounds.set;
  }

  get position(): Position {
    return { setId: this.set.id, round: this.rounds.current };
  }

  get slot(): number {
    return this.slots.at(this.now);
  }

  get isStalled(): boolean {
    return this.slot >= this.tree.finalized.header.slot + STALL_SLOTS;
  }

  /** The next time at which a rule may fire with no other input. */
  get nextTickMillis(): number {
    const { slots, slot, wakeMillis = -Infinity } = this;
    const windows = [1, 2, 3].map((rank) => slots.window(slot, rank));
    const timers = [slots.start(slot), wakeMillis, wakeMillis + 2 * slots.T];
    const times = [...windows, ...timers.map((time) => time + 2 * slots.T)];
    return Math.min(...times.filter((time) => time > this.now));
  }

  /** Returns false for a bad signature. */
  takeVote(vote: Vote): boolean {
    if (!this.rounds.wants(vote)) return true;
    if (!verify(vote.key, voteMessage(vote), vote.signature)) return false;
    this.hold(vote);
    return true;
  }

  /** S7. Returns false for a bad signature. */
  takeHeartbeat(beat: Heartbeat): boolean {
    const heldSlot = this.heartbeats.get(beat.key)?.slot ?? -1;
    const lastSlot = this.slots.at(this.now + CLOCK_SPREAD_MILLIS) + 1;
    const isTimely = this.slot >= 0 && beat.slot > heldSlot && beat.slot <= lastSlot;
    if (!isTimely || !this.set.has(beat.key)) return true;
    if (!verify(beat.key, heartbeatMessage(this.genesis.hash, beat), beat.signature)) return false;
    this.heartbeats.set(beat.key, beat);
    return true;
  }

  /** F8. Returns false if it was checked against the current set, and is invalid. */
  takeJustification(justification: Justification): boolean {
    const target = this.tree.live.get(justification.targetHash);
    if (!target?.isVotable || this.tree.marks.has(target)) return true;
    if (target.header.number !== justification.targetNumber) return false;
    if (!isValidJustification(justification, this.set)) return false;
    this.tree.marks.set(target, justification);
    return true;
  }

  /** For a vote whose signature is known to be good. */
  hold(vote: Vote): void {
    if (!this.rounds.wants(vote)) return;
    this.rounds.hold(vote);
    const own = this.signers.find((signer) => signer.key === vote.key);
    if (own?.notice(vote, this.now)) this.logsChanged = true;
  }

  /** F6 */
  enterRound(round: number): void {
    this.rounds.enter(round);
    const { h0, h1 } = this.heights;
    this.heights = { h0: this.tree.finalized.header.number, h1: h0, h2: h1 };
    this.wakeMillis = undefined;
  }

  /** The rule Finalize, with what follows from it by S5 and S9. */
  finalize(block: TreeBlock): void {
    const { slot, announcement } = block.header;
    const mark = { setId: this.set.id, round: this.tree.marks.get(block)!.round };
    this.tree.finalize(block);
    this.caughtUp ||= this.slots.isFresh(slot, this.startMillis);
    for (const signer of this.signers) {
      if (!signer.voting && this.slots.isFresh(slot, signer.since)) signer.anchor ??= mark;
    }
    if (announcement) {
      this.rounds = new Rounds(this.tree, new ValidatorSet(mark.setId + 1, announcement), 1);
      this.heartbeats.clear();
      this.openSet();
    }
  }

  /** On starting, and on changing set (F6, S3). */
  private openSet(): void {
    this.heights = { h0: this.tree.finalized.header.number, h1: -1, h2: -1 };
    this.wakeMillis = undefined;
    for (const signer of this.signers) {
      const ballots = signer.log.votes.filter(({ setId, round }) => {
        return setId === this.set.id && round > 0;
      });
      for (const ballot of ballots) this.hold(signer.sign(ballot));
    }
  }
}
