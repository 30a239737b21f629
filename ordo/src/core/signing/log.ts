/** What one key has signed (S1, S3), in memory and in the exchange format (S11). */

import { Challenge, hashIn, ZERO_CHALLENGE, type Hash, type Key } from "../codec/block.js";
import { decode, fromHex, natural } from "../codec/scale.js";
import { KINDS, stageOf, type Ballot } from "../codec/votes.js";
import { comparePositions, type Position } from "../consensus/set.js";
import { compareClaims, runOf } from "./claim.js";

export interface LogJson {
  key: Key;
  trusted: boolean;
  retired: boolean;
  last_slot: number;
  slots?: number[];
  term?: Challenge;
  claims?: Challenge[];
  floor: { set: number; round: number };
  votes: { set: number; round: number; kind: number; hash: Hash; number: number }[];
}

/** S13 */
const MAX_CLAIMS = 1024;

export class SigningLog {
  trusted = false;
  retired = false;
  slotFloor = 0;
  /** Those that it sealed, above the slot floor. */
  slots: number[] = [];
  floor: Position = { setId: 0, round: 0 };
  votes: Ballot[] = [];
  /** The claim by which the key was last admitted (S13). */
  term = ZERO_CHALLENGE;
  /** Each run's greatest, while it exceeds the term. Ascending. */
  claims: Challenge[] = [];

  constructor(readonly key: Key) {}

  /** The vote of that position and stage. */
  find(vote: Position & { kind: number }): Ballot | undefined {
    const stage = stageOf(vote.kind);
    return this.votes.find(
      (own) => stageOf(own.kind) === stage && comparePositions(own, vote) === 0,
    );
  }

  holds(vote: Ballot): boolean {
    const { kind, targetHash, targetNumber } = vote;
    const own = this.find(vote);
    return own?.kind === kind && own.targetHash === targetHash && own.targetNumber === targetNumber;
  }

  isAboveFloor(position: Position): boolean {
    return comparePositions(position, this.floor) > 0;
  }

  /** S3 */
  allows(vote: Position & { kind: number }): boolean {
    const hasHigher = this.votes.some((own) => comparePositions(own, vote) > 0);
    return this.isAboveFloor(vote) && !hasHigher && !this.find(vote);
  }

  record({ kind, targetHash, targetNumber, round, setId }: Ballot): void {
    this.votes.push({ kind, targetHash, targetNumber, round, setId });
    // The votes that ended the last set stay until a quorum has voted in this one.
    const lastSet = { setId: Math.max(setId - 1, 0), round: 0 };
    this.raiseFloor(round > 1 ? { setId, round: round - 2 } : lastSet);
  }

  raiseFloor(position: Position): void {
    if (this.isAboveFloor(position)) this.floor = position;
    this.votes = this.votes.filter((vote) => this.isAboveFloor(vote));
  }

  /** S4 */
  allowsSlot(slot: number): boolean {
    return slot > this.slotFloor && !this.slots.includes(slot);
  }

  /** Records sealed slots, and raises the slot floor to at least `floor`. */
  recordSlots(slots: number[], floor = 0): void {
    this.slotFloor = Math.max(this.slotFloor, floor);
    const all = new Set([...this.slots, ...slots]);
    this.slots = [...all].filter((it) => it > this.slotFloor).sort((a, b) => a - b);
  }

  exceedsTerm(claim: Challenge): boolean {
    return compareClaims(claim, this.term) > 0;
  }

  knows(claim: Challenge): boolean {
    return this.claims.some((own) => runOf(own) === runOf(claim) && compareClaims(own, claim) >= 0);
  }

  /** Whether logging that claim would change anything. */
  lacks(claim: Challenge): boolean {
    const hasRoom = this.claims.length < MAX_CLAIMS || compareClaims(claim, this.claims[0]) > 0;
    return hasRoom && this.exceedsTerm(claim) && !this.knows(claim);
  }

  recordClaims(claims: Challenge[]): void {
    const all = [...this.claims, ...claims].filter((it) => this.exceedsTerm(it));
    const greatest = new Map(all.sort(compareClaims).map((it) => [runOf(it), it]));
    this.claims = [...greatest.values()].sort(compareClaims).slice(-MAX_CLAIMS);
  }

  raiseTerm(term: Challenge): void {
    if (this.exceedsTerm(term)) this.term = term;
    this.recordClaims([]);
  }

  /** S1: the node has yet to come back to where the key has been. */
  isAheadOf(position: Position): boolean {
    return [this.floor, ...this.votes].some((own) => comparePositions(own, position) > 0);
  }

  /** Whether it shows no vote and no seal, not even by a floor (S2). */
  get isBlank(): boolean {
    return this.slotFloor === 0 && new SigningLog(this.key).accountsFor(this);
  }

  /** Whether this log bars all that the other shows to have been signed (S11). */
  accountsFor(other: SigningLog): boolean {
    return (
      !this.isAboveFloor(other.floor) &&
      other.votes.every((vote) => !this.isAboveFloor(vote) || this.holds(vote)) &&
      !other.slots.some((slot) => this.allowsSlot(slot))
    );
  }

  /** A vote of the other log whose place is taken here by a different one. */
  conflictWith(other: SigningLog): Ballot | undefined {
    return other.votes.find((vote) => this.find(vote) && !this.holds(vote));
  }

  /** Takes the higher of each floor, and the votes and slots of both (S10). */
  absorbSigned(other: SigningLog): void {
    this.recordSlots(other.slots, other.slotFloor);
    this.votes.push(...other.votes.filter((vote) => !this.find(vote)));
    this.raiseFloor(other.floor);
  }

  /** Takes the greater term and the claims of both, too (S10, S11). */
  absorb(other: SigningLog): void {
    this.absorbSigned(other);
    this.raiseTerm(other.term);
    this.recordClaims(other.claims);
  }

  /** Whether the other has a floor, a vote or a slot to add to this one. */
  lacksSignedOf(other: SigningLog): boolean {
    return !this.accountsFor(other) || other.slotFloor > this.slotFloor;
  }

  /** Whether the other has anything to add to this one. */
  lacksAnyOf(other: SigningLog): boolean {
    const lacksClaim = other.claims.some((claim) => this.lacks(claim));
    return lacksClaim || this.exceedsTerm(other.term) || this.lacksSignedOf(other);
  }

  /** S10 */
  isFurtherThan(other: SigningLog): boolean {
    const order = comparePositions(this.highest, other.highest);
    return (order || compareClaims(this.term, other.term)) > 0;
  }

  private get highest(): Position {
    return [this.floor, ...this.votes].sort(comparePositions).at(-1)!;
  }

  /** S10's writing, for two parts of a mirror. A term may have fallen, so the further one's counts. */
  absorbMirrored(other: SigningLog): void {
    if (other.isFurtherThan(this)) this.term = other.term;
    this.absorbSigned(other);
    this.recordClaims(other.claims);
  }

  hasVotesOf({ floor, votes }: SigningLog): boolean {
    const isAsLong = votes.length === this.votes.length;
    return (
      isAsLong && comparePositions(floor, this.floor) === 0 && votes.every((it) => this.holds(it))
    );
  }

  withoutVotes(): Omit<LogJson, "floor" | "votes"> {
    return {
      key: this.key,
      trusted: this.trusted,
      retired: this.retired,
      last_slot: this.slotFloor,
      slots: this.slots,
      term: this.term,
      claims: this.claims,
    };
  }

  toJSON(): LogJson {
    return {
      ...this.withoutVotes(),
      floor: { set: this.floor.setId, round: this.floor.round },
      votes: this.votes.map(({ setId, round, kind, targetHash, targetNumber }) => {
        return { set: setId, round, kind, hash: targetHash, number: targetNumber };
      }),
    };
  }

  static fromJSON(json: LogJson): SigningLog {
    const log = new SigningLog(hashIn(json.key));
    log.trusted = json.trusted === true;
    log.retired = json.retired === true;
    const slots = (json.slots ?? []).map((slot) => natural(slot, 2 ** 48));
    log.recordSlots(slots, natural(json.last_slot, 2 ** 48));
    log.votes = json.votes.map((vote) => ({
      ...position(vote),
      kind: natural(vote.kind, KINDS.length),
      targetHash: hashIn(vote.hash),
      targetNumber: natural(vote.number, 2 ** 32),
    }));
    log.raiseFloor(position(json.floor));
    log.raiseTerm(claimIn(json.term ?? ZERO_CHALLENGE));
    log.recordClaims((json.claims ?? []).map(claimIn));
    return log;
  }
}

const TOLD_VOTES = 64;

/** The last votes that a signer has told of, with their signatures. Each bars only its own place (G2). */
export class ToldLog extends SigningLog {
  override allows(vote: Position & { kind: number }): boolean {
    return this.isAboveFloor(vote) && !this.find(vote);
  }

  override record(vote: Ballot): void {
    this.votes = [...this.votes, vote].slice(-TOLD_VOTES);
  }
}

const claimIn = (text: string) => decode(Challenge, fromHex(text));

function position({ set, round }: LogJson["floor"]): Position {
  return { setId: natural(set, 2 ** 49), round: natural(round, 2 ** 48) };
}
