/** Announcing blocks in compact form, and putting announced ones together again (N6). */

import { isWithinLimits } from "../core/execution/execution.js";
import {
  hashesOf,
  isBodyOf,
  noteHashes,
  shortId,
  type Body,
  type Header,
  type Transaction,
} from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { Node } from "../node/node.js";
import { Recent } from "../core/recent.js";
import { sample } from "./addresses.js";
import { announcement, entryOf, shortEntries } from "./entries.js";
import { frame, inFrames, type Frames } from "./link.js";
import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Peers } from "./peers.js";
import type { Sync } from "./sync.js";
import type { TransactionGossip } from "./transactions.js";

const REMEMBERED_ANNOUNCES = 16;
const AUTHOR_PEERS = 16;
/** Of whole transactions, for a peer that is not near. A near one can ask for what it lacks (N16). */
const WHOLE_BYTES = 2 ** 15;

export class Announces {
  /** For the last blocks that this node announced: the announcement with entries that suits a peer. */
  private readonly announced = new Recent<(peer: Peer) => Frames>(REMEMBERED_ANNOUNCES);

  constructor(
    private readonly node: Node,
    private readonly peers: Peers,
    private readonly transactions: TransactionGossip,
    private readonly sync: Sync,
  ) {
    peers.on("announce", (peer, message) => this.take(peer, message));
    peers.on("wantEntries", this.takeWant.bind(this));
    node.on("whole", (header, body) => this.announce(header, body));
  }

  announce(header: Header, body: Body): void {
    // A block that is far from the current slot is fetched by those who need it.
    const { slot, slots } = this.node.consensus;
    if (Math.abs(header.slot - slot) > slots.inSlots(STALE_UNITS)) return;
    const full = this.announced.obtain(header.hash, () => this.withEntries(header, body));
    const bare = frame({ type: "announce", header, entries: body.length > 0 ? null : [] });
    // The author's own block is not yet in its tree. Its peers can have had entries from nobody else.
    const isOthers = !!this.node.tree.get(header.hash);
    const unasked = isOthers
      ? []
      : sample(this.peers.connected, this.peers.connected.size)
          .sort((a, b) => +b.isMember - +a.isMember)
          .slice(0, AUTHOR_PEERS);
    for (const peer of this.peers.connected) {
      if (peer.status.head === header.hash || peer.announced.includes(header.hash)) continue;
      if (isOthers && peer.isQuiet && !peer.wants.entries) continue;
      peer.send(peer.wants.entries || unasked.includes(peer) ? full(peer) : bare);
    }
  }

  /** Each form is made only once a peer needs it. */
  private withEntries(header: Header, body: Body): (peer: Peer) => Frames {
    let [short, near, far]: [Buffer?, Frames?, Frames?] = [];
    return ({ isNear }) => {
      short ??= shortEntries(header.hash, hashesOf(body));
      if (isNear) return (near ??= this.compact(header, short, []));
      return (far ??= this.compact(header, short, this.newestOf(body)));
    };
  }

  /** Those that a far peer gets whole, with their indices. */
  private newestOf(body: Body): [number, Transaction][] {
    const now = performance.now();
    const ages = hashesOf(body).map((hash) => this.transactions.ageOf(shortId(hash), now));
    const fresh = [...ages.keys()].filter((it) => ages[it] < this.node.consensus.slots.T / 2);
    const newest: [number, Transaction][] = [];
    let leftBytes = WHOLE_BYTES;
    for (const index of fresh.sort((a, b) => ages[a] - ages[b])) {
      if (body[index].length > leftBytes) continue;
      leftBytes -= body[index].length;
      newest.push([index, body[index]]);
    }
    return newest.sort(([a], [b]) => a - b);
  }

  compact(header: Header, short: Buffer, whole: [number, Transaction][]): Frames {
    return inFrames(announcement(header, short, whole));
  }

  takeWant(peer: Peer, { block }: Message<"wantEntries">): void {
    const full = this.announced.obtain(block, () => undefined)?.(peer);
    if (full && (peer.allowance.wantedBytes -= byteLength(full.frames)) >= 0) peer.send(full);
  }

  /** If the peer that is asked here fails, sync fetches the block whole. */
  take(peer: Peer, { header, entries }: Message<"announce">): void {
    const { blocks, consensus } = this.node;
    const { hash } = header;
    if (consensus.diverged) return;
    peer.announced = [hash, ...peer.announced.slice(0, REMEMBERED_ANNOUNCES - 1)];
    if (!blocks.lacks(header) || !this.sync.isNear(header.number)) return;
    peer.lead = header;
    if (!blocks.add(header)) return;
    if (entries) this.rebuild(peer, header, entries);
    else if (this.node.relays && this.sync.mayAskForBody(hash, peer))
      peer.send({ type: "wantEntries", block: hash });
  }

  private rebuild(peer: Peer, header: Header, entries: (string | Transaction)[]): void {
    const { blocks, pool, store } = this.node;
    const { hash } = header;
    if (entries.length > store.params.maxTransactions) return;
    const pooled = entries.map((it) =>
      typeof it === "string" ? pool.find(shortId(it)) : undefined,
    );
    const hashes = pooled.map((it) => it?.hash);
    const body = entries.map((it, index) =>
      typeof it === "string" ? pooled[index]?.transaction : it,
    );
    // A few short ids could otherwise stand for gigabytes to hash.
    const fits = (found: Body) => isWithinLimits(store.params, found, body.length);
    // The body's root says more than the checks do, for a fraction of the time.
    if (body.every((it) => !!it)) {
      const whole = noteHashes([...body], hashes);
      if (fits(whole) && isBodyOf(header, whole)) return void blocks.add(header, whole);
    }
    for (const [index, known] of hashes.entries()) {
      if (known && entryOf(hash, known) !== entries[index]) body[index] = hashes[index] = undefined;
    }
    const found = body.filter((transaction) => !!transaction);
    if (!fits(found)) return;
    const indices = [...body.keys()].filter((index) => !body[index]);
    if (indices.length === 0 || !this.sync.mayAskForBody(hash, peer)) return;
    const answer = peer.request(
      { type: "getMissing", block: hash, indices },
      ({ transactions }) => {
        if (transactions.length !== indices.length) return;
        for (const [place, index] of indices.entries()) body[index] = transactions[place];
        blocks.add(header, noteHashes(body as Body, hashes));
      },
    );
    void peer.pace.time(answer, this.sync.patienceMillis);
  }
}
