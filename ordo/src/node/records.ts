/** What consensus keeps in the chain database, so that a restart can carry on (S3, F11, D3). */

import type { ChainStore } from "../chain/store.js";
import { Hash, Header } from "../codec/block.js";
import { option, struct, text, u32, u64, vec, type Decoded } from "../codec/scale.js";
import { Justification, Vote } from "../codec/votes.js";
import type { Consensus, Saved } from "../consensus/consensus.js";
import { ValidatorSet } from "../consensus/set.js";
import type { BlockTree, Status } from "../consensus/tree.js";

/** Live headers are in the store, so their tips are enough. Dead and waiting ones are not. */
const Progress = struct({
  setId: u64,
  round: u64,
  votes: vec(Vote),
  tips: vec(Hash),
  unplaced: vec(Header),
});

export type Divergence = Decoded<typeof Divergence>;
const Divergence = struct({
  hash: Hash,
  number: u32,
  rule: text,
  headerRoot: Hash,
  computedRoot: option(Hash),
});
const SavedDivergence = option(Divergence);

/** F10: one member's made-up chain must not slow every vote's write. */
const MAX_UNPLACED_BYTES = 2 ** 20;

/** The waiting and dead headers that votes name, then their parents, and so on while they fit. */
function unplaced(tree: BlockTree, votes: Vote[]): Header[] {
  const hashes = new Set(votes.map((vote) => vote.targetHash));
  const headers = [];
  let bytes = 0;
  for (const hash of hashes) {
    const header = tree.get(hash) ? undefined : tree.header(hash);
    if (!header) continue;
    bytes += header.bytes.length;
    if (bytes > MAX_UNPLACED_BYTES) break;
    headers.push(header);
    hashes.add(header.parentHash);
  }
  return headers;
}

export class Records {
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
    await this.store.database.flush();
  }

  /** Step 1 of S3. */
  async saveProgress({ tree, rounds, position }: Consensus): Promise<void> {
    const votes = [position.round - 1, position.round].flatMap((round) => rounds.votes(round));
    const tips = [...tree.live.values()].filter(({ children }) => children.length === 0);
    const blocks = { tips: tips.map(({ header }) => header.hash), unplaced: unplaced(tree, votes) };
    this.store.write(Progress, "record/progress", { ...position, votes, ...blocks });
    await this.store.database.flush();
  }

  load(): Saved {
    const { store } = this;
    const { finalized } = store;
    const set = this.setAfter(finalized.hash);
    const progress = store.read(Progress, "record/progress");
    const headers = new Map(progress?.unplaced.map((header) => [header.hash, header]));
    for (let hash of progress?.tips ?? []) {
      for (let header; !headers.has(hash) && (header = store.header(hash));) {
        if (header.number <= finalized.number) break;
        headers.set(hash, header);
        hash = header.parentHash;
      }
    }
    const blocks = [...headers.values()].map((header) => ({ header, status: this.status(header) }));
    const { round, votes } = progress?.setId === set.id ? progress : { round: 1, votes: [] };
    return { finalized, set, round, votes, blocks };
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
    await this.store.database.flush();
  }

  /** D4 */
  get conflict(): Justification | undefined {
    return this.store.read(Justification, "record/conflict");
  }

  saveConflict(justification: Justification): Promise<void> {
    this.store.write(Justification, "record/conflict", justification);
    return this.store.database.flush();
  }

  clearDivergence(): void {
    this.store.write(SavedDivergence, "record/divergence", null);
  }
}
