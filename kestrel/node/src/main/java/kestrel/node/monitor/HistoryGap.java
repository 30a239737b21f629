package kestrel.node.monitor;

import java.util.List;

/**
 * Tells when the blocks that a node needs are older than any that its peers keep (N11). A peer does
 * not say what it has forgotten, so the sign is a node that gets no further though others are
 * ahead.
 */
final class HistoryGap {
  static final long PATIENCE_MILLIS = 30_000;

  /**
   * How far a node has come.
   *
   * @param awaitedNumber of a block that a quorum has finalized and whose chain has not come, or 0
   */
  record Progress(long finalizedNumber, long headNumber, long headSlot, long awaitedNumber) {}

  private final long servedBlocks;
  private Progress last = new Progress(-1, -1, -1, 0);
  private long stuckSinceMillis;
  private long stuckSinceSlot;

  /**
   * @param servedBlocks how many every peer keeps
   */
  HistoryGap(long servedBlocks) {
    this.servedBlocks = servedBlocks;
  }

  boolean isUnbridgeable(Progress now, List<Long> peersFinalized, long slot, long nowMillis) {
    // A head that was made since the wait began may be the node's own, and brings it no nearer.
    boolean hasMoved =
        now.finalizedNumber != last.finalizedNumber
            || (now.headNumber != last.headNumber && now.headSlot < stuckSinceSlot);
    last = now;
    if (hasMoved || !isLeftBehind(now, peersFinalized)) {
      stuckSinceMillis = nowMillis;
      stuckSinceSlot = slot;
    }
    return nowMillis - stuckSinceMillis >= PATIENCE_MILLIS;
  }

  /** One peer is enough if a justification bears it out, and otherwise it takes most. */
  private boolean isLeftBehind(Progress now, List<Long> peersFinalized) {
    long farAhead =
        peersFinalized.stream()
            .filter(number -> number - now.finalizedNumber > servedBlocks)
            .count();
    return 2 * farAhead > peersFinalized.size()
        || (now.awaitedNumber > 0
            && peersFinalized.stream().anyMatch(number -> number >= now.awaitedNumber));
  }
}
