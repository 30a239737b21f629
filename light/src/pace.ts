// Keeps the calls to one node within its rate limit, which it does not tell.

const [LEAST_GAP_MILLIS, MOST_GAP_MILLIS] = [2, 1000];
const [SLOWER, FASTER] = [1.3, 0.995];
/** A long gap has few calls to shorten it, so it halves in this time too. */
const HALF_LIFE_MILLIS = 2000;

/**
 * Once the node has refused a call, the others go at intervals, and the oldest first. If each tried
 * again by itself, the lowest nonce would get through only by chance, and hold up all the rest.
 */
export class Pace {
  private readonly waiting: { age: number; go: () => void }[] = [];
  private gapMillis = 0;
  private pausedAt = 0;
  /** How often it has slowed down. */
  private step = 0;
  private timer?: ReturnType<typeof setTimeout>;

  /** Waits for the turn of a call that came after so many others. Gives what says it was refused. */
  async turn(age: number): Promise<() => void> {
    if (this.timer) {
      const place = this.waiting.findLastIndex((each) => each.age <= age) + 1;
      await new Promise<void>((go) => this.waiting.splice(place, 0, { age, go }));
    } else {
      this.pause();
    }
    const step = this.step;
    return () => step === this.step && this.slowDown();
  }

  close(): void {
    clearTimeout(this.timer);
    this.waiting.splice(0).forEach(({ go }) => go());
  }

  private slowDown(): void {
    this.step++;
    this.gapMillis = Math.min(Math.max(SLOWER * this.gapMillis, LEAST_GAP_MILLIS), MOST_GAP_MILLIS);
  }

  private pause(): void {
    const halvings = Math.max(0, Date.now() - this.pausedAt) / HALF_LIFE_MILLIS;
    this.pausedAt = Date.now();
    this.gapMillis = this.gapMillis < 1 ? 0 : (FASTER * this.gapMillis) / 2 ** halvings;
    if (this.gapMillis === 0) return this.waiting.splice(0).forEach(({ go }) => go());
    this.timer = setTimeout(() => {
      this.timer = undefined;
      const next = this.waiting.shift();
      if (!next) return;
      next.go();
      this.pause();
    }, this.gapMillis);
  }
}
