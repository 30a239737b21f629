/** Having a peer keep each of the node's own transactions too (R5.3, N15.1). */

import type { Hash, Key } from "../core/codec/block.js";
import type { Node } from "../node/node.js";
import { isSmall } from "../pool/arrivals.js";
import type { Kept } from "../pool/kept.js";
import type { Keeper } from "../pool/lists.js";
import { isPrivate, parseAddress, sample, type Contact } from "./addresses.js";
import { Backlog, type Wanted } from "./backlog.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import { batches } from "./transactions.js";

const WAIT_UNITS = 3;
const WAIT_MILLIS = 5000;
/** A freeze of this process uses up one step of that wait, since a Kept may lie unread. */
const WAIT_STEP_MILLIS = 1000;
const LONGEST_TIMEOUT_UNITS = 32;
/** Sending one transaction again costs a client nothing, so any more are told at once to retry. */
const MAX_CLIENTS = 16;
/** Of those that no client waits for, so many are looked at in a lap. */
const LOOKS_PER_LAP = 2048;
/** They all share what one address may ask for. */
const NO_CLIENT = "";

interface Search extends Wanted {
  origin: string;
  readonly kept: Kept;
  /** Each ends one client's wait. */
  readonly clients: Set<(isSafe: boolean) => void>;
  /** Those that have had their turn, in order. */
  asked: Peer[];
  askedMillis: number;
  asks: number;
  /** A keeper has named it, and that is being noted (R5.4). */
  isBeingNoted: boolean;
}

/** What is known of one connection. */
interface Standing {
  readonly backlog: Backlog;
  /** What it has named in Kept. */
  readonly copies: Set<Kept>;
  keeper?: Keeper;
  /** It has let a client wait, and has kept nothing since. */
  hasFailed?: boolean;
}

export class Seeking {
  /** One for each own transaction that lacks a copy. The next to be looked at come first. */
  private readonly searches = new Map<Hash, Search>();
  /** Those that a client waits for, oldest first. */
  private readonly awaited = new Set<Search>();
  /** Those of them that have yet to be asked for. Only a tick looks at the others. */
  private readonly unasked = new Set<Search>();
  private readonly standings = new Map<Peer, Standing>();
  private readonly named: Contact[];
  private isAskingSoon = false;
  private lastKeeper?: Peer;

  constructor(
    private readonly node: Pick<
      Node,
      "on" | "accepted" | "config" | "consensus" | "keepers" | "pool"
    >,
    private readonly peers: Pick<Peers, "on" | "connected" | "insistOn" | "isBootNode">,
  ) {
    const { accepted, config, keepers } = node;
    this.named = config.keepers.map((address) => peers.insistOn(address, true)!);
    for (const kept of accepted.table.byHash.values()) {
      if (!kept.isOwn) continue;
      keepers.rely(kept.hash, keepers.atStart);
      this.begin(kept);
    }
    accepted.on("owned", (kept) => this.begin(kept));
    accepted.on("closed", (kept) => kept.isOwn && this.close(kept));
    node.on("diverged", () => this.awaited.forEach((search) => this.answer(search, false)));
    peers.on("kept", this.takeKept.bind(this));
    peers.on("lap", () => this.onLap());
    peers.on("unit", () => keepers.trim());
  }

  /** Such a node may be a network's only one. One whose keys are a signer's has a partner. */
  get isSufficient(): boolean {
    const { set, signers } = this.node.consensus;
    const held = signers.filter(({ key, pair }) => pair && set.has(key));
    return this.named.length === 0 && held.length >= set.t;
  }

  get candidates(): Peer[] {
    return [...this.peers.connected].filter((peer) => !peer.closedBy && this.isCandidate(peer));
  }

  private isCandidate({ isVetted, identity }: Peer): boolean {
    return this.named.length > 0 ? !!this.namedAs(identity) : isVetted;
  }

  private namedAs(identity: Key): Contact | undefined {
    return this.named.find((it) => (it.pinned ?? it.identity) === identity);
  }

  /** For one that has just been taken. Gives false if it is not in two places in time. */
  confirm(hash: Hash, origin: string): Promise<boolean> {
    const { accepted, consensus } = this.node;
    this.noteLosses();
    const saved = accepted.saved().then(() => true);
    const search = this.searches.get(hash);
    const isSpared = this.isSufficient && this.candidates.length === 0;
    if (!search || isSpared) return saved;
    const { clients } = search;
    if (clients.size >= MAX_CLIENTS) return Promise.resolve(false);
    if (clients.size === 0) Object.assign(search, { origin, askedMillis: -Infinity, asks: 0 });
    this.awaited.add(search);
    this.unasked.add(search);
    this.askSoon();
    return new Promise((resolve) => {
      const settle = (isSafe: boolean) => {
        clearTimeout(timer);
        resolve(isSafe);
      };
      const client = (isSafe: boolean) => (isSafe ? void saved.then(settle) : settle(false));
      clients.add(client);
      let timer: NodeJS.Timeout;
      const wait = (leftMillis: number) => {
        if (leftMillis > 0) {
          timer = setTimeout(
            wait,
            Math.min(leftMillis, WAIT_STEP_MILLIS),
            leftMillis - WAIT_STEP_MILLIS,
          );
          return;
        }
        if (clients.delete(client) && clients.size === 0) this.answer(search, false);
        resolve(false);
      };
      wait(WAIT_UNITS * consensus.slots.U + WAIT_MILLIS);
    });
  }

  private begin(kept: Kept): void {
    const { hash, length } = kept;
    if (this.searches.has(hash)) return;
    this.searches.set(hash, {
      kept,
      hash,
      length,
      origin: NO_CLIENT,
      clients: new Set(),
      asked: [],
      askedMillis: -Infinity,
      asks: 0,
      isBeingNoted: false,
    });
  }

  private answer(search: Search, isSafe: boolean): void {
    for (const client of search.clients) client(isSafe);
    search.clients.clear();
    search.origin = NO_CLIENT;
    this.awaited.delete(search);
    this.unasked.delete(search);
  }

  private close(kept: Kept): void {
    const search = this.searches.get(kept.hash);
    if (search) this.answer(search, true);
    this.searches.delete(kept.hash);
    this.node.keepers.rely(kept.hash, []);
    for (const { copies } of this.standings.values()) copies.delete(kept);
  }

  private standingOf(peer: Peer): Standing {
    const standing = this.standings.get(peer) ?? { backlog: new Backlog(), copies: new Set() };
    this.standings.set(peer, standing);
    return standing;
  }

  /** A keeper whose connection has ended may have lost its disk. */
  private noteLosses(): void {
    for (const [peer, { copies }] of this.standings) {
      if (!peer.closedBy) continue;
      this.standings.delete(peer);
      for (const kept of copies) this.begin(kept);
    }
  }

  private takeKept(peer: Peer, { hashes }: Message<"kept">): void {
    if (this.node.keepers.isRecalling || !this.isCandidate(peer)) return;
    const standing = this.standingOf(peer);
    for (const hash of hashes) {
      if (standing.backlog.confirm(hash, performance.now())) this.askSoon();
    }
    const found = hashes
      .flatMap((hash) => this.searches.get(hash) ?? [])
      .filter((it) => !it.isBeingNoted);
    if (found.length === 0) return;
    this.lastKeeper = peer;
    standing.hasFailed = false;
    void this.note(peer, found);
  }

  /** If the list cannot be written, they go on lacking a copy. */
  private async note(peer: Peer, found: Search[]): Promise<void> {
    const { keepers } = this.node;
    const relied = [(this.standingOf(peer).keeper ??= this.asKeeper(peer))];
    for (const search of found) {
      search.isBeingNoted = true;
      keepers.rely(search.hash, relied);
    }
    const isNoted = await keepers.note();
    for (const search of found) {
      search.isBeingNoted = false;
      if (!isNoted || this.searches.get(search.hash) !== search) continue;
      this.searches.delete(search.hash);
      this.standingOf(peer).copies.add(search.kept);
      this.answer(search, true);
    }
  }

  private asKeeper({ identity, dialled, greeting, remote }: Peer): Keeper {
    const named = this.namedAs(identity);
    const claimed = greeting!.address;
    const isBarred = !remote.isPrivate && isPrivate(parseAddress(claimed)?.host ?? "");
    const address = named?.address ?? dialled ?? (isBarred ? "" : claimed);
    return { identity, address, mayBePrivate: remote.isPrivate, name: this.node.keepers.name };
  }

  /** Those of one turn of the event loop share a message. */
  private askSoon(): void {
    if (this.isAskingSoon) return;
    this.isAskingSoon = true;
    setImmediate(() => {
      this.isAskingSoon = false;
      this.askOthers(this.unasked);
    });
  }

  /** At each tick, and when a client begins to wait or a keeper has made room. */
  askOthers(searches = this.awaited): void {
    const now = performance.now();
    const due = [...searches].filter((search) => this.isDue(search, now));
    for (const { asks, asked } of due) {
      const standing = asks > 0 && this.standings.get(asked.at(-1)!);
      if (standing) standing.hasFailed = true;
    }
    if (due.length > 0) this.ask(due, this.choices(), now);
  }

  /** Makes again the copies that may have been lost. */
  private onLap(): void {
    this.noteLosses();
    const keepers = this.choices();
    if (keepers.length === 0 || this.node.keepers.isRecalling) return;
    const some: Search[] = [];
    for (const search of this.searches.values()) if (some.push(search) === LOOKS_PER_LAP) break;
    for (const search of some) {
      this.searches.delete(search.hash);
      this.searches.set(search.hash, search);
    }
    const now = performance.now();
    const due = some.filter((search) => !this.awaited.has(search) && this.isDue(search, now));
    this.ask(due, keepers, now);
  }

  private ask(searches: Search[], choices: Peer[], now: number): void {
    const due = new Map<Peer, Search[]>(choices.map((peer) => [peer, []]));
    for (const search of choices.length > 0 ? searches : []) {
      const unasked = choices.find((peer) => !search.asked.includes(peer));
      if (!unasked) search.asked = [];
      due.get(unasked ?? choices[0])!.push(search);
    }
    for (const [peer, wanted] of due) if (wanted.length > 0) this.send(peer, wanted, now);
  }

  private send(peer: Peer, wanted: Search[], now: number): void {
    const { accepted, keepers, pool } = this.node;
    const admitted = this.standingOf(peer).backlog.admit(wanted, now);
    for (const search of admitted) {
      search.asked.push(peer);
      search.askedMillis = now;
      search.asks++;
      this.unasked.delete(search);
    }
    const all = admitted.map(
      ({ kept }) => pool.entry(kept.hash)?.transaction ?? accepted.table.read(kept),
    );
    for (const transactions of batches(all)) {
      if (peer.isClogged) return;
      peer.send({ type: "keepFor", name: keepers.name, transactions });
    }
  }

  /** What nobody will keep would otherwise be sent, and validated, over and over. */
  private isDue(search: Search, now: number): boolean {
    const { kept, clients, asked, askedMillis, asks } = search;
    if (search.isBeingNoted) return false;
    const { T, U } = this.node.consensus.slots;
    const halves = isSmall(kept) && clients.size > 0 ? 1 : 2 ** (asks - 1);
    const waitMillis = Math.min((halves * T) / 2, LONGEST_TIMEOUT_UNITS * U);
    return now - askedMillis >= waitMillis || !!asked.at(-1)?.closedBy;
  }

  /** The candidates, best first. Chance spreads the load. */
  private choices(): Peer[] {
    const inLists = [...this.node.keepers.awaited, ...this.node.keepers.others];
    const rank = (peer: Peer) =>
      [
        !this.standings.get(peer)?.hasFailed,
        !!peer.dialled,
        !peer.isMember,
        !this.peers.isBootNode(peer),
        inLists.some(({ identity }) => identity === peer.identity),
        peer === this.lastKeeper,
      ].reduce((sum, isBetter) => 2 * sum + Number(isBetter), 0);
    return sample(this.candidates, Infinity).sort((a, b) => rank(b) - rank(a));
  }
}
