/** Choosing a block's transactions, many at a time, for another thread to try (X11). */

import type { Transaction } from "../core/codec/block.js";
import type { Rule } from "../core/execution/execution.js";
import { REPORT_PRIORITY } from "../core/execution/priority.js";
import type { BuildingOrder } from "./building.js";
import type { Ready } from "./fronts.js";

/** A block's last places are one in so many, and so is the time for them. */
export const LAST_PART = 64;
/** Once so many are left out of a block, the other reports are passed over. */
const MAX_STALE_REPORTS = 2000;

/** A batch ends with the one that takes it past this. */
const BATCH_BYTES = 2 ** 21;

export interface Candidate extends Ready {
  readonly transaction: Transaction;
  readonly account: object;
}

export class Selection<T extends Candidate> {
  /** With those that are being tried. */
  private taken = 0;
  /** The last batch had all that were left. */
  isExhausted = false;
  private staleReports = 0;
  /** The senders of those that were left out. */
  private readonly passedOver = new Set<object>();

  /** The block may hold `most`. */
  constructor(
    private readonly order: BuildingOrder<T>,
    private most: number,
    private readonly noteRefused: (candidate: T) => void,
  ) {}

  /** Each counts as taken, until `report` says otherwise. None are left if it gives none. */
  next(count = Infinity): T[] {
    const { order } = this;
    const firstPlaces = this.most - Math.floor(this.most / LAST_PART);
    if (this.taken >= firstPlaces) order.beginLastPlaces();
    const end = Math.min(order.isInLastPlaces ? this.most : firstPlaces, this.taken + count);
    const isPassedOver = ({ account, priority }: T) =>
      this.passedOver.has(account) ||
      (priority >= REPORT_PRIORITY && this.staleReports >= MAX_STALE_REPORTS);
    const batch: T[] = [];
    for (let bytes = 0; this.taken < end && bytes < BATCH_BYTES;) {
      const candidate = order.choose(isPassedOver);
      this.isExhausted = !candidate;
      if (!candidate) break;
      order.noteTaken();
      batch.push(candidate);
      bytes += candidate.transaction.length;
      this.taken++;
    }
    return batch;
  }

  /** Is told the rule that left out each of the last batch, or null, as far as they were tried. */
  report(batch: T[], rules: (Rule | null)[]): void {
    for (const [index, rule] of rules.entries()) {
      if (!rule) continue;
      const candidate = batch[index];
      this.taken--;
      if (this.passedOver.has(candidate.account)) continue;
      this.passedOver.add(candidate.account);
      if (candidate.priority >= REPORT_PRIORITY) this.staleReports++;
      if (rule === "admit") this.noteRefused(candidate);
    }
    this.taken -= batch.length - rules.length;
    if (rules.length < batch.length) this.order.beginLastPlaces(batch.slice(rules.length));
  }

  /** An author that runs out of time fills fewer places, and the same part of those are last ones. */
  noteTimeIsUp(): void {
    this.order.beginLastPlaces();
    this.most = Math.min(this.most, this.taken + Math.floor(this.taken / (LAST_PART - 1)));
  }
}
