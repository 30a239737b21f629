package kestrel.engine.forkchoice;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.ChainParams;

/**
 * F10: which live blocks are worth fetching and executing. A member can seal any number of them:
 * for future slots, under a set of its own, or for one slot. Each may be costly and invalid, and a
 * vote for it counts without its body.
 */
public final class WantedBodies {
  /** Twice B7's bound on honest authors, whose F may be higher than this node's. */
  private static final int MAX_FILLED_ABOVE_DECIDED = 2048;

  private static final int MAX_UNEXECUTED_OF_A_NUMBER = 2;

  private final ChainParams params;
  private final BlockTree tree;
  private final SlotClock clock;
  private final Predicate<LiveBlock> isBacked;
  private final LongSupplier decidedNumber;
  private long nextTurnMillis = Long.MIN_VALUE;

  public WantedBodies(
      ChainParams params,
      BlockTree tree,
      SlotClock clock,
      Predicate<LiveBlock> isBacked,
      LongSupplier decidedNumber) {
    this.params = params;
    this.tree = tree;
    this.clock = clock;
    this.isBacked = isBacked;
    this.decidedNumber = decidedNumber;
  }

  /** Parents first. */
  public List<LiveBlock> upTo(long number) {
    return tree.bodilessUpTo(number).filter(this::contains).toList();
  }

  public boolean contains(LiveBlock block) {
    boolean isOrdinary =
        !block.isSurplus && block.rejected == null && block.header.slot() <= clock.nextSlot();
    return block.status == BlockStatus.HEADER
        && block.hasProvenAuthor()
        && ((isOrdinary && !isFilledTooHigh(block) && !mustAwaitParent(block))
            || isBacked.test(block));
  }

  /** In a long stall a faulty author would otherwise fill the disk, by its blocks on the head. */
  private boolean isFilledTooHigh(LiveBlock block) {
    return block.isFilled()
        && block.number() > decidedNumber.getAsLong() + MAX_FILLED_ABOVE_DECIDED;
  }

  /**
   * Or by its blocks on a parent whose body it withholds. Fetching ahead needs only one body of
   * each number, and no chain depends on it.
   */
  private boolean mustAwaitParent(LiveBlock block) {
    return block.isFilled()
        && !block.parent().isValid()
        && tree.unexecutedBodiesAt(block.number()) >= MAX_UNEXECUTED_OF_A_NUMBER;
  }

  /**
   * An honest chain may run through a surplus block, so every T two have a turn, of those that
   * could move the head. The one most built on is the likeliest. The oldest is taken too, since
   * nothing can vouch for a block that changes the set.
   */
  public void giveSurplusBlocksTheirTurns() {
    if (tree.surplus().isEmpty() || clock.timerMillis() < nextTurnMillis) {
      return;
    }
    List<LiveBlock> waiting =
        tree.surplus().stream()
            .filter(block -> block.isSurplus && block.parent().isValid() && couldMoveHead(block))
            .toList();
    if (!waiting.isEmpty()) {
      waiting.getFirst().isSurplus = false;
      LiveBlock.mostBuiltOn(waiting, clock.nextSlot()).isSurplus = false;
      nextTurnMillis = clock.timerMillis() + params.gossipMillis();
    }
  }

  private boolean couldMoveHead(LiveBlock block) {
    LiveBlock head = tree.head();
    return block.countAbove(clock.nextSlot(), each -> each.isBetterThan(head), 1) > 0;
  }
}
