/** The addresses of recent peers, so that a node can restart while its boot nodes are down. */

import type { ChainStore } from "../chain/store.js";
import { Key } from "../core/codec/block.js";
import { bool, struct, text, vec, type Decoded } from "../core/codec/scale.js";
import type { AddressBook } from "./addresses.js";

const MOST = 64;
const RECORD = "record/peers";
const Addresses = vec(struct({ address: text, origin: text, mayBePrivate: bool }));
const IDENTITIES = "record/peer-identities";
const Identities = vec(struct({ address: text, identity: Key }));

type Addressed = { address: string };
const isAmong = (all: Addressed[], one: Addressed) => all.some((it) => it.address === one.address);

export class RememberedPeers {
  private saved: Decoded<typeof Addresses>;
  private identities: Decoded<typeof Identities>;

  /** Enters them in the book, but for those that have been pinned since (N5.1). */
  constructor(
    private readonly store: ChainStore,
    private readonly book: AddressBook,
    pinned: Key[],
  ) {
    this.identities = store.read(Identities, IDENTITIES) ?? [];
    const hidden = this.identities.filter(({ identity }) => pinned.includes(identity));
    this.saved = (store.read(Addresses, RECORD) ?? []).filter((it) => !isAmong(hidden, it));
    for (const { address, origin, mayBePrivate } of this.saved) {
      book.learn(address, origin)!.mayBePrivate ||= mayBePrivate;
    }
  }

  /** Those of the present peers go first, where N5 and N5.1 let them be saved. */
  note(peers: Decoded<typeof Identities>): void {
    const addresses = peers.map(({ address }) => address);
    const present = [...new Set(addresses)]
      .flatMap((address) => this.book.contacts.get(address) ?? [])
      .filter(({ isHidden, isReached, mayBePrivate }) => !isHidden && (isReached || mayBePrivate));
    if (present.every((it) => isAmong(this.saved, it) && isAmong(this.identities, it))) return;
    const earlier = this.saved.filter(({ address }) => !addresses.includes(address));
    this.saved = [...present, ...earlier].slice(0, Math.max(MOST, present.length));
    this.store.write(Addresses, RECORD, this.saved);
    const known = [...peers, ...this.identities.filter((it) => !isAmong(peers, it))];
    this.identities = known.filter((it) => isAmong(this.saved, it));
    this.store.write(Identities, IDENTITIES, this.identities);
  }
}
