package kestrel.execution.speculation;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.SignatureCache;
import kestrel.execution.host.TwoGenerationCache;
import kestrel.protocol.block.Transaction;
import kestrel.sandbox.SandboxThread;
import org.jspecify.annotations.Nullable;

/**
 * Sends out a {@link Speculator} as a transaction is pooled, and keeps its trial until a block
 * wants it. Sends out more ahead of each block's real run.
 */
public final class SpeculationPool {
  /** Enough for dozens of keys. A dispatch that needs more is left to the real run. */
  private static final long MAX_DISPATCH_FUEL = 8_000_000;

  /**
   * A pooled transaction has paid nothing yet, so it gets only what a few transfers or a put need.
   */
  private static final long POOLED_DISPATCH_FUEL = 1_200_000;

  /** A worker spends part of its time waiting for the disk. */
  private static final int WORKERS_PER_CORE = 2;

  private static final int MAX_WORKERS = 32;
  private static final int QUEUED_TASKS = 1024;

  private final int cores;
  private final ProgramCache programs;
  private final SignatureCache signatures;
  private final TwoGenerationCache<SpeculatedTransaction> kept;
  private final ThreadPoolExecutor workers;

  public SpeculationPool(
      int cores,
      ProgramCache programs,
      SignatureCache signatures,
      TwoGenerationCache<SpeculatedTransaction> kept) {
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
  public Executor workers() {
    return workers;
  }

  /** For a block of so many transactions. A dispatch with no limit gets its share of the fuel. */
  public Speculator forBlock(BlockContext context, int transactions) {
    int sharers = Math.max(1, Math.min(transactions, context.params().maxTransactions()));
    ReadCache state = new ReadCache(context.state(), sharers);
    long share = Math.min(context.params().blockFuel() / sharers, MAX_DISPATCH_FUEL);
    return new Speculator(context, state, programs.of(state), signatures, share, MAX_DISPATCH_FUEL);
  }

  public Speculator forPool(BlockContext context) {
    ReadCache state = new ReadCache(context.state(), 1);
    return new Speculator(
        context, state, programs.of(state), signatures, POOLED_DISPATCH_FUEL, POOLED_DISPATCH_FUEL);
  }

  /** Once for each transaction. Should the head move first, its paths are still in memory. */
  public void tryPooled(Speculator scout, List<Transaction> transactions) {
    scout.explore(recall(transactions, kept::get)).forEach(trial -> kept.put(trial.transaction().hash(), trial, trial.heapBytes()));
  }

  /** There may be many more candidates than fit, and another's block may yet take them. */
  public SpeculationPipeline aheadOfBuilding(
      Speculator scout, List<Transaction> batch, Candidates candidates) {
    return ahead(scout, batch, group -> exploreWanted(scout, group, candidates));
  }

  /** Spent trials are dropped at once, or the collector would pause to copy them. */
  public SpeculationPipeline aheadOfImporting(Speculator scout, List<Transaction> transactions) {
    return ahead(scout, transactions, group -> scout.explore(recall(group, kept::take)));
  }

  /** Spends nothing on candidates that the builder will pass over. */
  private List<SpeculatedTransaction> exploreWanted(
      Speculator scout, List<Transaction> group, Candidates candidates) {
    List<Transaction> wanted =
        group.stream().filter(each -> !candidates.isPassedOver(each)).toList();
    if (wanted.isEmpty()) {
      return List.of();
    }
    Map<Hash, SpeculatedTransaction> tried = new HashMap<>();
    scout
        .explore(recall(wanted, kept::get))
        .forEach(each -> tried.put(each.transaction().hash(), each));
    return recall(group, tried::get);
  }

  private SpeculationPipeline ahead(
      Speculator scout,
      List<Transaction> transactions,
      Function<List<Transaction>, List<SpeculatedTransaction>> explore) {
    SpeculationPipeline ahead = new SpeculationPipeline(transactions, explore);
    if (cores > 1) {
      int fitting = scout.context().params().maxTransactions();
      ahead.start(workers, workers.getMaximumPoolSize(), fitting);
    }
    return ahead;
  }

  private static List<SpeculatedTransaction> recall(
      List<Transaction> group, Function<Hash, @Nullable SpeculatedTransaction> earlier) {
    return group.stream()
        .map(each ->
            requireNonNullElse(earlier.apply(each.hash()), SpeculatedTransaction.untried(each)))
        .toList();
  }
}
