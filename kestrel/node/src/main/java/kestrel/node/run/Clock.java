package kestrel.node.run;

import java.util.concurrent.atomic.AtomicLong;

/** Unix milliseconds that stand still, rather than go back, when the system's clock is set back. */
final class Clock {
  private final AtomicLong offsetMillis;
  private final AtomicLong latestMillis = new AtomicLong();

  Clock(long offsetMillis) {
    this.offsetMillis = new AtomicLong(offsetMillis);
  }

  long nowMillis() {
    return latestMillis.accumulateAndGet(
        System.currentTimeMillis() + offsetMillis.get(), Math::max);
  }

  /** Lets a benchmark leave out the idle part of each slot. */
  void skip(long millis) {
    offsetMillis.addAndGet(millis);
  }
}
