/**
 * The held votes of one round and kind (F2), and their count (F3). Votes are grouped by target, so
 * counting costs as much for 600 members as for 4.
 */

import type { Hash } from "../codec/block.js";
import type { Vote } from "../codec/votes.js";
import type { BlockTree, TreeBlock } from "./tree.js";

export interface Target {
  readonly hash: Hash;
  readonly number: number;
  /** By member index. */
  readonly votes: Map<number, Vote>;
  /** The same members, as a bitmap. */
  members: bigint;
}

export class Tally {
  /** How many members back each block, equivocators aside. */
  readonly backers = new Map<TreeBlock, number>();
  seen: number;

  constructor(readonly equivocators: number) {
    this.seen = equivocators;
  }

  add(standsFor: TreeBlock, members: number): void {
    this.seen += members;
    for (const block of standsFor.chain()) this.backers.set(block, this.backing(block) + members);
  }

  backing(block: TreeBlock): number {
    return this.backers.get(block) ?? 0;
  }

  supporting(block: TreeBlock): number {
    return this.backing(block) + this.equivocators;
  }

  opposing(block: TreeBlock): number {
    return this.seen - this.backing(block);
  }
}

export class Poll {
  readonly targets = new Map<string, Target>();
  /** Each member's one or two votes, in the order of arrival. */
  readonly byMember = new Map<number, Vote[]>();
  readonly equivocators: number[] = [];
  private counted?: { treeVersion: number; tally: Tally };

  constructor(private readonly tree: BlockTree) {}

  target(hash: Hash, number: number): Target | undefined {
    return this.targets.get(hash + number);
  }

  hasRoomFor(member: number, vote: Vote): boolean {
    const held = this.byMember.get(member);
    if (!held) return true;
    return held.length === 1 && !this.target(vote.targetHash, vote.targetNumber)?.votes.has(member);
  }

  hold(member: number, vote: Vote): void {
    const { targetHash: hash, targetNumber: number } = vote;
    const target = this.target(hash, number) ?? { hash, number, votes: new Map(), members: 0n };
    this.targets.set(hash + number, target);
    target.votes.set(member, vote);
    target.members |= 1n << BigInt(member);
    const earlier = this.byMember.get(member) ?? [];
    this.byMember.set(member, [...earlier, vote]);
    if (earlier.length > 0) this.equivocators.push(member);
    this.counted = undefined;
  }

  get tally(): Tally {
    if (this.counted?.treeVersion !== this.tree.version) {
      const tally = new Tally(this.equivocators.length);
      for (const { hash, number, votes } of this.targets.values()) {
        const block = this.tree.standsFor(hash, number);
        const equivocators = this.equivocators.filter((member) => votes.has(member)).length;
        if (block) tally.add(block, votes.size - equivocators);
      }
      this.counted = { treeVersion: this.tree.version, tally };
    }
    return this.counted.tally;
  }

  /** The vote by which a member backs a block, if it does. */
  voteBacking(member: number, block: TreeBlock): Vote | undefined {
    return this.byMember
      .get(member)
      ?.find((vote) => this.tree.standsFor(vote.targetHash, vote.targetNumber)?.reaches(block));
  }

  /** The best block that `t` members each back with a vote: equivocating is not enough here. */
  bestBackedBy(t: number): TreeBlock | undefined {
    const { tally, equivocators } = this;
    return this.tree.best(this.candidates(t), (block) => {
      if (tally.supporting(block) < t) return false;
      const also = equivocators.filter((member) => this.voteBacking(member, block));
      return tally.backing(block) + also.length >= t;
    });
  }

  /** The best votable block that `t` members support. */
  bestSupportedBy(t: number): TreeBlock | undefined {
    const { tally } = this;
    return this.tree.best(this.candidates(t), (block) => tally.supporting(block) >= t);
  }

  private candidates(t: number): Iterable<TreeBlock> {
    const { tally, tree } = this;
    if (tally.seen < t) return [];
    if (tally.equivocators < t) return tally.backers.keys();
    return [tree.finalized, ...tree.live.values()].filter((block) => block.isVotable);
  }
}
