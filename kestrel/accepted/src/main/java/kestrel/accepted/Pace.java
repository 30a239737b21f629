package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Deque;
import kestrel.protocol.block.ChainParams;

/** How fast the finalized blocks of the last 4U have carried places. Not thread-safe. */
final class Pace {
  private static final int UNITS = 4;

  private record Count(long slot, long places) {}

  private final ChainParams params;
  private final Deque<Count> counts = new ArrayDeque<>();
  private long sum;

  Pace(ChainParams params) {
    this.params = params;
  }

  /** Slots never fall from one call to the next. */
  void add(long slot, long places) {
    long before =
        counts.peekLast() instanceof Count last && last.slot == slot
            ? counts.removeLast().places
            : 0;
    counts.addLast(new Count(slot, before + places));
    sum += places;
    forgetBefore(slot);
  }

  /** In places a millisecond. */
  double endingAt(long slot) {
    forgetBefore(slot);
    return (double) sum / (UNITS * params.unitMillis());
  }

  /** The same from the first slot that had any, so that a newcomer soon has its true pace. */
  double sinceFirst(long slot) {
    forgetBefore(slot);
    return counts.peekFirst() instanceof Count first
        ? (double) sum / ((slot - first.slot + 1) * params.slotMillis())
        : 0;
  }

  private void forgetBefore(long slot) {
    while (counts.peekFirst() instanceof Count first
        && first.slot <= slot - params.slotsIn(UNITS)) {
      sum -= counts.removeFirst().places;
    }
  }
}
