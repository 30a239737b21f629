package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.txpool.AcceptedTransaction.Obstacle;
import kestrel.txpool.SavedTransaction.Claim;

/**
 * Does for clients what they would otherwise do themselves (R5). After each head it offers the pool
 * every accepted transaction that could run and is not there, whether a flood, a reorg or a restart
 * took it out. It lets go of those that have expired, or can never run.
 *
 * <p>One thread runs it, and takes the pool's lock for all but the program's calls.
 */
public final class Resubmitter {
  /** In blocks, and in slots. */
  private static final int RECENT = 64;

  private final TransactionPool pool;
  private final AcceptedTransactions accepted;
  private final SenderQueues queues;
  private final LongSupplier wallSlot;
  private long agedAtNumber;

  public Resubmitter(TransactionPool pool, LongSupplier wallSlot) {
    this.wallSlot = wallSlot;
    this.pool = pool;
    this.accepted = pool.accepted();
    this.queues = pool.queues();
    synchronized (pool) {
      // Nothing records which blocks an earlier process had left.
      accepted.contest(wallSlot.getAsLong());
    }
  }

  /** Call only once caught up (S9): an old head might refuse for long what is valid now. */
  public void run() {
    synchronized (pool) {
      age();
    }
    offerAll();
  }

  /** Lets go of nothing for its age, and so is safe at any head. */
  public void offerAll() {
    Map<Key, List<AcceptedTransaction>> bySender = new LinkedHashMap<>();
    unclaimed().forEach(pool::examine);
    synchronized (pool) {
      for (AcceptedTransaction entry : accepted.entries()) {
        if (accepted.isWaiting(entry) && !isReady(entry) && entry.claim instanceof Claim claim) {
          bySender.computeIfAbsent(claim.sender(), _ -> new ArrayList<>()).add(entry);
        }
      }
      bySender.values().forEach(run -> run.sort(Comparator.comparingLong(Resubmitter::nonceOf)));
    }
    bySender.forEach(this::resubmit);
  }

  private List<AcceptedTransaction> unclaimed() {
    synchronized (pool) {
      return accepted.entries().stream()
          .filter(entry -> entry.claim == null && accepted.isWaiting(entry))
          .toList();
    }
  }

  /** Finality that leaps counts as one block, since the blocks between gave no chance to run. */
  private void age() {
    if (agedAtNumber == accepted.finalizedNumber()) {
      return;
    }
    agedAtNumber = accepted.finalizedNumber();
    boolean counts = isFinalityRecent();
    for (AcceptedTransaction entry : accepted.entries()) {
      if (entry.ending == null && entry.hasExpiredAt(agedAtNumber)) {
        accepted.giveUp(entry, new TransactionStatus.Invalid());
      } else if (entry.ending == null && (counts || entry.isReplaced) && entry.age()) {
        accepted.giveUp(entry, new TransactionStatus.Dropped());
      }
    }
  }

  /** The blocks of a stall, or those fetched after a cut, gave it no chance to run either (R5). */
  private boolean isFinalityRecent() {
    return pool.head().number() - accepted.finalizedNumber() <= RECENT
        && wallSlot.getAsLong() - accepted.finalizedSlot() <= RECENT;
  }

  /** Once the pool has no room for one of a sender's run, it has none for the later ones. */
  private void resubmit(Key sender, List<AcceptedTransaction> run) {
    long next = pool.atHead(at -> pool.nonceAt(at, sender), nonce -> endThoseBelow(nonce, run));
    boolean hasRoom = true;
    for (AcceptedTransaction entry : run) {
      boolean isOffered;
      long nonce;
      synchronized (pool) {
        nonce = nonceOf(entry);
        next = queues.nextNonce(sender, next);
        if (nonce > next) {
          note(entry, Obstacle.GAP);
          continue;
        }
        isOffered =
            hasRoom && accepted.isWaiting(entry) && queues.get(entry.transaction.hash()) == null;
        if (!isOffered) {
          note(entry, Obstacle.NONE);
        }
      }
      SubmitResult result = isOffered ? offer(entry) : new SubmitResult.Known();
      hasRoom &= !(result instanceof SubmitResult.Full);
      if (!(result instanceof SubmitResult.Refused)) {
        next = Math.max(next, nonce + 1);
      }
    }
  }

  private long endThoseBelow(long accountNonce, List<AcceptedTransaction> run) {
    for (AcceptedTransaction entry : run) {
      if (nonceOf(entry) < accountNonce) {
        accepted.overtaken(entry.transaction, pool.head());
      } else {
        entry.mayBeFinal = false;
      }
    }
    return accountNonce;
  }

  private SubmitResult offer(AcceptedTransaction entry) {
    SubmitResult result = pool.admit(entry.transaction, true);
    synchronized (pool) {
      if (result instanceof SubmitResult.Refused(String reason)) {
        accepted.examined(entry, new Validity.Refused(reason));
      } else if (!(result instanceof SubmitResult.Added)) {
        note(entry, Obstacle.NONE);
      }
    }
    return result;
  }

  private void note(AcceptedTransaction entry, Obstacle obstacle) {
    if (accepted.isWaiting(entry)) {
      entry.meet(obstacle);
    }
  }

  private boolean isReady(AcceptedTransaction entry) {
    return queues.get(entry.transaction.hash()) instanceof PooledTransaction pooled && pooled.ready;
  }

  private static long nonceOf(AcceptedTransaction entry) {
    return requireNonNull(entry.claim).nonce();
  }
}
