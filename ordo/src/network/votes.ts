/** Relaying votes (N7). */

import { byteLength, ensure } from "../core/codec/scale.js";
import { PREVOTE, PROPOSAL, type Ballot } from "../core/codec/votes.js";
import { countOf, type Target } from "../core/consensus/poll.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import { attentiveMillis } from "../steps.js";
import { DeferredVotes } from "./deferred.js";
import { Inquiry } from "./inquiry.js";
import { frame, type Frames } from "./link.js";
import { fromBitmaps, fromPattern, indices, toBitmap } from "./members.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import { VoteChecks } from "./vote-checks.js";

/** A gap is given up after this long. Peers show their votes again if the round goes on (N7). */
const GAP_UNITS = 3;
/** Every gap is looked at on every tick, and strangers are many. */
const STRANGERS_TARGET_PRICE = 8;

/** Votes for one round, kind and target that peers have shown, and this node lacks. */
interface Gap {
  readonly message: Omit<Message<"wantVotes">, "members"> & Ballot;
  readonly inquiry: Inquiry;
  /** What was shown, and from when it is overdue. Each peer has its own, oldest first. */
  readonly showings: Map<Peer, { members: bigint; dueMillis: number }[]>;
  /** What the awaited peer was asked for. */
  asked: bigint;
  /** When a peer last showed more. */
  unit: number;
}

export function keyOf(round: number, kind: number, hash: string, number: number): string {
  return `${round}/${kind}/${number}/${hash}`;
}

/** The members whose votes the peer has, and was last shown. */
function knownOf({ knownVotes }: Peer, key: string) {
  if (!knownVotes.has(key)) knownVotes.set(key, { has: 0n, shown: 0n });
  return knownVotes.get(key)!;
}

export class VoteGossip {
  private readonly gaps = new Map<string, Gap>();
  /** When the round last changed, or `have` was last repeated. */
  private since = { setId: 0, round: 0, unit: 0, timer: 0 };
  /** The members whose keys are here, or at a peer that asks this node to relay (N7). */
  private own = 0n;
  /** By round, kind and target: those that came in this U from a peer that asks, which go to the parents (N17.2). */
  private readonly upward = new Map<string, bigint>();
  /** After a skip (S12), this round's votes must cross the nodes that did not skip. */
  private gathered = { setId: 0, round: 0 };
  /** How many votes each had when all peers were last sent what they want of it. */
  private readonly relayed = new Map<Target, number>();
  private readonly checks: VoteChecks;
  private readonly deferred = new DeferredVotes((peer, message) => this.takeVotes(peer, message));

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    onNewVotes = (_areDeciding: boolean) => {},
    /** Sends the Status that the peer is owed. */
    private readonly beforeSending = (_: Peer) => {},
  ) {
    this.checks = new VoteChecks(node, this.deferred, onNewVotes);
    node.on("keys", () => this.move());
    peers.on("status", this.onStatus.bind(this));
    peers.on("wants", this.takeWants.bind(this));
    peers.on("votes", (peer, message) => this.deferred.offer(peer, message));
    peers.on("wantVotes", this.takeWantVotes.bind(this));
    peers.on("unit", () => this.onUnit());
    peers.on("lap", () => {
      const { heartbeats, set } = node.consensus;
      this.gathered = { setId: set.id, round: heartbeats.gatheredRound };
    });
  }

  /** Those whose votes it sends. */
  private get roundsInHand(): number[] {
    const { setId, round } = this.node.consensus.position;
    const { gathered } = this;
    const isGathered = gathered.setId === setId && gathered.round > round + 1;
    return [round - 1, round, round + 1, ...(isGathered ? [gathered.round] : [])];
  }

  onStatus(peer: Peer, earlier?: Message<"status">): void {
    if (earlier && earlier.round > 0 && earlier.setId === peer.status.setId) return;
    peer.knownVotes.clear();
    this.relayed.clear();
  }

  takeWants(peer: Peer, wants: Message<"wants">): void {
    const earlier = peer.wants.members;
    peer.wants = { ...wants, members: fromPattern(wants.members) };
    if (peer.wants.members & ~earlier) this.relayed.clear();
  }

  onUnit(): void {
    const { rounds, clock } = this.node.consensus;
    this.upward.clear();
    // A hidden validator may have come, or gone, while the round stands still.
    this.findOwn();
    for (const round of rounds.held) {
      if (!this.isKept(round) && !this.node.consensus.isReloaded(round)) rounds.polls.delete(round);
    }
    if (clock.timerUnit < this.since.unit + STALE_UNITS) return;
    this.since.unit = clock.timerUnit;
    for (const peer of this.peers.connected) peer.knownVotes.forEach((known) => (known.shown = 0n));
  }

  private isKept(round: number): boolean {
    const { setId, round: own } = this.node.consensus.position;
    const isNear = ({ status }: Peer) => {
      return status.setId === setId && Math.abs(status.round - round) <= 1;
    };
    return (
      round >= own - 1 &&
      (this.roundsInHand.includes(round) || [...this.peers.connected].some(isNear))
    );
  }

  private held(ballot: Ballot): Target | undefined {
    return this.node.consensus.rounds.target(ballot);
  }

  /** The members whose vote F2 would hold. No peer is to blame for one that it would not. */
  private lacking(ballot: Ballot): bigint {
    const { byMember, equivocators } = this.node.consensus.rounds.poll(ballot.round, ballot.kind);
    if (ballot.kind === PROPOSAL && byMember.size > 0) return 0n;
    const held = this.held(ballot)?.members ?? 0n;
    return ~equivocators.reduce((bits, member) => bits | (1n << BigInt(member)), held);
  }

  takeVotes(peer: Peer, message: Message<"votes">): void {
    const { set, rounds, isInArrears } = this.node.consensus;
    const { setId, round, have, included, signatures } = message;
    if (setId !== set.id) return;
    const has = fromBitmaps(have, included, set.keys.length);
    const members = indices(included);
    ensure(members.length === signatures.length, "a bitmap does not match its signatures");
    if (!this.isKept(round) || isInArrears) return;
    // A member can sign for any round, and a peer's Status can name any.
    const opensFarRound = round > rounds.current + 1 && !rounds.polls.has(round);
    if (opensFarRound && members.length > 0 && peer.allowance.farRounds-- <= 0) return;
    const retry = () => peer.closedBy || peer.heed(() => this.takeVotes(peer, message));
    this.checks.check(peer, message, members, retry);
    this.noteShown(peer, message, has);
  }

  private noteShown(peer: Peer, message: Message<"votes">, has: bigint): void {
    const { set, slots, clock } = this.node.consensus;
    const { setId, round, kind, targetHash, targetNumber } = message;
    const key = keyOf(round, kind, targetHash, targetNumber);
    const held = this.held(message)?.members ?? 0n;
    // A `have` is not signed, so a peer can make up any number of targets.
    const isNew = !held && !peer.knownVotes.has(key);
    const price = peer.isVetted ? 1 : STRANGERS_TARGET_PRICE;
    if (isNew && (!has || (peer.allowance.newTargets -= price) < 0)) return;
    knownOf(peer, key).has |= has;
    if (peer.route.asks && message.signatures.length > 0) {
      const sent = fromBitmaps(message.included, message.included, set.keys.length);
      this.upward.set(key, (this.upward.get(key) ?? 0n) | (sent & ~held));
    }
    if (!(has & ~held)) return;
    const gap: Gap = this.gaps.get(key) ?? {
      message: { type: "wantVotes", setId, round, kind, targetHash, targetNumber },
      inquiry: new Inquiry(slots),
      showings: new Map(),
      asked: 0n,
      unit: 0,
    };
    const showings = gap.showings.get(peer) ?? [];
    const members = showings.reduce((rest, shown) => rest & ~shown.members, has & ~held);
    if (!members) return;
    showings.push({ members, dueMillis: attentiveMillis() + slots.T / 4 });
    gap.showings.set(peer, showings);
    gap.unit = clock.timerUnit;
    this.gaps.set(key, gap);
  }

  askForLacking(): void {
    const { set, rounds, clock } = this.node.consensus;
    for (const [key, gap] of this.gaps) {
      const { setId, round } = gap.message;
      const isOld = setId !== set.id || round < rounds.current - 1;
      const isOpen = !isOld && clock.timerUnit < gap.unit + GAP_UNITS;
      // What it lacks may be here already, and wait to be checked.
      if (isOpen && (this.deferred.isOutOfTime || this.askFor(gap))) continue;
      this.gaps.delete(key);
      if (!this.held(gap.message))
        for (const peer of gap.showings.keys()) peer.knownVotes.delete(key);
    }
  }

  /** Asks a peer for the overdue votes that it showed. Returns whether any are still lacking. */
  private askFor(gap: Gap): boolean {
    const { set, slots, rounds } = this.node.consensus;
    const { inquiry, message } = gap;
    const lacking = this.lacking(message);
    if (!(gap.asked & lacking)) inquiry.noteDelivery();
    // Once it has t of them, its sources may take T/2 over the rest.
    const now = attentiveMillis() - (rounds.hasQuorum(message) ? slots.T / 2 : 0);
    const overdue = new Map<Peer, bigint>();
    for (const [peer, showings] of gap.showings) {
      const open = showings.filter(({ members }) => members & lacking);
      if (open.length === 0 || peer.closedBy) gap.showings.delete(peer);
      for (const { members, dueMillis } of open) {
        if (dueMillis <= now) overdue.set(peer, (overdue.get(peer) ?? 0n) | (members & lacking));
      }
    }
    for (const peer of inquiry.next([...overdue.keys()], slots.T / 4)) {
      gap.asked = overdue.get(peer)!;
      if (rounds.poll(message.round, message.kind).byMember.size < set.t)
        this.peers.emit<"lacked">("lacked", message, gap.asked);
      peer.send({ ...message, members: toBitmap(gap.asked, set.keys.length) });
    }
    return gap.showings.size > 0;
  }

  takeWantVotes(peer: Peer, { setId, round, kind, members }: Message<"wantVotes">): void {
    const { set, rounds } = this.node.consensus;
    if (setId !== set.id) return;
    for (const target of rounds.poll(round, kind).targets.values()) {
      const wanted = target.members & fromPattern(members);
      if (!wanted || peer.allowance.wantedBytes < 0) continue;
      const votes = this.frameVotes(target, wanted);
      peer.allowance.wantedBytes -= byteLength(votes.frames);
      peer.send(votes);
      knownOf(peer, keyOf(round, kind, target.hash, target.number)).has |= wanted;
    }
  }

  /** Sends what peers want, and shows some of them the rest. */
  flush(toShow: Peer[]): void {
    const { rounds, position } = this.node.consensus;
    if (position.round !== this.since.round || position.setId !== this.since.setId) this.move();
    for (const round of this.roundsInHand) {
      for (const [kind, poll] of (rounds.polls.get(round) ?? []).entries()) {
        for (const target of poll.targets.values()) this.sendTarget(toShow, round, kind, target);
      }
    }
  }

  private move(): void {
    const { position, clock, set } = this.node.consensus;
    const isOld = (key: string) =>
      set.id !== this.since.setId || parseInt(key) < position.round - 1;
    for (const { knownVotes } of this.peers.connected) {
      for (const key of knownVotes.keys()) if (isOld(key)) knownVotes.delete(key);
    }
    this.relayed.clear();
    this.since = { ...position, unit: clock.timerUnit, timer: clock.timer };
    this.findOwn();
  }

  private findOwn(): void {
    const { set, signers } = this.node.consensus;
    const asking = [...this.peers.connected].filter((peer) => peer.isMember && peer.route.asks);
    this.own = set.bitsOf(
      signers.map(({ key }) => key).concat(...asking.map((it) => it.greeting!.keys)),
    );
  }

  private sendTarget(toShow: Peer[], round: number, kind: number, target: Target): void {
    const { id: setId, t } = this.node.consensus.set;
    const hasNews = this.relayed.get(target) !== target.votes.size;
    if (!hasNews && toShow.length === 0) return;
    this.relayed.set(target, target.votes.size);
    const key = keyOf(round, kind, target.hash, target.number);
    // Most peers lack the same votes, so each message is encoded once.
    const messages = new Map<bigint, Frames>();
    const own = target.members & this.own;
    const upward = own | (target.members & (this.upward.get(key) ?? 0n));
    // Its prevotes let a quiet peer judge its parents. Its other votes take the trees, if it trusts them.
    const forQuiet = kind === PREVOTE || !this.peers.isFed ? own : 0n;
    // A peer that is done with a decided ballot is shown it only once this round has lasted T.
    const { clock, slots } = this.node.consensus;
    const mayWithhold = target.votes.size >= t && clock.timer < this.since.timer + slots.T;
    for (const peer of hasNews ? this.peers.connected : toShow) {
      const { status, wants } = peer;
      if (status.setId !== setId || status.round === 0 || round < status.round - 1) continue;
      const urgent = peer.given > 0 ? upward : peer.isQuiet ? forQuiet : own;
      const wanted = wants.members ? (target.members & wants.members) | urgent : urgent;
      const isShown = !peer.isQuiet && toShow.includes(peer);
      if (!wanted && !isShown) continue;
      const known = knownOf(peer, key);
      const due = wanted && wanted & ~known.has;
      if (isShown || (due && toShow.includes(peer))) {
        const isDone = status.round > round && status.finalizedNumber >= target.number;
        if (!due && (known.shown === target.members || (isDone && mayWithhold))) continue;
      } else if (!due || (!(due & urgent) && (status.round > round || countOf(known.has) >= t))) {
        // What can decide nothing there waits for the peer's turn.
        continue;
      }
      if (!messages.has(due)) messages.set(due, this.frameVotes(target, due));
      this.beforeSending(peer);
      peer.send(messages.get(due)!);
      known.has |= due;
      known.shown = target.members;
    }
  }

  private frameVotes({ votes, members: held }: Target, members: bigint): Frames {
    const { length } = this.node.consensus.set.keys;
    const [have, included] = [held, members].map((it) => toBitmap(it, length));
    const signatures = indices(included).map((member) => votes.get(member)!.signature);
    const [ballot] = votes.values();
    return frame({ type: "votes", ...ballot, have, included, signatures });
  }
}
