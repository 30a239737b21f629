/** A node's side of claims in a pair: starting, and having the signer read the chain (G13.1). */

import type { Challenge, Hash, Header, Key } from "../core/codec/block.js";
import { type Hex } from "../core/codec/scale.js";
import type { Vote } from "../core/codec/votes.js";
import type { Consensus } from "../core/consensus/consensus.js";
import { Counting, type Counted } from "../core/consensus/counting.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import type { Signer } from "../core/signing/signer.js";
import { Backlog } from "./backlog.js";
import { PairClaimant } from "./claimant.js";
import type { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

export class Terms {
  /** By key, since they outlast a signer's run. */
  private readonly claimants = new Map<Key, PairClaimant>();
  /** It is there from the first Terms of a start. */
  private backlog?: Backlog;
  /** Those that the last Keys called trusted. */
  private trusted = new Set<Key>();
  /** The highest number that a Voted of each key has named on this connection. */
  private readonly voted = new Map<Key, number>();
  /** The answer for each header that has been asked about, once it has come. */
  private answers = new WeakMap<Header, Counted[] | undefined>();
  private readonly asked = new Map<number, Header>();
  private nextId = 0;

  constructor(
    private readonly node: Consensus,
    private readonly line: SignerLine,
    private readonly finalHeader: (hash: Hash) => Header,
  ) {
    node.isReading = () => this.isReading();
  }

  /** On the first Keys of a connection, and on a new run. */
  start(run: Hex): void {
    const { node, line } = this;
    this.backlog = undefined;
    this.answers = new WeakMap();
    this.asked.clear();
    node.counting = new Counting(node.slots, this.answerFor.bind(this), node.tree.finalized);
    line.send({ type: "start", run });
    // Without this, a signer of version 0.2.0 would pass it none.
    line.send({ type: "backers", heartbeats: [] });
    node.signers.forEach((signer) => this.begin(signer));
  }

  private begin(signer: Signer): PairClaimant {
    const { node, line } = this;
    const claimant =
      this.claimants.get(signer.key) ?? new PairClaimant(node, signer, line, (it) => this.read(it));
    this.claimants.set(signer.key, claimant);
    claimant.signer = signer;
    signer.claimant = claimant;
    signer.startTimer = node.clock.timer;
    claimant.reset();
    return claimant;
  }

  /** G14, for a Keys that is no start. The node's signers are the new ones already. */
  changeKeys(come: Signer[]): void {
    for (const [key, claimant] of this.claimants) {
      if (this.node.signer(key) && !come.some((it) => it.key === key)) continue;
      this.backlog?.remove(claimant);
      this.claimants.delete(key);
      this.voted.delete(key);
    }
    if (come.length === 0) return;
    for (const claimant of come.map((signer) => this.begin(signer))) {
      claimant.isUnchecked = claimant.hasCome = true;
      claimant.beginQuiet();
    }
    this.answers = new WeakMap();
    this.asked.clear();
    this.node.counting!.forget();
    this.node.readMoves();
  }

  /** When a connection ends. */
  end(): void {
    this.backlog = undefined;
    this.voted.clear();
    this.node.counting = undefined;
    for (const claimant of this.claimants.values()) claimant.reset();
  }

  /** For each Keys, after any start that it brings. */
  takeTrusted(keys: Key[]): void {
    const isNew = (key: Key) => !this.trusted.has(key) && !this.node.signer(key)?.voting;
    this.check(keys.filter(isNew));
    this.trusted = new Set(keys);
  }

  noteVoted({ key, targetNumber }: Vote): void {
    this.voted.set(key, Math.max(this.voted.get(key) ?? 0, targetNumber));
  }

  takeTerms({ run, terms }: SignerMessage<"terms">): void {
    this.node.tree.run = run;
    for (const term of terms) this.claimants.get(term.key)?.takeTerm(term);
    if (this.backlog) return;
    this.backlog = new Backlog(this.node, this.finalHeader, (values) => this.read(values));
    this.check([...this.trusted]);
  }

  private check(keys: Key[]): void {
    const claimants = keys.flatMap((key) => this.claimants.get(key) ?? []);
    this.backlog?.add(
      claimants.filter(({ hasCome }) => !hasCome),
      this.voted,
    );
  }

  /** Whenever anything may have changed. */
  review(): void {
    this.backlog?.review();
  }

  takeDrawn(drawn: SignerMessage<"drawn">): void {
    this.claimants.get(drawn.key)?.takeDrawn(drawn);
  }

  takeCounted({ id, counted }: SignerMessage<"counted">): void {
    this.backlog?.takeCounted(id, counted);
    const header = this.asked.get(id);
    if (!header) return;
    this.asked.delete(id);
    this.answers.set(header, counted);
    this.node.readMoves();
  }

  /** What keeps the node from consenting to a wish of these keys, on that draft's parent or estimate. */
  objection(block: TreeBlock, keys: Iterable<Key>): "work" | "better" | undefined {
    const wishing = [...keys];
    if (wishing.length === 0) return undefined;
    if (!this.node.counting?.ofChain(block) || this.isReading()) return "work";
    return wishing.some((key) => this.claimants.get(key)?.isFenced(block)) ? "better" : undefined;
  }

  /** It also asks for what is unread. */
  private isReading(): boolean {
    if (!this.backlog || this.backlog.isAtTop) return true;
    const { counting, rounds, tree } = this.node;
    const ghost = rounds.ghost(rounds.current) ?? tree.finalized;
    const blocks = [tree.finalized, tree.head, rounds.estimate(rounds.current - 1), ghost];
    return blocks.map((block) => counting!.ofChain(block)).includes(undefined);
  }

  private answerFor(header: Header, candidates: Challenge[]): Counted[] | undefined {
    if (!this.answers.has(header)) {
      this.answers.set(header, undefined);
      this.asked.set(this.read(candidates), header);
    }
    return this.answers.get(header);
  }

  private read(values: Challenge[]): number {
    const id = this.nextId++ % 2 ** 32;
    this.line.send({ type: "read", id, values });
    return id;
  }
}
