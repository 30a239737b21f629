package kestrel.txpool;

import java.math.BigInteger;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** A pooled transaction, with what the program said of it. */
final class PooledTransaction {
  final Transaction transaction;
  final Key sender;
  final long nonce;

  /** Unsigned. */
  final long priority;

  /** Unsigned. */
  final long lastBlock;

  /** Unsigned. */
  final long tip;

  final long weight;
  final long arrival;

  /** Times, here, are counts of the heads that the pool has seen. */
  final long addedAt;

  long checkedAt;
  boolean ready;
  boolean isLocal;

  /** Where its era began on the chain at whose head it entered (X7). */
  @Nullable BlockId birth;

  PooledTransaction(
      Transaction transaction,
      Validity.Valid valid,
      long tip,
      long weight,
      long arrival,
      long now) {
    this.transaction = transaction;
    this.sender = valid.sender();
    this.nonce = valid.nonce();
    this.priority = valid.priority();
    this.tip = tip;
    this.lastBlock = valid.lastBlock();
    this.weight = weight;
    this.arrival = arrival;
    this.addedAt = now;
    this.checkedAt = now;
  }

  SavedTransaction.Claim claim() {
    return new SavedTransaction.Claim(sender, nonce);
  }

  static BigInteger unsigned(long priority) {
    return new BigInteger(Long.toUnsignedString(priority));
  }
}
