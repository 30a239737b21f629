package kestrel.accepted;

import java.util.NavigableMap;
import java.util.TreeMap;

/** A queue's places, by the number of the head at which each joined it. Not thread-safe. */
final class AgedPlaces {
  /** In place of a head's number, for places that count but have no age. */
  static final long AGELESS = Long.MIN_VALUE;

  /** No refusal has helped what is older, and it must not keep others out for good. */
  private static final int OLDEST_BLOCKS = 64;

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

  /** By how many blocks its oldest has been passed over. */
  long ageAt(long head) {
    return bySince.ceilingKey(head - OLDEST_BLOCKS) instanceof Long since
        ? Math.max(0, head - since)
        : 0;
  }
}
