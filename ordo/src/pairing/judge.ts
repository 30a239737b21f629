/** Consenting to the other node's wishes (G3), and disputing its blocks (G4). */

import type { Verdict } from "../chain/execution.js";
import { fitsOn } from "../chain/schedule.js";
import { bodyRoot, type Block, type Body, type Hash, type Key } from "../codec/block.js";
import { PRECOMMIT, PREVOTE, voteMessage, type Ballot } from "../codec/votes.js";
import { hasWaited } from "../consensus/rules.js";
import { comparePositions } from "../consensus/set.js";
import { hashOf } from "../crypto.js";
import type { Node } from "../node/node.js";
import { Recent } from "../recent.js";
import { describe, report } from "../report.js";
import { inSlices, type Steps } from "../steps.js";
import type { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

const KEPT_WISHES = 16;

type Wish = SignerMessage<"wishVote" | "wishSeal">;

interface KeptDraft {
  readonly body: Body;
  verdict?: Verdict;
  answer?: Promise<SignerMessage>;
}

export class Judge {
  /** Settles when nothing is being executed for the signer. */
  work: Promise<unknown> = Promise.resolve();
  /** The other node has rejected what this one accepts. It lasts as long as the connection. */
  isDisputed = false;
  /** The last drafts of both nodes, by id. */
  private readonly drafts = new Recent<KeptDraft>(KEPT_WISHES);
  private wishes: Wish[] = [];
  /** For live blocks. */
  private readonly rejections = new Map<Hash, SignerMessage>();

  constructor(
    private readonly node: Node,
    private readonly line: SignerLine,
  ) {
    node.on("rejected", async (block, author) => {
      const rejection = await this.queue(this.rejecting(block, author, false));
      this.rejections.set(block.header.hash, rejection);
      line.send(rejection);
    });
  }

  reconnect(): void {
    this.isDisputed = false;
    this.node.tree.bans.clear();
    this.node.tree.chooseHead();
    for (const rejection of this.rejections.values()) this.line.send(rejection);
  }

  keep({ header, body }: Block): KeptDraft {
    return this.drafts.obtain(header.hash, () => ({ body }));
  }

  kept(id: Hash): KeptDraft | undefined {
    return this.drafts.obtain(id, () => undefined);
  }

  takeWish(wish: Wish): void {
    if (wish.type === "wishSeal") {
      if (bodyRoot(wish.draft.body) !== wish.draft.header.bodyRoot) return;
      this.keep(wish.draft);
    }
    this.wishes = [...this.wishes, wish].slice(-KEPT_WISHES);
  }

  takeReject({ hash, isDraft }: SignerMessage<"reject">): void {
    const { store, tree } = this.node;
    if (store.isValid(hash) || this.kept(hash)?.verdict?.verdict === "valid") this.alarm(hash);
    if (isDraft) return;
    tree.bans.add(hash);
    tree.chooseHead();
    this.line.send({ type: "consent", id: hash });
  }

  /** Whenever anything may have changed. */
  review(): void {
    const { tree } = this.node;
    for (const hash of this.rejections.keys()) if (!tree.get(hash)) this.rejections.delete(hash);
    for (const hash of tree.bans) if (tree.get(hash)?.status === "valid") this.alarm(hash);
    this.wishes = this.wishes.filter((wish) => !this.answer(wish));
  }

  private alarm(hash: Hash): void {
    if (!this.isDisputed)
      report(`ALARM: the signer's other node rejects ${hash}, which is valid here`);
    this.isDisputed = true;
  }

  /** Returns false if the wish must wait. */
  private answer(wish: Wish): boolean {
    if (wish.type === "wishVote") {
      if (!this.accepts(wish.ballot)) return false;
      this.line.send({ type: "consent", id: hashOf(voteMessage(wish.ballot)) });
    } else {
      if (!this.isDue(wish)) return false;
      const answer = (this.keep(wish.draft).answer ??= this.queue(this.judging(wish)));
      // A ban may have come meanwhile.
      const { tree } = this.node;
      const parent = tree.head;
      void answer.then((it) => tree.isBanned(parent) || this.line.send(it));
    }
    return true;
  }

  private accepts({ kind, targetHash: hash, targetNumber: number, ...position }: Ballot): boolean {
    const { consensus, blocks, tree } = this.node;
    const { rounds } = consensus;
    const order = comparePositions(position, consensus.position);
    if (order !== 0) return order < 0 && blocks.isFinal({ hash, number });
    const target = tree.get(hash);
    if (target?.header.number !== number || !tree.isUsable(target)) return false;
    if (!target.reaches(rounds.estimate(rounds.current - 1))) return false;
    if (kind === PRECOMMIT) return !!rounds.ghost(rounds.current)?.reaches(target);
    if (kind !== PREVOTE || hasWaited(consensus, 2)) return true;
    return target.reaches(rounds.candidate() ?? target);
  }

  private isDue({ key, draft: { header } }: SignerMessage<"wishSeal">): boolean {
    const { clock, slots, genesis, tree } = this.node.consensus;
    return (
      header.parentHash === tree.head.header.hash &&
      header.slot === clock.slot &&
      fitsOn(genesis, tree.head.header, header) &&
      tree.authorsOn(tree.head)[header.rank] === key &&
      clock.now >= slots.window(header.slot, tree.turnOf(key, tree.head))
    );
  }

  private queue<T>(steps: Steps<T>): Promise<T> {
    const result = this.work.then(() => inSlices(steps));
    this.work = result;
    return result;
  }

  private *judging({ key, draft }: SignerMessage<"wishSeal">): Steps<SignerMessage> {
    const kept = this.keep(draft);
    kept.verdict ??= yield* this.node.chain.execution(draft, key).checking(draft);
    if (kept.verdict.verdict === "valid") return { type: "consent", id: draft.header.hash };
    report(`rejected the draft ${describe(draft.header)} by the rule ${kept.verdict.rule}`);
    return yield* this.rejecting(draft, key, true);
  }

  private *rejecting(block: Block, author: Key, isDraft: boolean): Steps<SignerMessage> {
    const prints = yield* this.node.chain.execution(block, author).printing(block.body);
    return { type: "reject", hash: block.header.hash, isDraft, prints };
  }
}
