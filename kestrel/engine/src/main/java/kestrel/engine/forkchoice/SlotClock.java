package kestrel.engine.forkchoice;

import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;

/**
 * B1: what time it is. The driver gives the timer, and how far the wall clock is from it. Waits are
 * measured on the timer. Slots follow the wall clock, unless finalized blocks are ahead of that.
 */
public final class SlotClock {
  private static final int HEAD_LAG_SLOTS = 3;

  private final ChainParams params;
  private long timerMillis;
  private long wallOffsetMillis;
  private Runnable changed = () -> {};

  /** The chain clock read this when the timer read that. */
  private record Setting(long chainMillis, long timerMillis) {}

  private Setting setting = new Setting(0, 0);

  /** When F's slot starts. Genesis leads nobody. */
  private long finalizedMillis = Long.MIN_VALUE;

  public SlotClock(ChainParams params, long startedMillis) {
    this.params = params;
    this.timerMillis = startedMillis;
  }

  public long timerMillis() {
    return timerMillis;
  }

  public long wallMillis() {
    return timerMillis + wallOffsetMillis;
  }

  public long nowMillis() {
    return isLed() ? chainMillis() : wallMillis();
  }

  /** The current slot, which is negative before genesis. */
  public long slot() {
    return params.slotAt(nowMillis());
  }

  /** What the timer will read at this time, or when the node stops being led if that is sooner. */
  public long timerAt(long millis) {
    if (!isLed()) {
      return millis - wallOffsetMillis;
    }
    long aheadMillis = Math.min(millis - setting.chainMillis, Long.MAX_VALUE / 32);
    return Math.min(
        finalizedMillis - wallOffsetMillis,
        setting.timerMillis + Math.ceilDiv(aheadMillis * 16, 15));
  }

  public boolean isLed() {
    return finalizedMillis > wallMillis();
  }

  /** F's slot. Only for a node that is led. */
  public long finalizedSlot() {
    return params.slotAt(finalizedMillis);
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
    wallOffsetMillis = offsetMillis;
    changed.run();
  }

  /** F has been loaded, or has moved. */
  public void follow(Header finalized) {
    if (finalized.number() == 0) {
      return;
    }
    boolean isFirst = finalizedMillis == Long.MIN_VALUE;
    finalizedMillis = params.slotStartMillis(finalized.slot());
    if (isFirst || !isLed() || finalizedMillis > chainMillis()) {
      leadTo(finalized.slot());
    }
    changed.run();
  }

  /**
   * Wrong clocks' heartbeats can take a led node far past the others, whose blocks bring it back.
   */
  public void followHead(Header head) {
    if (isLed() && head.slot() < slot() - HEAD_LAG_SLOTS) {
      set(params.windowMillis(head.slot(), head.rank()));
    }
  }

  public void leadTo(long slot) {
    set(params.slotStartMillis(slot));
  }

  private void set(long chainMillis) {
    setting = new Setting(chainMillis, timerMillis);
    changed.run();
  }

  /** It runs slow, so that true time overtakes a chain that went into the future. */
  private long chainMillis() {
    return setting.chainMillis + (timerMillis - setting.timerMillis) * 15 / 16;
  }
}
