/** Puts the parts of the protocol together, sends the node's Status, and keeps their time. */

import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import { SHARES } from "../steps.js";
import { Adopting } from "./adopting.js";
import { Announces } from "./announces.js";
import { Answerer } from "./answers.js";
import { BusyChain } from "./busy.js";
import { ClaimGossip } from "./claims.js";
import { Folding } from "./folding.js";
import { HeartbeatGossip } from "./heartbeats.js";
import type { Identity } from "./identity.js";
import { Keeping } from "./keeping.js";
import { frame } from "./link.js";
import type { Message } from "./messages.js";
import { NonceQuestions } from "./nonce-questions.js";
import { Offers } from "./offers.js";
import { ALL } from "./parents.js";
import type { Peer } from "./peer.js";
import { Peers } from "./peers.js";
import { Pings } from "./pings.js";
import { Recall } from "./recall.js";
import { RollGossip } from "./rolls.js";
import { Routes } from "./routes.js";
import { Samples } from "./samples.js";
import { Seeking } from "./seeking.js";
import { StuckWarning } from "./stuck.js";
import { Sync } from "./sync.js";
import { TransactionGossip } from "./transactions.js";
import { Trees } from "./trees.js";
import { VoteGossip } from "./votes.js";
import { Wants } from "./wants.js";
import { WordGossip } from "./words.js";

/** All that can wait goes to a peer in one write, on one tick in this many. A tick is T/10. */
const TICKS_PER_TURN = 4;
const LONGEST_BATCH_MILLIS = 25;
/** Between relays. Every hop adds half of it to each phase of a round, and less makes more packets. */
const RELAY_MILLIS = 20;
const STATUS_FIELDS = ["finalized", "setId", "round"] as const;

export class Network {
  private readonly peers: Peers;
  private readonly votes: VoteGossip;
  private readonly heartbeats: HeartbeatGossip;
  private readonly sync: Sync;
  private readonly offers: Offers;
  private readonly routes: Routes;
  private readonly trees: Trees;
  private readonly samples: Samples;
  private readonly answerer: Answerer;
  private readonly chain: BusyChain;
  private timer?: NodeJS.Timeout;
  private batch?: NodeJS.Timeout;
  private relay?: NodeJS.Timeout;
  private urgentRelay?: NodeJS.Immediate;
  private sentStatus?: Message<"status">;
  /** These quiet peers have yet to be sent the last. It goes with the next vote, in the same packet. */
  private readonly owedStatus = new WeakSet<Peer>();
  private readonly statusMillis = new WeakMap<Peer, number>();
  private isStatusDue = false;
  /** When its last Status was last seen to name the head. */
  private headToldMillis = 0;
  private relayedMillis = 0;
  private isSyncDue = false;
  private ticks = 0;
  private slot = -Infinity;
  private unit = -Infinity;

  constructor(
    private readonly node: Node,
    identity: Identity,
    maxCallers: number,
  ) {
    const peers = (this.peers = new Peers(node, identity, () => this.status(), maxCallers));
    const transactions = new TransactionGossip(node, peers);
    this.sync = new Sync(node, peers.connected);
    const onNewVotes = (areDeciding: boolean) => (areDeciding ? this.relayNow() : this.relaySoon());
    this.votes = new VoteGossip(node, peers, onNewVotes, (peer) => this.sendOwedStatus(peer));
    this.heartbeats = new HeartbeatGossip(node, peers);
    new RollGossip(node, peers, this.heartbeats);
    new WordGossip(node, peers);
    this.answerer = new Answerer(node, peers);
    const seeking = (node.seeking = new Seeking(node, peers));
    node.recall = new Recall(node, peers, seeking);
    node.nonceQuestions = new NonceQuestions(node, peers, seeking, new Keeping(node, peers));
    new Adopting(node, peers);
    this.routes = new Routes(node, peers, () => this.offers.overdue().length > 0);
    this.chain = new BusyChain(node);
    new Wants(node, peers, this.chain);
    new Pings(node, peers);
    this.trees = new Trees(node, peers);
    this.samples = new Samples(node, peers, this.trees.parents, this.chain);
    peers.on("tree", (peer) => peer.isQuiet || this.sendOwedStatus(peer));
    const offers = (this.offers = new Offers(node, peers, transactions));
    new Announces(node, peers, transactions, this.sync);
    new ClaimGossip(node, peers);
    const folding = new Folding(node, peers);
    peers.on("unit", () => {
      peers.isIgnored = folding.askingUnits >= STALE_UNITS || offers.overdue().length > 0;
    });
    const stuck = new StuckWarning(node);
    peers.on("unit", () => void stuck.onUnit([...peers.connected]));
    peers.on("unit", () => this.sync.askNextPeer());
    // A quiet peer is owed no votes, and what it has comes by the trees.
    peers.on("status", (peer) => peer.isQuiet || this.onChange());
    // Anything else can wait for the next tick.
    node.on("changed", () => (this.sync.isBusy || this.isNews(this.status())) && this.onChange());
    node.on("beat", () => this.onChange());
    for (const type of ["announce", "heartbeats", "wants"] as const)
      peers.on(type, () => this.onChange());

    for (const event of ["head", "finalized"] as const) node.on(event, () => this.relaySoon());
    // All the keys here vote at once, and share a message.
    node.on("voted", () => this.relayNow());
  }

  async start(): Promise<void> {
    await this.peers.listen();
    const tickMillis = Math.min(Math.max(this.node.consensus.slots.T / 10, 10), 100);
    this.timer = setInterval(() => this.tick(), tickMillis);
  }

  async stop(): Promise<void> {
    clearInterval(this.timer);
    this.peers.stop();
    await this.answerer.drain();
  }

  status(): Message<"status"> {
    const { tree, position, diverged } = this.node.consensus;
    const { hash: head, number: headNumber } = tree.head.header;
    const { hash: finalized, number: finalizedNumber } = tree.finalized.header;
    const blocks = { head, headNumber, finalized, finalizedNumber };
    const [round, wallMillis] = [
      diverged || !this.node.relays ? 0 : position.round,
      Math.max(this.node.now(), 0),
    ];
    return { type: "status", ...blocks, ...position, round, wallMillis };
  }

  private relayNow(): void {
    this.urgentRelay ??= setImmediate(() => {
      this.urgentRelay = undefined;
      this.flushVotes();
    });
  }

  private relaySoon(): void {
    if (this.relay) return;
    const dueMillis = this.relayedMillis + Math.min(this.node.consensus.slots.T / 20, RELAY_MILLIS);
    this.relay = setTimeout(() => this.flushVotes(), Math.max(dueMillis - performance.now(), 1));
  }

  private onChange(): void {
    this.batch ??= setTimeout(
      () => {
        this.batch = undefined;
        if (!this.relay) this.flushVotes();
        this.syncSoon();
      },
      Math.min(this.node.consensus.slots.T / 40, LONGEST_BATCH_MILLIS),
    );
  }

  /** What peers name decides how long a pass takes, so passes have a share of the thread. */
  private syncSoon(): void {
    if (this.isSyncDue) return;
    this.isSyncDue = true;
    SHARES.sync.run(() => {
      this.isSyncDue = false;
      this.sync.pass();
    });
  }

  private isNews(status: Message<"status">): boolean {
    if (STATUS_FIELDS.some((field) => status[field] !== this.sentStatus?.[field])) return true;
    // N3: a new head has been announced, so it can wait.
    const isDue = performance.now() >= this.headToldMillis + 1.5 * this.node.consensus.slots.T;
    return isDue && status.head !== this.sentStatus?.head;
  }

  private flushVotes(toShow: Peer[] = []): void {
    const status = this.status();
    if (this.isStatusDue || this.isNews(status)) {
      this.isStatusDue = false;
      const { setId, round = 0 } = this.sentStatus ?? {};
      const mayWait = status.setId === setId && round > 0 && status.round > 0;
      this.sentStatus = status;
      const frames = frame(status);
      for (const peer of this.peers.connected) {
        if (mayWait && peer.isQuiet) this.owedStatus.add(peer);
        else peer.send(frames);
      }
    }
    clearTimeout(this.relay);
    [this.relay, this.relayedMillis] = [undefined, performance.now()];
    if (status.head === this.sentStatus?.head) this.headToldMillis = this.relayedMillis;
    this.votes.flush(toShow);
    this.heartbeats.flush();
  }

  private sendOwedStatus(peer: Peer): void {
    if (!this.owedStatus.delete(peer)) return;
    peer.send(this.status());
    this.statusMillis.set(peer, performance.now());
  }

  private tick(): void {
    const { node, peers } = this;
    const connected = [...peers.connected];
    node.now();
    const { timerSlot, timerUnit } = node.consensus.clock;
    if (timerUnit !== this.unit) {
      this.isStatusDue = true;
      node.time.compare(
        connected.flatMap((peer) => (peer.isVetted ? (peer.leadMillis ?? []) : [])),
      );
      for (const peer of connected) peer.leadMillis = undefined;
      peers.emit("unit", timerUnit);
    }
    if (timerSlot !== this.slot) peers.emit("slot");
    [this.slot, this.unit] = [timerSlot, timerUnit];
    this.routes.review();
    this.samples.review();
    this.trees.review();
    const [lap, turn] = [Math.floor(this.ticks / TICKS_PER_TURN), this.ticks++ % TICKS_PER_TURN];
    const served = connected.filter((_, index) => index % TICKS_PER_TURN === turn);
    // Whoever lacks a vote is shown it by many peers, so under load each may show half as often.
    const isShown = ({ wants }: Peer, place: number) =>
      !this.chain.isBusy || wants.members > 0n || (place + lap) % 2 === 0;
    this.flushVotes(served.filter(isShown));
    this.votes.askForLacking();
    node.seeking.askOthers();
    if (turn === 0) peers.emit("lap");
    for (const peer of served) {
      const waitedMillis = performance.now() - (this.statusMillis.get(peer) ?? -Infinity);
      if (waitedMillis >= node.consensus.slots.U / 2) this.sendOwedStatus(peer);
      peers.emit("turn", peer);
    }
    if (node.consensus.slots.perUnit > 1) this.offerOutOfTurn();
    this.syncSoon();
  }

  /**
   * With short slots, a transaction that waited for a turn would miss a block at each hop. But offers
   * that wait make fewer packets, so they do if the trees or quicker relays have mostly brought it.
   */
  private offerOutOfTurn(): void {
    const { slot, tree } = this.node.consensus;
    const { isBusy } = this.chain;
    const authors = isBusy ? tree.authorsOn(tree.head, slot + 1) : [];
    const isOnTheWay = ({ given, greeting }: Peer) =>
      given === ALL || greeting!.keys.some((key) => authors.includes(key));
    // What a peer that asks has handed over may be known to no other relay.
    const isOneOfMany = isBusy && ![...this.peers.connected].some(({ route }) => route.asks);
    for (const peer of this.peers.connected) {
      if (peer.isFed && peer.given < ALL) continue;
      this.offers.flush(peer, !isOneOfMany || isOnTheWay(peer));
    }
  }
}
