/** Has the signer read the finalized blocks that may count a standby's claim (G13.1). */

import type { Challenge, Hash, Header, Key } from "../core/codec/block.js";
import { candidatesOf, type Counted } from "../core/consensus/counting.js";
import { readUpTo } from "../core/consensus/unread-chain.js";
import type { View } from "../core/consensus/view.js";
import type { PairClaimant } from "./claimant.js";
import { MAX_READ } from "./messages.js";

/** No more headers than this are taken from the disk at once. */
const MAX_BLOCKS = 1024;

export class Backlog {
  /** Each unchecked key's backlog is the blocks above that number. */
  private readonly ends = new Map<PairClaimant, number>();
  /** The highest block that no Read has covered. Ordo has every finalized header. */
  private next!: Header;
  /** The unanswered Read, with the highest block that counts each of its values. */
  private asked?: { id: number; numbers: Map<Challenge, number> };
  private askedAtTimer = -Infinity;
  /** The node is reading until the first Read is answered. */
  isAtTop = false;

  constructor(
    private readonly node: Pick<View, "clock" | "slots" | "tree">,
    private readonly finalHeader: (hash: Hash) => Header,
    private readonly read: (values: Challenge[]) => number,
  ) {}

  /** Makes those keys unchecked, and begins at F again. */
  add(claimants: PairClaimant[], voted: Map<Key, number>): void {
    if (claimants.length === 0) return;
    for (const claimant of claimants) {
      const { key, log } = claimant.signer;
      claimant.isUnchecked = true;
      this.ends.set(claimant, readUpTo(log.term, voted.get(key) ?? 0));
    }
    this.next = this.node.tree.finalized.header;
    this.asked = undefined;
    this.isAtTop = true;
    this.review();
  }

  remove(claimant: PairClaimant): void {
    this.ends.delete(claimant);
  }

  /** Sends the next Read if it is due. */
  review(): void {
    const { clock, slots } = this.node;
    if (this.ends.size === 0 || this.asked) return;
    if (clock.timer <= this.askedAtTimer + slots.millis / 3) return;
    const numbers = new Map<Challenge, number>();
    const end = Math.max(Math.min(...this.ends.values()), this.next.number - MAX_BLOCKS);
    for (; this.next.number > end; this.next = this.finalHeader(this.next.parentHash)) {
      const values = candidatesOf(slots, this.next).filter((value) => !numbers.has(value));
      if (numbers.size + values.length > MAX_READ) break;
      for (const value of values) numbers.set(value, this.next.number);
    }
    if (numbers.size === 0) return this.noteRead();
    this.askedAtTimer = clock.timer;
    this.asked = { id: this.read([...numbers.keys()]), numbers };
  }

  takeCounted(id: number, counted: Counted[]): void {
    if (this.asked?.id !== id) return;
    const { numbers } = this.asked;
    for (const [claimant, end] of this.ends) {
      const claims = counted.filter(({ key }) => key === claimant.signer.key).map((it) => it.claim);
      claimant.takeBacklog(claims.filter((claim) => numbers.get(claim)! > end));
    }
    this.noteRead();
  }

  private noteRead(): void {
    this.asked = undefined;
    this.isAtTop = false;
    for (const [claimant, end] of this.ends) {
      if (this.next.number <= end) claimant.isUnchecked = false;
      if (!claimant.isUnchecked) this.ends.delete(claimant);
    }
  }
}
