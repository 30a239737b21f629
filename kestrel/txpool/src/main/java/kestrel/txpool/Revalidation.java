package kestrel.txpool;

import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;

/**
 * Keeps the pool true as the head moves: it brings back what a reorg took out of the chain, asks
 * the program again about what may have changed, and lets go of what has waited too long. All but
 * {@link #check} need the pool's lock.
 */
final class Revalidation {
  private static final int HEADS_BEHIND_A_GAP = 256;
  private static final int HEADS_READY = 1_024;
  private static final int RETURNED_AT_ONCE = 64;

  private record Finding(boolean valid, long accountNonce) {}

  private final TransactionPool pool;
  private final SenderQueues queues;
  private final Doubts doubts;

  /** It counts steps: a block enacted or retracted, or an upgrade. */
  private long now;

  Revalidation(TransactionPool pool, PoolLimits limits) {
    this.pool = pool;
    this.queues = pool.queues();
    this.doubts = new Doubts(limits);
  }

  long now() {
    return now;
  }

  void enacted() {
    now++;
  }

  void included(Transaction transaction) {
    doubts.remove(transaction);
  }

  void pooled(Transaction transaction) {
    doubts.pooled(transaction);
  }

  void retracted(Block block) {
    doubts.blockRetracted(now + Rechecks.HEADS_BETWEEN_CHECKS);
    suspectAll();
    // Blocks are retracted newest first, and must return oldest first, or nonces would leave gaps.
    block.body().transactions().reversed().forEach(each -> doubts.add(each, true));
  }

  void suspectAll() {
    queues.rechecks.suspectAllBefore(++now);
  }

  void check(int routine) {
    pool.locked(this::beginCheck).stream()
        .gather(Gatherers.windowFixed(RETURNED_AT_ONCE))
        .forEachOrdered(this::bringBack);
    pool.eachAtHead(pool.locked(() -> due(routine)), this::validateAgain, this::update);
  }

  /** Lets go of what has waited too long, and returns the doubtful transactions to try again. */
  private List<Transaction> beginCheck() {
    queues.ageGaps();
    queues.dropAddedBefore(now - HEADS_READY, now - HEADS_BEHIND_A_GAP);
    doubts.spendPatience(transaction -> pool.known().get(transaction).pooled != null);
    return doubts.next(Rechecks.MOST_URGENT);
  }

  private void bringBack(List<Transaction> doubtful) {
    List<SubmitResult> results = pool.admit(doubtful, TransactionPool.Source.PEER);
    pool.runLocked(() -> {
      for (int i = 0; i < doubtful.size(); i++) {
        doubts.tried(doubtful.get(i), results.get(i) instanceof SubmitResult.Full, now);
      }
    });
  }

  /** One behind a gap is due at every head, because any block may have filled the gap. */
  private List<PooledTransaction> due(int routine) {
    Set<PooledTransaction> due = queues.rechecks.due(now, routine);
    queues.nextBehindGaps(routine).stream()
        .filter(entry -> entry.checkedAt < now)
        .forEach(due::add);
    return List.copyOf(due);
  }

  private List<Finding> validateAgain(Header at, List<PooledTransaction> entries) {
    List<Validity> validities =
        pool.validator().validateAll(at, entries.stream().map(each -> each.transaction).toList());
    return IntStream.range(0, entries.size())
        .mapToObj(i ->
            validities.get(i) instanceof Validity.Valid valid
                ? new Finding(true, valid.accountNonce())
                : new Finding(false, pool.nonceAt(at, entries.get(i).sender)))
        .toList();
  }

  private void update(PooledTransaction entry, Finding finding) {
    queues.setAccountNonce(entry.sender, finding.accountNonce());
    if (!entry.isPooled()) {
      return;
    }
    entry.checkedAt = now;
    if (finding.valid()) {
      return;
    }
    if (doubts.isPatient(now)) {
      queues.remove(entry);
      doubts.add(entry.transaction, false);
    } else {
      queues.dropFrom(entry);
    }
  }
}
