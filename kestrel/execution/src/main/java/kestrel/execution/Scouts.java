package kestrel.execution;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import kestrel.codec.Transaction;
import kestrel.crypto.Hash;
import kestrel.sandbox.SandboxThread;
import org.jspecify.annotations.Nullable;

/**
 * Sends out a {@link Scout} as a transaction is pooled, and keeps its trial until a block wants it.
 * Sends out more ahead of each block's real run.
 */
final class Scouts {
  /** Enough for dozens of keys. A dispatch that needs more is left to the real run. */
  private static final long MAX_DISPATCH_FUEL = 8_000_000;

  /** A pooled transaction has paid nothing yet, so it gets only what a few transfers need. */
  private static final long POOLED_DISPATCH_FUEL = 1_000_000;

  /** A worker spends part of its time waiting for the disk. */
  private static final int WORKERS_PER_CORE = 2;

  private static final int MAX_WORKERS = 32;
  private static final int QUEUED_TASKS = 1024;

  private final int cores;
  private final Programs programs;
  private final Signatures signatures;
  private final Recent<Trial> kept;
  private final ThreadPoolExecutor workers;

  Scouts(int cores, Programs programs, Signatures signatures, Recent<Trial> kept) {
    this.cores = cores;
    this.programs = programs;
    this.signatures = signatures;
    this.kept = kept;
    int count = Math.min(WORKERS_PER_CORE * cores, MAX_WORKERS);
    // Nothing depends on work done ahead, so what does not fit the queue is dropped.
    workers =
        new ThreadPoolExecutor(
            count,
            count,
            60,
            SECONDS,
            new ArrayBlockingQueue<>(QUEUED_TASKS),
            SandboxThread.factory("ahead"),
            new ThreadPoolExecutor.DiscardPolicy());
    workers.allowCoreThreadTimeOut(true);
  }

  /** Its threads end by themselves when idle, and it may drop a task. */
  Executor workers() {
    return workers;
  }

  /** For a block of so many transactions. A dispatch with no limit gets its share of the fuel. */
  Scout forBlock(Context context, int transactions) {
    FetchedState state = new FetchedState(context.state(), transactions);
    int sharers = Math.max(1, Math.min(transactions, context.params().maxTransactions()));
    long share = Math.min(context.params().blockFuel() / sharers, MAX_DISPATCH_FUEL);
    return new Scout(context, state, programs.of(state), signatures, share, MAX_DISPATCH_FUEL);
  }

  Scout forPool(Context context) {
    FetchedState state = new FetchedState(context.state(), 1);
    return new Scout(
        context, state, programs.of(state), signatures, POOLED_DISPATCH_FUEL, POOLED_DISPATCH_FUEL);
  }

  /** Once for each transaction. Should the head move first, its paths are still in memory. */
  void tryPooled(Scout scout, Transaction transaction) {
    if (kept.get(transaction.hash()) == null) {
      Trial trial = scout.explore(List.of(Trial.untried(transaction))).getFirst();
      kept.put(transaction.hash(), trial, trial.heapBytes());
    }
  }

  /** There may be many more candidates than fit, and another's block may yet take them. */
  RunAhead aheadOfBuilding(Scout scout, List<Transaction> batch, Candidates candidates) {
    return ahead(scout, batch, group -> exploreWanted(scout, group, candidates));
  }

  /** Spent trials are dropped at once, or the collector would pause to copy them. */
  RunAhead aheadOfImporting(Scout scout, List<Transaction> transactions) {
    return ahead(scout, transactions, group -> scout.explore(recall(group, kept::take)));
  }

  /** Spends nothing on candidates that the builder will pass over. */
  private List<Trial> exploreWanted(Scout scout, List<Transaction> group, Candidates candidates) {
    List<Transaction> wanted =
        group.stream().filter(each -> !candidates.isPassedOver(each)).toList();
    if (wanted.isEmpty()) {
      return List.of();
    }
    Map<Hash, Trial> tried = new HashMap<>();
    scout
        .explore(recall(wanted, kept::get))
        .forEach(each -> tried.put(each.transaction().hash(), each));
    return recall(group, tried::get);
  }

  private RunAhead ahead(
      Scout scout,
      List<Transaction> transactions,
      Function<List<Transaction>, List<Trial>> explore) {
    RunAhead ahead = new RunAhead(transactions, explore);
    if (cores > 1) {
      int fitting = scout.context().params().maxTransactions();
      ahead.start(workers, workers.getMaximumPoolSize(), fitting);
    }
    return ahead;
  }

  private static List<Trial> recall(
      List<Transaction> group, Function<Hash, @Nullable Trial> earlier) {
    return group.stream()
        .map(each -> requireNonNullElse(earlier.apply(each.hash()), Trial.untried(each)))
        .toList();
  }
}
