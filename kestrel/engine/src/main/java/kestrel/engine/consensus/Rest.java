package kestrel.engine.consensus;

import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.validator.ClaimRules;

/** Whether the node's keys sign nothing for now, since the node would not hear a twin. */
final class Rest {
  private final SlotClock clock;
  private final ClaimRules claims;
  private boolean isRechecking;
  private long sinceMillis = Long.MAX_VALUE;

  Rest(SlotClock clock, ClaimRules claims) {
    this.clock = clock;
    this.claims = claims;
  }

  /** N13. When a rest ends, the keys listen for twins again (S13.2). */
  void setInArrears(boolean rests) {
    if (rests || isRechecking) {
      sinceMillis = Math.min(sinceMillis, clock.timerMillis());
    } else if (isResting()) {
      claims.listenAgain(sinceMillis);
      sinceMillis = Long.MAX_VALUE;
    }
  }

  void beginRecheck() {
    isRechecking = true;
    setInArrears(true);
  }

  void endRecheck() {
    isRechecking = false;
  }

  boolean isRechecking() {
    return isRechecking;
  }

  boolean isResting() {
    return sinceMillis != Long.MAX_VALUE;
  }
}
