package kestrel.engine.forkchoice;

import java.util.function.LongSupplier;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;

/**
 * B1: what time it is. The driver gives the timer, and how far the wall clock is from it. Waits are
 * measured on the timer. Slots follow the {@link LocalClock}, unless finalized blocks are ahead of
 * that: the node is then led, and counts on from them.
 */
public final class SlotClock {
  /** The most by which two right clocks differ. */
  public static final long CLOCK_ERROR_MILLIS = 1000;

  private static final int HEAD_LAG_UNITS = 3;
  private static final int LAG_UNITS = 5;
  private static final int PATIENCE_UNITS = 100;

  /** The chain clock read this when the timer read that. */
  private record Setting(long chainMillis, long timerMillis) {}

  private final ChainParams params;
  private final LocalClock local = new LocalClock();
  private long timerMillis;
  private Header finalized;
  private Setting setting;
  private Runnable changed = () -> {};

  /** How far the confirmed clock is ahead of the timer. */
  private long confirmedOffsetMillis;

  /** Whether heartbeats have ever set the confirmed clock. */
  private boolean hasHeardQuorum;

  /** Until the timer reads this, the blocks from before a restart may still be coming back. */
  private long resumingUntilMillis = Long.MIN_VALUE;

  public SlotClock(ChainParams params, long startedMillis, Header finalized) {
    this.params = params;
    this.timerMillis = startedMillis;
    this.finalized = finalized;
    this.setting = new Setting(finalizedMillis(), startedMillis);
    setConfirmed(Math.min(nowMillis(), finalizedMillis()));
  }

  public long timerMillis() {
    return timerMillis;
  }

  public long wallMillis() {
    return localMillis() + satOutMillis();
  }

  public long nowMillis() {
    return isLed() ? chainMillis() : localMillis();
  }

  /** The current slot, which is negative before genesis. */
  public long slot() {
    return params.slotAt(nowMillis());
  }

  /** F10's next slot: an author whose clock is a little ahead may have reached it. */
  long nextSlot() {
    return slot() + params.slotsIn(1);
  }

  /** F10: whether the block is so new that it may have come as fast as it could. */
  public boolean isRecent(Header header) {
    return header.slot() >= slot() - params.slotsIn(1);
  }

  /** The slot by the wall clock alone. */
  public long wallSlot() {
    return params.slotAt(wallMillis());
  }

  /** F12: a suspended machine's timer stands still, and a wall clock may have been set back. */
  long latestSlot() {
    return params.slotAt(Math.max(wallMillis(), localMillis()));
  }

  /** The latest time that a quorum has borne out, and what the timer has counted since (B1.3). */
  public long confirmedMillis() {
    return timerMillis + confirmedOffsetMillis;
  }

  /** How far the chain clock is ahead of the local clock, or 0. */
  public long ledMillis() {
    return nowMillis() - localMillis();
  }

  /** How far the wall clock has moved in a step or drift that is being sat out, or 0. */
  public long satOutMillis() {
    return local.satOutMillis();
  }

  /** What the timer will read at this time, or when the node stops being led if that is sooner. */
  public long timerAt(long millis) {
    if (!isLed()) {
      return millis - local.offsetMillis();
    }
    long aheadMillis = Math.min(millis - setting.chainMillis, Long.MAX_VALUE / 32);
    return Math.min(
        finalizedMillis() - local.offsetMillis(),
        setting.timerMillis + Math.ceilDiv(aheadMillis * 16, 15));
  }

  /** Genesis leads nobody. */
  public boolean isLed() {
    return finalized.number() > 0 && finalizedMillis() > localMillis();
  }

  public long finalizedSlot() {
    return finalized.slot();
  }

  /** Has this run whenever the time has been moved, by any means. */
  void onChange(Runnable listener) {
    changed = listener;
  }

  /** The whole slots' time that has passed since the timer read this. */
  public long slotsSince(long thenMillis) {
    return (timerMillis - thenMillis) / params.slotMillis();
  }

  public void tick(long newTimerMillis) {
    timerMillis = newTimerMillis;
    changed.run();
  }

  public void setWallOffset(long offsetMillis) {
    local.setWallOffset(offsetMillis, timerMillis);
    changed.run();
  }

  /**
   * Stops sitting out a change of the wall clock if it may be a correction (B1.1). Says if it did.
   *
   * @param highestSlot of the live blocks and the held heartbeats
   */
  public boolean adoptWallClock(
      boolean hasFinalityStalled, boolean isCaughtUp, LongSupplier highestSlot) {
    if (satOutMillis() == 0) {
      return false;
    }
    boolean isUnconfirmed =
        finalized.number() == 0
            || Math.abs(confirmedMillis() - localMillis()) > LAG_UNITS * params.unitMillis();
    boolean isMeant = timerMillis - local.partedMillis() >= PATIENCE_UNITS * params.unitMillis();
    boolean mayEndStall =
        hasFinalityStalled
            && (satOutMillis() < 0 || !isCaughtUp || isAheadOfUs(highestSlot.getAsLong()));
    if (!isUnconfirmed && !isMeant && !mayEndStall) {
      return false;
    }
    local.adoptWallClock();
    changed.run();
    return true;
  }

  /** While F moves: goes back to the wall clock if that is the time that F keeps (B1.1). */
  public boolean adoptWallClockOfFinality() {
    if (satOutMillis() >= 0 || !isNearFinality(wallMillis()) || isNearFinality(localMillis())) {
      return false;
    }
    local.adoptWallClock();
    changed.run();
    return true;
  }

  /** S7: by how many slots two right clocks, and the time that a message takes, can differ. */
  public long nearSlots() {
    return params.slotsIn(2) + CLOCK_ERROR_MILLIS / params.slotMillis();
  }

  private boolean isNearFinality(long millis) {
    return Math.abs(params.slotAt(millis) - finalized.slot()) <= nearSlots();
  }

  private boolean isAheadOfUs(long slot) {
    return params.slotStartMillis(slot) > localMillis() + CLOCK_ERROR_MILLIS;
  }

  /** F has moved. */
  public void follow(Header newFinalized) {
    boolean isFirst = finalized.number() == 0;
    finalized = newFinalized;
    if (isFirst || !isLed() || finalizedMillis() > chainMillis()) {
      setting = new Setting(finalizedMillis(), timerMillis);
    }
    // Genesis bears out no time, since a process can start before it.
    long borneOutMillis =
        isFirst && !hasHeardQuorum ? Long.MIN_VALUE : Math.min(confirmedMillis(), nowMillis());
    setConfirmed(Math.max(finalizedMillis(), borneOutMillis));
    changed.run();
  }

  /** A quorum's heartbeats agree with the current slot. */
  public void confirm() {
    hasHeardQuorum = true;
    setConfirmed(nowMillis());
  }

  /**
   * Wrong clocks' heartbeats can take a led node far past the others, whose blocks bring it back.
   */
  public void followHead(Header head) {
    if (isLed()
        && head.slot() < slot() - params.slotsIn(HEAD_LAG_UNITS)
        && timerMillis >= resumingUntilMillis) {
      setChainClock(params.windowMillis(head.slot(), head.rank()));
    }
  }

  /** At the start: a led node goes on from the last slot that it knew to be filled. */
  public void resumeFrom(long highSlot) {
    if (isLed() && highSlot > slot()) {
      resumingUntilMillis = timerMillis + params.unitMillis();
      leadTo(highSlot);
    }
  }

  public void leadTo(long slot) {
    setChainClock(params.slotStartMillis(slot));
  }

  private void setChainClock(long chainMillis) {
    setting = new Setting(chainMillis, timerMillis);
    changed.run();
  }

  private void setConfirmed(long millis) {
    confirmedOffsetMillis = millis - timerMillis;
  }

  private long localMillis() {
    return timerMillis + local.offsetMillis();
  }

  private long finalizedMillis() {
    return params.slotStartMillis(finalized.slot());
  }

  /** It runs slow, so that true time overtakes a chain that went into the future. */
  private long chainMillis() {
    return setting.chainMillis + (timerMillis - setting.timerMillis) * 15 / 16;
  }
}
