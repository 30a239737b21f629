package kestrel.engine.validator;

import kestrel.protocol.vote.Position;

/**
 * Keeps a key out of the way of a process that may have had its place, and is now cut off (S4.1).
 *
 * <p>Such a process cannot be heard, but it can sign only so much: votes up to a round past the
 * others', and seals until its lease ends. Times are on the timer.
 */
final class StandbyWatch {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** Where this process last cast or wished a vote. A partner's do not count. */
  private Position votedAt = Position.ZERO;

  private Position passesTo = Position.ZERO;
  private long asideUntilMillis = LONG_AGO;
  private long failbackMillis = LONG_AGO;
  private boolean isYielding;

  void noteCast(Position position, boolean isPass) {
    votedAt = position;
    if (!isPass) {
      asideUntilMillis = LONG_AGO;
    }
  }

  boolean hasMissed(Position round) {
    return round.isAfter(votedAt);
  }

  /** Until then the key passes for as long as the others finalize without it. */
  void standAsideUntil(long timerMillis) {
    asideUntilMillis = timerMillis;
  }

  boolean standsAside(long timerMillis) {
    return timerMillis < asideUntilMillis;
  }

  /** The others are here, and one that is cut off may have got a round further. */
  void passFrom(Position position) {
    Position next = new Position(position.setId(), position.round() + 1);
    passesTo = next.isAfter(passesTo) ? next : passesTo;
  }

  boolean passesAt(Position position) {
    return !position.isAfter(passesTo);
  }

  void beginYielding(long untilMillis) {
    isYielding = true;
    failbackMillis = untilMillis;
  }

  void stopYielding() {
    isYielding = false;
    failbackMillis = LONG_AGO;
  }

  /** F has moved to a block whose slot began at this time. */
  void noteFinalized(long beganMillis) {
    isYielding &= beganMillis < failbackMillis;
  }

  boolean isYielding() {
    return isYielding;
  }

  /** Until then the key seals nothing. */
  long failbackMillis() {
    return failbackMillis;
  }
}
