/** Hands each message to the part that deals with it, and runs those parts' timers. */

import { isDeepStrictEqual } from "node:util";
import type { Node } from "../node/node.js";
import { SHARES } from "../steps.js";
import { Announces } from "./announces.js";
import { Answerer } from "./answers.js";
import { Folding } from "./folding.js";
import type { Identity } from "./identity.js";
import { frame } from "./link.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import { Peers } from "./peers.js";
import { Sync } from "./sync.js";
import { TransactionGossip } from "./transactions.js";
import { VoteGossip } from "./votes.js";

const MAINTAIN_MILLIS = 250;

export class Network {
  readonly peers: Peers;
  private readonly votes: VoteGossip;
  private readonly transactions: TransactionGossip;
  private readonly folding: Folding;
  private readonly sync: Sync;
  private readonly announces: Announces;
  private readonly answerer: Answerer;
  private readonly timers: NodeJS.Timeout[] = [];
  private batch?: NodeJS.Timeout;
  private isFlushingTheRest = false;
  private sentStatus?: Message<"status">;
  private slot = -Infinity;

  constructor(
    readonly node: Node,
    identity: Identity,
  ) {
    this.peers = new Peers(node, identity, this);
    const { connected } = this.peers;
    this.votes = new VoteGossip(node, connected);
    this.transactions = new TransactionGossip(node, connected);
    this.folding = new Folding(node, connected);
    this.sync = new Sync(node, connected);
    this.announces = new Announces(node, connected, this.transactions, this.sync);
    this.answerer = new Answerer(node);
    node.on("voted", () => this.flushVotes());
    node.on("changed", () => this.onChange());
  }

  async start(): Promise<void> {
    await this.peers.listen();
    // Each tick may cost a write to every peer, and a read there.
    const tickMillis = Math.min(Math.max(this.node.consensus.slots.T / 2, 20), 100);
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
    peer.leadMillis = peer.status.wallMillis - this.node.now();
    this.folding.joined(peer);
    this.votes.onStatus(peer);
    this.transactions.joined(peer);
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
        return this.transactions.takeWant(peer, message);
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

  private flushVotes(arePrompt = true): void {
    const status = this.status();
    if (!isDeepStrictEqual({ ...status, wallMillis: 0 }, this.sentStatus)) {
      this.sentStatus = { ...status, wallMillis: 0 };
      const frames = frame(status);
      for (const peer of this.peers.connected) peer.send(frames);
    }
    this.votes.flush([...this.peers.connected].filter((peer) => peer.isPrompt === arePrompt));
  }

  private flushVotesToTheRest(): void {
    if (this.isFlushingTheRest) return;
    this.isFlushingTheRest = true;
    SHARES.strangers.run(() => {
      this.isFlushingTheRest = false;
      this.flushVotes(false);
    });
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
    }
    this.transactions.flush();
    this.flushVotesToTheRest();
    this.onChange();
  }
}
