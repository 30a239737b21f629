/** Which recent block of the head's chain holds a transaction, so that sending it again is no error (R2). */

import type { Hash, Header } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import type { ChainStore } from "../chain/store.js";
import { Recent } from "../recent.js";

const REMEMBERED_TRANSACTIONS = 2 ** 16;
/** How many blocks a start looks through, from the head and from F. */
const BLOCKS_AT_START = 32;

export class Included {
  private readonly places = new Recent<Header>(REMEMBERED_TRANSACTIONS);
  /** F at the start. What is final stays so, and is read only once a client needs it. */
  private unread?: Header;

  constructor(private readonly store: Pick<ChainStore, "body" | "header">) {}

  load(head: Header, finalized: Header): void {
    this.noteDown(head, finalized.number);
    this.unread = finalized;
  }

  private noteDown(top: Header, floor: number): void {
    const last = Math.max(floor, top.number - BLOCKS_AT_START);
    for (let block = top; block.number > last; block = this.store.header(block.parentHash)!) {
      this.note(block, true);
    }
  }

  /** For a block that joins the head's chain, or leaves it. Gives its transactions' hashes. */
  note(block: Header, isOnChain: boolean): Hash[] {
    const hashes = this.store.body(block.hash)!.map(hashOf);
    for (const hash of hashes) {
      this.places.delete(hash);
      if (isOnChain) this.places.obtain(hash, () => block);
    }
    return hashes;
  }

  blockOf(hash: Hash): Header | undefined {
    if (this.unread) this.noteDown(this.unread, 0);
    this.unread = undefined;
    return this.places.obtain(hash, () => undefined);
  }
}
