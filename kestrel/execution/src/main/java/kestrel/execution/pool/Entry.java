package kestrel.execution.pool;

import java.util.Comparator;
import kestrel.codec.Transaction;
import kestrel.crypto.Key;

/** A pooled transaction, with what the program said of it. */
final class Entry {
  /** Highest priority first, then oldest first. */
  static final Comparator<Entry> BEST_FIRST =
      (a, b) ->
          a.priority != b.priority
              ? Long.compareUnsigned(b.priority, a.priority)
              : Long.compare(a.arrival, b.arrival);

  final Transaction transaction;
  final Key sender;
  final long nonce;
  final long priority;
  final long arrival;

  /** Times, here, are counts of the heads that the pool has seen. */
  final long addedAt;

  long checkedAt;
  boolean ready;

  Entry(Transaction transaction, Key sender, long nonce, long priority, long arrival, long now) {
    this.transaction = transaction;
    this.sender = sender;
    this.nonce = nonce;
    this.priority = priority;
    this.arrival = arrival;
    this.addedAt = now;
    this.checkedAt = now;
  }
}
