package kestrel.txpool;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;

/**
 * Transactions that a reorg has put in doubt. One that the new chain refuses may only be waiting
 * for the transfer that funds it, so it is tried again while {@link #isPatient}. Not thread-safe.
 */
final class Doubts {
  private static final int CHECKS_OF_PATIENCE = 5;

  /** However many reorgs follow, and however long the pool stays full. */
  private static final int MAX_TRIES = 256;

  private record Doubt(Transaction transaction, int tries) {}

  private final PoolLimits limits;
  private final SequencedMap<Hash, Doubt> doubts = new LinkedHashMap<>();

  /** Those that are back in the pool, and so may yet fund the others. */
  private final Set<Hash> returned = new HashSet<>();

  private long bytes;
  private int patientChecks;
  private long patientUntil;

  Doubts(PoolLimits limits) {
    this.limits = limits;
  }

  /** Does nothing if there is no room. */
  void add(Transaction transaction, boolean first) {
    remove(transaction);
    if (doubts.size() >= 2L * limits.transactions() || bytes >= limits.bytes()) {
      return;
    }
    bytes += transaction.encodedLength();
    if (first) {
      doubts.putFirst(transaction.hash(), new Doubt(transaction, 0));
    } else {
      doubts.putLast(transaction.hash(), new Doubt(transaction, 0));
    }
  }

  boolean remove(Transaction transaction) {
    boolean found = doubts.remove(transaction.hash()) != null;
    bytes -= found ? transaction.encodedLength() : 0;
    return found;
  }

  void pooled(Transaction transaction) {
    if (remove(transaction)) {
      returned.add(transaction.hash());
    }
  }

  List<Transaction> next(int count) {
    return doubts.values().stream().limit(count).map(Doubt::transaction).toList();
  }

  /** Moves it to the back of the line, or gives it up. */
  void tried(Transaction transaction, boolean wasPoolFull, long now) {
    // One that has entered the pool or the head's chain, even a moment ago, is no longer here.
    if (!(doubts.get(transaction.hash()) instanceof Doubt doubt)) {
      return;
    }
    if (wasPoolFull) {
      patientChecks = CHECKS_OF_PATIENCE;
    }
    if ((wasPoolFull || isPatient(now)) && doubt.tries < MAX_TRIES) {
      doubts.putLast(transaction.hash(), new Doubt(transaction, doubt.tries + 1));
    } else {
      remove(transaction);
    }
  }

  /**
   * Allows a step for going back, one for the block that replaces it, and one to include it all.
   */
  void blockRetracted(long notBefore) {
    patientUntil = Math.max(patientUntil, notBefore) + 3;
    patientChecks = CHECKS_OF_PATIENCE;
  }

  void spendPatience(Predicate<Hash> isPooled) {
    patientChecks = returned.isEmpty() ? Math.max(0, patientChecks - 1) : CHECKS_OF_PATIENCE;
    returned.removeIf(isPooled.negate());
  }

  /** However deep the reorg, the wait ends soon after nothing is left to come back. */
  boolean isPatient(long now) {
    return patientChecks > 0 && now < patientUntil;
  }
}
