/** A peer's wall clock, by its Statuses (N3). A late one makes it look slow, and never fast. */

/** Of the time that passes: how quickly a reading that has fallen is believed. */
const MOST_DRIFT = 1 / 100;

export class PeerClock {
  private last?: { wallMillis: number; atMillis: number; estimateMillis: number };

  /** Gives what that clock probably reads now. */
  read(wallMillis: number, atMillis = performance.now()): number {
    const { last } = this;
    const hasRunOn = last && wallMillis >= last.wallMillis;
    const leastMillis = hasRunOn
      ? last.estimateMillis + (1 - MOST_DRIFT) * (atMillis - last.atMillis)
      : 0;
    this.last = { wallMillis, atMillis, estimateMillis: Math.max(wallMillis, leastMillis) };
    return Math.round(this.last.estimateMillis);
  }
}
