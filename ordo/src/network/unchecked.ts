/** Votes whose signatures other threads are checking. Most come a few at a time (N7). */

import { Check } from "../core/checks.js";
import { fromHex } from "../core/codec/scale.js";
import { voteMessage, type Vote } from "../core/codec/votes.js";

/** A bad signature wastes no more checks than this. */
const MOST = 256;
const WAIT_MILLIS = 2;

export const checkOf = (vote: Vote) =>
  new Check(fromHex(vote.key), voteMessage(vote), vote.signature);

const areSame = (a: Vote, b: Vote) =>
  a.targetHash === b.targetHash &&
  a.targetNumber === b.targetNumber &&
  a.signature.equals(b.signature);

export class UncheckedVotes<Sender> {
  private readonly waiting = new Map<string, { vote: Vote; check: Check; senders: Set<Sender> }>();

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
    if (earlier) earlier.senders.add(sender);
    else this.waiting.set(place, { vote, check: checkOf(vote), senders: new Set([sender]) });
    return true;
  }

  private settle(): void {
    const forgers = new Set<Sender>();
    for (const { vote, check, senders } of this.waiting.values()) {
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
    this.waiting.clear();
  }
}
