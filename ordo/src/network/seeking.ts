/** Having a vetted peer keep a client's transaction too, before the client is answered (R5.3, N15). */

import type { Hash, Transaction } from "../codec/block.js";
import type { Node } from "../node/node.js";
import { isSmall } from "../pool/arrivals.js";
import { sample } from "./addresses.js";
import { Backlog, type Wanted } from "./backlog.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import { batches } from "./transactions.js";

const WAIT_SLOTS = 3;
const WAIT_MILLIS = 5000;
/** Sending one transaction again costs a client nothing, so any more are told at once to retry. */
const MAX_CLIENTS = 16;

interface Search extends Wanted {
  /** Each ends one client's wait. */
  readonly clients: Set<(isSafe: boolean) => void>;
  /** Those that have had their turn, in order. */
  asked: Peer[];
  askedMillis: number;
  asks: number;
}

export class Seeking {
  /** Oldest first. */
  private readonly searches = new Map<Hash, Search>();
  private readonly backlogs = new WeakMap<Peer, Backlog>();
  private isAskingSoon = false;
  private lastKeeper?: Peer;

  constructor(
    private readonly node: Pick<Node, "accepted" | "consensus">,
    private readonly peers: Pick<Peers, "on" | "connected">,
  ) {
    peers.on("kept", this.takeKept.bind(this));
    node.accepted.on("progress", (hash, progress, isLast) => {
      if (isLast) this.end(hash, progress !== "dropped");
    });
  }

  /** Such a node may be a network's only one. One whose keys are a signer's has a partner. */
  get isSufficient(): boolean {
    const { set, signers } = this.node.consensus;
    return signers.filter(({ key, pair }) => pair && set.has(key)).length >= set.t;
  }

  get vetted(): Peer[] {
    return [...this.peers.connected].filter(({ isVetted, closedBy }) => isVetted && !closedBy);
  }

  /** For one that has just been taken. Gives false if it is not in two places in time. */
  confirm(hash: Hash, transaction: Transaction, origin: string): Promise<boolean> {
    const { accepted, consensus } = this.node;
    const saved = accepted.saved().then(() => true);
    const isSpared = this.isSufficient && this.vetted.length === 0;
    if (isSpared || !accepted.lacksCopy(hash)) return saved;
    const { clients } = this.searches.get(hash) ?? this.begin(hash, transaction, origin);
    return new Promise((resolve) => {
      if (clients.size >= MAX_CLIENTS) return resolve(false);
      const settle = (isSafe: boolean) => {
        clearTimeout(timer);
        resolve(isSafe);
      };
      const client = (isSafe: boolean) => (isSafe ? void saved.then(settle) : settle(false));
      clients.add(client);
      const waitMillis = WAIT_SLOTS * consensus.slots.millis + WAIT_MILLIS;
      const timer = setTimeout(() => {
        if (clients.delete(client) && clients.size === 0) this.searches.delete(hash);
        resolve(false);
      }, waitMillis);
    });
  }

  private begin(hash: Hash, transaction: Transaction, origin: string): Search {
    const unasked = { asked: [], askedMillis: -Infinity, asks: 0 };
    const search: Search = { hash, origin, transaction, clients: new Set(), ...unasked };
    this.searches.set(hash, search);
    this.askSoon();
    return search;
  }

  /** Those of one turn of the event loop share a message. */
  private askSoon(): void {
    if (this.isAskingSoon) return;
    this.isAskingSoon = true;
    setImmediate(() => {
      this.isAskingSoon = false;
      this.askOthers();
    });
  }

  private end(hash: Hash, isSafe: boolean): void {
    const clients = this.searches.get(hash)?.clients;
    this.searches.delete(hash);
    for (const client of clients ?? []) client(isSafe);
    clients?.clear();
  }

  private takeKept(peer: Peer, { hashes }: Message<"kept">): void {
    for (const hash of peer.isVetted ? hashes : []) {
      if (this.backlogs.get(peer)?.confirm(hash, performance.now())) this.askSoon();
      if (!this.searches.has(hash)) continue;
      this.lastKeeper = peer;
      this.node.accepted.noteCopy(hash);
      this.end(hash, true);
    }
  }

  /** At each tick, and when a search begins or is confirmed. */
  askOthers(): void {
    if (this.searches.size === 0) return;
    const now = performance.now();
    const keepers = this.keepers();
    const due = new Map<Peer, Search[]>(keepers.map((peer) => [peer, []]));
    for (const search of keepers.length > 0 ? this.searches.values() : []) {
      if (!this.isDue(search, now)) continue;
      const unasked = keepers.find((peer) => !search.asked.includes(peer));
      if (!unasked) search.asked = [];
      due.get(unasked ?? keepers[0])!.push(search);
    }
    for (const [peer, searches] of due) if (searches.length > 0) this.ask(peer, searches, now);
  }

  private ask(peer: Peer, due: Search[], now: number): void {
    if (!this.backlogs.has(peer)) this.backlogs.set(peer, new Backlog());
    const admitted = this.backlogs.get(peer)!.admit(due, now);
    for (const search of admitted) {
      search.asked.push(peer);
      search.askedMillis = now;
      search.asks++;
    }
    for (const transactions of batches(admitted.map(({ transaction }) => transaction))) {
      if (!peer.isClogged) peer.send({ type: "keep", transactions });
    }
  }

  /** A large one that nobody will keep would otherwise be sent, and validated, dozens of times. */
  private isDue({ transaction, asked, askedMillis, asks }: Search, now: number): boolean {
    const halves = isSmall(transaction) ? 1 : 2 ** (asks - 1);
    const waitMillis = (halves * this.node.consensus.slots.T) / 2;
    return now - askedMillis >= waitMillis || !!asked.at(-1)?.closedBy;
  }

  /** Anyone can have itself dialled, so members come before the rest. Chance spreads the load. */
  private keepers(): Peer[] {
    const rank = (peer: Peer) => (peer === this.lastKeeper ? 2 : Number(peer.isMember));
    return sample(this.vetted, Infinity).sort((a, b) => rank(b) - rank(a));
  }
}
