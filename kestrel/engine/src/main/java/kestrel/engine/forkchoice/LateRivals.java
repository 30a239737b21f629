package kestrel.engine.forkchoice;

import java.util.stream.LongStream;
import kestrel.protocol.block.ChainParams;

/**
 * Says how long a prevote should wait for a block that would beat its target. Prevotes that split
 * between rivals finalize neither, which costs a whole round.
 */
public record LateRivals(ChainParams params, SlotClock clock, BlockTree tree, AuthorTurns turns) {
  /** Only short slots leave an author so little time that it is often late. */
  public boolean areCommon() {
    return params.slotsIn(1) > 1;
  }

  /** On the slot clock. It is in the past if there is nothing to wait for. */
  public long dueMillis(LiveBlock candidate) {
    long slot = clock.slot();
    if (isRivalExecuting(candidate)) {
      return params.slotStartMillis(slot + 1);
    }
    if (candidate.isFinalized() || candidate.header.slot() != slot) {
      return Long.MIN_VALUE;
    }
    int turn = turns.turnOf(candidate);
    long nextWindowMillis = params.windowMillis(slot, turn + 1);
    if (turn > 0) {
      return nextWindowMillis;
    }
    // A block of the slot before was sealed before this one began, so it is not far behind.
    return candidate.parent().header.slot() < slot - 1
        ? Math.min(nextWindowMillis, params.slotStartMillis(slot) + params.slotMillis() / 2)
        : Long.MIN_VALUE;
  }

  private boolean isRivalExecuting(LiveBlock candidate) {
    return LongStream.of(clock.slot() - 1, clock.slot())
        .boxed()
        .flatMap(slot -> tree.inSlot(slot).stream())
        .anyMatch(rival ->
            !rival.isValid()
                && rival.isReady()
                && rival.isBetterThan(candidate)
                && !rival.isAtOrAbove(candidate));
  }
}
