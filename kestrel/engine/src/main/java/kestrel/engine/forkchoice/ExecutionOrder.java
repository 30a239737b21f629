package kestrel.engine.forkchoice;

import java.util.Set;
import java.util.function.Predicate;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * F10: which block to execute next. Faulty authors can seal more costly blocks than a node can
 * execute, but only one first block for each of their slots, and those of past slots are never
 * urgent. So all that may be junk goes one at a time, and no honest block waits behind a pile.
 */
public final class ExecutionOrder {
  private final BlockTree tree;
  private final SlotClock clock;
  private final Predicate<LiveBlock> isBacked;
  private final boolean isLimited;

  /** Not the block itself, which through its children would keep every later one in memory. */
  private @Nullable BlockId lastDoubtful;

  public ExecutionOrder(
      BlockTree tree, SlotClock clock, EngineLimits limits, Predicate<LiveBlock> isBacked) {
    this.isLimited = !limits.equals(EngineLimits.NONE);
    this.tree = tree;
    this.clock = clock;
    this.isBacked = isBacked;
  }

  /** B5: a whole block whose parent is valid. Each is given once. */
  public @Nullable LiveBlock take(Predicate<LiveBlock> willStayLive) {
    // It may later be dropped and fetched again, and would then seem to be running still.
    if (!isExecutingDoubtful()) {
      lastDoubtful = null;
    }
    Set<LiveBlock> executable = tree.executable();
    executable.removeIf(willStayLive.negate());
    for (LiveBlock block : executable) {
      if (!isLimited || isUrgent(block)) {
        executable.remove(block);
        return block;
      }
    }
    if (executable.isEmpty() || lastDoubtful != null) {
      return null;
    }
    LiveBlock doubtful = LiveBlock.mostBuiltOn(executable, clock.nextSlot());
    executable.remove(doubtful);
    lastDoubtful = doubtful.header.id();
    return doubtful;
  }

  private boolean isUrgent(LiveBlock block) {
    return (!block.isRival && clock.isRecent(block.header)) || isBacked.test(block);
  }

  private boolean isExecutingDoubtful() {
    return lastDoubtful != null
        && tree.live(lastDoubtful) instanceof LiveBlock block
        && block.status == BlockStatus.WHOLE;
  }
}
