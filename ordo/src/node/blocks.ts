/** Between the tree, which knows only headers, and the store, which has bodies and old blocks. */

import { isWithinLimits } from "../core/execution/execution.js";
import { isBodyOf, type Body, type Hash, type Header } from "../core/codec/block.js";
import type { Justification } from "../core/codec/votes.js";
import { dropSurplus, surplusLosers } from "../core/consensus/losers.js";
import { back, wantsBody } from "../core/consensus/rationing.js";
import { STALE_UNITS } from "../core/consensus/slots.js";
import type { TreeBlock } from "../core/consensus/tree-block.js";
import { Recent } from "../core/recent.js";
import { LeftOut } from "./left-out.js";
import type { Core } from "./core.js";

/** Of one author, slot and rank. Each further one needs a sponsor. */
const MAX_RIVALS = 2;
/** Past this many, a member must have signed for it or for a descendant (F10). */
const MAX_SPONSORED_RIVALS = 16;
/** Of one author, while F stays. A node that is behind may need them all, if its clock is slow. */
const MAX_FAR_AHEAD_WHEN_BEHIND = 256;
/** A header of at most this size uses up none of its author's places once it is dropped. */
const SMALL_HEADER_BYTES = 4096;
const MAX_TIMED_BLOCKS = 4096;
const DROPPED_AT_ONCE = 64;

export type Moment = "buildStarted" | "built" | "received" | "imported" | "finalized";

/** The allowance of the peer that a block was fetched from, and why it was sought (see sync.ts). */
type Sponsor = {
  allowance: { rivals: number };
  isVouched?: boolean;
  isNeeded?: boolean;
  /** By the partner, which waits for an answer on it (G5). */
  isShown?: boolean;
};

export class Blocks {
  readonly times = new Map<Hash, Record<Moment, number | null>>();
  private readonly sponsors = new WeakMap<TreeBlock, Sponsor>();
  private readonly rivals = new Recent<{ count: number }>(65_536);
  /** The count that each block was admitted by. */
  private readonly counts = new WeakMap<TreeBlock, { count: number }>();
  private readonly leftOut = new LeftOut();
  private trimmedVersion = 0;

  constructor(private readonly node: Core) {}

  header(hash: Hash): Header | undefined {
    return this.node.tree.header(hash) ?? this.node.store.header(hash);
  }

  /** The store may be a step ahead of F, while the write that F11 asks for is under way. */
  isFinal({ hash, number }: Pick<Header, "hash" | "number">): boolean {
    const { store, tree } = this.node;
    return number <= tree.finalized.header.number && store.finalizedHash(number) === hash;
  }

  justification(header: Header): Justification | null {
    return (this.isFinal(header) && this.node.store.justification(header.hash)) || null;
  }

  /** Whether this block's body would be of use. */
  lacks(header: Header): boolean {
    const { tree } = this.node;
    const block = tree.live.get(header.hash) ?? tree.waiting.get(header.hash);
    if (block) return block.status === "header";
    return header.number > tree.finalized.header.number && !tree.dead.has(header.hash);
  }

  /**
   * Returns false if the header is discarded, or the body is not this block's or is too large.
   * Anyone can make a header that waits, so nothing of it is stored, and its body is fetched again.
   */
  add(header: Header, body: Body | null = null, sponsor?: Sponsor): boolean {
    const { consensus, tree, records, store } = this.node;
    const { hash } = header;
    if (!this.lacks(header)) return true;
    this.node.wake();
    if (header.isMalformed) {
      tree.failures++;
      return false;
    }
    tree.add(header, records.status(header));
    const waiting = tree.waiting.get(hash);
    if (waiting && sponsor && !this.sponsors.get(waiting)?.isNeeded)
      this.sponsors.set(waiting, sponsor);
    // At once, so that checking the seal takes the sender's turn.
    tree.place();
    const block = tree.live.get(hash);
    if (block && sponsor?.isShown) back(block);
    if (!body || !block || !wantsBody(consensus, block)) return !!tree.header(hash);
    // D3: if members vote for a body that is too large, the node must come to reject it.
    const fits = isWithinLimits(store.params, body);
    if (!(fits || block.isBacked) || !isBodyOf(header, body)) return false;
    // A start finds a body only below a saved tip.
    records.saveTips(tree);
    store.putBody(hash, body);
    this.note(hash, "received");
    tree.add(header, "whole");
    if (fits) this.node.emit("whole", header, body);
    return true;
  }

  /** A change block can announce any authors, so until it is final its own answers for them all. */
  admits(block: TreeBlock, parent: TreeBlock): boolean {
    const { header, author } = block;
    const change = parent.changeBelow ?? (parent.parent && parent.header.announcement && parent);
    const patron = change ? change.author : author;
    const { clock, caughtUp, expiry, tree } = this.node.consensus;
    if (!block.isOwn && !expiry.allowsHeader(header)) return false;
    // An author has no end of future slots, so its blocks for them are all rivals (F10).
    const isFarAhead = header.slot > clock.slot + clock.slots.inSlots(STALE_UNITS);
    const place = isFarAhead ? tree.finalized.header.hash : `${header.slot}/${header.rank}`;
    const isBehind = !caughtUp || clock.hasStoodFor(STALE_UNITS);
    const most = isFarAhead && isBehind ? MAX_FAR_AHEAD_WHEN_BEHIND : MAX_RIVALS;
    const rivals = this.rivals.obtain(`${patron}/${place}`, () => ({ count: 0 }));
    const sponsor = this.sponsors.get(block);
    const mayPay = !!sponsor && (sponsor.isVouched || rivals.count < MAX_SPONSORED_RIVALS);
    const announcer = parent.header.announcement ? parent : parent.announcer;
    const isProven = (announcer?.status ?? "valid") === "valid";
    const isAdmitted =
      rivals.count < most ||
      block.isOwn ||
      expiry.hasExpired ||
      !!sponsor?.isNeeded ||
      tree.reloaded.has(header.hash) ||
      (mayPay && sponsor.allowance.rivals-- > 0) ||
      (!!sponsor && isProven && this.leftOut.admits(header.hash, clock.timerUnit));
    if (!isAdmitted) return false;
    rivals.count++;
    this.counts.set(block, rivals);
    this.countRivals(block);
    return true;
  }

  /** F10: keeps the live headers within their budget. */
  trim(): void {
    const { consensus, records, store, tree } = this.node;
    if (this.trimmedVersion === tree.version) return;
    for (const block of dropSurplus(consensus)) {
      store.forget(block.header.hash);
      // An honest chain must be free to come back, but large headers not to go round for ever.
      if (block.status !== "header" || block.header.bytes.length > SMALL_HEADER_BYTES) continue;
      for (const rivals of [block.rivals, this.counts.get(block)]) if (rivals) rivals.count--;
    }
    // In the same write, or a start might not find the chain below a tip that has gone.
    records.saveTips(tree);
    this.trimmedVersion = tree.version;
  }

  /**
   * F10: drops some valid blocks, if too many have lost, and says whether there may be more. No block
   * may be in execution, and listeners must have been told of the head.
   */
  dropLosers(): boolean {
    const { consensus, records, store, tree } = this.node;
    let count = 0;
    for (const loser of surplusLosers(consensus, (it) => store.states.canDrop(it.header.hash))) {
      for (const { header } of tree.drop([loser])) store.forget(header.hash);
      if (++count === DROPPED_AT_ONCE) break;
    }
    records.saveTips(tree);
    return count === DROPPED_AT_ONCE;
  }

  /** Once for each live block, also those that a start finds. */
  countRivals(block: TreeBlock): void {
    block.rivals = this.rivals.obtain(`${block.author}@${block.header.slot}`, () => ({ count: 0 }));
    block.earlierRivals = block.rivals.count++;
  }

  note(hash: Hash, moment: Moment, millis = this.node.now()): void {
    const none = { buildStarted: null, built: null, received: null, imported: null };
    this.times.set(hash, { ...none, finalized: null, ...this.times.get(hash), [moment]: millis });
    if (this.times.size > MAX_TIMED_BLOCKS) this.times.delete(this.times.keys().next().value!);
  }

  /** Up to `count` hashes of the head's chain, ascending from a number. */
  chainFrom(number: number, count: number): Hash[] {
    const { tree, store } = this.node;
    const last = Math.min(number + count - 1, tree.head.header.number);
    const hashes: Hash[] = [];
    for (let n = number; n <= last && n < tree.finalized.header.number; n++) {
      hashes.push(store.finalizedHash(n)!);
    }
    const above: Hash[] = [];
    for (const { header } of tree.head.ancestorAt(last)?.chain() ?? []) {
      if (header.number < number) break;
      above.push(header.hash);
    }
    return [...hashes, ...above.reverse()];
  }

  /** The way from one stored block to another: those left, descending, then those entered. */
  route(from: Header, to: Header): { retracted: Header[]; enacted: Header[] } {
    const retracted: Header[] = [];
    const enacted: Header[] = [];
    while (from.hash !== to.hash) {
      if (from.number > to.number) {
        retracted.push(from);
        from = this.header(from.parentHash)!;
      } else {
        enacted.push(to);
        to = this.header(to.parentHash)!;
      }
    }
    return { retracted, enacted: enacted.reverse() };
  }
}
