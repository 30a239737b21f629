/** Answering the partner's wishes (G3). Each function here is one of the spec's lists. */

import { fitsOn, authors } from "../core/execution/schedule.js";
import { isBodyOf, type Hash, type Header, type Key } from "../core/codec/block.js";
import {
  isPass,
  PRECOMMIT,
  PROPOSAL,
  stageOf,
  UNTRUSTED,
  voteMessage,
} from "../core/codec/votes.js";
import type { Ballot, Heartbeat } from "../core/codec/votes.js";
import { hasLeaseOrBackers } from "../core/consensus/seals.js";
import { comparePositions } from "../core/consensus/set.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { hashOf } from "../core/crypto.js";
import type { Node } from "../node/node.js";
import { report } from "../report.js";
import type { Signer } from "../core/signing/signer.js";
import type { Drafts, PartnerDraft } from "./drafts.js";
import type { SignerLine } from "./line.js";
import type { Answer, SignerMessage } from "./messages.js";
import type { Showing } from "./showing.js";
import type { Terms } from "./terms.js";

const EARLY_DRAFT_MILLIS = 500;
const BEHIND_UNITS = 16;

type Wait = Extract<Answer, { type: "wait" }>;
const CONSENT: Answer = { type: "consent" };
const wait = (what: Wait["what"]): Wait => ({ type: "wait", what });
const refuse = (block: Hash, rule: string): Answer => ({ type: "refusal", block, rule });

interface Wish {
  readonly id: Hash;
  readonly base: { hash: Hash; number: number };
  /** G3.2 or G3.3, for a base that is F or valid. */
  judge(base: TreeBlock): Answer;
  ballot?: Ballot;
  /** What the signer was last told that it waits for. */
  told?: Wait["what"];
  lackingSinceTimer?: number;
}

export class Judge {
  /** The partner's last of each kind, until it has consent or is refused. */
  private readonly wishes = new Map<number | "draft", Wish>();
  /** G3's `away`. */
  isAway = true;

  constructor(
    private readonly node: Node,
    private readonly line: SignerLine,
    private readonly drafts: Drafts,
    private readonly showing: Showing,
    private readonly terms: Terms,
  ) {}

  get bases(): Wish["base"][] {
    return [...this.wishes.values()].map(({ base }) => base);
  }

  forget(): void {
    this.wishes.clear();
  }

  takeBallot({ ballot, keys }: SignerMessage<"wishVote">): void {
    const base = { hash: ballot.targetHash, number: ballot.targetNumber };
    const { clock, slots } = this.node.consensus;
    const passers = new Set(isPass(ballot.kind) ? keys : []);
    const untilTimer = clock.timer + 3 * slots.T;
    const judge = (target: TreeBlock) => {
      // The node's own vote goes first only for a while, or each could wait for the other.
      if (clock.timer >= untilTimer) passers.clear();
      const { rounds } = this.node.consensus;
      const estimate = rounds.estimate(rounds.current - 1);
      return this.unlessFenced(this.judgeBallot(ballot, passers, target), estimate, keys);
    };
    const id = hashOf(voteMessage(ballot));
    this.wishes.set(stageOf(ballot.kind), { id, base, judge, ballot });
  }

  takeDraft(wish: SignerMessage<"wishSeal">): void {
    const draft = this.drafts.takePartners(wish);
    const { hash: id, parentHash, number } = draft.header;
    const judge = (parent: TreeBlock) =>
      this.unlessFenced(this.judgeDraft(draft, parent), parent, [draft.key]);
    this.wishes.set("draft", { id, base: { hash: parentHash, number: number - 1 }, judge });
  }

  /** Whenever anything may have changed. */
  review(): void {
    const { slot, tree } = this.node.consensus;
    if (slot <= tree.finalized.header.slot + this.node.consensus.slots.inSlots(BEHIND_UNITS))
      this.isAway = false;
    for (const [kind, wish] of this.wishes) {
      const answer = this.judgeChain(wish);
      if (answer.type === "wait") {
        this.keepWaiting(wish, answer.what);
        continue;
      }
      this.wishes.delete(kind);
      this.line.send({ type: "answer", id: wish.id, answer });
      if (answer.type === "consent") continue;
      report(`refused the partner's wish: ${answer.block} breaks the rule ${answer.rule}`);
      if (kind === "draft") this.drafts.noteRefusal();
    }
  }

  private keepWaiting(wish: Wish, what: Wait["what"]): void {
    const { clock, slots } = this.node.consensus;
    const isLacking = what === "block" || what === "votes";
    wish.lackingSinceTimer = isLacking ? (wish.lackingSinceTimer ?? clock.timer) : undefined;
    if (isLacking && clock.timer >= wish.lackingSinceTimer! + slots.T / 4) {
      if (what === "votes") this.showing.askForVotes();
      else this.showing.askForChain(wish.base.hash);
    }
    const isBehind = () => (what === "votes" ? this.node.consensus.isOutrun : this.isFarBehind);
    const isLate = isLacking && (this.node.isBusy || isBehind());
    const told = isLate ? "work" : what;
    if (told !== wish.told) this.line.send({ type: "answer", id: wish.id, answer: wait(told) });
    wish.told = told;
  }

  /** Its partner may no longer have what it lacks, unless members show that the chain has stalled. */
  private get isFarBehind(): boolean {
    const { heartbeats, position, set } = this.node.consensus;
    const isLevel = (beat: Heartbeat) =>
      !this.node.consensus.signer(beat.key) &&
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      comparePositions(beat, position) <= 0;
    return this.isAway && heartbeats.members(isLevel) <= set.f;
  }

  /** G13.1 */
  private unlessFenced(answer: Answer, block: TreeBlock, keys: Iterable<Key>): Answer {
    const objection = answer === CONSENT && this.terms.objection(block, keys);
    return objection ? wait(objection) : answer;
  }

  /** G3.1 */
  private judgeChain({ id, base, ballot, judge }: Wish): Answer {
    const { blocks, tree, executor, consensus } = this.node;
    const { chain, below } = this.showing.follow(base.hash);
    for (const { hash } of chain) {
      const rejection = executor.rejections.get(tree.live.get(hash)!);
      if (rejection) return refuse(hash, rejection.rule);
    }
    const finalized = tree.finalized.header;
    // A wrong body that the partner once showed says nothing against the right one.
    const lacking = chain.filter((header) => blocks.lacks(header)).map(({ hash }) => hash);
    if (below !== finalized.hash) lacking.push(below);
    for (const hash of lacking) {
      const rule = this.showing.flawIn(hash);
      if (rule) return refuse(hash, rule);
    }
    const isPast = ({ hash, number }: Header) => number <= finalized.number || tree.dead.has(hash);
    const isBaseOld =
      chain.length === 0 && below !== finalized.hash && base.number <= finalized.number;
    if (isBaseOld || chain.some(isPast)) return wait("better");
    if (lacking.length > 0) return wait("block");
    const block = tree.get(base.hash);
    const isEarly = block && block.header.slot > consensus.slot + consensus.slots.perUnit;
    if (isEarly && !(ballot && this.isUnderGhost(block))) return wait("time");
    if (block?.status !== "valid") return wait("work");
    if (ballot && block.header.number !== base.number) return refuse(id, "F3");
    return tree.isBanned(block) ? wait("better") : judge(block);
  }

  /** A quorum has prevoted for it, so the rounds cannot go on without it, whatever its slot. */
  private isUnderGhost(block: TreeBlock): boolean {
    const { rounds } = this.node.consensus;
    return [rounds.current - 1, rounds.current].some((it) => rounds.ghost(it)?.reaches(block));
  }

  /** G3.2 */
  private judgeBallot(ballot: Ballot, passers: Set<Key>, target: TreeBlock): Answer {
    const { consensus } = this.node;
    const { position, rounds, signers, tree } = consensus;
    const order = comparePositions(ballot, position);
    if (order < 0) return target === tree.finalized ? CONSENT : wait("better");
    if (order > 0 || !target.reaches(rounds.estimate(position.round - 1))) return wait("votes");
    if (ballot.kind === PROPOSAL) return CONSENT;
    // A partner that always passed would otherwise keep the pair from finalizing anything.
    const wouldVote = (it: Signer) => passers.has(it.key) && it.voting && !it.passesAt(position);
    if (signers.some(wouldVote)) return wait("better");
    if (isPass(ballot.kind)) {
      const last = position.round - 1;
      const isEstimate = target === rounds.estimate(last) || rounds.ghost(last)?.reaches(target);
      return isEstimate ? CONSENT : wait("votes");
    }
    if (ballot.kind === PRECOMMIT) {
      return target === rounds.ghost(position.round) ? CONSENT : wait("votes");
    }
    if (!target.isVotable) return wait("votes");
    const candidate = rounds.candidate();
    return candidate && tree.isBetter(candidate.header, target.header) ? wait("better") : CONSENT;
  }

  /** G3.3 */
  private judgeDraft(draft: PartnerDraft, parent: TreeBlock): Answer {
    const { clock, slots, genesis, tree } = this.node.consensus;
    const { header, key } = draft;
    if (slots.start(header.slot) > clock.now + EARLY_DRAFT_MILLIS) return wait("time");
    const author = authors(genesis, parent.nextAuthors, parent.header, header.slot)[header.rank];
    if (!fitsOn(genesis, parent.header, header) || author !== key) return refuse(header.hash, "B3");
    draft.isMatched ??= isBodyOf(header, draft.body);
    if (!draft.isMatched) return refuse(header.hash, "E6");
    if (tree.isBetter(tree.head.header, header)) return wait("better");
    const ownFirst = this.drafts.ownGoesFirst(draft);
    if (ownFirst) return wait(ownFirst);
    const verdict = this.drafts.verdictOn(draft);
    if (!verdict) return wait("work");
    if (verdict.verdict !== "valid") return refuse(header.hash, verdict.rule);
    if (this.node.consensus.isReading()) return wait("work");
    if (hasLeaseOrBackers(this.node.consensus, draft, header.slot)) return CONSENT;
    // The partner's F may be higher, and so its lease longer (G13.1).
    this.showing.askForVotes();
    return wait("better");
  }
}
