package kestrel.node.activity;

/**
 * Whether failed reads are still news. Damage stays, and so does its report. Any other fault may
 * have passed, and must not keep a node out of its balancer until somebody restarts it.
 */
final class ReadFaults {
  /** Long enough for an alert to fire. */
  static final long LAPSE_MILLIS = 10 * 60_000;

  private boolean isDamaged;
  private boolean isNew;
  private long untilMillis = Long.MIN_VALUE;

  synchronized void met(boolean isDamage) {
    isDamaged |= isDamage;
    isNew = true;
  }

  synchronized boolean holds(long nowMillis) {
    if (isNew) {
      isNew = false;
      untilMillis = nowMillis + LAPSE_MILLIS;
    }
    return isDamaged || nowMillis < untilMillis;
  }
}
