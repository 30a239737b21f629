package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Transaction;

/**
 * Hands out transactions in order, while other threads try those still to come, so that the real
 * run seldom waits for a curve, a disk or the program.
 */
public final class SpeculationPipeline implements Iterator<SpeculatedTransaction>, AutoCloseable {
  /** For fewer, waking a thread costs more than it saves. */
  private static final int MIN_GROUP = 4;

  /** A group's reads and signatures go together, but the real run must wait for a whole group. */
  static final int MAX_GROUP = 64;

  private static final int GROUPS_WANTED = 32;

  private final List<Transaction> transactions;
  private final Function<List<Transaction>, List<SpeculatedTransaction>> explore;
  private final int groupSize;

  /** A group whose trials failed has none. */
  private final List<CompletableFuture<List<SpeculatedTransaction>>> groups = new ArrayList<>();

  private final AtomicInteger unclaimed = new AtomicInteger();
  private int handedOut;

  @SuppressWarnings("UnusedVariable") // Storing it is what keeps the reads.
  private long warmed;

  public SpeculationPipeline(
      List<Transaction> transactions,
      Function<List<Transaction>, List<SpeculatedTransaction>> explore) {
    this.transactions = transactions;
    this.explore = explore;
    groupSize = Math.clamp(transactions.size() / GROUPS_WANTED, MIN_GROUP, MAX_GROUP);
    for (int i = Math.ceilDiv(transactions.size(), groupSize); i > 0; i--) {
      groups.add(new CompletableFuture<>());
    }
  }

  /** The workers stop after so many transactions, and any others are tried as they are wanted. */
  void start(Executor workers, int threads, int count) {
    int wanted = Math.min(groups.size(), Math.ceilDiv(count, groupSize));
    for (int i = Math.min(threads, wanted - 1); i > 0; i--) {
      workers.execute(() -> {
        for (int group; (group = unclaimed.get()) < wanted; ) {
          tryIfUnclaimed(group);
        }
      });
    }
  }

  @Override
  public boolean hasNext() {
    return handedOut < transactions.size();
  }

  /** Waits only for a group that is under way, so busy workers cannot hold a block up. */
  @Override
  public SpeculatedTransaction next() {
    int index = handedOut++;
    int group = index / groupSize;
    if (index % groupSize == 0) {
      tryIfUnclaimed(group);
    }
    List<SpeculatedTransaction> tried = groups.get(group).join();
    if (index % groupSize == 0) {
      warmed += CacheWarming.read(tried);
    }
    return tried.isEmpty()
        ? SpeculatedTransaction.untried(transactions.get(index))
        : tried.get(index % groupSize);
  }

  /** Once this returns nothing reads the state, and the caller is free to close the store. */
  @Override
  public void close() {
    groups.subList(0, unclaimed.getAndSet(groups.size())).forEach(CompletableFuture::join);
  }

  private void tryIfUnclaimed(int group) {
    if (!unclaimed.compareAndSet(group, group + 1)) {
      return;
    }
    int from = group * groupSize;
    int until = Math.min(from + groupSize, transactions.size());
    try {
      groups.get(group).complete(explore.apply(transactions.subList(from, until)));
    } catch (RuntimeException e) {
      // A trial may go where the block does not. If the fault is real, the real run meets it.
      Setback.SPECULATION.note(e);
    } finally {
      groups.get(group).complete(List.of());
    }
  }
}
