package kestrel.txpool;

import java.util.List;
import java.util.OptionalLong;
import kestrel.crypto.Key;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nonce for an account's next transaction (R1.1). It must be none that an accepted
 * transaction has, or one of the two would be lost; and skip none, or the new one could never run.
 */
final class NextNonce {
  /**
   * A nonce that is free, unless the program finds that this kept transaction can still run.
   *
   * @param awaitsFinality a kept one with this nonce has expired at the head, and not yet for good
   */
  private record Candidate(
      long nonce, @Nullable AcceptedTransaction suspect, boolean awaitsFinality) {
    OptionalLong answer() {
      return awaitsFinality ? OptionalLong.empty() : OptionalLong.of(nonce);
    }
  }

  private final TransactionPool pool;
  private final AcceptedTransactions accepted;
  private final SenderQueues queues;

  NextNonce(TransactionPool pool, AcceptedTransactions accepted, SenderQueues queues) {
    this.pool = pool;
    this.accepted = accepted;
    this.queues = queues;
  }

  /** Empty while only finality can tell whether a kept transaction will use the nonce. */
  OptionalLong of(Key account, long least) {
    // The contest may end just after the program has refused one, and in its favour.
    boolean wasContested = isContested();
    examineUnclaimed();
    Candidate candidate = firstFrom(least, account);
    while (candidate.suspect != null) {
      // One that is dead may have a rival, which is kept too.
      boolean holds = pool.examine(candidate.suspect);
      Candidate next = firstFrom(holds ? candidate.nonce + 1 : candidate.nonce, account);
      if (next.equals(candidate)) {
        return wasContested || isContested() ? OptionalLong.empty() : candidate.answer();
      }
      candidate = next;
    }
    return candidate.answer();
  }

  private boolean isContested() {
    synchronized (pool) {
      return accepted.isContested();
    }
  }

  /** Any of them may be the account's. One caller does the work, and the others wait for it. */
  private synchronized void examineUnclaimed() {
    unexamined().forEach(pool::examine);
  }

  private List<AcceptedTransaction> unexamined() {
    synchronized (pool) {
      return accepted.unexamined();
    }
  }

  private Candidate firstFrom(long least, Key account) {
    return pool.atHead(
        at -> pool.nonceAt(at, account), nonce -> stepOverKept(Math.max(least, nonce), account));
  }

  private Candidate stepOverKept(long least, Key account) {
    long next = least;
    while (true) {
      next = queues.nextNonce(account, next);
      Claim claim = new Claim(account, next);
      AcceptedTransaction kept = accepted.claimant(claim, pool.head());
      if (kept == null || accepted.isSuspect(kept)) {
        return new Candidate(next, kept, accepted.hasExpiredOnlyAtHead(claim, pool.head()));
      }
      next++;
    }
  }
}
