package kestrel.node.monitor;

import java.util.List;
import kestrel.store.api.StoreOptions;

/**
 * Tells when the blocks that a node needs are older than any that its peers keep (N11). A peer does
 * not say what it has forgotten, so the sign is a head that stands still, far below most peers' F.
 */
final class HistoryGap {
  static final long PATIENCE_MILLIS = 30_000;

  private long head = -1;
  private long stuckSinceMillis;

  boolean isUnbridgeable(long headNumber, List<Long> peersFinalized, long nowMillis) {
    long farAhead =
        peersFinalized.stream()
            .filter(number -> number - headNumber > StoreOptions.MIN_KEPT_BODIES)
            .count();
    if (headNumber != head || 2 * farAhead <= peersFinalized.size()) {
      head = headNumber;
      stuckSinceMillis = nowMillis;
    }
    return nowMillis - stuckSinceMillis >= PATIENCE_MILLIS;
  }
}
