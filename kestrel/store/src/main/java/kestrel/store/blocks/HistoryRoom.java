package kestrel.store.blocks;

import java.util.function.LongSupplier;

/**
 * How much of the disk old blocks may take. A peer that was away needs every one, so they stay for
 * as long as nothing else needs the room (N11).
 *
 * @param maxBytes the operator's limit
 * @param freeBytes what the disk has left now
 */
record HistoryRoom(long maxBytes, LongSupplier freeBytes) {
  /** Five days of full blocks, which stay however full the disk is. */
  private static final long LEAST_BYTES = 20L << 30;

  /** Enough for a second state of 40 GB, as in a join, and for the longest stall. */
  private static final long RESERVE_BYTES = 64L << 30;

  long bytes(long heldBytes) {
    long spareBytes = freeBytes.getAsLong() - RESERVE_BYTES;
    return Math.min(maxBytes, Math.max(LEAST_BYTES, heldBytes + spareBytes));
  }
}
