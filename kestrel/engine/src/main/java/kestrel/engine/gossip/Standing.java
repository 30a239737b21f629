package kestrel.engine.gossip;

import java.util.Comparator;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.protocol.block.Transaction;

/**
 * Where a pooled transaction stands in the two orders in which offers are made (N9).
 *
 * @param priority unsigned
 * @param ahead how many of its sender's must run before it
 * @param number lower for one that has stood so for longer
 */
record Standing(Entry entry, long priority, long ahead, boolean isReady, long number) {
  static final Comparator<Standing> BY_PRIORITY =
      (first, second) ->
          first.priority == second.priority
              ? Long.compare(first.number, second.number)
              : Long.compareUnsigned(second.priority, first.priority);

  static final Comparator<Standing> IN_TURN =
      (first, second) ->
          first.ahead == second.ahead
              ? Long.compare(first.number, second.number)
              : Long.compare(first.ahead, second.ahead);

  private static final Entry NOBODY = new Entry(Transaction.ofContent(new byte[0]));

  /** After all others, in both orders. */
  static final Standing END = new Standing(NOBODY, 0, Long.MAX_VALUE, false, Long.MAX_VALUE);

  /** Before all others, in both orders. */
  static final Standing START = firstWith(-1);

  static Standing firstWith(long priority) {
    return new Standing(NOBODY, priority, Long.MIN_VALUE, false, Long.MIN_VALUE);
  }
}
