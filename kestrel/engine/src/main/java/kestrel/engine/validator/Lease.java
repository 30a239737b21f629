package kestrel.engine.validator;

import kestrel.engine.forkchoice.SlotClock;
import kestrel.protocol.block.ChainParams;

/**
 * A key seals on its own word only a few slots past F. So a process that takes the key over waits
 * for as many, and the one before it has then stopped (S4, S5). Times are on the timer.
 */
final class Lease {
  private static final int UNITS = 6;
  private static final long NONE = Long.MAX_VALUE;
  private static final long SKIPPED = Long.MIN_VALUE;

  private final ChainParams params;
  private long waitUntilMillis = NONE;
  private long barredToSlot;

  Lease(ChainParams params) {
    this.params = params;
  }

  /** The last slot that a process with this F may seal with nobody's backing. */
  long lastSlot(long finalizedSlot) {
    return finalizedSlot + params.slotsIn(UNITS);
  }

  /** No process came before a launch, nor while a pair's other node held the key (G13). */
  void skipWait() {
    barredToSlot = 0;
    waitUntilMillis = SKIPPED;
  }

  void forgetWait() {
    waitUntilMillis = NONE;
  }

  boolean hasBegunWait() {
    return waitUntilMillis != NONE;
  }

  /**
   * S14: the last holder's F stays below the block that admitted this one. A launched key that has
   * never been overtaken has had no other holder.
   */
  void waitAfterAdmission(long finalizedSlot, long timerMillis) {
    if (waitUntilMillis != SKIPPED) {
      waitUntilMillis = timerMillis + UNITS * params.unitMillis();
      barredToSlot = lastSlot(finalizedSlot);
    }
  }

  /**
   * S5: the log may be a copy, and its original's F as high as this head. Or it may have gone back,
   * after a fast clock had the key seal slots that were still to come when the process started.
   */
  void waitInStall(long headSlot, long nowMillis, long timerMillis, long startedMillis) {
    long leftMillis = params.slotStartMillis(lastSlot(headSlot) + 1) - nowMillis;
    long aheadMillis = UNITS * params.unitMillis() + 2 * SlotClock.CLOCK_ERROR_MILLIS;
    waitForAnswer(timerMillis);
    waitUntilMillis = Math.max(waitUntilMillis, timerMillis + leftMillis);
    waitUntilMillis = Math.max(waitUntilMillis, startedMillis + aheadMillis);
  }

  /** S5: a quorum has just come within earshot, and a twin's heartbeat may be about to. */
  void waitForAnswer(long timerMillis) {
    waitUntilMillis = timerMillis + 2 * params.gossipMillis();
  }

  long waitUntilMillis() {
    return waitUntilMillis;
  }

  boolean isWaitedOut(long slot, long timerMillis) {
    return timerMillis >= waitUntilMillis && slot > barredToSlot;
  }
}
