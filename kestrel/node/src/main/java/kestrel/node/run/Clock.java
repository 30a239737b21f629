package kestrel.node.run;

import java.util.concurrent.atomic.AtomicLong;

/** Unix milliseconds that stand still, rather than go back, when the system's clock is set back. */
final class Clock {
  private final long offsetMillis;
  private final AtomicLong latestMillis = new AtomicLong();

  Clock(long offsetMillis) {
    this.offsetMillis = offsetMillis;
  }

  long nowMillis() {
    return latestMillis.accumulateAndGet(System.currentTimeMillis() + offsetMillis, Math::max);
  }
}
