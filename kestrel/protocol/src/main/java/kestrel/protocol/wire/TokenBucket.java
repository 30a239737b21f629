package kestrel.protocol.wire;

/** A balance that refills at a steady rate, up to a limit, and may be overdrawn. It starts full. */
public final class TokenBucket {
  /** No debt takes longer than this to pay off. */
  private static final long MAX_DEBT_MILLIS = 60_000;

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
    boolean areThere = balance(nowMillis) >= tokens;
    spend(areThere ? tokens : 0, nowMillis);
    return areThere;
  }

  /** Takes this many tokens, there or not. A negative number gives them back. */
  public void spend(long tokens, long nowMillis) {
    long elapsedMillis = Math.clamp(nowMillis - refilledAtMillis, 0, 3_600_000);
    long refilled = Math.min(capacityMillitokens, millitokens + elapsedMillis * perSecond);
    millitokens =
        Math.clamp(refilled - tokens * 1000, -MAX_DEBT_MILLIS * perSecond, capacityMillitokens);
    refilledAtMillis = nowMillis;
  }

  public long balance(long nowMillis) {
    spend(0, nowMillis);
    return millitokens / 1000;
  }

  /** How long the debt, if any, takes to pay off. */
  public long debtMillis(long nowMillis) {
    return Math.max(0, Math.ceilDiv(-balance(nowMillis) * 1000, perSecond));
  }
}
