/** A node's side of claims in a pair: starting, and having the signer read the chain (G13.1). */

import type { Challenge, Header, Key } from "../codec/block.js";
import { fromHex, type Hex } from "../codec/scale.js";
import type { Consensus } from "../consensus/consensus.js";
import { candidatesOf, Counting, headersUpTo, type Counted } from "../consensus/counting.js";
import type { TreeBlock } from "../consensus/tree.js";
import { PairClaimant } from "./claimant.js";
import type { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

const OFFER = "signer";
const BACKLOG_CANDIDATES = 2000;

/** G1 */
export function offersClaims(run: Hex): boolean {
  const bytes = fromHex(run);
  return bytes.toString("latin1").startsWith(OFFER) && (bytes[OFFER.length] & 1) === 1;
}

export class Terms {
  /** By key, since they outlast a signer's run. */
  private readonly claimants = new Map<Key, PairClaimant>();
  /** It is `reading` from a start until Terms. */
  private state: "unserved" | "reading" | "served" = "unserved";
  /** The answer for each header that has been asked about, once it has come. */
  private answers = new WeakMap<Header, Counted[] | undefined>();
  private readonly asked = new Map<number, Header>();
  private nextId = 0;
  /** The finalized blocks that the next start must read. */
  private backlog = { headers: new Set<Header>(), candidates: 0 };

  constructor(
    private readonly node: Consensus,
    private readonly line: SignerLine,
  ) {
    node.isReading = () => this.isReading();
    node.noteUnread = (block) => this.putOff(headersUpTo(block), BACKLOG_CANDIDATES);
  }

  /** On the first Keys of a connection, and on a new run. */
  start(run: Hex, isFirst: boolean): void {
    const { node, line } = this;
    this.state = "reading";
    this.answers = new WeakMap();
    this.asked.clear();
    this.putOff(node.counting?.unreadHeaders);
    node.counting = new Counting(node.slots, this.answerFor.bind(this), node.tree.finalized);
    line.send({ type: "start", run });
    node.counting.noteBacklog([...this.backlog.headers], node.position);
    this.backlog = { headers: new Set(), candidates: 0 };
    for (const signer of node.signers) {
      const claimant =
        this.claimants.get(signer.key) ??
        new PairClaimant(node, signer, line, (it) => this.read(it));
      this.claimants.set(signer.key, claimant);
      claimant.signer = signer;
      signer.claimant = claimant;
      signer.startTimer = node.clock.timer;
      claimant.reset();
      if (isFirst) claimant.tellOvertaken();
    }
  }

  /** When a connection ends. */
  end(): void {
    this.state = "unserved";
    this.putOff(this.node.counting?.unreadHeaders);
    this.node.counting = undefined;
    for (const claimant of this.claimants.values()) claimant.reset();
  }

  private putOff(headers: Header[] = [], mostCandidates = Infinity): void {
    const { backlog } = this;
    for (const header of headers) {
      const { length } = candidatesOf(this.node.slots, header);
      if (length === 0 || backlog.headers.has(header) || backlog.candidates >= mostCandidates)
        continue;
      backlog.headers.add(header);
      backlog.candidates += length;
    }
  }

  takeTerms({ run, terms }: SignerMessage<"terms">): void {
    this.state = "served";
    this.node.tree.run = run;
    for (const term of terms) this.claimants.get(term.key)?.takeTerm(term);
  }

  takeDrawn(drawn: SignerMessage<"drawn">): void {
    this.claimants.get(drawn.key)?.takeDrawn(drawn);
  }

  takeCounted({ id, counted }: SignerMessage<"counted">): void {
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
    if (this.state !== "served") return true;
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
