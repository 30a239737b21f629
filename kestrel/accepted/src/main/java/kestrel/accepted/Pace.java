package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Deque;

/** How many transactions the finalized blocks of the last few slots have held. Not thread-safe. */
final class Pace {
  private record Count(long slot, long transactions) {}

  private final long slots;
  private final Deque<Count> counts = new ArrayDeque<>();
  private long sum;

  Pace(long slots) {
    this.slots = slots;
  }

  /** Slots never fall from one call to the next. */
  void add(long slot, long transactions) {
    long before =
        counts.peekLast() instanceof Count last && last.slot == slot
            ? counts.removeLast().transactions
            : 0;
    counts.addLast(new Count(slot, before + transactions));
    sum += transactions;
    forgetBefore(slot);
  }

  long endingAt(long slot) {
    forgetBefore(slot);
    return sum;
  }

  private void forgetBefore(long slot) {
    while (counts.peekFirst() instanceof Count first && first.slot <= slot - slots) {
      sum -= counts.removeFirst().transactions;
    }
  }
}
