/** The blocks above F: where each header belongs (B4), its status (B5) and fork choice (B6). */

import { authorIfPasses, authors } from "../execution/schedule.js";
import type { Challenge, Hash, Header, Key } from "../codec/block.js";
import type { Hex } from "../codec/scale.js";
import type { Justification } from "../codec/votes.js";
import { runFor, runOf } from "../signing/claim.js";
import type { Clock } from "./clock.js";
import { TreeBlock, type Status } from "./tree-block.js";
import type { Turns } from "./turns.js";

/** F3: how far above F a vote can stand. */
export const REACH = 64;
export const REACH_BYTES = 131_072;

/** The first headers, while they have at most so many bytes together. */
export function* upToBytes(headers: Iterable<Header>, bytes: number): Generator<Header> {
  for (const header of headers) {
    bytes -= header.bytes.length;
    if (bytes < 0) return;
    yield header;
  }
}

/** Of a hash in hex: the 16 bytes by which a heartbeat names its head (S7). */
export const PREFIX_LENGTH = 2 + 32;
const prefixOf = (hash: Hash) => hash.slice(0, PREFIX_LENGTH);

export class BlockTree {
  finalized: TreeBlock;
  head: TreeBlock;
  /** Parents come before their children. */
  readonly live = new Map<Hash, TreeBlock>();
  /** The live blocks with no verdict, in the same order. They stay few through a long stall. */
  readonly unexecuted = new Set<TreeBlock>();
  readonly rejected = new Set<TreeBlock>();
  /** The live blocks with no child. */
  readonly tips = new Set<TreeBlock>();
  /** The valid live blocks with no valid child. Fork choice starts from these, and not from F. */
  private readonly validTips = new Set<TreeBlock>();
  readonly waiting = new Map<Hash, TreeBlock>();
  readonly dead = new Map<Hash, Header>();
  readonly marks = new Map<TreeBlock, Justification>();
  /** Grows whenever a vote might come to stand for another block. */
  version = 0;
  /** How many headers have been discarded because they do not pass (D3). */
  failures = 0;
  /** In this process. */
  hasRejected = false;
  /** F10: the highest target of a valid justification that waits for it. */
  provenNumber = 0;
  /** F10: the bodies that are off the head's chain have used up their budget. */
  hasManyLosers = false;
  /** F10: what is left of each author's best chain, where its top was dropped, and of each peer's long fork. */
  readonly stumps = new Map<string, TreeBlock>();
  /** A running node may discard a header that passes, and fetch it again if it matters (N4). */
  admits = (_block: TreeBlock, _parent: TreeBlock) => true;
  /** What came from the node's own disks. It is not fresh (S2), and is never dropped (S3.2). */
  readonly reloaded = new Set<Hash>();
  /** The process's challenge, and the values that fold it (S2). */
  readonly freshValues = new Set<Challenge>();
  /** The process's run. Any value that has it is fresh too (S13). */
  run: Hex = "";
  /** The blocks that a signer will sign nothing for (G4). */
  bans = new Set<Hash>();
  private readonly liveByPrefix = new Map<string, TreeBlock>();
  private notedHead: TreeBlock;
  /** The waiting headers by their parent's hash, and those that B4 may now apply to. */
  private readonly orphans = new Map<Hash, Set<TreeBlock>>();
  private toPlace: TreeBlock[] = [];
  /** No valid block that is early can become the head before this time. */
  private nextWindowMillis = Infinity;
  private chosenInSlot?: number;

  constructor(
    private readonly genesis: Header,
    private readonly clock: Clock,
    private readonly turns: Turns,
    finalized: Header,
    set: Key[],
  ) {
    this.head = this.notedHead = this.finalized = new TreeBlock(finalized);
    this.finalized.status = "valid";
    this.finalized.nextAuthors = set;
    this.finalized.oldHeight = finalized.number;
    clock.follow(finalized, true);
  }

  /** F or a live block. */
  get(hash: Hash): TreeBlock | undefined {
    return hash === this.finalized.header.hash ? this.finalized : this.live.get(hash);
  }

  /** S2: nothing that was made before this challenge is fresh. */
  beginRun(challenge: Challenge): void {
    this.run = runFor(challenge);
    this.freshValues.clear();
    this.freshValues.add(challenge);
    for (const block of [this.finalized, ...this.live.values()]) block.isFresh = false;
  }

  /** S2: whether an echo of this value makes a block fresh. */
  isNew(value: Challenge): boolean {
    return this.freshValues.has(value) || runOf(value) === this.run;
  }

  /** S7: F or a live block. */
  headOf({ head }: { head: Hash }): TreeBlock | undefined {
    const prefix = prefixOf(head);
    return prefix === prefixOf(this.finalized.header.hash)
      ? this.finalized
      : this.liveByPrefix.get(prefix);
  }

  private noteLive(block: TreeBlock): void {
    this.live.set(block.header.hash, block);
    this.liveByPrefix.set(prefixOf(block.header.hash), block);
  }

  isBanned(block: TreeBlock): boolean {
    return this.bans.size > 0 && this.belowBans(block) !== block;
  }

  /** The highest block of that chain that is not banned. */
  private belowBans(block: TreeBlock): TreeBlock {
    for (const hash of this.bans) {
      const banned = this.live.get(hash);
      if (banned && block.reaches(banned)) block = banned.parent!;
    }
    return block;
  }

  /** Whether it may be built on and voted for. */
  isUsable(block: TreeBlock): boolean {
    return block.status === "valid" && !this.isBanned(block);
  }

  header(hash: Hash): Header | undefined {
    return (this.get(hash) ?? this.waiting.get(hash))?.header ?? this.dead.get(hash);
  }

  /** Takes in a header, or moves on the status of one that is already here. */
  add(header: Header, status: Status, isOwn = false): void {
    if (header.number <= this.finalized.header.number || this.dead.has(header.hash)) return;
    let block = this.live.get(header.hash) ?? this.waiting.get(header.hash);
    if (!block) {
      block = new TreeBlock(header);
      const siblings = this.orphans.get(header.parentHash) ?? new Set();
      this.orphans.set(header.parentHash, siblings.add(block));
      this.waiting.set(header.hash, block);
      this.toPlace.push(block);
    }
    block.isOwn ||= isOwn;
    if (status !== "header" && block.status === "header") block.status = "whole";
    if (status === "valid" || status === "rejected") block.verdict ??= status;
    this.applyVerdicts(block);
  }

  /** B4. Anyone can make headers wait, so those that must go on waiting cost nothing here. */
  place(): void {
    const due = this.toPlace.splice(0);
    for (const block of due) {
      const { header } = block;
      if (this.waiting.get(header.hash) !== block) continue;
      if (!this.discardOrBury(header) && !this.attach(block)) continue;
      this.endWait(block);
      for (const child of this.orphans.get(header.hash) ?? []) due.push(child);
    }
  }

  private endWait(block: TreeBlock): void {
    const { hash, parentHash } = block.header;
    const siblings = this.orphans.get(parentHash)!;
    siblings.delete(block);
    if (siblings.size === 0) this.orphans.delete(parentHash);
    this.waiting.delete(hash);
  }

  /** A header and its ancestors above F, descending, while they are held and have those numbers. */
  *ancestry(hash: Hash, number: number): Generator<Header> {
    for (let header; number > this.finalized.header.number; hash = header.parentHash) {
      header = this.header(hash);
      if (header?.number !== number--) return;
      yield header;
    }
  }

  /** F10: those of them that a vote needs. */
  needs(hash: Hash, number: number): Iterable<Header> {
    return this.mayReach(number) ? upToBytes(this.ancestry(hash, number), REACH_BYTES) : [];
  }

  /** Those of them that wait or are dead. */
  *unplaced(hash: Hash, number: number): Generator<Header> {
    for (const header of this.ancestry(hash, number)) {
      if (this.live.has(header.hash)) return;
      yield header;
    }
  }

  /** F10: drops the other waiting and dead headers. */
  shed(kept: Set<Hash>): void {
    const isSpare = (hash: Hash) => !kept.has(hash) && !this.reloaded.has(hash);
    for (const [hash, block] of this.waiting) if (isSpare(hash)) this.endWait(block);
    for (const hash of this.dead.keys())
      if (isSpare(hash) && this.dead.delete(hash)) this.version++;
  }

  /** F10: drops these live blocks, which are off the head's chain, with their descendants. Returns all that went. */
  drop(blocks: TreeBlock[]): Set<TreeBlock> {
    const dropped = new Set(blocks);
    for (const block of dropped) {
      for (const child of block.children) dropped.add(child);
      this.live.delete(block.header.hash);
      this.liveByPrefix.delete(prefixOf(block.header.hash));
      this.unlist(block);
      this.version++;
    }
    for (const parent of new Set(blocks.map(({ parent }) => parent!))) {
      const children = (parent.children = parent.children.filter((child) => !dropped.has(child)));
      if (parent === this.finalized || dropped.has(parent)) continue;
      if (children.length === 0) this.tips.add(parent);
      if (parent.status === "valid" && children.every(({ status }) => status !== "valid"))
        this.validTips.add(parent);
    }
    return dropped;
  }

  /** It is no longer live. */
  private unlist(block: TreeBlock): void {
    for (const set of [this.unexecuted, this.rejected, this.tips, this.validTips])
      set.delete(block);
  }

  /** Cases 1 and 2 of B4. */
  private discardOrBury(header: Header): boolean {
    const { number, hash } = this.finalized.header;
    if (header.number <= number) return true;
    const isDead =
      (header.number === number + 1 && header.parentHash !== hash) ||
      this.dead.get(header.parentHash)?.number === header.number - 1;
    if (isDead) {
      this.dead.set(header.hash, header);
      this.version++;
    }
    return isDead;
  }

  /** Cases 3 and 4 of B4. Returns false if the header still waits. */
  private attach(block: TreeBlock): boolean {
    const { header } = block;
    const parent = this.get(header.parentHash);
    if (!parent) return false;
    block.author = authorIfPasses(this.genesis, parent.nextAuthors, parent.header, header) ?? "";
    if (!block.author) this.failures++;
    // One that was saved as dead will be so again, once F is as high as it was (S3.2).
    if (!block.author) return !this.reloaded.has(header.hash);
    if (!this.admits(block, parent)) return true;
    const isEchoed = parent.isFresh || !!header.echo?.some((value) => this.isNew(value));
    const isReloaded = this.reloaded.has(header.hash);
    block.isFresh = isEchoed && !isReloaded;
    block.oldHeight = isReloaded ? header.number : parent.oldHeight;
    block.nextAuthors = header.announcement ?? parent.nextAuthors;
    this.relateToFinalized(block, parent);
    parent.children.push(block);
    this.tips.delete(parent);
    this.tips.add(block);
    this.noteLive(block);
    this.unexecuted.add(block);
    this.turns.noteBlock(block.author, header.slot);
    this.version++;
    this.applyVerdicts(block);
    return true;
  }

  private relateToFinalized(block: TreeBlock, parent: TreeBlock): void {
    block.link(parent);
    const isChange = parent !== this.finalized && !!parent.header.announcement;
    block.changeBelow = parent.changeBelow ?? (isChange ? parent : undefined);
    block.announcer = isChange ? parent : parent.announcer;
    block.bytesAboveFinalized = parent.bytesAboveFinalized + block.header.bytes.length;
    block.votable = this.highestVotable(block);
  }

  highestVotable(block: TreeBlock): TreeBlock {
    const isWithinReach =
      this.mayReach(block.header.number) && block.bytesAboveFinalized <= REACH_BYTES;
    return isWithinReach && !block.changeBelow ? block : block.parent!.votable;
  }

  /** Whether a header of that number is within reach, if its chain is not too large. */
  mayReach(number: number): boolean {
    return number <= this.finalized.header.number + REACH;
  }

  private applyVerdicts(first: TreeBlock): void {
    const pending = [first];
    for (const block of pending) {
      if (block.status !== "whole" || !block.verdict || block.parent?.status !== "valid") continue;
      block.status = block.verdict;
      this.hasRejected ||= block.verdict === "rejected";
      this.unexecuted.delete(block);
      if (block.verdict === "valid") this.validTips.delete(block.parent);
      (block.verdict === "valid" ? this.validTips : this.rejected).add(block);
      const mayLead = this.isUsable(block) && this.hasOpened(block);
      if (mayLead && this.isBetter(block.header, this.head.header)) this.head = block;
      pending.push(...block.children);
    }
  }

  /** Chooses the head again if time has made a block early, or no longer so, and notes a change. */
  keepTime(): void {
    const { now, slot } = this.clock;
    const mayChange = slot !== this.chosenInSlot || now >= this.nextWindowMillis;
    if (mayChange || this.isEarly(this.head)) this.chooseHead();
    if (this.head === this.notedHead) return;
    this.notedHead = this.head;
    this.clock.meet(this.head.header);
    this.turns.keepTime();
  }

  chooseHead(): void {
    this.turns.keepTime();
    this.chosenInSlot = this.clock.slot;
    this.nextWindowMillis = Infinity;
    this.head = this.bestValidFrom(this.finalized);
  }

  /** The authors of the current slot, or of one just ahead, for a child of `parent`, by rank. */
  authorsOn(parent: TreeBlock, slot = this.clock.slot): Key[] {
    const drawn = (parent.drawn ??= new Map());
    if (!drawn.has(slot)) {
      if (drawn.size > this.clock.slots.perUnit) drawn.clear();
      drawn.set(slot, authors(this.genesis, parent.nextAuthors, parent.header, slot));
    }
    return drawn.get(slot)!;
  }

  /** B8, for a live block of the current slot. */
  turnOf({ author, parent }: TreeBlock): number {
    return this.turns.ofBlock(author, this.authorsOn(parent!));
  }

  /** A block of another slot has no turn, but is early exactly until that slot starts. */
  private opensMillis(block: TreeBlock): number {
    const { slot } = block.header;
    return this.clock.slots.window(
      slot,
      slot === this.clock.slot && !this.turns.hasRested ? this.turnOf(block) : 0,
    );
  }

  isEarly(block: TreeBlock): boolean {
    return block !== this.finalized && this.clock.now < this.opensMillis(block);
  }

  /** Whether a block is not early. If it is, `keepTime` looks again when its window opens. */
  private hasOpened(block: TreeBlock): boolean {
    if (!this.isEarly(block)) return true;
    this.nextWindowMillis = Math.min(this.nextWindowMillis, this.opensMillis(block));
    return false;
  }

  /** B6 */
  isBetter(a: Header, b: Header): boolean {
    const order = a.number - b.number || b.slot - a.slot || b.rank - a.rank;
    return order === 0 ? a.hash < b.hash : order > 0;
  }

  best(blocks: Iterable<TreeBlock>, accepts: (block: TreeBlock) => boolean) {
    let best: TreeBlock | undefined;
    for (const block of blocks) {
      if ((!best || this.isBetter(block.header, best.header)) && accepts(block)) best = block;
    }
    return best;
  }

  /** The best among `base`, which is usable, and its valid descendants that are not early. */
  bestValidFrom(base: TreeBlock): TreeBlock {
    const tops = [...this.validTips].map((tip) => {
      const top = this.belowBans(tip);
      return top.lowest((block) => !this.hasOpened(block))?.parent ?? top;
    });
    return this.best(tops, (top) => top.reaches(base)) ?? base;
  }

  /** F3 */
  standsFor(hash: Hash, number: number): TreeBlock | undefined {
    const { finalized } = this;
    if (number <= finalized.header.number) return finalized;
    if (this.dead.has(hash)) {
      const lowest = [...this.needs(hash, number)].at(-1);
      return lowest?.number === finalized.header.number + 1 ? finalized : undefined;
    }
    const target = this.live.get(hash);
    return target?.isVotable && target.header.number === number ? target : undefined;
  }

  /** Moves F to a valid live block, and sorts the other headers anew (B4). */
  finalize(target: TreeBlock): void {
    const dead = [...this.dead.values()];
    const live = [...this.live.values()];
    this.dead.clear();
    this.live.clear();
    this.liveByPrefix.clear();
    this.marks.delete(target);
    this.finalized = target.votable = target;
    target.link(undefined);
    target.changeBelow = target.announcer = undefined;
    target.bytesAboveFinalized = 0;
    for (const block of live) {
      if (block.parent && this.get(block.parent.header.hash)) {
        this.relateToFinalized(block, block.parent);
        this.noteLive(block);
      } else {
        dead.push(block.header);
        this.marks.delete(block);
        this.unlist(block);
      }
    }
    for (const [holder, { header }] of this.stumps) {
      if (!this.live.has(header.hash)) this.stumps.delete(holder);
    }
    for (const header of dead.sort((a, b) => a.number - b.number)) this.discardOrBury(header);
    this.clock.follow(target.header);
    this.chooseHead();
    this.toPlace = [...this.waiting.values()];
    this.version++;
  }
}
