package kestrel.consensus;

/** How long the head and F have stood still, on the timer, and whether F is fresh (S4, S7, S9). */
final class Progress {
  /** S7: after so many slots' time, standing still is a stall. */
  private static final int STALL_SLOTS = 3;

  private final BlockTree tree;
  private final SlotClock clock;
  private LiveBlock head;
  private long headMillis;
  private long finalizedMillis;
  private boolean caughtUp;

  Progress(BlockTree tree, SlotClock clock, boolean caughtUp) {
    this.tree = tree;
    this.clock = clock;
    this.head = tree.head();
    this.headMillis = clock.timerMillis();
    this.finalizedMillis = clock.timerMillis();
    this.caughtUp = caughtUp;
  }

  void noteHead() {
    LiveBlock latest = tree.head();
    if (latest != head) {
      head = latest;
      clock.followHead(head.header);
      headMillis = clock.timerMillis();
    }
  }

  void noteFinalized() {
    finalizedMillis = clock.timerMillis();
    caughtUp |= tree.finalized().isFresh;
  }

  LiveBlock notedHead() {
    return head;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Whether the node still waits for a block to echo its challenge. */
  boolean needsEcho() {
    return !caughtUp && !tree.head().isFresh;
  }

  /** The current slot as far as the head and the timer can tell, whatever the wall clock reads. */
  long slotByHead() {
    return head.header.slot() + clock.slotsSince(headMillis);
  }

  boolean hasHeadStalled() {
    return clock.slotsSince(headMillis) >= STALL_SLOTS;
  }

  boolean hasFinalityStalled() {
    return clock.slotsSince(finalizedMillis) >= STALL_SLOTS;
  }
}
