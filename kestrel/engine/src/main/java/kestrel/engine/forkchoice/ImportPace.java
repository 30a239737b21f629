package kestrel.engine.forkchoice;

import java.util.function.Predicate;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.ChainParams;

/**
 * Whether this node keeps up, so that its keys may say that they are able (B8.1). It is measured
 * against the other members too: if heavy blocks made every honest author step aside, faulty ones
 * could take all the slots by making them.
 */
public final class ImportPace {
  private static final int REMEMBERED_BLOCKS = 8;
  private static final int TOO_MANY_SLOW = 3;
  private static final int PAUSE_UNITS = 2;

  private final BlockTree tree;
  private final SlotClock clock;
  private final Predicate<LiveBlock> isBacked;
  private final long slowMillis;
  private final long pauseMillis;
  private final HeavySlots heavySlots;

  /** One bit for each of the last blocks that became valid, set if it was slow. */
  private int wereSlow;

  private long lastValidMillis;

  public ImportPace(
      ChainParams params, BlockTree tree, SlotClock clock, Predicate<LiveBlock> isBacked) {
    this.tree = tree;
    this.clock = clock;
    this.isBacked = isBacked;
    this.pauseMillis = PAUSE_UNITS * params.unitMillis();
    this.heavySlots = new HeavySlots(params);
    this.slowMillis = Math.min(2 * params.slotMillis() / 5, params.gossipMillis() / 2);
  }

  public void noteValid(LiveBlock block) {
    wereSlow = (wereSlow << 1 | (isSlow(block) ? 1 : 0)) & ((1 << REMEMBERED_BLOCKS) - 1);
    lastValidMillis = clock.timerMillis();
    heavySlots.noteImported(block.header.slot(), clock.timerMillis() - block.wholeMillis);
  }

  public void noteSealed(long slot) {
    heavySlots.noteOwn(slot);
  }

  /** Whether its keys should leave this slot to any other author that is able. */
  public boolean givesWayIn(long slot) {
    return heavySlots.callForGivingWay(slot, tree.head().header.slot());
  }

  /** Only new blocks show that it has got quicker, and none may come until a key is able. */
  public boolean keepsUp() {
    boolean haveBlocksStopped = clock.timerMillis() - lastValidMillis > pauseMillis;
    return (haveBlocksStopped || Integer.bitCount(wereSlow) < TOO_MANY_SLOW)
        && tree.blocks().stream()
            .noneMatch(
                block -> block.status == BlockStatus.WHOLE && isSlow(block) && block.isReady());
  }

  private boolean isSlow(LiveBlock block) {
    return clock.timerMillis() - block.wholeMillis > slowMillis && isBacked.test(block);
  }
}
