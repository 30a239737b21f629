/** Telling each peer what to send unasked (N13). */

import { EMPTY, toHex } from "../core/codec/scale.js";
import { STALL_UNITS } from "../core/consensus/clock.js";
import type { Node } from "../node/node.js";
import { higher, lower, REPORT_PRIORITY } from "../core/execution/priority.js";
import { attentiveMillis } from "../steps.js";
import { sample } from "./addresses.js";
import type { BusyChain } from "./busy.js";
import { asChore } from "./chores.js";
import { EVERYONE, toBitmap } from "./members.js";
import { ALL } from "./parents.js";
import { byTime, type Peer } from "./peer.js";
import type { Peers } from "./peers.js";

/** These have most credit, and have been first most often. The others are drawn anew in each U. */
const KEPT_SOURCES = 3;
const VOTE_SOURCES = 4;
const OFFER_SOURCES = 8;
/** On a busy chain, offers come only from these places: two that are kept, and two that are drawn. */
const BUSY_OFFER_PLACES = [0, 1, KEPT_SOURCES, KEPT_SOURCES + 1];
const BLOCKS_WANTED = 2;
const OLD_HEAD_UNITS = 2;

const NOTHING = { entries: false, offers: false, leastPriority: null, members: EMPTY };

const isSource = (peer: Peer) => !peer.closedBy && peer.status.round > 0;

export class Wants {
  /** The first few send entries, and the votes of all members: a split would cost more packets. */
  private sources: Peer[] = [];
  /** While the node sheds load, what would not get into the next few is not wanted. */
  private outbidding = 0n;
  /** For over half of the last U, the process was too late to read. */
  private isShortOfCpu = false;
  private unitBegan = { millis: performance.now(), attentiveMillis: attentiveMillis() };

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    private readonly chain: Pick<BusyChain, "isBusy">,
  ) {
    const tell = asChore("telling a peer what to send", (peer: Peer) => this.tell(peer));
    for (const event of ["joined", "placed", "turn"] as const) peers.on(event, tell);
    peers.on(
      "unit",
      asChore("choosing what to want", () => this.onUnit()),
    );
  }

  onUnit(): void {
    this.noteAttention();
    const { connected } = this.peers;
    const shuffled = sample(connected, connected.size).filter(isSource);
    const best = shuffled.toSorted(
      (a, b) => b.credit - a.credit || byTime(a, b) || b.firsts - a.firsts,
    );
    // One that is short of time keeps its chance to send offers, since its askers' have no other way.
    const drawn = shuffled.toSorted(byTime).filter((peer) => best.indexOf(peer) >= KEPT_SOURCES);
    const voting = [...best.slice(0, KEPT_SOURCES), ...drawn].slice(0, VOTE_SOURCES);
    const sources = new Set([...voting, ...shuffled]);
    this.sources = [...sources].slice(0, OFFER_SOURCES);
    for (const peer of this.peers.connected) peer.firsts /= 2;
    const { executor, pool } = this.node;
    const wanted = BLOCKS_WANTED * executor.mostTransactions();
    this.outbidding = executor.isShedding ? pool.priorityWithin(wanted) : 0n;
  }

  private noteAttention(): void {
    const began = this.unitBegan;
    const now = { millis: performance.now(), attentiveMillis: attentiveMillis() };
    this.isShortOfCpu =
      2 * (now.attentiveMillis - began.attentiveMillis) < now.millis - began.millis;
    this.unitBegan = now;
  }

  /** What would show it to be behind may lie unread, under all that it has asked for. */
  private get isSwamped(): boolean {
    const { slot, slots, tree } = this.node.consensus;
    return this.isShortOfCpu && tree.head.header.slot < slot - slots.inSlots(OLD_HEAD_UNITS);
  }

  /** Sends a Wants, unless the last one still holds. */
  tell(peer: Peer): void {
    const wants = this.node.relays ? this.wantsOf(peer) : NOTHING;
    const text = `${wants.entries}/${wants.offers}/${wants.leastPriority}/${toHex(wants.members)}`;
    if (text === peer.toldWants) return;
    peer.toldWants = text;
    peer.isWantedWhole = wants.leastPriority === 0n;
    peer.send({ type: "wants", ...wants });
  }

  private wantsOf(peer: Peer) {
    this.sources = this.sources.filter(isSource);
    if (isSource(peer) && !this.sources.includes(peer) && this.sources.length < OFFER_SOURCES)
      this.sources.push(peer);
    const isInMesh = !this.peers.isFed && this.sources.includes(peer);
    const isVoteSource = this.sources.slice(0, this.isSwamped ? 1 : VOTE_SOURCES).includes(peer);
    const [isParent, isFirst] = [peer.takes > 0, peer.takes === ALL];
    const isLean = this.chain.isBusy && this.sources.length > BUSY_OFFER_PLACES.length;
    const isOfferSource = !isLean || BUSY_OFFER_PLACES.includes(this.sources.indexOf(peer));
    const offers = (isInMesh && isOfferSource) || isParent || peer.isWitness || peer.route.asks;
    const entries = isVoteSource || isFirst;
    const members = (isVoteSource && isInMesh) || isParent ? EVERYONE : this.unheard(peer);
    // The first parent brings what all the sources of the mesh would.
    const share = isFirst ? OFFER_SOURCES : isLean ? OFFER_SOURCES / BUSY_OFFER_PLACES.length : 1;
    const least = this.node.pool.leastPriority(peer.origin, share);
    const worthwhile = higher(this.outbidding, least);
    // What a peer that asks has may have no other way to an author.
    const isLeft = this.node.load.standsAside && !peer.route.asks;
    const wantsOnlyReports = isLeft || this.isSwamped || this.isOverdue;
    const leastPriority = wantsOnlyReports ? REPORT_PRIORITY : lower(worthwhile, REPORT_PRIORITY);
    return { entries, offers, leastPriority, members };
  }

  /** Judged by signed blocks and votes, since a Status can lie. */
  private get isOverdue(): boolean {
    const { tree, rounds, set, slots } = this.node.consensus;
    const lagsInBlocks = [...tree.unexecuted].some((block) => {
      const isFar =
        block.header.number > tree.head.header.number + slots.perUnit && !tree.isEarly(block);
      const next = isFar ? block.firstNotValid : undefined;
      return next?.status === "whole";
    });
    const lagsInVotes = [...rounds.polls].some(([round, polls]) => {
      return round > rounds.current + 1 && polls.some(({ byMember }) => byMember.size > set.f);
    });
    return lagsInBlocks || lagsInVotes;
  }

  /** N8: an earlier release sends only those that are wanted, so while finality lags each follower is asked in turn. */
  private unheard(peer: Peer): Buffer {
    const { isStalled, heartbeats, set, clock, slots } = this.node.consensus;
    if (!isStalled && (!clock.hasStoodFor(STALL_UNITS) || heartbeats.byMember.size === 0))
      return EMPTY;
    const followers = [...this.peers.connected].filter(isSource);
    if (followers[Math.floor(clock.timer / slots.T) % followers.length] !== peer) return EMPTY;
    const unheard = set.keys.filter((key) => !heartbeats.byMember.has(key));
    return toBitmap(set.bitsOf(unheard), set.keys.length);
  }
}
