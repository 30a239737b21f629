/**
 * Judging parents by what comes past them (N17.1). Only a vote that the node holds, or a transaction
 * that it pools, counts against one: a peer's mere word could have every honest parent dropped (N14).
 */

import { PREVOTE, type Ballot } from "../core/codec/votes.js";
import { countOf } from "../core/consensus/poll.js";
import { comparePositions } from "../core/consensus/set.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { fromBitmaps } from "./members.js";
import type { Message } from "./messages.js";
import { ALL, type Parents } from "./parents.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";

const [LEAST_LATE, LATE_ROUNDS, LEAST_FETCHED] = [3, 2, 16];
/** A node that gets no votes lags, so samples of so many later rounds count too. */
const ROUNDS_AHEAD = 4;
/** Of one parent's, in those rounds. */
const [MAX_TARGETS, MAX_JUDGED] = [64, 256];

type Sample = { ballot: Ballot; members: bigint };

interface Record {
  /** Its last message for each target. */
  readonly shown: Map<string, Pick<Message<"votes">, "round" | "have" | "included">>;
  /** Those that have yet to be counted, since the node does not hold them. */
  judged: (Sample & { late: bigint })[];
  /** Since the node's position last moved. */
  counts: { all: number; late: number };
  lateRounds: number;
}

const nameOf = ({ round, kind, targetHash, targetNumber }: Ballot) =>
  `${round}/${kind}/${targetNumber}/${targetHash}`;

export class Samples {
  private readonly records = new Map<Peer, Record>();
  /** Oldest first. */
  private readonly waiting: (Sample & { dueMillis: number })[] = [];
  /** The round of each peer's last. It gives one in a round, however many keys it has. */
  private readonly sampled = new Map<string, number>();
  private position;
  /** In this U. It shows nothing if the mesh has raced the parent, or the node has wanted less of it. */
  private transactions = { pooled: 0, fetched: 0, isFair: false };

  constructor(
    private readonly node: Pick<Node, "consensus">,
    private readonly peers: Pick<Peers, "on" | "isFed">,
    private readonly parents: Pick<Parents, "asked" | "drop">,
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
    const { round, kind, have, included, signatures } = message;
    if (this.records.size === 0 || !this.isInHand(message)) return;
    const shown = this.records.get(peer)?.shown;
    if (shown) {
      if (shown.size < MAX_TARGETS) shown.set(nameOf(message), { round, have, included });
      return;
    }
    if (kind !== PREVOTE || signatures.length === 0) return;
    if (!peer.isMember || round <= (this.sampled.get(peer.origin) ?? 0)) return;
    const member = set.indexOf(peer.origin)!;
    if (!((included[member >> 3] >> (member & 7)) & 1)) return;
    this.sampled.set(peer.origin, round);
    const dueMillis = this.now() + slots.T / 5;
    this.waiting.push({ ballot: message, members: 1n << BigInt(member), dueMillis });
  }

  /** At each tick. */
  review(): void {
    const { position } = this.node.consensus;
    for (const record of this.records.values()) this.countHeld(record);
    if (comparePositions(position, this.position) !== 0) this.endRound();
    this.position = position;
    for (const peer of this.records.keys()) if (peer.given === 0) this.records.delete(peer);
    for (const peer of this.parents.asked) {
      if (peer.given > 0 && !this.records.has(peer))
        this.records.set(peer, {
          shown: new Map(),
          judged: [],
          counts: { all: 0, late: 0 },
          lateRounds: 0,
        });
    }
    // What a parent has sent may wait to be read.
    const isRead = [...this.records.keys()].every(({ isAwaitingTurn }) => !isAwaitingTurn);
    while (isRead && this.waiting[0]?.dueMillis <= this.now()) this.judge(this.waiting.shift()!);
    this.transactions.isFair &&= this.peers.isFed && !!this.first?.isWantedWhole;
  }

  private judge({ ballot, members }: Sample): void {
    const { set } = this.node.consensus;
    if (!this.isInHand(ballot)) return;
    for (const [peer, { shown, judged }] of this.records) {
      const last = shown.get(nameOf(ballot));
      let has = 0n;
      if (last) peer.heed(() => (has = fromBitmaps(last.have, last.included, set.keys.length)));
      const late = members & ~has && countOf(has) < set.t ? members & ~has : 0n;
      if (judged.length < MAX_JUDGED) judged.push({ ballot, members, late });
    }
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
      record.lateRounds = late >= LEAST_LATE && 3 * late > all ? record.lateRounds + 1 : 0;
      if (record.lateRounds >= LATE_ROUNDS)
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
