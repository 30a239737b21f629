package kestrel.execution;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import kestrel.codec.Transaction;

/**
 * Hands out transactions in order, while other threads try those still to come, so that the real
 * run seldom waits for a curve, a disk or the program. With time to spare they go on to the next
 * block.
 */
final class RunAhead implements Iterator<Trial>, AutoCloseable {
  /** For fewer, waking a thread costs more than it saves. */
  private static final int MIN_GROUP = 4;

  /** A group's reads go to the disk together, but the real run must wait for a whole group. */
  private static final int MAX_GROUP = 48;

  private static final int GROUPS_WANTED = 32;

  /** Transactions that one thread tries together. */
  private record Group(
      List<Transaction> transactions,
      UnaryOperator<List<Trial>> explore,
      CompletableFuture<List<Trial>> tried) {
    void run() {
      List<Trial> trials = Trial.untried(transactions);
      try {
        trials = explore.apply(trials);
      } catch (RuntimeException _) {
        // A trial may go where the block does not. If the fault is real, the real run meets it.
      } finally {
        tried.complete(trials);
      }
    }
  }

  private final List<Group> groups = new ArrayList<>();
  private final int ownGroups;
  private final AtomicInteger unclaimed = new AtomicInteger();
  private int nextGroup;
  private Iterator<Trial> current = Collections.emptyIterator();

  RunAhead(List<Transaction> transactions, UnaryOperator<List<Trial>> explore) {
    add(transactions, explore);
    ownGroups = groups.size();
  }

  /** Adds transactions that are tried, but not handed out. Call it before {@link #start}. */
  void add(List<Transaction> transactions, UnaryOperator<List<Trial>> explore) {
    int size = Math.clamp(transactions.size() / GROUPS_WANTED, MIN_GROUP, MAX_GROUP);
    for (int from = 0; from < transactions.size(); from += size) {
      List<Transaction> part =
          transactions.subList(from, Math.min(from + size, transactions.size()));
      groups.add(new Group(part, explore, new CompletableFuture<>()));
    }
  }

  /** The workers stop after so many transactions, and any others are tried as they are wanted. */
  void start(Executor workers, int threads, int transactions) {
    int wanted = groupsHolding(transactions);
    for (int i = Math.min(threads, wanted - 1); i > 0; i--) {
      workers.execute(() -> work(wanted));
    }
  }

  private int groupsHolding(int transactions) {
    int count = 0;
    for (int left = transactions; left > 0 && count < groups.size(); count++) {
      left -= groups.get(count).transactions.size();
    }
    return count;
  }

  @Override
  public boolean hasNext() {
    return current.hasNext() || nextGroup < ownGroups;
  }

  /** Waits only for a group that is under way, so busy workers cannot hold a block up. */
  @Override
  public Trial next() {
    if (!current.hasNext()) {
      int index = nextGroup++;
      Group group = groups.get(index);
      if (unclaimed.compareAndSet(index, index + 1)) {
        group.run();
      }
      current = group.tried.join().iterator();
    }
    return current.next();
  }

  /** Once this returns nothing reads the state, and the caller is free to close the store. */
  @Override
  public void close() {
    int claimed = unclaimed.getAndSet(groups.size());
    groups.subList(0, claimed).forEach(group -> group.tried.join());
  }

  private void work(int wanted) {
    for (int index; (index = unclaimed.get()) < wanted; ) {
      if (unclaimed.compareAndSet(index, index + 1)) {
        groups.get(index).run();
      }
    }
  }
}
