/**
 * How fast bodies come from one peer. On a full link every answer is late, and to ask again only
 * makes it later. A peer's pace delays requests to that peer alone, so it holds no other up (N14).
 */

import { attentiveMillis } from "../steps.js";

/** A longer wait was probably for a pause of the peer, and says nothing of the link. */
const LONGEST_MILLIS = 8000;

export class Pace {
  private readonly open = new Set<{ dueMillis: number }>();
  /** What its slowest recent answer took. Each later one takes a quarter off. */
  private answerMillis = 0;

  constructor(private readonly now = attentiveMillis) {}

  /** It answers in order (N2), so whatever it is asked now would wait behind a late answer. */
  get isOverdue(): boolean {
    return [...this.open].some(({ dueMillis }) => dueMillis <= this.now());
  }

  /** Whether it may well be faster than a peer that was asked so long ago. */
  mayOvertake(askedMillis: number): boolean {
    return !this.isOverdue && this.now() - askedMillis >= 2 * this.answerMillis;
  }

  async time(answer: Promise<unknown>, waitMillis: number): Promise<void> {
    const startMillis = this.now();
    const request = { dueMillis: startMillis + waitMillis };
    this.open.add(request);
    await answer;
    this.open.delete(request);
    const millis = Math.min(this.now() - startMillis, LONGEST_MILLIS);
    this.answerMillis = Math.max(millis, 0.75 * this.answerMillis);
  }
}
