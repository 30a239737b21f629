package kestrel.pair.signer;

import kestrel.protocol.block.ChainParams;

/** Whether a node is waited for, and for how much longer it may be late (G10). */
final class Presence {
  private static final long LEAST_PATIENCE_MILLIS = 3000;

  /** Credit is spent so many times faster than it is earned. */
  private static final int PRICE = 3;

  private final long fullCredit;
  private long credit;
  private boolean isPresent;

  Presence(ChainParams params) {
    fullCredit = PRICE * Math.max(3 * params.gossipMillis(), LEAST_PATIENCE_MILLIS);
  }

  boolean isPresent() {
    return isPresent;
  }

  boolean hasFullCredit() {
    return credit == fullCredit;
  }

  void forfeit() {
    credit = 0;
  }

  void enter() {
    isPresent = true;
    credit = fullCredit;
  }

  void leave() {
    isPresent = false;
  }

  /** Counts time that has passed, and says whether the credit has run out. */
  boolean spend(long millis, boolean wasLate) {
    credit = Math.clamp(credit + (wasLate ? -PRICE * millis : millis), 0, fullCredit);
    return credit == 0;
  }
}
