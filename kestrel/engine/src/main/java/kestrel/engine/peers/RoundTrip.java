package kestrel.engine.peers;

import java.util.Arrays;

/** How long a peer takes to answer (N16). The least of a few pings leaves its pauses out. */
public final class RoundTrip {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final long[] samples = {UNKNOWN, UNKNOWN, UNKNOWN};
  private long millis = UNKNOWN;
  private long leastMillis = UNKNOWN;
  private int answers;

  private boolean isOpen;
  private long value;
  private long sentMillis;

  public boolean isKnown() {
    return millis != UNKNOWN;
  }

  /** The least on this connection, which has no part of a queue that formed later. 0 if unknown. */
  public long leastMillis() {
    return isKnown() ? leastMillis : 0;
  }

  public boolean isWithin(long limitMillis) {
    return millis <= limitMillis;
  }

  /**
   * Whether this peer, if asked now, would answer well before one that was asked at that time. Each
   * that overtakes is twice as near as the last, so few can.
   */
  public boolean overtakes(RoundTrip other, long askedMillis, long nowMillis) {
    return isKnown()
        && other.isKnown()
        && nowMillis + 2 * millis + Pings.NEAR_MILLIS < askedMillis + other.millis;
  }

  /** A ping that has had no answer by now is forgotten. */
  void pinged(long value, long nowMillis) {
    this.isOpen = true;
    this.value = value;
    this.sentMillis = nowMillis;
  }

  void answered(long given, long nowMillis) {
    if (isOpen && given == value) {
      isOpen = false;
      samples[answers++ % samples.length] = nowMillis - sentMillis;
      millis = Arrays.stream(samples).min().orElseThrow();
      leastMillis = Math.min(leastMillis, millis);
    }
  }
}
