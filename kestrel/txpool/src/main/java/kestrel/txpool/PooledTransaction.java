package kestrel.txpool;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;

/** A pooled transaction, with what the program said of it. */
final class PooledTransaction {
  final Transaction transaction;
  final Key sender;
  final long nonce;

  /** Unsigned. */
  final long priority;

  /** Unsigned. */
  final long lastBlock;

  final long weight;
  final long arrival;

  /** Times, here, are counts of the heads that the pool has seen. */
  final long addedAt;

  long checkedAt;
  boolean ready;
  boolean isLocal;

  /** As it was when the transaction last became ready, or stopped being so. */
  RankedTransaction rank;

  Bid bid;

  PooledTransaction(
      Transaction transaction, Validity.Valid valid, long weight, long arrival, long now) {
    this.transaction = transaction;
    this.rank = RankedTransaction.notReady(transaction);
    this.sender = valid.sender();
    this.nonce = valid.nonce();
    this.priority = valid.priority();
    this.bid = new Bid(priority, List.of());
    this.lastBlock = valid.lastBlock();
    this.weight = weight;
    this.arrival = arrival;
    this.addedAt = now;
    this.checkedAt = now;
  }

  static BigInteger unsigned(long priority) {
    return new BigInteger(Long.toUnsignedString(priority));
  }

  /** Puts it first in line for the next check. */
  void suspect() {
    checkedAt = -1;
  }
}
