package kestrel.txpool;

import java.math.BigInteger;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** One stay of a transaction in the pool, with what the program said of it. */
public final class PooledTransaction {
  public final Transaction transaction;
  public final Key sender;
  public final long nonce;

  /** Unsigned. */
  public final long priority;

  /** Unsigned. */
  public final long lastBlock;

  /** Unsigned. */
  public final long tip;

  /** Where its era began on the chain at whose head it entered (X7). */
  public final @Nullable BlockId birth;

  /** The fuel that it pays for, or 0 if the program does not say (R5.1). */
  public final long callWeight;

  final long weight;
  final long arrival;

  /** Times, here, are counts of the heads that the pool has seen. */
  final long addedAt;

  long checkedAt;
  boolean ready;
  long readySince;
  boolean wasNextWhenReady;
  boolean isLocal;

  // These are set as it enters, so that no later step has to search for it.
  @SuppressWarnings("NullAway.Init")
  KnownTransaction known;

  @SuppressWarnings("NullAway.Init")
  SenderQueue queue;

  @SuppressWarnings("NullAway.Init")
  Lineup.Place<PooledTransaction> byAge;

  @SuppressWarnings("NullAway.Init")
  Lineup.Place<PooledTransaction> inRechecks;

  PooledTransaction(
      Transaction transaction,
      Validity.Valid valid,
      ProgramAnswer answer,
      @Nullable BlockId birth,
      long weight,
      long arrival,
      long now) {
    this.transaction = transaction;
    this.sender = valid.sender();
    this.nonce = valid.nonce();
    this.priority = valid.priority();
    this.tip = answer.tip();
    this.callWeight = answer.weight();
    this.birth = birth;
    this.lastBlock = valid.lastBlock();
    this.weight = weight;
    this.arrival = arrival;
    this.addedAt = now;
    this.checkedAt = now;
  }

  public KnownTransaction known() {
    return known;
  }

  public boolean isReady() {
    return ready;
  }

  /** The head's number when it last became ready. */
  public long readySince() {
    return readySince;
  }

  /** If not, an earlier one may leave it unable to pay (X11). */
  public boolean wasNextWhenReady() {
    return wasNextWhenReady;
  }

  /** How many of its sender's nonces must be used before its own. */
  public long depth() {
    return nonce - queue.accountNonce;
  }

  boolean isPooled() {
    return known.pooled == this;
  }

  static BigInteger unsigned(long priority) {
    return new BigInteger(Long.toUnsignedString(priority));
  }
}
