package kestrel.store.blocks;

import static kestrel.store.blocks.BlockStore.JUSTIFIED_SPAN;

import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger log = LoggerFactory.getLogger(HistoryRoom.class);
  private static final long UNKNOWN = -1;

  private final long maxBytes;
  private final FreeBytes freeBytes;
  private final Consumer<String> warn;
  private boolean hasWarned;
  private boolean hasFailed;

  // The most that the blocks and the free space came to together, in this hour and in the last.
  private long availableBytes = UNKNOWN;
  private long availableBeforeBytes = UNKNOWN;
  private long hourBegan = UNKNOWN;

  /** What the disk allowed when F last had this number. */
  private long allowedBytes = Long.MAX_VALUE;

  private long allowedAt = UNKNOWN;

  /**
   * @param maxBytes the operator's limit
   * @param warn hears once that blocks will be forgotten, before any is
   */
  HistoryRoom(long maxBytes, FreeBytes freeBytes, Consumer<String> warn) {
    this.maxBytes = maxBytes;
    this.freeBytes = freeBytes;
    this.warn = warn;
  }

  /**
   * How many blocks to keep, of those that are held, and at least so many.
   *
   * @param finalized F's number, by which time is counted
   */
  long blocks(long finalized, long blocksAnHour, long held, long bytesEach, long least) {
    long wanted = share(mostAvailable(finalized, blocksAnHour, held * bytesEach));
    // A block that is forgotten cannot be had back. So however short the disk is, they go only
    // twice
    // as fast as they come, and the warning leaves time to make room.
    long newBlocks = allowedAt == UNKNOWN ? 0 : finalized - allowedAt;
    long eased =
        Math.min(allowedBytes, (held + JUSTIFIED_SPAN) * bytesEach) - newBlocks * bytesEach;
    allowedBytes = Math.max(wanted, eased);
    allowedAt = finalized;
    long kept = Math.max(least, Math.min(maxBytes, allowedBytes) / bytesEach);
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

  /**
   * A lack of room that passes within an hour, as that of a backup's scratch file, counts for
   * nothing.
   */
  private long mostAvailable(long finalized, long blocksAnHour, long heldBytes) {
    if (hourBegan == UNKNOWN || finalized - hourBegan >= blocksAnHour) {
      hourBegan = finalized;
      availableBeforeBytes = availableBytes;
      availableBytes = UNKNOWN;
    }
    try {
      availableBytes = Math.max(availableBytes, heldBytes + freeBytes.read());
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        log.warn("Cannot tell how much of the disk is free, so old blocks stay: {}", e.toString());
      }
      hasFailed = true;
      return UNKNOWN;
    }
    return Math.max(availableBytes, availableBeforeBytes);
  }

  /** On a small disk they take half of what there is for them, and so never fill it. */
  private static long share(long available) {
    return available == UNKNOWN
        ? Long.MAX_VALUE
        : Math.max(Math.min(LEAST_BYTES, available / 2), available - RESERVE_BYTES);
  }
}
