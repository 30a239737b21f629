/** When this node drafts (G6), and what it knows of its own drafts and its partner's. */

import type { Draft, Verdict } from "../core/execution/execution.js";
import { orDropped } from "../chain/states.js";
import { draftHeader } from "../core/codec/block.js";
import type { Block, Hash, Header, Key, UnsealedHeader } from "../core/codec/block.js";
import { byteLength } from "../core/codec/scale.js";
import type { Duty } from "../core/consensus/consensus.js";
import { isInLease } from "../core/consensus/seals.js";
import { hashOf } from "../core/crypto.js";
import type { Node } from "../node/node.js";
import { Recent } from "../core/recent.js";
import type { SignerLine } from "./line.js";
import type { SignerMessage } from "./messages.js";

const KEPT_DRAFTS = 8;

type Kept = Block & { isExecuting?: boolean; verdict?: Verdict };

export interface PartnerDraft extends Kept {
  readonly key: Key;
  readonly cameAtTimer: number;
  isMatched?: boolean;
  isShort?: boolean;
  /** This node has built a draft to beat it, and that was no fuller. */
  isUnbeaten?: boolean;
}

const sizeOf = ({ header, body }: Block) => body.length + (header.echo?.length ?? 0);
const placeOf = ({ slot, parentHash }: Pick<Header, "slot" | "parentHash">) =>
  `${slot}/${parentHash}`;

export class Drafts {
  /** Settles when no draft is being executed. */
  work: Promise<unknown> = Promise.resolve();
  private readonly kept = new Recent<Kept>(KEPT_DRAFTS);
  private partners?: PartnerDraft;
  /** This node's last, until it is refused. */
  private own?: Block & { isConceded?: boolean };
  /** The slots and parents that it has drafted for, on this connection. */
  private drafted = new Recent<true>(KEPT_DRAFTS);
  /** Where B7 last let a key author, and since when. */
  private allowed?: { place: string; sinceTimer: number };
  private refusedInSlot?: number;

  constructor(
    private readonly node: Node,
    private readonly line: SignerLine,
    private readonly pair: () => SignerMessage<"pair">,
    private readonly showBackers = () => {},
  ) {}

  reconnect(): void {
    this.partners = this.own = undefined;
    this.drafted = new Recent(KEPT_DRAFTS);
    this.node.consensus.duty = undefined;
  }

  /** The draft that this header seals. */
  find(sealed: Header): Kept | undefined {
    return this.kept.obtain(draftHeader(sealed).hash, () => undefined);
  }

  /** So that a node that is slower than its partner does not also execute each block twice. */
  async verdictFor(sealed: Header): Promise<Verdict | undefined> {
    const draft = this.find(sealed);
    if (draft?.isExecuting) await this.work;
    return draft?.verdict;
  }

  takePartners({ key, draft }: SignerMessage<"wishSeal">): PartnerDraft {
    const cameAtTimer = this.node.consensus.clock.timer;
    const partners = (this.partners = { ...draft, key, cameAtTimer });
    this.kept.obtain(draft.header.hash, () => partners);
    return partners;
  }

  /** This node has refused its partner's. */
  noteRefusal(): void {
    this.refusedInSlot = this.partners?.header.slot;
    this.node.wake();
  }

  /** With no Kestrel to screen them (G7), any transaction may be the one that is disputed. */
  mustBeEmpty(slot: number): boolean {
    const { dispute, presence } = this.pair();
    return presence === "oneClient" && (!!dispute || this.refusedInSlot === slot);
  }

  takeRefusal(id: Hash): void {
    if (this.own?.header.hash === id) this.own = undefined;
  }

  /** The hash of a draft says nothing of the hash that it will have, so a tie goes to the head. */
  private isOutdone(draft: Header): boolean {
    const { tree } = this.node;
    const head = tree.head.header;
    const isTie =
      head.number === draft.number && head.slot === draft.slot && head.rank === draft.rank;
    return isTie || tree.isBetter(head, draft);
  }

  /** Tells the signer that a partner who prefers another block is right. The draft stays open. */
  concedeIfDue(): void {
    const { own } = this;
    if (!own || own.isConceded || !this.isOutdone(own.header)) return;
    own.isConceded = true;
    this.line.send({
      type: "answer",
      id: own.header.hash,
      answer: { type: "wait", what: "better" },
    });
  }

  /** It is asked whenever B7 lets a key author. */
  mayDraft({ slot, parent }: Duty): boolean {
    const place = placeOf({ slot, parentHash: parent.header.hash });
    if (this.allowed?.place !== place) {
      this.allowed = { place, sinceTimer: this.node.consensus.clock.timer };
    }
    return !this.hasDrafted(place) && (this.mustDraft(slot, place) || this.mayBeat(place));
  }

  private hasDrafted(place: string): boolean {
    return !!this.drafted.obtain(place, () => undefined);
  }

  private partnersAt(place: string): PartnerDraft | undefined {
    return this.partners && placeOf(this.partners.header) === place ? this.partners : undefined;
  }

  /** Cases 1 to 3. */
  private mustDraft(slot: number, place: string): boolean {
    const { clock, slots } = this.node.consensus;
    const lateTimer = this.allowed!.sinceTimer + Math.min(slots.T, Math.floor(slots.millis / 3));
    const isLate = !this.partnersAt(place) && clock.timer >= lateTimer;
    return this.pair().drafts || isLate || this.refusedInSlot === slot;
  }

  /** Case 4. */
  private mayBeat(place: string): boolean {
    const draft = this.partnersAt(place);
    if (!draft || draft.isExecuting || draft.isUnbeaten || this.pair().dispute) return false;
    return this.isShort(draft);
  }

  /** Its fuel is not known yet, so a draft that is full of fuel may cost a build. */
  private isShort(draft: PartnerDraft): boolean {
    const { consensus, pool, store, tree } = this.node;
    const { heartbeats, clock, slots } = consensus;
    const { header, body } = draft;
    if (header.parentHash !== tree.head.header.hash) return false;
    if (draft.isShort !== undefined) return draft.isShort;
    const lacksChallenge = heartbeats.toEcho(tree.head.header).some(({ challenge, atTimer }) => {
      return clock.timer >= atTimer + 2 * slots.T && !header.echo?.includes(challenge);
    });
    const { maxTransactions, maxBodyBytes } = store.params;
    const hasRoom = body.length < 0.9 * maxTransactions && byteLength(body) < 0.9 * maxBodyBytes;
    const held = new Set(hasRoom ? body.map(hashOf) : []);
    const leftOut = hasRoom ? pool.readyFor(2 * slots.T).filter((hash) => !held.has(hash)) : [];
    return (draft.isShort = lacksChallenge || 16 * leftOut.length > body.length);
  }

  /** The three lines of G3.3 by which a draft of this node's own comes first. */
  ownGoesFirst(draft: PartnerDraft): "work" | "time" | "better" | undefined {
    const { duty, clock, slots } = this.node.consensus;
    const place = placeOf(draft.header);
    if (duty && duty.built !== null) return "work";
    if (
      !this.hasDrafted(place) &&
      this.mayBeat(place) &&
      clock.timer < draft.cameAtTimer + slots.T
    ) {
      return this.allowed?.place === place ? "work" : "time";
    }
    const { own } = this;
    return own && placeOf(own.header) === place && sizeOf(own) > sizeOf(draft)
      ? "better"
      : undefined;
  }

  /** Nothing until it has been executed, which this begins. */
  verdictOn(draft: PartnerDraft): Verdict | undefined {
    if (draft.isExecuting) return draft.verdict;
    draft.isExecuting = true;
    this.work = this.work.then(async () => {
      if (this.partners !== draft) return;
      draft.verdict = await this.check(draft).catch(orDropped);
      draft.isExecuting = !!draft.verdict;
      this.node.wake();
    });
    return undefined;
  }

  /** Its parent may have been dropped since it was judged (F10). */
  private async check(draft: PartnerDraft): Promise<Verdict | undefined> {
    const { chain, store } = this.node;
    if (!store.isValid(draft.header.parentHash)) return undefined;
    return chain.judge(draft, draft.key);
  }

  /** G2, for a block that has been built. */
  wish(key: Key, unsealed: UnsealedHeader, built: Draft): void {
    const { consensus, tree } = this.node;
    const draft = { header: draftHeader(unsealed), body: built.body };
    const place = placeOf(draft.header);
    const rival = this.partnersAt(place);
    const isInVain =
      rival && !this.mustDraft(unsealed.slot, place) && sizeOf(draft) <= sizeOf(rival);
    if (isInVain) rival.isUnbeaten = true;
    // The parent may have been banned while the block was built.
    if (isInVain || tree.isBanned(tree.get(unsealed.parentHash)!)) {
      consensus.duty = undefined;
      return;
    }
    this.own = draft;
    this.drafted.obtain(place, () => true);
    this.kept.obtain(draft.header.hash, (): Kept => draft).verdict = built;
    if (!isInLease(consensus, unsealed.slot)) this.showBackers();
    this.line.send({ type: "wishSeal", key, draft });
  }
}
