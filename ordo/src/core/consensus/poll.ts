/**
 * The held votes of one round and kind (F2), and the count of a stage (F3). Votes are grouped by target, so
 * counting costs as much for 600 members as for 4.
 */

import type { Hash } from "../codec/block.js";
import type { Vote } from "../codec/votes.js";
import type { TreeBlock } from "./tree-block.js";
import type { BlockTree } from "./tree.js";

const BITS: bigint[] = [];

export interface Target {
  readonly hash: Hash;
  readonly number: number;
  /** By member index. */
  readonly votes: Map<number, Vote>;
  /** The same members, as a bitmap. */
  members: bigint;
}

export interface Decision {
  readonly block: TreeBlock;
  readonly votes: Vote[];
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
  /** The members that have two. */
  readonly equivocators: number[] = [];
  /** Hundreds of votes in a row name one target. */
  private last?: Target;
  private decided?: { treeVersion: number; best: Decision | undefined };

  constructor(private readonly tree: BlockTree) {}

  target(hash: Hash, number: number): Target | undefined {
    if (this.last?.hash !== hash || this.last.number !== number)
      this.last = this.targets.get(hash + number);
    return this.last;
  }

  hasRoomFor(member: number, vote: Vote): boolean {
    const held = this.byMember.get(member);
    if (!held) return true;
    return held.length === 1 && !this.target(vote.targetHash, vote.targetNumber)?.votes.has(member);
  }

  hold(member: number, vote: Vote): void {
    const { targetHash: hash, targetNumber: number } = vote;
    if (!this.target(hash, number))
      this.targets.set(hash + number, { hash, number, votes: new Map(), members: 0n });
    const target = this.target(hash, number)!;
    target.votes.set(member, vote);
    target.members |= BITS[member] ??= 1n << BigInt(member);
    const earlier = this.byMember.get(member);
    this.byMember.set(member, earlier ? [...earlier, vote] : [vote]);
    if (earlier) this.equivocators.push(member);
    this.decided = undefined;
  }

  /** The highest number that so many members' targets have, or pass. */
  numberReachedBy(members: number): number {
    if (this.byMember.size < members) return 0;
    const highest = (votes: Vote[]) => Math.max(...votes.map(({ targetNumber }) => targetNumber));
    return [...this.byMember.values()].map(highest).sort((a, b) => b - a)[members - 1];
  }

  get size(): number {
    return this.byMember.size + this.equivocators.length;
  }

  /** F9's Mark, with the votes that show it. They are on one chain, and equivocating is not enough. */
  bestDecidedBy(t: number): Decision | undefined {
    const { tree } = this;
    if (this.byMember.size < t) return undefined;
    if (this.decided?.treeVersion !== tree.version) {
      const best = this.decisions(t).reduce<Decision | undefined>((best, next) => {
        return best && !tree.isBetter(next.block.header, best.block.header) ? best : next;
      }, undefined);
      this.decided = { treeVersion: tree.version, best };
    }
    return this.decided.best;
  }

  /** For each target above F, the highest block that the votes on its chain decide. */
  private decisions(t: number): Decision[] {
    const standing = new Map<TreeBlock, Target>();
    for (const target of this.targets.values()) {
      const block = this.tree.standsFor(target.hash, target.number);
      if (block?.parent) standing.set(block, target);
    }
    return [...standing.keys()].flatMap((top) => {
      const votes = new Map<number, Vote>();
      for (const block of top.chain()) {
        for (const [member, vote] of standing.get(block)?.votes ?? []) votes.set(member, vote);
        if (votes.size >= t) return { block, votes: [...votes.values()] };
      }
      return [];
    });
  }
}

export function countOf(members: bigint): number {
  let count = 0;
  for (; members > 0n; members >>= 32n) {
    for (let word = Number(BigInt.asIntN(32, members)); word !== 0; word &= word - 1) count++;
  }
  return count;
}

/** The prevotes or the precommits of a round, with the passes that count as those (F2). */
export class Stage {
  private counted?: { treeVersion: number; size: number; tally: Tally };

  constructor(
    private readonly tree: BlockTree,
    private readonly polls: Poll[],
  ) {}

  get tally(): Tally {
    const size = this.polls.reduce((sum, poll) => sum + poll.size, 0);
    if (this.counted?.treeVersion !== this.tree.version || this.counted.size !== size) {
      this.counted = { treeVersion: this.tree.version, size, tally: this.count() };
    }
    return this.counted.tally;
  }

  /** A member that has voted and passed for the same target has named one, and counts once. */
  private count(): Tally {
    const targets = new Map<string, Omit<Target, "votes">>();
    for (const [name, { hash, number, members }] of this.polls.flatMap((it) => [...it.targets])) {
      targets.set(name, { hash, number, members: members | (targets.get(name)?.members ?? 0n) });
    }
    let [voters, equivocators] = [0n, 0n];
    for (const { members } of targets.values()) {
      equivocators |= voters & members;
      voters |= members;
    }
    const tally = new Tally(countOf(equivocators));
    for (const { hash, number, members } of targets.values()) {
      const block = this.tree.standsFor(hash, number);
      if (block) tally.add(block, countOf(members & ~equivocators));
    }
    return tally;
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
