package kestrel.engine.validator;

import kestrel.protocol.block.ChainParams;

/**
 * How long finality has gone on with no sign of another process at work with a key (S13.2). It
 * keeps a second process from taking a key that is in use. Safety does not rest on it.
 */
final class QuietWatch {
  static final int ABSENCE_UNITS = 16;

  private static final int QUIET_UNITS = 2;
  private static final int QUIET_MOVES = 2;

  private final ChainParams params;
  private long sinceMillis;
  private int moves;
  private boolean isReplaced;

  QuietWatch(ChainParams params, long timerMillis) {
    this.params = params;
    this.sinceMillis = timerMillis;
  }

  void beginAgain(long timerMillis) {
    sinceMillis = timerMillis;
    moves = 0;
  }

  /** F has moved by a round whose votes the node held. */
  void noteMove() {
    moves = Math.min(moves + 1, QUIET_MOVES);
  }

  void noteReplaced() {
    isReplaced = true;
  }

  void noteAdmitted() {
    isReplaced = false;
  }

  /** Only a member votes, so the time before says nothing of the process that took the key. */
  void noteJoinedSet(long timerMillis) {
    if (isReplaced) {
      beginAgain(timerMillis);
    }
  }

  /** When, on the timer, it will have been quiet for long enough, if nothing else happens. */
  long endMillis() {
    if (moves < QUIET_MOVES) {
      return Long.MAX_VALUE;
    }
    return sinceMillis + (isReplaced ? ABSENCE_UNITS : QUIET_UNITS) * params.unitMillis();
  }
}
