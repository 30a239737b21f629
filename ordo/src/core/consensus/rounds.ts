/** The held votes of the current set (F2), and what each round shows (F4, F5). */

import {
  KINDS,
  passOf,
  PRECOMMIT,
  PREVOTE,
  PROPOSAL,
  stageOf,
  type Ballot,
  type Vote,
} from "../codec/votes.js";
import { Poll, Stage, type Target } from "./poll.js";
import type { ValidatorSet } from "./set.js";
import type { TreeBlock } from "./tree-block.js";
import type { BlockTree } from "./tree.js";

export class Rounds {
  /** For each round with a held vote, a poll for each kind. */
  readonly polls = new Map<number, Poll[]>();
  private readonly emptyPoll: Poll;
  /** By the poll of the kind that names the stage. */
  private readonly stages = new WeakMap<Poll, Stage>();

  constructor(
    private readonly tree: BlockTree,
    readonly set: ValidatorSet,
    public current: number,
  ) {
    this.emptyPoll = new Poll(tree);
  }

  poll(round: number, kind: number): Poll {
    return this.polls.get(round)?.[kind] ?? this.emptyPoll;
  }

  target({ round, kind, targetHash, targetNumber }: Ballot): Target | undefined {
    return this.poll(round, kind).target(targetHash, targetNumber);
  }

  hasQuorum(ballot: Ballot): boolean {
    return (this.target(ballot)?.votes.size ?? 0) >= this.set.t;
  }

  private stage(round: number, kind: number): Stage {
    const votes = this.poll(round, kind);
    if (!this.stages.has(votes)) {
      this.stages.set(votes, new Stage(this.tree, [votes, this.poll(round, passOf(kind))]));
    }
    return this.stages.get(votes)!;
  }

  /** Ascending. */
  get held(): number[] {
    return [...this.polls.keys()].sort((a, b) => a - b);
  }

  targets(round: number): Target[] {
    return (this.polls.get(round) ?? []).flatMap((poll) => [...poll.targets.values()]);
  }

  votes(round: number): Vote[] {
    return (this.polls.get(round) ?? []).flatMap((poll) => [...poll.byMember.values()].flat());
  }

  /** All of F2 but the signature, so that a vote that is already held costs no check. */
  wants(vote: Vote): boolean {
    const member = this.set.indexOf(vote.key);
    if (vote.setId !== this.set.id || vote.round < this.current - 1 || member === undefined) {
      return false;
    }
    const poll = this.poll(vote.round, vote.kind);
    if (vote.kind !== PROPOSAL) return poll.hasRoomFor(member, vote);
    return vote.key === this.set.primary(vote.round) && poll.byMember.size === 0;
  }

  hold(vote: Vote): void {
    if (!this.polls.has(vote.round)) {
      const polls = KINDS.map(() => new Poll(this.tree));
      this.polls.set(vote.round, polls);
    }
    this.poll(vote.round, vote.kind).hold(this.set.indexOf(vote.key)!, vote);
  }

  enter(round: number): void {
    this.current = round;
    for (const held of this.held) if (held < round - 1) this.polls.delete(held);
  }

  ghost(round: number): TreeBlock | undefined {
    return this.stage(round, PREVOTE).bestSupportedBy(this.set.t);
  }

  /** How many members support it among the prevotes. */
  support(block: TreeBlock, round: number): number {
    return this.stage(round, PREVOTE).tally.supporting(block);
  }

  estimate(round: number): TreeBlock {
    const precommits = this.stage(round, PRECOMMIT).tally;
    for (const block of this.ghost(round)?.chain() ?? []) {
      if (precommits.opposing(block) < this.set.t) return block;
    }
    return this.tree.finalized;
  }

  /** Whether at least `members` oppose each votable child of `block`. */
  childrenOpposed(block: TreeBlock, round: number, kind: number, members: number): boolean {
    const { tally } = this.stage(round, kind);
    return block.children.every((child) => !child.isVotable || tally.opposing(child) >= members);
  }

  /** Before that, the votes of that kind's stage give no ghost, settle nothing and decide nothing. */
  mayHaveSeenAQuorum(round: number, kind: number): boolean {
    const [votes, passes] = [stageOf(kind), passOf(stageOf(kind))].map((it) =>
      this.poll(round, it),
    );
    return votes.size + passes.size >= this.set.t;
  }

  isSettled(round: number, kind: number): boolean {
    const { t } = this.set;
    const ghost = this.stage(round, kind).tally.seen >= t && this.ghost(round);
    return !!ghost && this.childrenOpposed(ghost, round, kind, t);
  }

  isCompletable(round: number): boolean {
    if (this.stage(round, PRECOMMIT).tally.seen < this.set.t) return false;
    return this.isSettled(round, PREVOTE) || this.isSettled(round, PRECOMMIT);
  }

  /** F5 */
  candidate(): TreeBlock | undefined {
    const base = this.base();
    if (!this.tree.isUsable(base)) return undefined;
    const { head } = this.tree;
    return (head.reaches(base) ? head : this.tree.bestValidFrom(base)).votable;
  }

  private base(): TreeBlock {
    const estimate = this.estimate(this.current - 1);
    const [target] = this.poll(this.current, PROPOSAL).targets.values();
    const proposed = target && this.tree.live.get(target.hash);
    if (!proposed || proposed.header.number !== target.number) return estimate;
    const between = this.ghost(this.current - 1)?.reaches(proposed) && proposed.reaches(estimate);
    return between && this.tree.isUsable(proposed) ? proposed : estimate;
  }

  /** D2: more than f members voted, in one round and kind, on a chain that this node rejected. */
  get alarm(): boolean {
    if (!this.tree.hasRejected) return false;
    return [...this.polls.values()].flat().some((poll) => {
      const members = [...poll.targets.values()]
        .filter(({ hash }) => this.tree.live.get(hash)?.firstNotValid?.status === "rejected")
        .flatMap(({ votes }) => [...votes.keys()]);
      return new Set(members).size > this.set.f;
    });
  }
}
