package kestrel.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import kestrel.protocol.Shares;

/**
 * Holds refused submissions until F reaches the slot in which they came (R3.1). On a chain whose
 * slots are shorter than U, a forged signature would otherwise never get 1010.
 */
final class FinalityWaits {
  private static final int MAX_UNITS = 2;
  private static final int ROOM_BYTES = 16 << 20;

  /** Bounds their number too. */
  private static final int LEAST_BYTES = 4096;

  private final ChainView view;
  private final Executor afterSlot;
  private final long slotsInUnit;
  private final Shares room = new Shares(ROOM_BYTES);

  FinalityWaits(ChainView view, Executor afterSlot) {
    this.view = view;
    this.afterSlot = afterSlot;
    this.slotsInUnit = view.store().genesis().params().slotsIn(1);
  }

  /**
   * Gives whether F has reached the slot. That is false at once for one that may not wait.
   *
   * @param isLikelyToLast such a refusal waits on every chain
   */
  CompletableFuture<Boolean> await(long slot, boolean isLikelyToLast, String address, int bytes) {
    int weight = Math.max(bytes, LEAST_BYTES);
    if ((slotsInUnit == 1 && !isLikelyToLast) || !room.tryTake(address, weight)) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> isReached = new CompletableFuture<>();
    lookLater(slot, MAX_UNITS * slotsInUnit, isReached);
    return isReached.whenComplete((_, _) -> room.release(address, weight));
  }

  private void lookLater(long slot, long looksLeft, CompletableFuture<Boolean> isReached) {
    afterSlot.execute(() -> {
      boolean is = view.standing().finalized().slot() >= slot;
      if (is || looksLeft == 1) {
        isReached.complete(is);
      } else {
        lookLater(slot, looksLeft - 1, isReached);
      }
    });
  }
}
