/**
 * The saved rounds (S3.2). A vote cannot be taken back, so what it needs is kept beside the logs,
 * and outlives the chain database.
 */

import { Database } from "../chain/database.js";
import type { ChainStore } from "../chain/store.js";
import { Body, Header, type Hash } from "../core/codec/block.js";
import { compact, encode, struct, u32, u64, vec, type Codec } from "../core/codec/scale.js";
import { Justification, Vote, voteMessage, type Ballot } from "../core/codec/votes.js";
import { toSave, type Consensus, type SavedRounds } from "../core/consensus/consensus.js";
import type { Target } from "../core/consensus/poll.js";
import { comparePositions, type Position } from "../core/consensus/set.js";
import type { BlockTree } from "../core/consensus/tree.js";
import { makeFolder } from "../disk.js";

/** E8 */
const BALLOT_BYTES = 53;
const VOTE_BYTES = BALLOT_BYTES + 32 + 64;

/** Blocks have records of their own, which last longer. So do votes, of which it holds the rest. */
const LastSave = struct({
  number: u32,
  position: struct({ setId: u64, round: u64 }),
  votes: vec(Vote),
});

/** Of one round. Each save adds those that are new, since 600 members' votes of two rounds are 360 kB. */
const Votes: Codec<Vote[]> = {
  read: vec(Vote).read,
  // Field by field, this would take longer than the sync that follows it.
  write(votes) {
    const count = encode(compact, votes.length);
    const whole = Buffer.allocUnsafe(count.length + VOTE_BYTES * votes.length);
    let at = count.copy(whole);
    for (const vote of votes) {
      whole.set(voteMessage(vote), at);
      whole.write(vote.key.slice(2), at + BALLOT_BYTES, "hex");
      at += VOTE_BYTES;
      whole.set(vote.signature, at - vote.signature.length);
    }
    return whole;
  },
};

/** They change only with F, so they have a record of their own too. */
const Justifications = vec(Justification);

/** LevelDB keeps what is overwritten or deleted until about five buffers have filled. */
const BUFFER_BYTES = 2_000_000;

const ADVICE =
  "Delete that folder. If finality is stalled, its round may then need other nodes to end";

/** The headers that these votes need, if they stand for a block. No other vote has been counted. */
function needed(tree: BlockTree, targets: Pick<Target, "hash" | "number">[]): Set<Header> {
  const chains = targets.map(({ hash, number }) => {
    return tree.standsFor(hash, number) ? [...tree.needs(hash, number)] : [];
  });
  return new Set(chains.flat());
}

/** `isDead` outlasts the tree's own memory of the header. */
type Saved = { header: Header; isWhole: boolean; isDead?: boolean };

export class RoundsStore {
  private readonly blocks = new Map<Hash, Saved>();
  /** The round of each record of votes, by its key. An earlier process's have none. */
  private readonly voteRecords = new Map<string, Position | undefined>();
  /** How many of each one's votes are saved. Those came first. */
  private readonly savedCounts = new WeakMap<Target, number>();
  private nextRecord = 0;
  private number = 0;
  private lastJustification?: Justification;
  /** What it held when it was opened. */
  loaded?: SavedRounds;

  private constructor(
    private readonly database: Database,
    private readonly chain: ChainStore,
  ) {}

  static async open(folder: string, chain: ChainStore): Promise<RoundsStore> {
    await makeFolder(folder);
    const store = new RoundsStore(await Database.open(folder, true, ADVICE, BUFFER_BYTES), chain);
    store.loaded = await store.load();
    return store;
  }

  /** Bodies go back to the chain's store one at a time, since a long stall leaves many. */
  private async load(): Promise<SavedRounds | undefined> {
    const { database, chain } = this;
    for (const key of await database.keys("header/")) {
      const header = database.read(Header, key)!;
      const body = database.read(Body, `body/${header.hash}`);
      this.blocks.set(header.hash, { header, isWhole: !!body });
      if (!body || header.number <= chain.finalized.number || chain.body(header.hash)) continue;
      chain.putHeader(header);
      chain.putBody(header.hash, body);
      await chain.database.keepUp();
    }
    const last = database.read(LastSave, "last");
    if (!last) return undefined;
    this.number = last.number;
    const justifications = database.read(Justifications, "justifications") ?? [];
    this.lastJustification = justifications.at(-1);
    for (const key of await database.keys("votes/")) {
      this.voteRecords.set(key, undefined);
      last.votes.push(...database.read(Votes, key)!);
    }
    return { ...last, justifications, blocks: [...this.blocks.values()] };
  }

  /** A node that has not yet taken up the saved rounds has nothing better to save. */
  isAheadOf({ tree, position }: Consensus): boolean {
    const isBehind = comparePositions(position, this.loaded?.position ?? position) < 0;
    return isBehind || this.number > tree.finalized.header.number;
  }

  async save(node: Consensus, ballot?: Ballot): Promise<void> {
    const { database } = this;
    const { tree, rounds, position } = node;
    const { number } = tree.finalized.header;
    // It would lose what takes the node back to where it was.
    if (number < this.number) return;
    const targets = [position.round - 1, position.round].flatMap((round) => rounds.targets(round));
    const own = ballot ? [{ hash: ballot.targetHash, number: ballot.targetNumber }] : [];
    const headers = needed(tree, [...own, ...targets]);
    const votes = ([] as Vote[]).concat(...targets.map((target) => this.takeUnsaved(target)));
    for (const header of headers) if (this.saveBlock(header, tree)) await database.keepUp();
    this.writeLast({ number, position, votes, justifications: toSave(node) });
    const hashes = new Set([...headers].map(({ hash }) => hash));
    for (const [hash, saved] of this.blocks) {
      saved.isDead ||= tree.dead.has(hash);
      if (saved.header.number > number && (!saved.isDead || hashes.has(hash))) continue;
      this.blocks.delete(hash);
      for (const part of ["header", "body"]) database.delete(`${part}/${hash}`);
    }
    await database.flush();
  }

  private takeUnsaved(target: Target): Vote[] {
    const saved = this.savedCounts.get(target) ?? 0;
    this.savedCounts.set(target, target.votes.size);
    return [...target.votes.values()].slice(saved);
  }

  /** S12 */
  async skipTo(position: Position, justifications: Justification[]): Promise<void> {
    const last = this.loaded?.position;
    if (last && comparePositions(position, last) <= 0) {
      throw new Error(`that is not past round ${last.round} of set ${last.setId}, which is saved`);
    }
    const { number } = this.chain.finalized;
    this.writeLast({ number, position, votes: [], justifications });
    await this.database.flush();
  }

  /** All these records go to disk in one batch. `votes` are those that no record has yet. */
  private writeLast({ justifications, votes, ...last }: Omit<SavedRounds, "blocks">): void {
    this.database.write(LastSave, "last", { ...last, votes: [] });
    this.writeVotes(last.position, votes);
    if (justifications.at(-1) !== this.lastJustification) {
      this.database.write(Justifications, "justifications", justifications);
    }
    this.number = last.number;
    this.lastJustification = justifications.at(-1);
  }

  private writeVotes({ setId, round: current }: Position, votes: Vote[]): void {
    const { database, voteRecords } = this;
    for (const [key, position] of voteRecords) {
      if (position?.setId === setId && position.round >= current - 1) continue;
      voteRecords.delete(key);
      database.delete(key);
    }
    for (const round of [current - 1, current]) {
      const added = votes.filter((vote) => vote.round === round);
      if (added.length === 0) continue;
      const key = `votes/${String(this.nextRecord++).padStart(15, "0")}`;
      database.write(Votes, key, added);
      voteRecords.set(key, { setId, round });
    }
  }

  /** Returns false if there is nothing new to write. */
  private saveBlock(header: Header, tree: BlockTree): boolean {
    const { hash } = header;
    const saved = this.blocks.get(hash);
    const block = tree.live.get(hash);
    if (block) block.isSaved = true;
    const isWhole = (block?.status ?? "header") !== "header";
    if (saved && (saved.isWhole || !isWhole)) return false;
    this.database.write(Header, `header/${hash}`, header);
    if (isWhole) this.database.write(Body, `body/${hash}`, this.chain.body(hash)!);
    this.blocks.set(hash, { header, isWhole });
    return true;
  }

  close(): Promise<void> {
    return this.database.close();
  }
}
