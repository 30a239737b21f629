/** Hands each message to the part that deals with it, and runs those parts' timers. */

import { isDeepStrictEqual } from "node:util";
import type { Node } from "../node/node.js";
import { Announces } from "./announces.js";
import { Answerer } from "./answers.js";
import { Folding } from "./folding.js";
import type { Identity } from "./identity.js";
import { frame } from "./link.js";
import type { Message } from "./messages.js";
import { Offers } from "./offers.js";
import type { Peer } from "./peer.js";
import { Peers } from "./peers.js";
import { Sync } from "./sync.js";
import { TransactionGossip } from "./transactions.js";
import { VoteGossip } from "./votes.js";
import { Wants } from "./wants.js";

const MAINTAIN_MILLIS = 250;
/** All that can wait goes to a peer in one write, on one tick in this many. A tick is T/10. */
const TICKS_PER_TURN = 4;

export class Network {
  readonly peers: Peers;
  private readonly votes: VoteGossip;
  private readonly transactions: TransactionGossip;
  private readonly offers: Offers;
  private readonly wants: Wants;
  private readonly folding: Folding;
  private readonly sync: Sync;
  private readonly announces: Announces;
  private readonly answerer: Answerer;
  private readonly timers: NodeJS.Timeout[] = [];
  private batch?: NodeJS.Timeout;
  private ticks = 0;
  private sentStatus?: Message<"status">;
  private slot = -Infinity;

  constructor(
    readonly node: Node,
    identity: Identity,
  ) {
    this.peers = new Peers(node, identity, this);
    const { connected } = this.peers;
    this.votes = new VoteGossip(node, connected);
    this.transactions = new TransactionGossip(node);
    this.offers = new Offers(node, connected, this.transactions);
    this.wants = new Wants(node, connected);
    this.folding = new Folding(node, connected);
    this.sync = new Sync(node, connected);
    this.announces = new Announces(node, connected, this.transactions, this.sync);
    this.answerer = new Answerer(node);
    node.on("voted", () => this.flushVotes());
    node.on("changed", () => this.onChange());
  }

  async start(): Promise<void> {
    await this.peers.listen();
    const tickMillis = Math.min(Math.max(this.node.consensus.slots.T / 10, 10), 100);
    this.timers.push(setInterval(() => this.tick(), tickMillis));
    this.timers.push(setInterval(() => this.peers.maintain(), MAINTAIN_MILLIS));
    this.peers.maintain();
  }

  async stop(): Promise<void> {
    this.timers.forEach(clearInterval);
    this.peers.stop();
    await this.answerer.drain();
  }

  status(): Message<"status"> {
    const { tree, position, diverged } = this.node.consensus;
    const { hash: head, number: headNumber } = tree.head.header;
    const { hash: finalized, number: finalizedNumber } = tree.finalized.header;
    const blocks = { head, headNumber, finalized, finalizedNumber };
    const round = diverged ? 0 : position.round;
    return {
      type: "status",
      ...blocks,
      ...position,
      round,
      wallMillis: Math.max(this.node.now(), 0),
    };
  }

  joined(peer: Peer): void {
    peer.send(this.status());
    this.wants.tell(peer);
    peer.leadMillis = peer.status.wallMillis - this.node.now();
    this.folding.joined(peer);
    this.votes.onStatus(peer);
    this.offers.joined(peer);
    this.onChange();
  }

  receive(peer: Peer, message: Message): void {
    const wallMillis = this.node.now();
    switch (message.type) {
      case "status":
        const earlier = peer.status;
        peer.status = message;
        peer.leadMillis = message.wallMillis - wallMillis;
        this.votes.onStatus(peer, earlier);
        return this.onChange();
      case "announce":
        return void this.announces.take(peer, message);
      case "wantEntries":
        return this.announces.takeWant(peer, message);
      case "wants":
        this.votes.takeWants(peer, message);
        return this.onChange();
      case "wantVotes":
        return this.votes.takeWantVotes(peer, message);
      case "votes":
        return this.votes.takeVotes(peer, message);
      case "heartbeats":
        return this.votes.takeHeartbeats(peer, message);
      case "challenge":
        return this.folding.takeChallenge(peer, message);
      case "folded":
        return this.folding.takeFolded(peer, message);
      case "haveTransactions":
        return this.transactions.takeOffer(peer, message);
      case "wantTransactions":
        return this.transactions.sendTransactions(peer, message.ids);
      case "transactions":
        return this.transactions.takeTransactions(peer, message);
      case "getBlocks":
      case "getMissing":
      case "getJustifications":
      case "getState":
      case "getWitness":
        return this.answerer.take(peer, message);
    }
  }

  /** Others' votes are batched for T/40, half of what N7 allows. */
  private onChange(): void {
    this.batch ??= setTimeout(() => {
      this.batch = undefined;
      this.flushVotes();
      this.sync.pass();
    }, this.node.consensus.slots.T / 40);
  }

  private flushVotes(toShow: Peer[] = []): void {
    const status = this.status();
    if (!isDeepStrictEqual({ ...status, wallMillis: 0 }, this.sentStatus)) {
      this.sentStatus = { ...status, wallMillis: 0 };
      const frames = frame(status);
      for (const peer of this.peers.connected) peer.send(frames);
    }
    this.votes.flush(toShow);
  }

  private tick(): void {
    this.node.now();
    const slot = this.node.consensus.clock.timerSlot;
    if (slot !== this.slot) {
      this.slot = slot;
      this.sentStatus = undefined;
      this.peers.onSlot();
      this.votes.onSlot();
      this.folding.onSlot();
      this.node.time.compare([...this.peers.connected].map(({ leadMillis }) => leadMillis));
      this.transactions.onSlot(slot);
      this.offers.onSlot();
      this.wants.onSlot();
    }
    const peers = [...this.peers.connected];
    const turn = this.ticks++ % TICKS_PER_TURN;
    const served = peers.filter((_, index) => index % TICKS_PER_TURN === turn);
    this.flushVotes(served);
    this.votes.askForLacking();
    if (turn === 0) this.transactions.askOthers();
    for (const peer of served) {
      this.wants.tell(peer);
      this.offers.flush(peer);
    }
    this.onChange();
  }
}
