package kestrel.execution;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import kestrel.codec.Block;
import kestrel.codec.Transaction;
import kestrel.crypto.Hash;
import kestrel.sandbox.SandboxThread;
import org.jspecify.annotations.Nullable;

/**
 * Sends out a {@link Scout} wherever one may save a block time: as a transaction is pooled, ahead
 * of a block's real run, and into the block after it. It keeps their trials until they are wanted.
 */
final class Scouts {
  /** Enough for dozens of keys. A dispatch that needs more is left to the real run. */
  private static final long MAX_DISPATCH_FUEL = 5_000_000;

  /** A pooled transaction has paid nothing yet, so it gets only what a few transfers need. */
  private static final long POOLED_DISPATCH_FUEL = 1_000_000;

  /** A worker spends part of its time waiting for the disk. */
  private static final int WORKERS_PER_CORE = 2;

  private static final int MAX_WORKERS = 32;
  private static final int QUEUED_TASKS = 1024;

  private final Importer.Options options;
  private final Programs programs;
  private final Signatures signatures;
  private final Recent<Trial> kept;
  private final ThreadPoolExecutor workers;

  Scouts(Importer.Options options, Programs programs, Signatures signatures, Recent<Trial> kept) {
    this.options = options;
    this.programs = programs;
    this.signatures = signatures;
    this.kept = kept;
    int count = Math.min(WORKERS_PER_CORE * options.threads(), MAX_WORKERS);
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

  /** Once for each transaction. Should the head move first, its paths are still in memory. */
  void tryPooled(Context context, FetchedState state, Transaction transaction) {
    if (options.caches() && kept.get(transaction.hash()) == null) {
      Scout scout =
          new Scout(
              context,
              state,
              programs.of(state),
              signatures,
              POOLED_DISPATCH_FUEL,
              POOLED_DISPATCH_FUEL);
      keep(scout.explore(Trial.untried(List.of(transaction))));
    }
  }

  /** There may be many more candidates than fit, and another's block may yet take them. */
  RunAhead aheadOfBuilding(Context context, FetchedState state, List<Transaction> candidates) {
    int fitting = Math.min(candidates.size(), context.params().maxTransactions());
    return started(
        new RunAhead(candidates, exploring(context, state, fitting, kept::get)), fitting);
  }

  /**
   * The following block's transactions are tried on this block's parent, for want of better. Spent
   * trials are dropped at once, since copying them was most of what the collector paused for.
   */
  RunAhead aheadOfImporting(
      Context context, FetchedState state, Block block, List<Transaction> following) {
    List<Transaction> own = block.body().transactions();
    RunAhead ahead = new RunAhead(own, exploring(context, state, own.size(), kept::take));
    Context next = new Context(context.genesis(), block.header(), context.state());
    UnaryOperator<List<Trial>> exploreNext = exploring(next, state, following.size(), kept::get);
    ahead.add(following, untried -> keep(exploreNext.apply(untried)));
    return started(ahead, 2 * context.params().maxTransactions());
  }

  private RunAhead started(RunAhead ahead, int transactions) {
    if (options.caches() && options.threads() > 1) {
      ahead.start(workers, workers.getMaximumPoolSize(), transactions);
    }
    return ahead;
  }

  /** A dispatch with no limit of its own gets an even share of its block's fuel. */
  private UnaryOperator<List<Trial>> exploring(
      Context context, FetchedState state, int blockSize, Function<Hash, @Nullable Trial> recall) {
    if (!options.caches()) {
      return UnaryOperator.identity();
    }
    long share = Math.min(context.params().blockFuel() / Math.max(1, blockSize), MAX_DISPATCH_FUEL);
    Scout scout =
        new Scout(context, state, programs.of(state), signatures, share, MAX_DISPATCH_FUEL);
    return untried ->
        scout.explore(
            untried.stream()
                .map(trial -> requireNonNullElse(recall.apply(trial.transaction().hash()), trial))
                .toList());
  }

  private List<Trial> keep(List<Trial> trials) {
    for (Trial trial : trials) {
      kept.put(trial.transaction().hash(), trial, trial.heapBytes());
    }
    return trials;
  }
}
