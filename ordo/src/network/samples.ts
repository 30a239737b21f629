/**
 * Judging parents by what comes past them (N17.1). Only a vote that the node holds, or a transaction
 * that it pools, counts against one: a peer's mere word could have every honest parent dropped (N14).
 */

import { PREVOTE, type Ballot } from "../core/codec/votes.js";
import { countOf } from "../core/consensus/poll.js";
import { comparePositions } from "../core/consensus/set.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import type { BusyChain } from "./busy.js";
import { fromBitmaps } from "./members.js";
import type { Message } from "./messages.js";
import { ALL, type Parents } from "./parents.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import { keyOf } from "./votes.js";

const [LEAST_LATE, LEAST_FETCHED] = [3, 16];
/** A parent goes once it has been late in two rounds running, or in so many of the last few. */
const [LATE_ROUNDS, LAST_ROUNDS] = [3, 8];
/** A node that gets no votes lags, so samples of so many later rounds count too. */
const ROUNDS_AHEAD = 4;
/** Of one parent's, in those rounds. */
const [MAX_TARGETS, MAX_JUDGED] = [64, 256];

type Sample = { ballot: Ballot; members: bigint };

interface Record {
  /** For each target: the votes that it has sent. */
  readonly shown: Map<string, { round: number; sent: bigint }>;
  /** Those that have yet to be counted, since the node does not hold them. */
  judged: (Sample & { late: bigint })[];
  /** Since the node's position last moved. */
  counts: { all: number; late: number };
  /** Newest first. */
  lateness: boolean[];
}

const nameOf = ({ round, kind, targetHash, targetNumber }: Ballot) =>
  keyOf(round, kind, targetHash, targetNumber);

export class Samples {
  private readonly records = new Map<Peer, Record>();
  /** Oldest first. */
  private waiting: (Sample & { dueMillis: number })[] = [];
  /** The round of each peer's last. It gives one in a round, however many keys it has. */
  private readonly sampled = new Map<string, number>();
  private position;
  /** In this U. It shows nothing if the mesh has raced the parent, or the node has wanted less of it. */
  private transactions = { pooled: 0, fetched: 0, isFair: false };

  constructor(
    private readonly node: Pick<Node, "consensus">,
    private readonly peers: Pick<Peers, "on" | "isFed">,
    private readonly parents: Pick<Parents, "asked" | "drop">,
    private readonly chain: BusyChain,
    private readonly now = attentiveMillis,
  ) {
    this.position = node.consensus.position;
    peers.on("votes", (peer, message) => this.takeVotes(peer, message));
    peers.on("lacked", (ballot, members) => this.judge({ ballot, members }));
    peers.on("pooled", (fetchedFrom) => {
      this.transactions.pooled++;
      if (fetchedFrom && fetchedFrom.given < ALL) this.transactions.fetched++;
    });
    peers.on("unit", () => this.judgeTransactions());
  }

  private get first(): Peer | undefined {
    return this.parents.asked.find(({ given }) => given === ALL);
  }

  private isInHand({ setId, round }: Ballot): boolean {
    const { set, rounds } = this.node.consensus;
    return setId === set.id && round >= rounds.current && round <= rounds.current + ROUNDS_AHEAD;
  }

  private takeVotes(peer: Peer, message: Message<"votes">): void {
    const { set, slots } = this.node.consensus;
    const { round, kind, included, signatures } = message;
    if (this.records.size === 0 || !this.isInHand(message)) return;
    const shown = this.records.get(peer)?.shown;
    if (shown) {
      const name = nameOf(message);
      const sent = (shown.get(name)?.sent ?? 0n) | fromBitmaps(included, included, set.keys.length);
      if (shown.has(name) || shown.size < MAX_TARGETS) shown.set(name, { round, sent });
      return;
    }
    if (kind !== PREVOTE || signatures.length === 0) return;
    if (!peer.isMember || round <= (this.sampled.get(peer.origin) ?? 0)) return;
    const member = set.indexOf(peer.origin)!;
    if (!((included[member >> 3] >> (member & 7)) & 1)) return;
    this.sampled.set(peer.origin, round);
    // On a busy chain honest parents are later, and the mesh would be later still.
    const dueMillis = this.now() + ((this.chain.isBusy ? 2 : 1) * slots.T) / 5;
    this.waiting.push({ ballot: message, members: 1n << BigInt(member), dueMillis });
  }

  /** At each tick. */
  review(): void {
    const { position } = this.node.consensus;
    const hasMoved = comparePositions(position, this.position) !== 0;
    if (hasMoved && position.setId === this.position.setId) this.creditPassed();
    for (const record of this.records.values()) this.countHeld(record);
    if (hasMoved) this.endRound();
    this.position = position;
    for (const peer of this.records.keys()) if (peer.given === 0) this.records.delete(peer);
    for (const peer of this.parents.asked) {
      if (peer.given > 0 && !this.records.has(peer))
        this.records.set(peer, {
          shown: new Map(),
          judged: [],
          counts: { all: 0, late: 0 },
          lateness: [],
        });
    }
    // What a parent has sent may wait to be read.
    const isRead = [...this.records.keys()].every(({ isAwaitingTurn }) => !isAwaitingTurn);
    while (isRead && this.waiting[0]?.dueMillis <= this.now()) this.judge(this.waiting.shift()!);
    this.transactions.isFair &&= this.peers.isFed && !!this.first?.isWantedWhole;
  }

  private judge(sample: Sample): void {
    const { ballot } = sample;
    for (const [peer, { judged }] of this.isInHand(ballot) ? this.records : []) {
      const { timely, late } = this.split(peer, sample);
      if (judged.length < MAX_JUDGED) judged.push({ ballot, members: timely | late, late });
    }
  }

  /** Where rounds end within T/5 no sample comes due, but a parent can still be seen to be timely. */
  private creditPassed(): void {
    const passed = this.waiting.filter(({ ballot }) => !this.isInHand(ballot));
    this.waiting = this.waiting.filter(({ ballot }) => this.isInHand(ballot));
    for (const [peer, { judged }] of this.records) {
      for (const sample of passed)
        if (this.split(peer, sample).timely) judged.push({ ...sample, late: 0n });
    }
  }

  /** With t like them, it need send no more. What this node has shown it counts neither way. */
  private split(peer: Peer, { ballot, members }: Sample): { timely: bigint; late: bigint } {
    const { t } = this.node.consensus.set;
    const name = nameOf(ballot);
    const sent = this.records.get(peer)!.shown.get(name)?.sent ?? 0n;
    if (!(members & ~sent) || countOf(sent) >= t) return { timely: members, late: 0n };
    const excused = sent | (peer.knownVotes.get(name)?.shown ?? 0n);
    return { timely: members & sent, late: countOf(excused) >= t ? 0n : members & ~excused };
  }

  private countHeld(record: Record): void {
    const { rounds } = this.node.consensus;
    record.judged = record.judged.filter((sample) => {
      const held = sample.members & (rounds.target(sample.ballot)?.members ?? 0n);
      record.counts.all += countOf(held);
      record.counts.late += countOf(held & sample.late);
      return (sample.members &= ~held) !== 0n && this.isInHand(sample.ballot);
    });
  }

  private endRound(): void {
    const { position } = this.node.consensus;
    const isSameSet = position.setId === this.position.setId;
    if (!isSameSet) this.sampled.clear();
    for (const [peer, record] of this.records) {
      for (const [name, { round }] of record.shown)
        if (round < position.round || !isSameSet) record.shown.delete(name);
      const { all, late } = record.counts;
      if (all === 0) continue;
      record.counts = { all: 0, late: 0 };
      const isLate = late >= LEAST_LATE && 3 * late > all;
      const lateness = (record.lateness = [isLate, ...record.lateness.slice(0, LAST_ROUNDS - 1)]);
      peer.wasTimely = !isLate;
      if (isLate && (lateness[1] || lateness.filter(Boolean).length >= LATE_ROUNDS))
        this.parents.drop(peer, `it was late with ${late} of ${all} votes`);
    }
  }

  private judgeTransactions(): void {
    const { first } = this;
    const { pooled, fetched, isFair } = this.transactions;
    this.transactions = { pooled: 0, fetched: 0, isFair: this.peers.isFed };
    if (first && isFair && fetched >= LEAST_FETCHED && 3 * fetched > pooled)
      this.parents.drop(first, `it left out ${fetched} of ${pooled} transactions`);
  }
}
