package kestrel.pair.signer;

/** So many of something at once, and then so many in each period (G11). */
final class Allowance {
  private final int atOnce;
  private final int perPeriod;
  private final long periodMillis;

  /** In fractions of a millisecond, of which one use costs {@code periodMillis}. */
  private long fullAt;

  Allowance(int atOnce, int perPeriod, long periodMillis) {
    this.atOnce = atOnce;
    this.perPeriod = perPeriod;
    this.periodMillis = periodMillis;
  }

  boolean take(long nowMillis) {
    long now = nowMillis * perPeriod;
    long later = Math.max(fullAt, now) + periodMillis;
    if (later - now > atOnce * periodMillis) {
      return false;
    }
    fullAt = later;
    return true;
  }
}
