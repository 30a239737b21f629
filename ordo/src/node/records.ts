/** What consensus keeps in the chain database, so that a restart can carry on (F11, D3). */

import type { ChainStore } from "../chain/store.js";
import { Hash, Header } from "../core/codec/block.js";
import { LooseHeader } from "../core/codec/malformed.js";
import {
  bytes,
  EMPTY,
  option,
  struct,
  text,
  u32,
  u64,
  vec,
  type Decoded,
} from "../core/codec/scale.js";
import { Justification } from "../core/codec/votes.js";
import type { SavedChain } from "../core/consensus/consensus.js";
import { ValidatorSet } from "../core/consensus/set.js";
import type { Status } from "../core/consensus/tree-block.js";
import type { BlockTree } from "../core/consensus/tree.js";

/** Live headers are in the store, so their tips are enough. */
const Tips = vec(Hash);
const HighSlot = struct({ finalized: Hash, slot: u64 });

export type Divergence = Decoded<typeof Divergence>;
const Divergence = struct({
  hash: Hash,
  number: u32,
  rule: text,
  headerRoot: Hash,
  computedRoot: option(Hash),
});
const SavedDivergence = option(Divergence);

export class Records {
  private tipsVersion?: number;

  constructor(private readonly store: ChainStore) {}

  /** The finalized change block that ended a set. */
  endOf(setId: number): Header | undefined {
    const hash = this.store.read(Hash, `record/end/${setId}`);
    const header = hash ? this.store.header(hash) : undefined;
    // The record is written first, so a crash can leave one for a block that is not yet final.
    return header && this.store.finalizedHash(header.number) === hash ? header : undefined;
  }

  async saveFinalized(header: Header, justification: Justification, setId: number) {
    if (header.announcement) this.store.write(Hash, `record/end/${setId}`, header.hash);
    this.store.finalize(header.hash, justification);
    await this.store.database.flushVital();
  }

  /** F11: one of these chains may be final elsewhere, and this its last copy. Nothing waits for the write. */
  saveTips({ tips, version }: BlockTree): void {
    if (version === this.tipsVersion) return;
    this.tipsVersion = version;
    this.store.write(
      Tips,
      "record/tips",
      [...tips].map(({ header }) => header.hash),
    );
  }

  load(): SavedChain {
    const { store } = this;
    const { finalized } = store;
    const headers = new Map<Hash, Header>();
    for (let hash of store.read(Tips, "record/tips") ?? []) {
      for (let header; !headers.has(hash) && (header = store.header(hash));) {
        if (header.number <= finalized.number) break;
        headers.set(hash, header);
        hash = header.parentHash;
      }
    }
    const blocks = [...headers.values()].map((header) => ({ header, status: this.status(header) }));
    return {
      finalized,
      set: this.setAfter(finalized.hash),
      justifications: [store.lastChange(finalized.hash), finalized].map(({ hash }) =>
        store.justification(hash),
      ),
      blocks,
      highSlot: this.highSlot(finalized),
    };
  }

  /** B1.2, when the head is more than U above F. Losing this write costs only time. */
  saveHighSlot({ slot }: Header, finalized: Header): void {
    if (slot <= (this.highSlot(finalized) ?? 0)) return;
    this.store.write(HighSlot, "record/high", { finalized: finalized.hash, slot });
  }

  private highSlot({ hash }: Header): number | undefined {
    const saved = this.store.read(HighSlot, "record/high");
    return saved?.finalized === hash ? saved.slot : undefined;
  }

  /** The set that is current while this finalized block is F. */
  setAfter(hash: Hash): ValidatorSet {
    const { store } = this;
    const last = store.lastChange(hash);
    let { id } = ValidatorSet.first(store.genesis);
    for (let change: Header | undefined = store.genesis; change.hash !== last.hash; id++) {
      change = this.endOf(id);
      if (!change) throw store.database.damage(`the end of set ${id} is missing`);
    }
    return new ValidatorSet(id, last.announcement!);
  }

  /** Rejections are not stored (D1). */
  status({ hash }: Header): Status {
    return this.store.isValid(hash) ? "valid" : this.store.body(hash) ? "whole" : "header";
  }

  get divergence(): Divergence | undefined {
    return this.store.read(SavedDivergence, "record/divergence") ?? undefined;
  }

  /** The rejected block itself is already stored, as every whole block is. */
  async saveDivergence(divergence: Divergence, justification: Justification): Promise<void> {
    this.store.write(Justification, "record/divergence/justification", justification);
    this.store.write(SavedDivergence, "record/divergence", divergence);
    await this.store.database.flushVital();
  }

  get divergenceProof(): Justification | undefined {
    return this.store.read(Justification, "record/divergence/justification");
  }

  /** D3.2, for a header that a justification covers. One that is malformed is kept apart. */
  saveCovered(header: Header): void {
    if (header.isMalformed) this.store.write(LooseHeader, `record/header/${header.hash}`, header);
    else this.store.putHeader(header);
  }

  malformedHeader(hash: Hash): Header | undefined {
    return this.store.read(LooseHeader, `record/header/${hash}`);
  }

  /** D3.1: the header or the body that it diverged on, if that does not decode. */
  get malformed(): Buffer {
    return this.store.read(bytes(), "record/divergence/malformed") ?? EMPTY;
  }

  saveMalformed(encoding: Buffer): void {
    this.store.write(bytes(), "record/divergence/malformed", encoding);
  }

  /** D4 */
  get conflict(): Justification | undefined {
    return this.store.read(Justification, "record/conflict");
  }

  saveConflict(justification: Justification): Promise<void> {
    this.store.write(Justification, "record/conflict", justification);
    return this.store.database.flushVital();
  }

  clearDivergence(): void {
    this.store.write(SavedDivergence, "record/divergence", null);
  }
}
