/** Announcing blocks in compact form, and putting announced ones together again (N6). */

import { isWithinLimits } from "../chain/execution.js";
import type { Body, Header, Transaction } from "../codec/block.js";
import { STALL_SLOTS } from "../consensus/slots.js";
import type { Node } from "../node/node.js";
import { frame, type Frames } from "./link.js";
import { MAX_MESSAGE_BYTES, type Message } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Sync } from "./sync.js";
import type { TransactionGossip } from "./transactions.js";

const REMEMBERED_ANNOUNCES = 16;

export class Announces {
  constructor(
    private readonly node: Node,
    private readonly peers: Set<Peer>,
    private readonly transactions: TransactionGossip,
    private readonly sync: Sync,
  ) {
    node.on("whole", (header, body) => this.announce(header, body));
  }

  announce(header: Header, body: Body): void {
    if (header.slot < this.node.consensus.slot - STALL_SLOTS) return;
    const frames = this.compact(header, body);
    for (const peer of this.peers) {
      if (peer.status.head !== header.hash && !peer.announced.includes(header.hash)) {
        peer.send(frames);
      }
    }
  }

  /** A transaction that has only just arrived here has probably not reached every peer. */
  compact(header: Header, body: Body): Frames {
    const noted = this.transactions.noteBody(body);
    const recentMillis = this.node.consensus.slots.T / 4;
    const mixed = noted.map(({ id, ageMillis }, i) => (ageMillis < recentMillis ? body[i] : id));
    const fits = (entries: (string | Transaction)[]) => {
      const sizes = entries.map((entry) => 1 + (typeof entry === "string" ? 8 : entry.length));
      return sizes.reduce((a, b) => a + b, header.bytes.length + 8) <= MAX_MESSAGE_BYTES[0];
    };
    const entries = [mixed, noted.map(({ id }) => id)].find(fits) ?? null;
    return frame({ type: "announce", header, entries });
  }

  async take(peer: Peer, { header, entries }: Message<"announce">): Promise<void> {
    const { blocks, consensus, pool, store } = this.node;
    if (consensus.diverged) return;
    peer.announced = [header.hash, ...peer.announced.slice(0, REMEMBERED_ANNOUNCES - 1)];
    if (!blocks.lacks(header) || !this.sync.isWithinReach(header.number)) return;
    peer.lead = header;
    if (!blocks.add(header) || !entries) return;

    const body = entries.map((entry) => (typeof entry === "string" ? pool.find(entry) : entry));
    // A few short ids could otherwise stand for gigabytes to hash.
    const found = body.filter((transaction) => !!transaction);
    if (!isWithinLimits(store.params, found, body.length)) return;
    const indices = [...body.keys()].filter((index) => !body[index]);
    if (indices.length > 0) {
      const answer = await this.sync.whileFetchingBody(header.hash, () =>
        peer.request({ type: "getMissing", block: header.hash, indices }),
      );
      if (answer?.transactions.length !== indices.length) return;
      for (const [place, index] of indices.entries()) body[index] = answer.transactions[place];
    }
    // If the root differs the block stays without a body, and sync fetches it whole.
    blocks.add(header, body as Body);
  }
}
