/**
 * An author with time to spare still builds for the quorum. A block far above the pace costs slow
 * voters the next slot, and the backlog then makes the next block as large (N13).
 */

import type { Header } from "../core/codec/block.js";
import type { Core } from "./core.js";

const PACE_UNITS = 4;
const LOOKS_TO_LIMIT = 3;
const [OVER_PACE, RISE] = [5 / 4, 9 / 8];

export class BlockLimit {
  /** Of the transactions in a block of its own. */
  most = Infinity;
  /** The finalized blocks of the last `PACE_UNITS`, up to F. */
  private recent: { slot: number; count: number }[] = [];
  /** From the window of F's author until F was final here. */
  private delayMillis = 0;
  private looks = { unit: 0, running: 0 };

  constructor(private readonly node: Pick<Core, "on" | "consensus" | "store">) {
    node.on("finalized", (headers) => this.noteFinal(headers));
    node.on("settled", () => this.lookIfDue());
  }

  /** Transactions for each slot. */
  get pace(): number {
    return this.recent.reduce((sum, { count }) => sum + count, 0) / this.paceSlots;
  }

  private get paceSlots(): number {
    return this.node.consensus.slots.inSlots(PACE_UNITS);
  }

  private countIn({ hash }: Header): number {
    return this.node.store.body(hash)!.length;
  }

  private noteFinal(headers: Header[]): void {
    const { clock, signers, slots } = this.node.consensus;
    if (signers.length === 0) return;
    const { slot, rank } = headers.at(-1)!;
    const isRecent = (block: { slot: number }) => block.slot > slot - this.paceSlots;
    const added = headers
      .filter(isRecent)
      .map((it) => ({ slot: it.slot, count: this.countIn(it) }));
    this.recent = [...this.recent.filter(isRecent), ...added];
    // Its turn is no longer known. That was its rank, unless so late a window never opens.
    const turn = rank * slots.width < slots.millis ? rank : 0;
    this.delayMillis = clock.now - slots.window(slot, turn);
  }

  private lookIfDue(): void {
    const { maxTransactions } = this.node.store.params;
    const unit = this.node.consensus.clock.timerUnit;
    if (unit === this.looks.unit) return;
    const running = this.areTooLarge(maxTransactions / 4) ? this.looks.running + 1 : 0;
    this.looks = { unit, running };
    const isLimited = running >= (this.most < Infinity ? 1 : LOOKS_TO_LIMIT);
    const wanted = isLimited ? Math.max(OVER_PACE * this.pace, maxTransactions / 4) : Infinity;
    this.most = Math.min(wanted, RISE * this.most);
    if (this.most >= maxTransactions) this.most = Infinity;
  }

  private areTooLarge(large: number): boolean {
    const { slots, tree } = this.node.consensus;
    if (this.delayMillis < Math.max(2 * slots.T, slots.U / 2)) return false;
    if (this.recent.some(({ count }) => count > large)) return true;
    // In a long stall, the first few stand for the rest.
    const top = tree.head.ancestorAt(tree.finalized.header.number + this.paceSlots) ?? tree.head;
    return [...top.chain()].some((it) => it.parent && this.countIn(it.header) > large);
  }
}
