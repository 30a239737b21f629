/** Which recent block of the head's chain holds a transaction, so that sending it again is no error (R2). */

import type { Hash, Header } from "../codec/block.js";
import { hashOf } from "../crypto.js";
import type { ChainStore } from "../chain/store.js";
import { Recent } from "../recent.js";

const REMEMBERED_TRANSACTIONS = 2 ** 16;
/** How many blocks a start looks through. */
const BLOCKS_AT_START = 32;

export class Included {
  private readonly places = new Recent<Header>(REMEMBERED_TRANSACTIONS);

  constructor(private readonly store: Pick<ChainStore, "body" | "header">) {}

  load(head: Header): void {
    let block: Header | undefined = head;
    for (let count = 0; count < BLOCKS_AT_START && block && block.number > 0; count++) {
      this.note(block, true);
      block = this.store.header(block.parentHash);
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
    return this.places.obtain(hash, () => undefined);
  }
}
