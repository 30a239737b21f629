package kestrel.execution.pool;

/** How much the pool may hold. */
public record Limits(int transactions, long bytes, int perSender) {
  /** Room for about thirty full blocks. */
  public static final Limits DEFAULT = new Limits(65_536, 32 << 20, 8_192);

  /** Future transactions cost their sender nothing, so they get only part of the pool. */
  int futureTransactions() {
    return Math.max(1, transactions / 4);
  }
}
