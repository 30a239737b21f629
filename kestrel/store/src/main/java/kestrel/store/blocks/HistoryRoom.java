package kestrel.store.blocks;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * How much of the disk old blocks may take. A peer that was away needs every one, so they stay for
 * as long as nothing else needs the room (N11). For one thread.
 */
final class HistoryRoom {
  /** Five days of full blocks at slots of six seconds, which stay where the reserve is lacking. */
  private static final long LEAST_BYTES = 20L << 30;

  /** Enough for a second state of 40 GB, as in a join, and for the longest stall. */
  private static final long RESERVE_BYTES = 64L << 30;

  private static final int WARNS_AT_PERCENT = 75;

  private final long maxBytes;
  private final LongSupplier freeBytes;
  private final Consumer<String> warn;
  private boolean hasWarned;

  /**
   * @param maxBytes the operator's limit
   * @param freeBytes what the disk has left now
   * @param warn hears once that blocks will be forgotten, before any is
   */
  HistoryRoom(long maxBytes, LongSupplier freeBytes, Consumer<String> warn) {
    this.maxBytes = maxBytes;
    this.freeBytes = freeBytes;
    this.warn = warn;
  }

  /** How many blocks to keep, of those that are held, and at least so many. */
  long blocks(long held, long bytesEach, long least) {
    long kept = Math.max(least, bytes(held * bytesEach) / bytesEach);
    if (!hasWarned && held * 100.0 >= kept * (double) WARNS_AT_PERCENT) {
      hasWarned = true;
      warn.accept(
          ("This node holds %d finalized blocks, and forgets the oldest beyond about %d (%d MiB). To"
                  + " keep more, give it a larger disk, or see storage.history_gib and"
                  + " storage.archive in docs/operating.md")
              .formatted(held, kept, (kept * bytesEach) >> 20));
    }
    return kept;
  }

  /** On a small disk they take half of what there is for them, and so never fill it. */
  private long bytes(long heldBytes) {
    long available = heldBytes + freeBytes.getAsLong();
    return Math.min(
        maxBytes, Math.max(Math.min(LEAST_BYTES, available / 2), available - RESERVE_BYTES));
  }
}
