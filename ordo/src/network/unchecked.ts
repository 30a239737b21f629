/** Votes whose signatures other threads are checking. Most come a few at a time (N7). */

import { Check } from "../core/checks.js";
import { fromHex } from "../core/codec/scale.js";
import { voteMessage, type Vote } from "../core/codec/votes.js";

/** A bad signature wastes no more checks than this. */
const MOST = 256;
/** It looks this often for verdicts, and after so long checks what is left itself. */
const [WAIT_MILLIS, PATIENCE_MILLIS] = [2, 12];

export const checkOf = (vote: Vote) =>
  new Check(fromHex(vote.key), voteMessage(vote), vote.signature);

const areSame = (a: Vote, b: Vote) =>
  a.targetHash === b.targetHash &&
  a.targetNumber === b.targetNumber &&
  a.signature.equals(b.signature);

type Waiting<Sender> = { vote: Vote; check: Check; senders: Set<Sender>; dueMillis: number };

export class UncheckedVotes<Sender> {
  private readonly waiting = new Map<string, Waiting<Sender>>();

  constructor(
    private readonly take: (sender: Sender, vote: Vote) => void,
    private readonly blame: (sender: Sender) => void,
  ) {}

  /** Returns false if the caller must check it, so that a forgery never hides the true vote. */
  add(sender: Sender, vote: Vote, member: number): boolean {
    const place = `${vote.setId}/${vote.round}/${vote.kind}/${member}`;
    const earlier = this.waiting.get(place);
    if (earlier ? !areSame(earlier.vote, vote) : this.waiting.size >= MOST) return false;
    if (this.waiting.size === 0) setTimeout(() => this.settle(), WAIT_MILLIS);
    const dueMillis = performance.now() + PATIENCE_MILLIS;
    if (earlier) earlier.senders.add(sender);
    else
      this.waiting.set(place, {
        vote,
        check: checkOf(vote),
        senders: new Set([sender]),
        dueMillis,
      });
    return true;
  }

  private settle(): void {
    const forgers = new Set<Sender>();
    const now = performance.now();
    for (const [place, { vote, check, senders, dueMillis }] of this.waiting) {
      if (!check.isReady && now < dueMillis) continue;
      this.waiting.delete(place);
      for (const sender of senders) {
        if (forgers.has(sender)) continue;
        if (check.isValid) {
          this.take(sender, vote);
          break;
        }
        forgers.add(sender);
        this.blame(sender);
      }
    }
    if (this.waiting.size > 0) setTimeout(() => this.settle(), WAIT_MILLIS);
  }
}
