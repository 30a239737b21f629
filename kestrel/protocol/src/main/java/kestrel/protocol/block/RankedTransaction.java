package kestrel.protocol.block;

import java.util.List;

/**
 * A pooled transaction, with what decides how soon peers hear of it (N9).
 *
 * @param priority unsigned: the lowest of its own and of those that must run before it (X11)
 * @param ahead how many of its sender's transactions must run before it
 */
public record RankedTransaction(Transaction transaction, long priority, long ahead) {
  private static final long NOT_READY = Long.MAX_VALUE;

  /** What cannot run yet may promise any tip, so it comes last. */
  public static RankedTransaction notReady(Transaction transaction) {
    return new RankedTransaction(transaction, 0, NOT_READY);
  }

  /** Each as its sender's next, and without a tip. */
  public static List<RankedTransaction> equally(List<Transaction> transactions) {
    return transactions.stream().map(each -> new RankedTransaction(each, 0, 0)).toList();
  }

  public boolean isReady() {
    return ahead != NOT_READY;
  }
}
