/** What consensus keeps in the chain database, so that a restart can carry on (S3, F11, D3). */

import type { ChainStore } from "../chain/store.js";
import { Hash, Header } from "../codec/block.js";
import { decode, encode, struct, u64, vec, type Codec } from "../codec/scale.js";
import { Justification, Vote } from "../codec/votes.js";
import type { Consensus, Saved } from "../consensus/consensus.js";
import { ValidatorSet } from "../consensus/set.js";
import type { Status } from "../consensus/tree.js";

/** Live headers are in the store, so their tips are enough. Dead and waiting ones are not. */
const Progress = struct({
  setId: u64,
  round: u64,
  votes: vec(Vote),
  tips: vec(Hash),
  unplaced: vec(Header),
});

export interface Divergence {
  hash: Hash;
  number: number;
  rule: string;
  headerRoot: Hash;
  computedRoot: Hash | null;
}

export class Records {
  constructor(private readonly store: ChainStore) {}

  private read<T>(name: string, codec: Codec<T>): T | undefined {
    const bytes = this.store.get(name);
    return bytes ? decode(codec, bytes) : undefined;
  }

  /** The finalized change block that ended a set. */
  endOf(setId: number): Header | undefined {
    const hash = this.read(`end/${setId}`, Hash);
    const header = hash ? this.store.header(hash) : undefined;
    // The record is written first, so a crash can leave one for a block that is not yet final.
    return header && this.store.finalizedHash(header.number) === hash ? header : undefined;
  }

  async saveFinalized(header: Header, justification: Justification, setId: number) {
    if (header.announcement) this.store.put(`end/${setId}`, encode(Hash, header.hash));
    this.store.finalize(header.hash, justification);
    await this.store.sync();
  }

  /** Step 1 of S3. */
  async saveProgress({ tree, rounds, position }: Consensus): Promise<void> {
    const votes = [position.round - 1, position.round].flatMap((round) => rounds.votes(round));
    const tips = [...tree.live.values()].filter(({ children }) => children.length === 0);
    const unplaced = new Set<Header>();
    for (let hash of new Set(votes.map((vote) => vote.targetHash))) {
      for (let header; !tree.get(hash) && (header = tree.header(hash)); hash = header.parentHash) {
        if (unplaced.has(header)) break;
        unplaced.add(header);
      }
    }
    const blocks = { tips: tips.map(({ header }) => header.hash), unplaced: [...unplaced] };
    this.store.put("progress", encode(Progress, { ...position, votes, ...blocks }));
    await this.store.sync();
  }

  load(): Saved {
    const { store } = this;
    const { finalized } = store;
    let set = ValidatorSet.first(store.genesis);
    for (let end; (end = this.endOf(set.id));) {
      set = new ValidatorSet(set.id + 1, end.announcement!);
    }

    const progress = this.read("progress", Progress);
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

  /** Rejections are not stored (D1). */
  status({ hash }: Header): Status {
    return this.store.isValid(hash) ? "valid" : this.store.body(hash) ? "whole" : "header";
  }

  get divergence(): Divergence | undefined {
    const bytes = this.store.get("divergence");
    return bytes ? JSON.parse(bytes.toString()) : undefined;
  }

  /** The rejected block itself is already stored, as every whole block is. */
  async saveDivergence(divergence: Divergence, justification: Justification): Promise<void> {
    this.store.put("divergence/justification", encode(Justification, justification));
    this.store.put("divergence", Buffer.from(JSON.stringify(divergence)));
    await this.store.sync();
  }

  clearDivergence(): void {
    this.store.put("divergence", null);
  }
}
