/**
 * Following a chain of headers down by their hashes, however long it is, with none kept in memory:
 * from the operator's checkpoint (F13), and from a justified block that never becomes live (D3).
 */

import type { Hash, Header } from "../core/codec/block.js";
import type { Justification } from "../core/codec/votes.js";
import type { ValidatorSet } from "../core/consensus/set.js";
import type { Node } from "../node/node.js";
import { MAX_BLOCKS } from "./messages.js";
import type { Peer } from "./peer.js";
import type { Need } from "./inquiry.js";

interface Search {
  justification: Justification;
  set: ValidatorSet;
  /** The highest block whose header has not been seen. */
  next: Hash;
}

export class Descents {
  /** The parent of the lowest malformed header on a justified chain. That cannot wait for it (D3.1). */
  footing?: Pick<Header, "hash" | "number">;
  private search?: Search;
  /** How many headers had failed B3 when the last search began. */
  private failures = 0;

  constructor(private readonly node: Node) {}

  /** `proof` is a valid justification of the current set, whose target is not live. */
  *needs(proof?: Justification): Generator<Need> {
    const { expiry, set, tree } = this.node.consensus;
    if (expiry.hasExpired) {
      const { way } = expiry;
      const isShort = () => way!.next.number > tree.finalized.header.number;
      const take = (header: Header) => isShort() && !header.isMalformed && way!.take(header);
      if (way && isShort()) yield this.need(way.next.hash, take);
      return;
    }
    if (!proof || this.search?.set !== set) this.search = undefined;
    if (proof && !this.search && this.failures < tree.failures) {
      this.failures = tree.failures;
      this.search = { justification: proof, set, next: proof.targetHash };
    }
    const { search } = this;
    if (search) yield this.need(search.next, (header) => this.look(search, header));
  }

  /** `take` gets each header of the answer, from the top, until it returns false. */
  private need(from: Hash, take: (header: Header) => boolean): Need {
    const { number } = this.node.tree.finalized.header;
    const request = { type: "getBlocks" as const, from, count: MAX_BLOCKS, bodies: false };
    return {
      key: `down/${from}`,
      claims: (peer) => peer.status.finalizedNumber > number || peer.justifications.length > 0,
      ask: (peer: Peer) =>
        peer.request(request, ({ blocks }) => blocks.every(({ header }) => take(header))),
    };
  }

  private look(search: Search, header: Header): boolean {
    const {
      consensus: { set, tree },
      failures,
    } = this.node;
    const { justification } = search;
    if (search !== this.search || search.set !== set || header.hash !== search.next) return false;
    const parent = tree.get(header.parentHash);
    // Past a change block, this set's word counts for nothing (F8).
    const isChange = (it: Header) => !!it.announcement && it.hash !== justification.targetHash;
    const isPastChange =
      isChange(header) || (!!parent?.parent && (!!parent.changeBelow || isChange(parent.header)));
    search.next = header.parentHash;
    if (!isPastChange) this.node.records.saveCovered(header);
    if (header.isMalformed) this.footing = { hash: header.parentHash, number: header.number - 1 };
    if (!isPastChange && !parent && header.number > tree.finalized.header.number + 1) return true;
    this.search = undefined;
    if (parent && !isPastChange && !failures.passes(header, parent.header)) {
      failures.takeHeader(header, justification);
    }
    return false;
  }
}
