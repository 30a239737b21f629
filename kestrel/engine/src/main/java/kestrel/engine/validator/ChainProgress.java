package kestrel.engine.validator;

import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.HighSlot;
import org.jspecify.annotations.Nullable;

/** How long F has stood still, on the timer, and whether it is fresh (S7, S9). */
public final class ChainProgress {
  /** S7: after so long, standing still is a stall. */
  private static final int STALL_UNITS = 3;

  private final ChainParams params;
  private final BlockTree tree;
  private final SlotClock clock;
  private LiveBlock head;
  private long finalizedMillis;
  private boolean caughtUp;
  private HighSlot high = HighSlot.NONE;

  /** As {@link #caughtUp}, but for the present challenge. */
  private boolean hasFinalizedEcho;

  public ChainProgress(ChainParams params, BlockTree tree, SlotClock clock, boolean caughtUp) {
    this.params = params;
    this.tree = tree;
    this.clock = clock;
    this.head = tree.head();
    this.finalizedMillis = clock.timerMillis();
    this.caughtUp = caughtUp;
    this.hasFinalizedEcho = caughtUp;
  }

  public void noteHead() {
    LiveBlock latest = tree.head();
    if (latest != head) {
      head = latest;
      clock.followHead(head.header);
    }
  }

  /** B1.2: at the start, what the last process saved. */
  public void restore(HighSlot saved) {
    if (saved.finalizedNumber() == tree.finalized().number()) {
      high = saved;
      clock.resumeFrom(saved.slot());
    }
  }

  /** B1.2: the high slot, if it has risen and is to be saved. An old block's is not worth it. */
  public @Nullable HighSlot takeHighSlot() {
    long number = tree.finalized().number();
    long slot = head.header.slot();
    boolean hasRisen = number != high.finalizedNumber() || slot > high.slot();
    long unit = params.slotsIn(1);
    if (!hasRisen || slot <= clock.finalizedSlot() + unit || slot < clock.slot() - unit) {
      return null;
    }
    high = new HighSlot(number, slot);
    return high;
  }

  public void noteFinalized() {
    finalizedMillis = clock.timerMillis();
    hasFinalizedEcho |= tree.finalized().isFresh();
    caughtUp |= hasFinalizedEcho;
  }

  /** G8. */
  public void renewChallenge(Challenge run) {
    tree.renewChallenge(run);
    hasFinalizedEcho = false;
  }

  public LiveBlock notedHead() {
    return head;
  }

  public boolean isCaughtUp() {
    return caughtUp;
  }

  /** Whether the node still waits for a block to echo its challenge. */
  public boolean needsEcho() {
    return !hasFinalizedEcho && !tree.head().isFresh();
  }

  boolean hasLongStalled() {
    return slotsSinceFinality() >= params.slotsIn(QuietWatch.ABSENCE_UNITS);
  }

  public long slotsSinceFinality() {
    return clock.slotsSince(finalizedMillis);
  }

  public boolean hasFinalityStalled() {
    return slotsSinceFinality() >= params.slotsIn(STALL_UNITS);
  }
}
