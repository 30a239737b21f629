package kestrel.execution;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.codec.Transaction;

/**
 * Hands out transactions in order, while other threads {@link Scout} those still to come, so that
 * the real run seldom waits for a curve or a disk. With time to spare they go on to the next block.
 */
final class RunAhead implements Iterator<Transaction>, AutoCloseable {
  /** For fewer, waking a thread costs more than it saves. */
  private static final int TRANSACTIONS_PER_THREAD = 4;

  private final Scout scout;
  private final List<Transaction> transactions;

  /** The transactions that fit this block, and then those of the next. */
  private final List<Transaction> toTry;

  private final int ownCount;
  private final List<CompletableFuture<Void>> tries = new ArrayList<>();
  private final AtomicInteger unclaimed = new AtomicInteger();
  private int handedOut;

  RunAhead(Scout scout, List<Transaction> transactions, List<Transaction> following) {
    int most = scout.context().params().maxTransactions();
    this.scout = scout;
    this.transactions = transactions;
    ownCount = Math.min(transactions.size(), most);
    toTry = new ArrayList<>(transactions.subList(0, ownCount));
    toTry.addAll(following.subList(0, Math.min(following.size(), most)));
    toTry.forEach(_ -> tries.add(new CompletableFuture<>()));
  }

  void start(Executor workers, int threads) {
    for (int i = Math.min(threads, toTry.size() / TRANSACTIONS_PER_THREAD); i > 0; i--) {
      workers.execute(this::work);
    }
  }

  @Override
  public boolean hasNext() {
    return handedOut < transactions.size();
  }

  /** Waits only for a try that is under way, so busy workers cannot hold a block up. */
  @Override
  public Transaction next() {
    int index = handedOut++;
    if (index < ownCount) {
      if (unclaimed.compareAndSet(index, index + 1)) {
        tries.get(index).complete(null);
      }
      tries.get(index).join();
    }
    return transactions.get(index);
  }

  /** Once this returns nothing reads the state, and the caller is free to close the store. */
  @Override
  public void close() {
    int claimed = Math.min(unclaimed.getAndSet(toTry.size()), toTry.size());
    tries.subList(0, claimed).forEach(CompletableFuture::join);
  }

  private void work() {
    int index;
    while ((index = unclaimed.getAndIncrement()) < toTry.size()) {
      try {
        scout.explore(toTry.get(index), index >= ownCount);
      } catch (RuntimeException _) {
        // A try may go where the block does not. If the fault is real, the real run meets it.
      } finally {
        tries.get(index).complete(null);
      }
    }
  }
}
