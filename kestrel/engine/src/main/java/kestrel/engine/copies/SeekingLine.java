package kestrel.engine.copies;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Transactions of which only so much is asked for at a time (N15.1). */
final class SeekingLine {
  private static final long WINDOW_BYTES = 512 << 10;

  private final SequencedSet<OwnTransaction> unasked = new LinkedHashSet<>();
  private final SequencedSet<OwnTransaction> asked =
      new TreeSet<>(
          Comparator.<OwnTransaction>comparingLong(each -> each.dueMillis)
              .thenComparingLong(each -> each.arrival));
  private long askedBytes;

  void add(OwnTransaction each) {
    if (each.asked == null) {
      unasked.add(each);
    } else {
      asked.add(each);
      askedBytes += each.bytes();
    }
  }

  void remove(OwnTransaction each) {
    unasked.remove(each);
    askedBytes -= asked.remove(each) ? each.bytes() : 0;
  }

  boolean isEmpty() {
    return unasked.isEmpty() && asked.isEmpty();
  }

  @Nullable OwnTransaction nextToAsk() {
    return unasked.isEmpty() || askedBytes >= WINDOW_BYTES ? null : unasked.getFirst();
  }

  @Nullable OwnTransaction firstDue() {
    return asked.isEmpty() ? null : asked.getFirst();
  }
}
