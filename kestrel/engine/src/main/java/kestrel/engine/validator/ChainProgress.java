package kestrel.engine.validator;

import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.HighSlot;
import org.jspecify.annotations.Nullable;

/**
 * How long the head, F and the round have stood still, on the timer, and whether F is fresh (S4,
 * S7, S9).
 */
public final class ChainProgress {
  /** S7: after so many slots' time, standing still is a stall. */
  private static final int STALL_SLOTS = 3;

  private final BlockTree tree;
  private final SlotClock clock;
  private LiveBlock head;
  private long headMillis;
  private long finalizedMillis;
  private long roundMillis;
  private boolean caughtUp;
  private HighSlot high = HighSlot.NONE;

  /** As {@link #caughtUp}, but for the present challenge. */
  private boolean hasFinalizedEcho;

  public ChainProgress(BlockTree tree, SlotClock clock, boolean caughtUp) {
    this.tree = tree;
    this.clock = clock;
    this.head = tree.head();
    this.headMillis = clock.timerMillis();
    this.finalizedMillis = clock.timerMillis();
    this.roundMillis = clock.timerMillis();
    this.caughtUp = caughtUp;
    this.hasFinalizedEcho = caughtUp;
  }

  public void noteHead() {
    LiveBlock latest = tree.head();
    if (latest != head) {
      head = latest;
      clock.followHead(head.header);
      headMillis = clock.timerMillis();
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
    if (!hasRisen || slot <= clock.finalizedSlot() + 1 || slot < clock.slot() - 1) {
      return null;
    }
    high = new HighSlot(number, slot);
    return high;
  }

  public void noteFinalized() {
    finalizedMillis = clock.timerMillis();
    hasFinalizedEcho |= tree.finalized().isFresh;
    caughtUp |= hasFinalizedEcho;
  }

  /** S6.4: whether finality has stalled, or will have within a slot. */
  boolean isStallNear() {
    return slotsSinceFinality() >= STALL_SLOTS - 1;
  }

  void noteRoundEntered() {
    roundMillis = clock.timerMillis();
  }

  /** S6.2: whether the round has been long, and nothing shows that its votes are recent. */
  boolean endsRoundLate(Header ghost) {
    return clock.slotsSince(roundMillis) >= STALL_SLOTS
        && clock.slot() >= ghost.slot() + STALL_SLOTS;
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
    return !hasFinalizedEcho && !tree.head().isFresh;
  }

  /** S6.2: whether so much passed since the last tick. Before genesis a node may sleep. */
  public boolean wasFrozenUntil(long timerMillis) {
    return clock.slot() >= 0 && clock.slotsSince(timerMillis) <= -STALL_SLOTS;
  }

  /** S6.2: a stall, but not the wait for slot 0. */
  public boolean hasMissedFinality() {
    return hasFinalityStalled() && clock.slot() >= clock.finalizedSlot() + STALL_SLOTS;
  }




  boolean hasHeadStalled() {
    return clock.slotsSince(headMillis) >= STALL_SLOTS;
  }

  public long slotsSinceFinality() {
    return clock.slotsSince(finalizedMillis);
  }

  public boolean hasFinalityStalled() {
    return slotsSinceFinality() >= STALL_SLOTS;
  }
}
