package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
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

  private interface Explorer {
    List<SpeculatedTransaction> explore(int from, int until);
  }

  private final List<Transaction> transactions;
  private final Explorer explorer;
  private final int groupSize;

  /** A group whose speculations failed has none. */
  private final List<CompletableFuture<List<SpeculatedTransaction>>> groups = new ArrayList<>();

  private final AtomicInteger untaken = new AtomicInteger();
  private int handedOut;

  @SuppressWarnings("UnusedVariable") // Storing it is what keeps the reads.
  private long warmed;

  public SpeculationPipeline(
      List<Transaction> transactions,
      Function<List<Transaction>, List<SpeculatedTransaction>> explore) {
    this(transactions, groupSizeFor(transactions), explore);
  }

  SpeculationPipeline(
      List<Transaction> transactions,
      int groupSize,
      Function<List<Transaction>, List<SpeculatedTransaction>> explore) {
    this(
        transactions, groupSize, (from, until) -> explore.apply(transactions.subList(from, until)));
  }

  private SpeculationPipeline(List<Transaction> transactions, int groupSize, Explorer explorer) {
    this.transactions = transactions;
    this.explorer = explorer;
    this.groupSize = groupSize;
    for (int i = Math.ceilDiv(transactions.size(), groupSize); i > 0; i--) {
      groups.add(new CompletableFuture<>());
    }
  }

  private static int groupSizeFor(List<Transaction> transactions) {
    return Math.clamp(transactions.size() / GROUPS_WANTED, MIN_GROUP, MAX_GROUP);
  }

  /** Begins no further group, and gives a pipeline that goes on from what this one has done. */
  SpeculationPipeline then(UnaryOperator<List<SpeculatedTransaction>> again) {
    stop();
    return new SpeculationPipeline(
        transactions,
        groupSizeFor(transactions),
        (from, until) ->
            again.apply(IntStream.range(from, until).mapToObj(this::speculation).toList()));
  }

  boolean isAllBegun() {
    return untaken.get() == groups.size();
  }

  int groupsIn(int count) {
    return Math.min(groups.size(), Math.ceilDiv(count, groupSize));
  }

  /**
   * The workers stop after so many groups, and any others are tried as they are wanted. Waking a
   * thread is slow, so they wake one another, and only while there is work.
   */
  void start(Executor workers, int threads, int wanted) {
    if (threads > 0 && untaken.get() < wanted) {
      workers.execute(() -> {
        start(workers, threads / 2, wanted);
        start(workers, (threads - 1) / 2, wanted);
        for (int group; (group = untaken.get()) < wanted; ) {
          tryIfUntaken(group);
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
      tryIfUntaken(group);
      warmed += CacheWarming.read(groups.get(group).join());
    }
    return speculation(index);
  }

  private SpeculatedTransaction speculation(int index) {
    List<SpeculatedTransaction> tried = groups.get(index / groupSize).join();
    return tried.isEmpty()
        ? SpeculatedTransaction.untried(transactions.get(index))
        : tried.get(index % groupSize);
  }

  /** Once this returns nothing reads the state, and the caller is free to close the store. */
  @Override
  public void close() {
    stop();
    groups.forEach(CompletableFuture::join);
  }

  /** Groups that are under way go on. */
  void stop() {
    groups
        .subList(untaken.getAndSet(groups.size()), groups.size())
        .forEach(group -> group.complete(List.of()));
  }

  private void tryIfUntaken(int group) {
    if (!untaken.compareAndSet(group, group + 1)) {
      return;
    }
    int from = group * groupSize;
    int until = Math.min(from + groupSize, transactions.size());
    try {
      groups.get(group).complete(explorer.explore(from, until));
    } catch (RuntimeException e) {
      // A speculation may go where the block does not. If the fault is real, the real run meets it.
      Setback.SPECULATION.note(e);
    } finally {
      groups.get(group).complete(List.of());
    }
  }
}
