package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import kestrel.protocol.block.ChainParams;

/**
 * When the slots of a benchmark start, by {@link System#nanoTime}. The genesis has a fixed time, so
 * that its state can serve again, and the node's clock is set to suit.
 *
 * @param clockOffsetMillis what the node adds to its wall clock
 * @param firstSlot the first that is measured
 * @param endSlot the first after those
 */
record Timetable(
    long originNanos, long slotNanos, long clockOffsetMillis, long firstSlot, long endSlot) {
  static Timetable startingIn(long leadMillis, ChainParams params, long firstSlot, long endSlot) {
    long startMillis = System.currentTimeMillis() + leadMillis;
    long leftNanos = Duration.between(Instant.now(), Instant.ofEpochMilli(startMillis)).toNanos();
    return new Timetable(
        System.nanoTime() + leftNanos,
        MILLISECONDS.toNanos(params.slotMillis()),
        params.genesisMillis() - startMillis,
        firstSlot,
        endSlot);
  }

  /** Rounded up, and one at least. */
  static long slotsIn(int seconds, ChainParams params) {
    return Math.max(1, Math.ceilDiv(1000L * seconds, params.slotMillis()));
  }

  static void sleepUntil(long nanos) throws InterruptedException {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  long startOf(long slot) {
    return originNanos + slot * slotNanos;
  }

  long wallMillis() {
    return System.currentTimeMillis() + clockOffsetMillis;
  }

  boolean isMeasured(long slot) {
    return slot >= firstSlot && slot < endSlot;
  }

  boolean isMeasuredAt(long nanos) {
    return isMeasured(Math.floorDiv(nanos - originNanos, slotNanos));
  }

  double measuredSeconds() {
    return (endSlot - firstSlot) * slotNanos / 1e9;
  }
}
