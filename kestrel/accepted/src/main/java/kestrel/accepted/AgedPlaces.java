package kestrel.accepted;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A queue's places, by the number of the head at which each joined it. Not thread-safe. */
final class AgedPlaces {
  /** In place of a head's number, for places that count but have no age. */
  static final long AGELESS = Long.MIN_VALUE;

  /** No refusal has helped what is older, and it must not keep others out for good. */
  static final int OLDEST_BLOCKS = 64;

  private final NavigableMap<Long, Long> bySince = new TreeMap<>();
  private long total;

  /** Places leave by the number with which they came. */
  void change(long since, long by) {
    bySince.merge(since, by, (before, more) -> before + more == 0 ? null : before + more);
    total += by;
  }

  long total() {
    return total;
  }

  /** Those that came more than so many blocks before this head. */
  long olderThan(long blocks, long head) {
    return bySince.tailMap(head - OLDEST_BLOCKS).entrySet().stream()
        .filter(each -> isOlderThan(blocks, head, each.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  static boolean isOlderThan(long blocks, long head, long since) {
    return head - since > blocks && head - since <= OLDEST_BLOCKS;
  }

  /** By how many blocks the head has risen since its oldest came. */
  long ageAt(long head) {
    return bySince.ceilingKey(head - OLDEST_BLOCKS) instanceof Long since
        ? Math.max(0, head - since)
        : 0;
  }
}
