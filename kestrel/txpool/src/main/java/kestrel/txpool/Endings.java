package kestrel.txpool;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;

/**
 * Last words that must wait for finality (R2). Each was found true at some head, is told when that
 * block is finalized, and is void if that block is retracted. Not thread-safe.
 */
final class Endings {
  record Ending(Transaction transaction, TransactionStatus fate, long blockNumber) {}

  private final PoolLimits limits;

  /** Numbers rise along it, since each is added at the head and leaves if the head goes back. */
  private final SequencedMap<Hash, Ending> endings = new LinkedHashMap<>();

  private long weight;

  Endings(PoolLimits limits) {
    this.limits = limits;
  }

  /** Says whether there was room. */
  boolean add(Ending ending) {
    remove(ending.transaction);
    long own = limits.weightOf(ending.transaction);
    if (weight + own > limits.bytes()) {
      return false;
    }
    weight += own;
    endings.putLast(ending.transaction.hash(), ending);
    return true;
  }

  void remove(Transaction transaction) {
    if (endings.remove(transaction.hash()) != null) {
      weight -= limits.weightOf(transaction);
    }
  }

  List<Ending> takeUpTo(long blockNumber) {
    List<Ending> taken = new ArrayList<>();
    while (!endings.isEmpty() && endings.firstEntry().getValue().blockNumber <= blockNumber) {
      taken.add(endings.firstEntry().getValue());
      remove(taken.getLast().transaction);
    }
    return taken;
  }

  /** Latest first. */
  List<Ending> takeFrom(long blockNumber) {
    List<Ending> taken = new ArrayList<>();
    while (!endings.isEmpty() && endings.lastEntry().getValue().blockNumber >= blockNumber) {
      taken.add(endings.lastEntry().getValue());
      remove(taken.getLast().transaction);
    }
    return taken;
  }
}
