package kestrel.cli;

import java.util.concurrent.TimeUnit;

/** A line on standard error every few seconds, so that long work is seen to be moving. */
final class ProgressLine {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final String what;
  private long count;
  private long shownNanos = System.nanoTime();

  ProgressLine(String what) {
    this.what = what;
  }

  void step() {
    count++;
    if (System.nanoTime() - shownNanos > PERIOD_NANOS) {
      shownNanos = System.nanoTime();
      System.err.printf("%,d %s so far%n", count, what);
    }
  }

  long count() {
    return count;
  }
}
