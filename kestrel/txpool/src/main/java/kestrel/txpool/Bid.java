package kestrel.txpool;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;

/**
 * What a rival must beat to take a transaction's sender and nonce (X11).
 *
 * @param priority unsigned
 * @param replaced the others that have held this sender and nonce, each replaced by the next
 */
public record Bid(long priority, List<Hash> replaced) {
  /** For a transaction that has not been in this node's pool. */
  static final Bid NONE = new Bid(0, List.of());

  /**
   * Each replacement must add twice as much as the last, so one fee buys only a few dozen (X11).
   */
  BigInteger priorityToReplace() {
    return PooledTransaction.unsigned(priority).add(BigInteger.ONE.shiftLeft(replaced.size()));
  }

  /** Anyone can send a replaced transaction again, and it may rank higher by then (X7). */
  boolean hasReplaced(PooledTransaction rival) {
    return replaced.contains(rival.transaction.hash());
  }

  boolean yieldsTo(PooledTransaction rival) {
    return PooledTransaction.unsigned(rival.priority).compareTo(priorityToReplace()) >= 0
        && !hasReplaced(rival);
  }

  Bid afterReplacing(Hash rival, Bid itsBid) {
    Stream<Hash> all = Stream.of(replaced, itsBid.replaced, List.of(rival)).flatMap(List::stream);
    return new Bid(priority, all.distinct().toList());
  }
}
