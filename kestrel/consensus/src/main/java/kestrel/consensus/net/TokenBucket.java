package kestrel.consensus.net;

/** An allowance that refills at a steady rate, up to a limit. It starts full. */
public final class TokenBucket {
  private final long perSecond;
  private final long capacityMillitokens;
  private long millitokens;
  private long refilledAtMillis;

  public TokenBucket(long perSecond, long capacity, long nowMillis) {
    this.perSecond = perSecond;
    this.capacityMillitokens = capacity * 1000;
    this.millitokens = capacityMillitokens;
    this.refilledAtMillis = nowMillis;
  }

  /** Takes this many tokens if they are all there, and otherwise none. */
  public boolean take(long tokens, long nowMillis) {
    long elapsedMillis = Math.clamp(nowMillis - refilledAtMillis, 0, 3_600_000);
    millitokens = Math.min(capacityMillitokens, millitokens + elapsedMillis * perSecond);
    refilledAtMillis = nowMillis;
    if (millitokens < tokens * 1000) {
      return false;
    }
    millitokens -= tokens * 1000;
    return true;
  }

  void refund(long tokens) {
    millitokens = Math.min(capacityMillitokens, millitokens + tokens * 1000);
  }
}
