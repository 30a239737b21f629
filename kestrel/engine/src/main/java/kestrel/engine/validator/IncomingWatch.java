package kestrel.engine.validator;

import kestrel.protocol.block.ChainParams;

/**
 * S6.4: a key that may have to seal before its set has taken over calls for a twin in every slot.
 * Times are on the timer.
 */
final class IncomingWatch {
  private static final long NEVER = Long.MAX_VALUE / 2;

  private final long gossipMillis;
  private long sinceMillis = NEVER;
  private long calledMillis = NEVER;
  private long lastSlot = -1;

  IncomingWatch(ChainParams params) {
    this.gossipMillis = params.gossipMillis();
  }

  void keepCalling(long timerMillis) {
    sinceMillis = Math.min(sinceMillis, timerMillis);
  }

  void stop() {
    sinceMillis = NEVER;
    calledMillis = NEVER;
    lastSlot = -1;
  }

  boolean isCalling() {
    return sinceMillis != NEVER;
  }

  /** Peers ignore a call until their own heads have reached the change block. */
  long mayCallMillis() {
    return sinceMillis + gossipMillis;
  }

  boolean isDue(long slot, long timerMillis) {
    return slot != lastSlot && timerMillis >= mayCallMillis();
  }

  void noteCall(long slot, long timerMillis) {
    lastSlot = slot;
    calledMillis = Math.min(calledMillis, timerMillis);
  }

  /** By then a twin has heard this process, or has been heard. */
  long heardMillis() {
    return calledMillis + 2 * gossipMillis;
  }
}
