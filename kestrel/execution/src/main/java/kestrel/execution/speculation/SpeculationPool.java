package kestrel.execution.speculation;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.SignatureCache;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.sandbox.SandboxThread;
import org.jspecify.annotations.Nullable;

/**
 * Sends out a {@link Speculator} as transactions are pooled and as the head moves, and keeps their
 * speculations in a {@link Forecast}. Sends out more ahead of each block's real run.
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

  /** How many of the blocks that wait it can use. */
  public static final int BLOCKS_LOOKED_AHEAD = 3;

  /** Looking ahead walks each key twice, and fewer cores are nearly full without it. */
  private static final int MANY_CORES = 6;

  /**
   * Waking one costs more than a few speculations, and may take the core of the block's own thread.
   */
  private static final int UNTRIED_PER_WORKER = 16;

  /**
   * Where all have been tried, workers only bring the speculations from memory into the shared
   * cache.
   */
  private static final int FETCHED_PER_WORKER = 256;

  private static final int MAX_FETCHING = 2;

  private static final int MAX_WORKERS = 32;
  private static final int QUEUED_TASKS = 1024;

  private final int cores;
  private final ProgramCache programs;
  private final SignatureCache signatures;
  private final long forecastBytes;
  private final ThreadPoolExecutor workers;
  private final Lookahead lookahead;

  /** For the pool's head. */
  private final AtomicReference<@Nullable Forecast> latest = new AtomicReference<>();

  public SpeculationPool(
      int cores, ProgramCache programs, SignatureCache signatures, long forecastBytes) {
    this.cores = cores;
    this.programs = programs;
    this.signatures = signatures;
    this.forecastBytes = forecastBytes;
    workers = pool("ahead", Math.min(WORKERS_PER_CORE * cores, MAX_WORKERS));
    // Half of the cores are left for the block whose turn it is.
    lookahead =
        new Lookahead(pool("lookahead", Math.clamp(cores / 2, 1, MAX_WORKERS)), this::forBlock);
  }

  /** Nothing depends on work done ahead, so what does not fit the queue is dropped. */
  private static ThreadPoolExecutor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            60,
            SECONDS,
            new ArrayBlockingQueue<>(QUEUED_TASKS),
            SandboxThread.factory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** For a block of so many transactions. A dispatch with no limit gets its share of the fuel. */
  public Speculator forBlock(BlockContext context, int transactions) {
    int sharers = Math.max(1, Math.min(transactions, context.params().maxTransactions()));
    ReadCache state = cacheOf(context, sharers);
    long share = Math.min(context.params().blockFuel() / sharers, MAX_DISPATCH_FUEL);
    return new Speculator(
        context, state, programs.of(context.over(state)), signatures, share, MAX_DISPATCH_FUEL);
  }

  public Speculator forPool(BlockContext context) {
    ReadCache state = cacheOf(context, 1);
    return new Speculator(
        context,
        state,
        programs.of(context.over(state)),
        signatures,
        POOLED_DISPATCH_FUEL,
        POOLED_DISPATCH_FUEL);
  }

  /** The pool has been asked about this block. It is asked about old ones too. */
  public void noteHead(BlockContext context) {
    latest.updateAndGet(held ->
        held == null || held.isBehind(context) ? new Forecast(context, forecastBytes, held) : held);
  }

  /** The pool's head is this block, even if that is a step back. */
  public void moveHead(BlockContext context) {
    latest.updateAndGet(held ->
        held != null && held.isFor(context) ? held : new Forecast(context, forecastBytes, held));
  }

  /** Nothing is pooled, as in catching up, so a forecast would only give the collector work. */
  public void forgetBefore(BlockContext head) {
    latest.updateAndGet(held -> held != null && held.isFor(head) ? held : null);
  }

  /** Tries each that has no speculation yet, until there is no more room or the head moves. */
  public void tryPooled(Speculator scout, List<Transaction> transactions) {
    for (int from = 0; from < transactions.size(); from += SpeculationPipeline.MAX_GROUP) {
      Forecast forecast = forecastFor(scout.context());
      if (forecast == null || !forecast.hasRoom()) {
        return;
      }
      List<SpeculatedTransaction> untried =
          transactions
              .subList(from, Math.min(from + SpeculationPipeline.MAX_GROUP, transactions.size()))
              .stream()
              .filter(each -> forecast.speculationOf(each.hash()) == null)
              .map(SpeculatedTransaction::untried)
              .toList();
      scout.explore(untried).forEach(forecast::keep);
    }
  }

  /** There may be many more candidates than fit, and another's block may yet take them. */
  public SpeculationPipeline aheadOfBuilding(
      Speculator scout, List<Transaction> batch, Candidates candidates) {
    return ahead(scout, batch, group -> exploreWanted(scout, group, candidates));
  }

  public SpeculationPipeline aheadOfImporting(Speculator scout, List<Transaction> transactions) {
    return ahead(scout, transactions, group -> explore(scout, group));
  }

  /** The same for a block that may have waited, and behind which these others wait, in order. */
  public SpeculationPipeline aheadOfImporting(Speculator scout, Block block, List<Block> waiting) {
    SpeculationPipeline ahead = onItsParent(scout, block);
    lookahead.advance(scout.context(), block, hasCoresToSpare() ? waiting : List.of());
    return ahead;
  }

  /** A block's parent has just got its root, and the block's own turn should come in a moment. */
  public void expectNext(BlockContext context, Block block) {
    lookahead.hold(block, onItsParent(forBlock(context, block.body().size()), block));
  }

  private SpeculationPipeline onItsParent(Speculator scout, Block block) {
    Lookahead.Begun begun = lookahead.take(block);
    if (begun == null) {
      return aheadOfImporting(scout, block.body().transactions());
    }
    if (begun.isOnItsParent()) {
      return begun.speculations();
    }
    // A few threads keep second speculations ahead of the block's own, and more would take its
    // core.
    int threads =
        begun.speculations().isAllBegun() ? Math.max(2, cores / 4) : workers.getMaximumPoolSize();
    return started(scout, begun.speculations().then(scout::exploreAgain), threads);
  }

  /** Whether some cores are idle even while blocks wait. */
  public boolean hasCoresToSpare() {
    return cores >= MANY_CORES;
  }

  /** Spends nothing on candidates that the builder will pass over. */
  private List<SpeculatedTransaction> exploreWanted(
      Speculator scout, List<Transaction> group, Candidates candidates) {
    List<Transaction> wanted =
        group.stream().filter(each -> !candidates.isPassedOver(each)).toList();
    if (wanted.size() == group.size() || wanted.isEmpty()) {
      return explore(scout, wanted);
    }
    Map<Hash, SpeculatedTransaction> tried = new HashMap<>();
    explore(scout, wanted).forEach(each -> tried.put(each.transaction().hash(), each));
    return recall(group, tried::get);
  }

  private SpeculationPipeline ahead(
      Speculator scout,
      List<Transaction> transactions,
      Function<List<Transaction>, List<SpeculatedTransaction>> explore) {
    return started(
        scout, new SpeculationPipeline(transactions, explore), workersFor(scout, transactions));
  }

  /** It goes by a sample, since looking them all up is what the workers are for. */
  private int workersFor(Speculator scout, List<Transaction> transactions) {
    Forecast forecast = forecastFor(scout.context());
    int wanted = Math.min(transactions.size() / FETCHED_PER_WORKER, MAX_FETCHING);
    for (int i = 0; i < transactions.size(); i += UNTRIED_PER_WORKER) {
      if (forecast == null
          || !(forecast.speculationOf(transactions.get(i).hash())
              instanceof SpeculatedTransaction speculation)
          || !speculation.isComplete()) {
        wanted++;
      }
    }
    return Math.min(wanted, workers.getMaximumPoolSize());
  }

  /** The block's own thread takes a group too. */
  private SpeculationPipeline started(Speculator scout, SpeculationPipeline ahead, int threads) {
    if (cores > 1) {
      int groups = ahead.groupsIn(scout.context().params().maxTransactions());
      ahead.start(workers, Math.min(threads, groups - 1), groups);
    }
    return ahead;
  }

  private @Nullable Forecast forecastFor(BlockContext context) {
    Forecast forecast = latest.get();
    return forecast != null && forecast.isFor(context) ? forecast : null;
  }

  private ReadCache cacheOf(BlockContext context, int transactions) {
    Forecast forecast = forecastFor(context);
    return forecast == null
        ? new ReadCache(context.state(), transactions)
        : forecast.cacheOf(context);
  }

  /** New speculations are kept too. Tried a second time, they would find their nonces used. */
  private List<SpeculatedTransaction> explore(Speculator scout, List<Transaction> group) {
    Forecast forecast = forecastFor(scout.context());
    if (forecast == null) {
      return scout.explore(recall(group, _ -> null));
    }
    List<SpeculatedTransaction> earlier = recall(group, forecast::speculationOf);
    List<SpeculatedTransaction> speculations = scout.explore(earlier);
    for (int i = 0; i < speculations.size(); i++) {
      if (!earlier.get(i).isComplete() && forecast.hasRoom()) {
        forecast.keep(speculations.get(i));
      }
    }
    return speculations;
  }

  private static List<SpeculatedTransaction> recall(
      List<Transaction> group, Function<Hash, @Nullable SpeculatedTransaction> earlier) {
    return group.stream()
        .map(each ->
            requireNonNullElse(earlier.apply(each.hash()), SpeculatedTransaction.untried(each)))
        .toList();
  }
}
