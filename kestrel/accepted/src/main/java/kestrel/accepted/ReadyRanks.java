package kestrel.accepted;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How many ready transactions have each priority. Not thread-safe. */
final class ReadyRanks {
  private final NavigableMap<Long, Integer> counts = new TreeMap<>(Long::compareUnsigned);
  private int total;

  void change(long priority, int by) {
    counts.compute(priority, (_, before) -> sumOrNull(before, by));
    total += by;
  }

  private static @Nullable Integer sumOrNull(@Nullable Integer before, int by) {
    int sum = (before == null ? 0 : before) + by;
    return sum == 0 ? null : sum;
  }

  int total() {
    return total;
  }

  /** Whether fewer than {@code count} have this priority or a higher one. */
  boolean areFewerFrom(long priority, long count) {
    long left = count;
    for (int each : counts.tailMap(priority, true).values()) {
      left -= each;
      if (left <= 0) {
        return false;
      }
    }
    return left > 0;
  }
}
