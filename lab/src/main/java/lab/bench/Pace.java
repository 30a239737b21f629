package lab.bench;

import java.util.concurrent.locks.LockSupport;

/** An open-loop schedule: a turn is timed from when it was due, however late it began. */
final class Pace {
  private final long intervalNanos;
  private long dueNanos = System.nanoTime();

  Pace(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  long nextDueNanos() {
    return dueNanos + intervalNanos;
  }

  /** Waits for the next turn, and gives the time at which it was due. */
  long await() {
    dueNanos += intervalNanos;
    for (long left; (left = dueNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
    return dueNanos;
  }
}
