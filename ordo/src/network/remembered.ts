/** The addresses of recent peers, so that a node can restart while its boot nodes are down. */

import type { ChainStore } from "../chain/store.js";
import { bool, struct, text, vec, type Decoded } from "../codec/scale.js";
import type { AddressBook } from "./addresses.js";

const MOST = 64;
const RECORD = "record/peers";
const Addresses = vec(struct({ address: text, origin: text, mayBePrivate: bool }));

export class RememberedPeers {
  private saved: Decoded<typeof Addresses>;

  /** Enters them in the book. */
  constructor(
    private readonly store: ChainStore,
    private readonly book: AddressBook,
  ) {
    this.saved = store.read(Addresses, RECORD) ?? [];
    for (const { address, origin, mayBePrivate } of this.saved) {
      book.learn(address, origin)!.mayBePrivate ||= mayBePrivate;
    }
  }

  /** Those of the present peers go first, where N5 and N5.1 let them be saved. */
  note(addresses: string[]): void {
    const present = [...new Set(addresses)]
      .flatMap((address) => this.book.contacts.get(address) ?? [])
      .filter(({ isHidden, isReached, mayBePrivate }) => !isHidden && (isReached || mayBePrivate));
    if (present.every((it) => this.saved.some(({ address }) => address === it.address))) return;
    const earlier = this.saved.filter(({ address }) => !addresses.includes(address));
    this.saved = [...present, ...earlier].slice(0, Math.max(MOST, present.length));
    this.store.write(Addresses, RECORD, this.saved);
  }
}
