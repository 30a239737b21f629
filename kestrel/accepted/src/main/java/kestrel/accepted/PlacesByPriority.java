package kestrel.accepted;

import java.util.NavigableMap;
import java.util.TreeMap;

/** A queue's places, by their unsigned priority. Not thread-safe. */
final class PlacesByPriority {
  private final NavigableMap<Long, Long> byPriority = new TreeMap<>(Long::compareUnsigned);

  void change(long priority, long by) {
    byPriority.merge(priority, by, (before, more) -> before + more == 0 ? null : before + more);
  }

  /** Whether fewer than so many have this priority or a higher one. It looks at no more. */
  boolean hasFewerFrom(long priority, long bound) {
    long left = bound;
    for (long places : byPriority.tailMap(priority).values()) {
      left -= places;
      if (left <= 0) {
        break;
      }
    }
    return left > 0;
  }
}
