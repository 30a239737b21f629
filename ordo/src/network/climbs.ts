/**
 * Fetching a peer's fork from its foot, by number. After a long split the way down from its top is
 * longer than any budget for headers that wait (F10).
 */

import type { Header } from "../core/codec/block.js";
import type { BlockTree } from "../core/consensus/tree.js";
import type { Need } from "./inquiry.js";
import { MAX_BLOCKS } from "./messages.js";
import type { Peer } from "./peer.js";

/** How far headers may run ahead of execution, or wait for their ancestors. */
export const HEADERS_AHEAD = 1024;

const holderOf = ({ identity }: Peer) => `peer ${identity}`;

export class Climbs {
  /** The peers that may have a stump, which is as far as their chains are held, and whether to go on. */
  private readonly peers = new Map<Peer, boolean>();

  /** `fetch` gives the headers that came, which the tree has been offered. */
  constructor(
    private readonly tree: BlockTree,
    private readonly fetch: (peer: Peer, from: number) => Promise<Header[]>,
  ) {}

  begin(peer: Peer): void {
    if (this.peers.get(peer) || peer.status.headNumber < this.tree.head.header.number) return;
    this.peers.set(peer, true);
    this.tree.stumps.delete(holderOf(peer));
  }

  *needs(): Generator<Need> {
    const { peers, tree } = this;
    for (const [peer, isClimbing] of peers) {
      const stump = tree.stumps.get(holderOf(peer)) ?? tree.finalized;
      const { number } = stump.header;
      const isNearTop = number + MAX_BLOCKS > peer.status.headNumber;
      if (peer.closedBy) {
        peers.delete(peer);
        tree.stumps.delete(holderOf(peer));
      } else if (!isClimbing || isNearTop || number > tree.head.header.number) {
        peers.set(peer, false);
      } else if (number < (stump.firstNotValid ?? stump).header.number + HEADERS_AHEAD) {
        const key = `climb/${peer.identity}/${number}`;
        yield { key, claims: (it) => it === peer, ask: () => this.step(peer, number + 1) };
      }
    }
  }

  private async step(peer: Peer, from: number): Promise<void> {
    const { live, stumps } = this.tree;
    const headers = await this.fetch(peer, from);
    if (headers.length === 0 || peer.closedBy) return;
    const top = headers.flatMap(({ hash }) => live.get(hash) ?? []).at(-1);
    // With none, the peer has changed forks, and the new one is sought from F.
    if (top) stumps.set(holderOf(peer), top);
    else stumps.delete(holderOf(peer));
  }
}
