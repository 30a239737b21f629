/**
 * Votes that the node has had no time to check. If it checked each as it read it, then with too little
 * CPU it would read ever later, and never come to the Status or the body that lies behind them (N13).
 */

import type { Message } from "./messages.js";
import type { Peer } from "./peer.js";

/** Of each turn of the event loop. */
const CHECKING_MILLIS = 32;
/** Of one peer's. Past this, its votes are checked as they are read. */
const MAX_MESSAGES = 1024;
const MAX_SIGNATURES = 2 ** 15;
/** Once it is so many rounds behind a peer's Status, the node goes on with that peer's last rounds. */
const LATE_ROUNDS = 4;

type Votes = Message<"votes">;

/** What is left is what the peer would send to a node that had just connected (N7). */
function ofUse(queue: Votes[], { status }: Peer): Votes[] {
  const isLate = queue[0]?.setId === status.setId && queue[0].round < status.round - LATE_ROUNDS;
  return isLate ? queue.filter(({ round }) => round >= status.round - 1) : queue;
}

export class DeferredVotes {
  /** In the order of their turns. */
  private readonly queues = new Map<Peer, Votes[]>();
  private readonly due = new Set<Peer>();
  private spentMillis = 0;
  private nextTurn?: NodeJS.Immediate;

  constructor(private readonly take: (peer: Peer, message: Votes) => void) {}

  get isOutOfTime(): boolean {
    return this.spentMillis >= CHECKING_MILLIS;
  }

  /** Only new votes count, so that no peer can use up the time with others. */
  spend(millis: number): void {
    this.spentMillis += millis;
    this.nextTurn ??= setImmediate(() => this.beginTurn());
  }

  /** Strangers are held to their share of the thread instead, and get no memory here. */
  offer(peer: Peer, message: Votes): void {
    const mayWait = peer.isVetted && message.signatures.length > 0;
    if (!mayWait || !this.isOutOfTime) return this.take(peer, message);
    const queue = ofUse([...(this.queues.get(peer) ?? []), message], peer);
    this.queues.set(peer, queue);
    const signatures = queue.reduce((sum, it) => sum + it.signatures.length, 0);
    if (queue.length > MAX_MESSAGES || signatures > MAX_SIGNATURES) this.take(peer, queue.pop()!);
  }

  private beginTurn(): void {
    this.nextTurn = undefined;
    this.spentMillis = 0;
    for (const peer of [...this.queues.keys()]) this.takeNext(peer);
  }

  /** One message at a time, each in the peer's turn, so that it pays for what is not new. */
  private takeNext(peer: Peer): void {
    if (this.due.has(peer)) return;
    this.due.add(peer);
    peer.share.run(() => {
      this.due.delete(peer);
      if (this.isOutOfTime) return;
      const [message, ...rest] = peer.closedBy ? [] : ofUse(this.queues.get(peer)!, peer);
      this.queues.delete(peer);
      if (message) peer.heed(() => this.take(peer, message));
      if (rest.length === 0) return;
      this.queues.set(peer, rest);
      this.takeNext(peer);
    }, peer.origin);
  }
}
