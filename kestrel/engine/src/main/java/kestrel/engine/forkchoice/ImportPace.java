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
  public static final int LAST_BLOCKS = 8;

  /** More than half, since at most half of the members can be slow with any one block. */
  private static final int TOO_MANY_SLOW = 5;

  /** Nodes that all took themselves for slow would make no block to show otherwise. */
  private static final int REMEMBERED_UNITS = 2;

  private final BlockTree tree;
  private final SlotClock clock;
  private final Predicate<LiveBlock> areOthersAhead;
  private final long slowMillis;
  private final long rememberedMillis;
  private final HeavySlots heavySlots;

  /** One bit for each of the last blocks that became valid, set if it was slow. */
  private int wereSlow;

  private long validMillis;
  private boolean staysBehind;

  public ImportPace(
      ChainParams params, BlockTree tree, SlotClock clock, Predicate<LiveBlock> areOthersAhead) {
    this.tree = tree;
    this.clock = clock;
    this.areOthersAhead = areOthersAhead;
    this.heavySlots = new HeavySlots(params);
    this.slowMillis = Math.min(3 * params.slotMillis() / 4, params.gossipMillis() / 2);
    this.rememberedMillis = REMEMBERED_UNITS * params.unitMillis();
  }

  public void noteValid(LiveBlock block) {
    boolean isSlow = isSlow(block);
    int before = isSlow || isFresh() ? wereSlow : 0;
    wereSlow = (before << 1 | (isSlow ? 1 : 0)) & ((1 << LAST_BLOCKS) - 1);
    validMillis = clock.timerMillis();
    heavySlots.noteImported(block.header.slot(), clock.timerMillis() - block.wholeMillis);
  }

  public void noteSealed(long slot) {
    heavySlots.noteOwn(slot);
  }

  /** Whether its keys should leave this slot to any other author that is able. */
  public boolean givesWayIn(long slot) {
    return heavySlots.callForGivingWay(slot, tree.head().header.slot());
  }

  /** Whether most of its last blocks were slow, which puts it behind. */
  public boolean hasBeenSlow() {
    return Integer.bitCount(wereSlow) >= TOO_MANY_SLOW && isFresh();
  }

  public void stayBehind(boolean stays) {
    staysBehind = stays;
  }

  public boolean keepsUp() {
    return !hasBeenSlow()
        && !(staysBehind && isFresh())
        && tree.blocks().stream()
            .noneMatch(
                block -> block.status == BlockStatus.WHOLE && isSlow(block) && block.isReady());
  }

  private boolean isFresh() {
    return clock.timerMillis() - validMillis < rememberedMillis;
  }

  private boolean isSlow(LiveBlock block) {
    return clock.timerMillis() - block.wholeMillis > slowMillis && areOthersAhead.test(block);
  }
}
