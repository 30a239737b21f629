/** One connection, what is known of the node at its other end, and the requests put to it. */

import type { Hash, Header, Key } from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import type { Justification } from "../core/codec/votes.js";
import { REPORT_PRIORITY } from "../core/execution/priority.js";
import { attentiveMillis } from "../steps.js";
import { isPrivate, originOf } from "./addresses.js";
import type { Feature } from "./features.js";
import { Link, type Stream } from "./link.js";
import {
  answerId,
  answerType,
  decodeAnswer,
  decodeMessage,
  NO_WAY,
  type Answers,
  type Message,
} from "./messages.js";
import { Pace } from "./pace.js";
import { PeerClock } from "./peer-clock.js";
import type { Ends } from "./wire/post.js";

export const MAX_OUTSTANDING = 16;
/** Others are asked long before this, but a late answer is still taken (N6). */
const REQUEST_TIMEOUT_MILLIS = 120_000;
const NEAR_MILLIS = 20;
/** Roughly what a precommit or a header takes to hold, besides a header's bytes. */
const ITEM_BYTES = 500;

type Request<T extends keyof Answers> = Omit<Message<T>, "id"> & { type: T };

/** What all the peers of one origin may cost in a slot. */
const ALLOWANCE = {
  /** Short ids that nobody had offered before. */
  newIds: 16_384,
  /** Targets that it shows votes for, though this node holds none. */
  newTargets: 256,
  /** Rounds past the next, in which it brings the first vote. */
  farRounds: 8,
  foldedLists: 32,
  wantedBytes: 2 ** 26,
  /** Of large transactions, which must use up nothing that others need (N9). */
  bulkBytes: 2 ** 26,
  /** Blocks past the first few of one author and slot. */
  rivals: 2,
};
const MISS_UNITS = 8;

/** What is kept of an origin, so that reconnecting renews nothing (N4). */
export class Ledger {
  readonly allowance = { ...ALLOWANCE };
  /** For how many more U its last miss counts. */
  missUnits = 0;

  /** At each slot. */
  renew(): void {
    Object.assign(this.allowance, ALLOWANCE);
  }

  /** Once in each U. Returns whether there is still anything to remember. */
  age(): boolean {
    this.missUnits = Math.max(this.missUnits - 1, 0);
    return this.missUnits > 0;
  }
}

export class Peer extends Link {
  readonly openedMillis = attentiveMillis();
  /** Where it really is, whatever its Hello says. */
  readonly remote: { host: string; port?: number; isPrivate: boolean; isHere: boolean };
  /** From its Hello. A proof is checked once its key matters, and then moves to `keys`. */
  greeting?: { address: string; features: Feature[]; keys: Key[]; unchecked: Map<Key, Buffer> };
  /** The keys in this node's Hello. */
  provedToIt: Key[] = [];
  /** It has proved a key of the current set. */
  isMember = false;
  /** N5.1: its place is on top of all others. */
  isPinned = false;
  /** Its last Status, which every peer past the handshake has. */
  status!: Message<"status">;
  /** How far its wall clock was ahead of this node's, by that Status. It is compared only once. */
  leadMillis?: number;
  readonly clock = new PeerClock();

  /** N16. A peer can seem further than it is, but never nearer. */
  roundTripMillis?: number;
  readonly pace = new Pace();
  /** The last blocks that it announced. */
  announced: Hash[] = [];
  /** The last header that it announced, or gave by number. Its ancestors are worth fetching. */
  lead?: Header;
  /** By round, kind and target (N7). */
  readonly knownVotes = new Map<string, { has: bigint; shown: bigint }>();
  /** Its last Wants, and this node's last to it. */
  wants = { entries: false, offers: false, leastPriority: null as bigint | null, members: 0n };
  toldWants?: string;
  /** Its last Route. */
  route = { distance: NO_WAY, asks: false };
  /** Its last Tree (N17.1), and what that says of how to send to it (N17.2). */
  tree?: Message<"tree">;
  isFed = false;
  isQuiet = false;
  /** The share that this node asks of it, and as much of that as it gives. With any, it is a parent. */
  takes = 0;
  given = 0;
  /** As a parent, in the last round in which it was judged. */
  wasTimely = false;
  isWitness = false;
  /** This node's last Wants asked it for transactions of any priority. */
  isWantedWhole = false;
  /** How many votes of the rounds in hand it was the first to bring, halved each U. Early ones count more. */
  firsts = 0;
  /** Those it sent whose targets are not yet live. Kept by peer, so a forgery hides no other. */
  justifications: Justification[] = [];
  /** Its requests that are not yet answered. */
  unanswered = 0;
  /** Of the transactions that it has asked this node to keep, and that wait their turn (N15). */
  keepingBytes = 0;
  /** This node has no room for it, and serves it only until it closes (N5). */
  isTurnedAway = false;
  /** It has sent Wants, which a node with no room never does. */
  hasKeptUs = false;
  /** Its Challenge has yet to be answered with Folded. */
  awaitsFold = false;
  /** Set as it joins. */
  ledger = new Ledger();
  /** A node that is dialled may send one Peers unasked (N5). More would wash out the address book. */
  peersDue: number;

  private readonly outstanding = new Map<number, (answer?: Message) => void>();
  private nextId = 0;

  constructor(
    socket: Stream & Ends,
    readonly identity: Key,
    /** Set if this node dialled. */
    readonly dialled: string | undefined,
    receive: (peer: Peer, message: Message) => void,
  ) {
    super(socket, (bytes) => {
      const id = answerId(bytes);
      // N4: an answer that was not asked for is never decoded.
      if (id === undefined) receive(this, decodeMessage(bytes));
      else this.outstanding.get(id)?.(decodeAnswer(bytes));
    });
    const { remoteAddress: host = "", remotePort: port } = socket;
    this.origin = originOf(host);
    const isHere = host === socket.localAddress || this.origin === "127.0.0.1";
    this.remote = { host, port, isPrivate: isPrivate(host), isHere };
    this.isVetted = !!dialled;
    this.peersDue = dialled ? 1 : 0;
    socket.on("close", () => this.outstanding.forEach((settle) => settle()));
  }

  /** For the log, so nothing that could pass for a line of it. */
  get name(): string {
    const address = this.dialled || this.greeting?.address || "";
    return /^[\w.:[\]-]+$/.test(address) ? address : this.identity.slice(0, 10);
  }

  /** N3.1: what belongs to a feature goes only to a peer that has it. */
  knows(feature: Feature): boolean {
    return !!this.greeting?.features.includes(feature);
  }

  get isNear(): boolean {
    return (this.roundTripMillis ?? Infinity) <= NEAR_MILLIS;
  }

  /** It wants only reports, so it is probably late with votes. */
  get isShortOfTime(): boolean {
    return (this.wants.leastPriority ?? 0n) >= REPORT_PRIORITY;
  }

  get allowance(): Ledger["allowance"] {
    return this.ledger.allowance;
  }

  /** How far its word is taken. Every vetted peer has more than any stranger. */
  get credit(): number {
    return 2 * Number(this.isVetted) + Number(this.ledger.missUnits === 0);
  }

  /** It did not give in time what it was asked for. */
  noteMiss(): void {
    this.ledger.missUnits = MISS_UNITS;
  }

  override get heldBytes(): number {
    return this.justifications.reduce((sum, { precommits, ancestry }) => {
      const headerBytes = byteLength(ancestry.map(({ bytes }) => bytes));
      return sum + ITEM_BYTES * (precommits.length + ancestry.length) + 4 * headerBytes;
    }, super.heldBytes + this.keepingBytes);
  }

  /** How many more requests it may be sent. */
  get room(): number {
    return MAX_OUTSTANDING - this.outstanding.size;
  }

  /**
   * Gives nothing if the peer is busy, is too slow, or goes away. `take` gets the answer first, in
   * the peer's turn, so that the peer pays for the work.
   */
  request<T extends keyof Answers>(
    request: Request<T>,
    take?: (answer: Message<Answers[T]>) => void,
  ): Promise<Message<Answers[T]> | undefined> {
    if (this.room === 0 || this.closedBy) return Promise.resolve(undefined);
    const id = this.nextId++ % 2 ** 32;
    this.send({ ...request, id } as unknown as Message);
    return new Promise((resolve) => {
      const settle = (answer?: Message) => {
        clearTimeout(timer);
        this.outstanding.delete(id);
        const fits = answer?.type === answerType(request.type);
        const fitting = fits ? (answer as unknown as Message<Answers[T]>) : undefined;
        if (fitting) take?.(fitting);
        resolve(fitting);
      };
      const timer = setTimeout(settle, REQUEST_TIMEOUT_MILLIS);
      this.outstanding.set(id, settle);
    });
  }

  askForPeers(): void {
    this.peersDue++;
    this.send({ type: "getPeers" });
  }
}

/** Those that are short of time go last. */
export const byTime = (a: Peer, b: Peer) => Number(a.isShortOfTime) - Number(b.isShortOfTime);
