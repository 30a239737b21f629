/**
 * What a node knows about the chain, and the inputs that change it (F9). It touches no clock, file
 * or socket. After an input, the caller runs `fire` in rules.ts and carries out the effects.
 */

import type { Challenge, Header, Key, UnsealedHeader } from "../codec/block.js";
import { heartbeatMessage, PRECOMMIT, voteMessage, wordMessage } from "../codec/votes.js";
import type { Heartbeat, Justification, Roll, Vote, Word } from "../codec/votes.js";
import { verify } from "../crypto.js";
import type { Signer } from "../signing/signer.js";
import type { Claimant } from "./claimant.js";
import { Clock } from "./clock.js";
import { Counting } from "./counting.js";
import { Expiry, type Trust } from "./expiry.js";
import { Heartbeats } from "./heartbeats.js";
import { isValidJustification } from "./justification.js";
import { OwnClaimant } from "./own-claimant.js";
import { Rolls } from "./rolls.js";
import { Rounds } from "./rounds.js";
import { ValidatorSet, type Position } from "./set.js";
import { Slots, STALE_UNITS } from "./slots.js";
import type { Status, TreeBlock } from "./tree-block.js";
import { BlockTree } from "./tree.js";
import { Turns } from "./turns.js";

/** What sets one start apart from another (S2). */
export interface Start {
  wallMillis: number;
  challenge: Challenge;
  isLaunch: boolean;
  /** C5: its keys are admitted by the launch, and not merely resumed. */
  isAdmitted?: boolean;
  /** Without it, F never expires. */
  trust?: Trust;
}

/** What a node finds in its chain database when it starts. */
export interface SavedChain {
  finalized: Header;
  set: ValidatorSet;
  /** That of the change block which began the set, and then F's. Genesis has none. */
  justifications: (Justification | undefined)[];
  blocks: { header: Header; status: Status }[];
  /** B1.2, if one was saved with this F. */
  highSlot?: number;
}

/** What it finds with its logs (S3.2). */
export interface SavedRounds {
  number: number;
  position: Position;
  votes: Vote[];
  justifications: Justification[];
  blocks: { header: Header; isWhole: boolean }[];
}

export function emptyChain(genesis: Header): SavedChain {
  return { finalized: genesis, set: ValidatorSet.first(genesis), justifications: [], blocks: [] };
}

/** A block that a key is to author (B7). */
export interface Duty {
  readonly signer: Signer;
  readonly parent: TreeBlock;
  readonly slot: number;
  readonly rank: number;
  /** Set by the caller once the block is built; null if there is no block (X5). */
  built?: UnsealedHeader | null;
  /** The block has gone to a signer (G2). */
  isWished?: boolean;
}

/** The justifications that a save holds, each once (S3.2). */
export function toSave({ justifications: [first, last] }: Pick<SavedChain, "justifications">) {
  return [first, first?.targetHash === last?.targetHash ? undefined : last].filter((it) => !!it);
}

const byKey = (a: Signer, b: Signer) => (a.key < b.key ? -1 : 1);

export class Consensus {
  readonly slots: Slots;
  readonly clock: Clock;
  challenge: Challenge;
  readonly turns: Turns;
  readonly tree: BlockTree;
  readonly expiry: Expiry;
  /** In ascending key order. */
  signers: Signer[] = [];
  private signersByKey = new Map<Key, Signer>();
  readonly heartbeats: Heartbeats;
  readonly rolls: Rolls = new Rolls(this);
  rounds: Rounds;
  /** As in `SavedChain`. */
  justifications: SavedChain["justifications"];
  /** F6 */
  heights = { h0: 0, h1: -1, h2: -1 };
  wakeTimer?: number;
  ghostTimer?: number;
  /** S13.2: since when it has heard t members, and the keys whose votes it has heard until then. */
  heardAtTimer?: number;
  private readonly voters = new Set<Key>();
  duty?: Duty;
  /** What a signer need not be asked for again just now (G2). */
  readonly wishes = new Set<string>();
  /** In a pair, B7 is not enough (G6). */
  mayDraft = (_duty: Duty) => true;
  /** It is there while the keys have claimants, and the chain can be read. */
  counting?: Counting;
  /** G13.1 */
  isReading = () => false;
  /** G8 */
  isRejoinedDue = () => false;
  /** It is on a real network, and is no script. */
  isRunning = false;
  caughtUp = false;
  /** N13: it rests until it has imported what a quorum has decided. */
  isInArrears = false;
  /** It was caught up by a launch, so its challenge need never be echoed. */
  private isLaunched = false;
  diverged = false;
  /** D3: a justification covers this block, whose header does not pass or whose body is malformed. */
  failure?: { rejected: TreeBlock; justification: Justification };
  /** G3: more than f members have voted this high, in one round and kind. Noted only out of reach. */
  private votedNumber = 0;
  /** A log has changed, and must be durable before anything else happens. */
  logsChanged = false;
  private sight?: (TreeBlock | undefined)[];

  constructor(
    readonly genesis: Header,
    chain: SavedChain,
    signers: Signer[],
    start: Start,
    private readonly savedRounds?: SavedRounds,
  ) {
    this.slots = new Slots(genesis.params!);
    this.clock = new Clock(this.slots, start.wallMillis);
    this.challenge = start.challenge;
    this.takeSigners(signers);
    this.turns = new Turns(
      this.clock,
      () => this.set.t,
      (key) => !!this.signer(key),
    );
    this.tree = new BlockTree(genesis, this.clock, this.turns, chain.finalized, chain.set.keys);
    this.expiry = new Expiry(this.clock, this.tree, start.trust);
    if (chain.highSlot) this.clock.resumeAt(chain.highSlot);
    this.rounds = new Rounds(this.tree, chain.set, 1);
    this.justifications = chain.justifications;
    this.heartbeats = new Heartbeats(this.clock, chain.set, this, this.turns);
    this.startClaimants(signers.filter(({ pair }) => pair));
    this.startKeys(start.isLaunch);
    for (const signer of signers) if (start.isAdmitted && signer.voting) signer.admit();
    this.tree.beginRun(start.challenge);
    for (const { header, status } of chain.blocks) this.reload(header, status);
    for (const { header, isWhole } of savedRounds?.blocks ?? []) {
      this.reload(header, isWhole ? "whole" : "header");
    }
    this.tree.place();
    this.openSet();
  }

  private reload(header: Header, status: Status): void {
    this.tree.reloaded.add(header.hash);
    this.tree.add(header, status);
  }

  private startClaimants(signers: Signer[]): void {
    if (signers.length === 0) return;
    const claimants = signers.map((signer) => (signer.claimant = new OwnClaimant(this, signer)));
    const pick = (_: Header, values: Challenge[]) => claimants.flatMap((it) => it.pick(values));
    this.counting = new Counting(this.slots, pick, this.tree.finalized);
  }

  /** S2 */
  startKeys(isLaunch: boolean): void {
    if (!isLaunch) return;
    // S6.1 may have doubted a key already, since a running node settles its launch last.
    const signers = this.signers.filter(({ wasDoubted }) => !wasDoubted);
    for (const { log, claimant } of signers) {
      log.trusted = true;
      claimant?.noteLaunch();
    }
    this.logsChanged = true;
    if (this.slot >= 0) return;
    this.caughtUp = this.isLaunched = true;
    for (const signer of signers) signer.startVoting();
  }

  /** G8: a signer has started, and nothing made before is fresh. */
  beginRun(signers: Signer[], challenge: Challenge): void {
    this.takeSigners(signers);
    this.challenge = challenge;
    this.isLaunched = false;
    this.duty = undefined;
    this.tree.beginRun(challenge);
  }

  /** Within a run too (G14). */
  takeSigners(signers: Signer[]): void {
    if (this.duty && !signers.includes(this.duty.signer)) this.duty = undefined;
    this.signers = signers.toSorted(byKey);
    this.signersByKey = new Map(signers.map((signer) => [signer.key, signer]));
  }

  signer(key: Key): Signer | undefined {
    return this.signersByKey.get(key);
  }

  get claimants(): Claimant[] {
    return this.signers.map(({ claimant }) => claimant).filter((it) => !!it);
  }

  /** S7: the head, E(r-1) and g(r). */
  get inSight(): (TreeBlock | undefined)[] {
    const { rounds, sight, tree } = this;
    return sight ?? [tree.head, rounds.estimate(rounds.current - 1), rounds.ghost(rounds.current)];
  }

  /** What is due for any key. Asking changes nothing, so what is in sight is worked out once. */
  dueForKeys<T>(dueFor: (signer: Signer) => T | undefined): T[] {
    if (this.signers.length === 0) return [];
    this.sight = this.inSight;
    const due = this.signers.map(dueFor);
    this.sight = undefined;
    return due.filter((it) => it !== undefined);
  }

  get set(): ValidatorSet {
    return this.rounds.set;
  }

  /** The marks that rules 3 and 4 act on (F12). */
  get marked(): TreeBlock[] {
    return [...this.tree.marks.keys()].filter((block) => this.expiry.allows(block));
  }

  get position(): Position {
    return { setId: this.set.id, round: this.rounds.current };
  }

  get slot(): number {
    return this.clock.slot;
  }

  /** F9's rule 13: when it stops waiting for the prevotes that would settle a split. */
  get splitEndsAtTimer(): number {
    return (this.ghostTimer ?? Infinity) + Math.floor(this.slots.U / 10);
  }

  /** S9, F12 */
  get answersClients(): boolean {
    return this.caughtUp && !this.expiry.hasExpired;
  }

  get isStalled(): boolean {
    return this.slot >= this.tree.finalized.header.slot + this.slots.inSlots(STALE_UNITS);
  }

  /** G3: an honest member has finalized more than this node, and its votes stand for nothing here. */
  get isOutrun(): boolean {
    return !this.tree.mayReach(this.votedNumber);
  }

  /** Whether the node still has to get its challenge into a block (S7, N12). */
  get needsEcho(): boolean {
    return !this.isLaunched && !this.tree.head.isFresh;
  }

  /** The keys whose heartbeats are echoed. */
  get beaters(): Signer[] {
    return this.signers.filter(({ key }) => this.set.has(key));
  }

  /** S7: the change blocks that may be final elsewhere. */
  get pendingChanges(): TreeBlock[] {
    const { rounds, tree } = this;
    const lowest = tree.head.changeBelow ?? tree.head;
    return [rounds.estimate(rounds.current - 1), rounds.ghost(rounds.current), lowest].flatMap(
      (block) => (block !== tree.finalized && block?.header.announcement ? block : []),
    );
  }

  /** S7: it is no member, but its set authors the children of the head, or of a pending block. */
  isIncoming(key: Key, pending = this.pendingChanges): boolean {
    const isAnnounced = ({ nextAuthors }: TreeBlock) => nextAuthors.includes(key);
    return !this.set.has(key) && [this.tree.head, ...pending].some(isAnnounced);
  }

  /** The saved round if the chain has come far enough for it (S3.2), and otherwise 0. */
  get dueSavedRound(): number {
    const { number = Infinity, position } = this.savedRounds ?? {};
    const isDue = position?.setId === this.set.id && this.tree.finalized.header.number >= number;
    return isDue ? position.round : 0;
  }

  /** This node may be the only one that saw these quorums (S3.2). */
  get savedJustifications(): Justification[] {
    return this.savedRounds?.justifications ?? [];
  }

  /** F10: whether a round has votes from the node's own disks, which nobody else may have. */
  isReloaded(round: number): boolean {
    const logged = this.signers.flatMap(({ log }) => log.votes);
    const isOfRound = (vote: Position) => vote.setId === this.set.id && vote.round === round;
    return logged.some(isOfRound) || !!this.savedRounds?.votes.some(isOfRound);
  }

  /** Returns false for a bad signature. */
  takeVote(vote: Vote, isSigned?: boolean): boolean {
    if (!this.rounds.wants(vote)) return true;
    if (!(isSigned ?? verify(vote.key, voteMessage(vote), vote.signature))) return false;
    // B8: a vote of a far round is not relayed, so other nodes would not hear it.
    if (vote.round <= this.rounds.current + 1) this.turns.hear(vote.key);
    this.hold(vote);
    return true;
  }

  /** S7. Returns false for a bad signature. */
  takeHeartbeat(beat: Heartbeat, isSigned?: boolean): boolean {
    if (!this.heartbeats.wants(beat)) return true;
    if (!(isSigned ?? this.isSigned(beat))) return false;
    this.heartbeats.hold(beat);
    this.signer(beat.key)?.hear(beat, this);
    return true;
  }

  /** S7.3. Returns false for a bad signature. */
  takeRoll(roll: Roll): boolean {
    if (!this.takeHeartbeat(roll.heartbeat)) return false;
    if (!this.rolls.wants(roll)) return true;
    if (!this.isSigned(roll.heartbeat)) return false;
    this.rolls.hold(roll);
    return true;
  }

  /** All of B8.1 but the signature. */
  wantsWord(word: Word): boolean {
    const { slot, slots, tree, turns } = this;
    turns.keepTime();
    const isComing = slot >= 0 && word.slot > slot && word.slot <= slot + slots.perUnit;
    if (!isComing || !turns.words.isNews(word)) return false;
    return tree.authorsOn(tree.head, word.slot).includes(word.key);
  }

  /** Returns false for a bad signature. */
  takeWord(word: Word): boolean {
    if (!this.wantsWord(word)) return true;
    if (!verify(word.key, wordMessage(this.genesis.hash, word), word.signature)) return false;
    this.turns.words.hold(word);
    return true;
  }

  private isSigned(beat: Heartbeat): boolean {
    return verify(beat.key, heartbeatMessage(this.genesis.hash, beat), beat.signature);
  }

  /** F8. Returns false if it was checked against the current set, and is invalid. */
  takeJustification(justification: Justification): boolean {
    const target = this.tree.live.get(justification.targetHash);
    if (!target || target.changeBelow || this.tree.marks.has(target)) return true;
    if (!this.expiry.allows(target)) return true;
    if (target.header.number !== justification.targetNumber) return false;
    const isForeign = ({ seed }: Header) => seed?.genesisHash !== this.genesis.hash;
    if (target.header.seed && justification.ancestry.some(isForeign)) return true;
    if (!isValidJustification(justification, this.set)) return false;
    this.tree.marks.set(target, justification);
    return true;
  }

  /** For a vote whose signature is known to be good. */
  hold(vote: Vote, isFromDisk = false): void {
    if (!this.rounds.wants(vote)) return;
    if (!isFromDisk) this.voters.add(vote.key);
    this.rounds.hold(vote);
    if (vote.targetNumber > this.votedNumber && !this.tree.mayReach(vote.targetNumber)) {
      const reached = this.rounds.poll(vote.round, vote.kind).numberReachedBy(this.set.f + 1);
      this.votedNumber = Math.max(this.votedNumber, reached);
    }
    if (this.signer(vote.key)?.notice(vote)) this.logsChanged = true;
  }

  /** S13.2 */
  noteHearing(): void {
    const { clock, heartbeats, set, voters } = this;
    if (this.heardAtTimer !== undefined) return;
    const heard = set.keys.filter((key) => voters.has(key) || heartbeats.everHeld.has(key));
    if (heard.length >= set.t) this.heardAtTimer = clock.timer;
  }

  /** N13: it could hear no twin while it rested. */
  listenAnew(): void {
    this.heardAtTimer &&= this.clock.timer;
    for (const signer of this.signers.filter(({ admitted }) => !admitted)) {
      signer.shownAtTimer = undefined;
      signer.claimant?.beginQuiet();
    }
  }

  /** F6 */
  enterRound(round: number): void {
    this.rounds.enter(round);
    const { h0, h1 } = this.heights;
    this.heights = { h0: this.tree.finalized.header.number, h1: h0, h2: h1 };
    this.wakeTimer = this.ghostTimer = undefined;
  }

  /** S14, S15 */
  readMoves(): void {
    for (const move of this.counting?.takeMoves() ?? []) {
      for (const claimant of this.claimants) claimant.takeMove(move);
    }
  }

  /** S15: F is about to move to that block. It may be told so twice. */
  noteEndBy(block: TreeBlock): void {
    const mark = { setId: this.set.id, round: this.tree.marks.get(block)!.round };
    this.counting?.noteMove(block, mark);
    this.readMoves();
  }

  /** The rule Finalize, with what follows from it by S5, S9 and S14. */
  finalize(block: TreeBlock): void {
    const { announcement } = block.header;
    const justification = this.tree.marks.get(block)!;
    const mark = { setId: this.set.id, round: justification.round };
    this.noteEndBy(block);
    const hasFollowed =
      mark.round < this.rounds.current ||
      this.rounds.poll(mark.round, PRECOMMIT).byMember.size >= this.set.t;
    this.tree.finalize(block);
    this.caughtUp ||= block.isFresh;
    // Old rounds that it catches up by do not show whether the key is at work now.
    for (const claimant of hasFollowed && this.caughtUp ? this.claimants : [])
      claimant.noteFollowed();
    for (const { resumed } of block.isFresh ? this.signers : [])
      if (resumed) resumed.isCleared = true;
    this.justifications = [announcement ? justification : this.justifications[0], justification];
    if (announcement) this.changeSet(new ValidatorSet(mark.setId + 1, announcement));
  }

  private changeSet(next: ValidatorSet): void {
    this.turns.noteSetChange((key) => next.has(key));
    for (const signer of this.signers) {
      // An earlier run may have voted in the new set (S8.1).
      if (signer.resumed?.isCleared === false) signer.fallSilent();
      if (!this.set.has(signer.key)) signer.shownAtTimer = undefined;
      if (next.has(signer.key) && !this.set.has(signer.key)) signer.claimant?.noteJoining();
    }
    this.rounds = new Rounds(this.tree, next, 1);
    this.heartbeats.changeSet(next);
    this.openSet();
  }

  /** On starting, and on changing set (F6, S3.2). */
  private openSet(): void {
    this.heights = { h0: this.tree.finalized.header.number, h1: -1, h2: -1 };
    this.wakeTimer = this.ghostTimer = undefined;
    for (const vote of this.savedRounds?.votes ?? []) this.hold(vote, true);
    for (const signer of this.signers) {
      const ballots = signer.log.votes.filter(({ setId, round }) => {
        return setId === this.set.id && round > 0;
      });
      for (const ballot of ballots) {
        this.hold(signer.pair ? signer.sign(ballot) : (ballot as Vote), true);
      }
    }
  }
}
