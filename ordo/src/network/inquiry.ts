/**
 * Whom to ask for one thing that several peers say they have (N14). Any of them may be lying,
 * so a request holds back only peers with no more credit than the one that was asked, and a peer
 * that lets its wait run out loses credit.
 */

import type { Target } from "../core/consensus/poll.js";
import type { Slots } from "../core/consensus/slots.js";
import { attentiveMillis } from "../steps.js";
import type { Peer } from "./peer.js";

export type Claimant = Pick<
  Peer,
  "credit" | "isMember" | "isVetted" | "closedBy" | "noteMiss" | "roundTripMillis"
>;

export interface Need {
  key: string;
  /** The peers that say they have it. Without this, any peer may be asked. */
  claims?(peer: Peer): boolean;
  ask(peer: Peer): Promise<unknown>;
  /** Before the first request: what is about to arrive by gossip need not be fetched. */
  graceMillis?: number;
  /** After a request, before the next. */
  patienceMillis?: number;
  /** Bodies can fill a slow link, so each peer is asked for them at its own pace. */
  isLarge?: boolean;
  /** The held votes that it is needed for. */
  targets?: Target[];
}

interface Turn {
  readonly peer: Claimant;
  /** The lap in which it is next asked. */
  lap: number;
  /** How often it has been asked. It is left alone for twice as long each time. */
  count: number;
  /** From when it may be asked. */
  againMillis: number;
  owesAnswer: boolean;
}

/** A nearer peer is asked too only if it should be sooner by this, even after two round trips (N16). */
const OVERTAKING_MILLIS = 20;

const isConnected = ({ peer }: Turn) => !peer.closedBy;

export class Inquiry {
  /** When any peer was last asked, and first. */
  askedMillis?: number;
  private firstMillis?: number;
  private turns: Turn[] = [];
  /** Newcomers join the next lap, so that reconnecting keeps nobody from a turn. */
  private lap = 0;
  /** The request that holds others back. */
  private open?: { peer: Claimant; halfMillis: number; dueMillis: number };

  constructor(
    private readonly slots: Slots,
    /** What is about to arrive by gossip need not be fetched. */
    private readonly notBeforeMillis = 0,
    private readonly now = attentiveMillis,
  ) {}

  /** For some of the things that it stands for, whose ways now part from the others'. */
  copy(): Inquiry {
    const copy = Object.assign(new Inquiry(this.slots), this);
    copy.turns = this.turns.map((turn) => ({ ...turn }));
    return copy;
  }

  get awaited(): Claimant | undefined {
    return this.open?.peer;
  }

  get isOverdue(): boolean {
    return !this.open || this.open.dueMillis <= this.now();
  }

  hasAsked(peer: Claimant): boolean {
    return !!this.turnOf(peer)?.count;
  }

  /** For something large: whether that peer is too slow to be asked beside one that stands as high. */
  isCoveredFor(other: Peer): boolean {
    const { isVetted, isMember, pace } = other;
    if (this.mayOvertake(other, this.now()) && !pace.isOverdue) return false;
    const covers = ({ peer, owesAnswer }: Turn) =>
      owesAnswer && !peer.closedBy && peer.isVetted >= isVetted && peer.isMember >= isMember;
    return this.turns.some(covers) && !pace.mayOvertake(this.firstMillis!);
  }

  /** It stands as high as the awaited peer, and is so much nearer that it would deliver well before. */
  private mayOvertake({ credit, isMember, roundTripMillis = Infinity }: Claimant, now: number) {
    const awaited = this.open?.peer;
    if (!awaited || credit < awaited.credit || isMember < awaited.isMember) return false;
    const expectedMillis = this.askedMillis! + (awaited.roundTripMillis ?? 0);
    return now + 2 * roundTripMillis + OVERTAKING_MILLIS < expectedMillis;
  }

  /** Whom to ask now: the next in turn, and any who overrides it. The caller asks them all. */
  next<T extends Claimant>(claimants: T[], waitMillis: number): T[] {
    const now = this.now();
    if (now < this.notBeforeMillis) return [];
    if (this.open && (this.open.dueMillis <= now || this.open.peer.closedBy)) {
      this.open.peer.noteMiss();
      this.open = undefined;
    }
    if (!this.turns.every(isConnected)) this.turns = this.turns.filter(isConnected);
    const turns = claimants.map((peer) => this.enter(peer, now));
    const asked: T[] = [];
    for (let turn; (turn = this.choose(turns, now, waitMillis)); asked.push(turn.peer as T)) {
      // An override comes out of turn, and does not end the lap for those who still wait in it.
      if (!this.open) this.lap = Math.max(this.lap, turn.lap);
      this.askedMillis = now;
      this.firstMillis ??= now;
      turn.owesAnswer = true;
      turn.lap = this.lap + 1;
      turn.againMillis = now + this.slots.backOff(waitMillis, ++turn.count);
      this.open = {
        peer: turn.peer,
        halfMillis: now + waitMillis / 2,
        dueMillis: now + waitMillis,
      };
    }
    return asked;
  }

  /** Another may be asked at once. An answer that took most of its wait is no better than none. */
  noteAnswer(peer: Claimant): void {
    const turn = this.turnOf(peer);
    if (turn) turn.owesAnswer = false;
    if (this.open?.peer === peer && this.now() < this.open.halfMillis) this.open = undefined;
  }

  /** The awaited peer gave all that it was asked for, and may be asked for more. */
  noteDelivery(): void {
    this.turns = this.turns.filter(({ peer }) => peer !== this.open?.peer);
    this.open = undefined;
  }

  private enter(peer: Claimant, now: number): Turn {
    const known = this.turnOf(peer);
    if (known) return known;
    const turn = { peer, lap: this.lap + 1, count: 0, againMillis: now, owesAnswer: false };
    this.turns.push(turn);
    return turn;
  }

  /** The earliest lap goes first, so that each has a turn. Credit comes next, and then chance. */
  private choose(turns: Turn[], now: number, waitMillis: number): Turn | undefined {
    let best: Turn | undefined;
    let bestScore = -Infinity;
    for (const turn of turns) {
      // Anyone can have itself dialled, so all who are no members hold a member back for one wait.
      const hasWaited = turn.peer.isMember && now >= turn.againMillis + waitMillis;
      const isOverriding =
        (hasWaited && !this.open?.peer.isMember) || this.mayOvertake(turn.peer, now);
      const isHeldBack = this.open && turn.peer.credit <= this.open.peer.credit && !isOverriding;
      if (isHeldBack || turn.againMillis > now || !isConnected(turn)) continue;
      const score = -10 * turn.lap + turn.peer.credit + Math.random();
      if (score > bestScore) [best, bestScore] = [turn, score];
    }
    return best;
  }

  private turnOf(peer: Claimant): Turn | undefined {
    for (const turn of this.turns) if (turn.peer === peer) return turn;
    return undefined;
  }
}
