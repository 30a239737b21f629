package kestrel.txpool;

import kestrel.protocol.block.Transaction;

/**
 * How much the pool may hold.
 *
 * @param boundsWait whether clients are refused once they would wait too long (R5.1)
 */
public record PoolLimits(int transactions, long bytes, int perSender, boolean boundsWait) {
  /** Room for about thirty full blocks. */
  public static final PoolLimits DEFAULT = new PoolLimits(65_536, 32 << 20, 8_192);

  public PoolLimits(int transactions, long bytes, int perSender) {
    this(transactions, bytes, perSender, true);
  }

  /**
   * The room that a transaction takes: its length, but at least an equal part of the pool. Keeping
   * the total weight within {@link #bytes} therefore bounds the count as well.
   */
  public long weightOf(Transaction transaction) {
    return Math.max(transaction.encodedLength(), leastWeight());
  }

  long leastWeight() {
    return Math.ceilDiv(bytes, transactions);
  }

  /** Future transactions cost their sender nothing, so they get only part of the pool. */
  public long futureWeight() {
    return bytes / 4;
  }
}
