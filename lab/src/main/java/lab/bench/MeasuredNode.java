package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kestrel.codec.Block;
import kestrel.codec.Body;
import kestrel.codec.Header;
import kestrel.codec.Schedule;
import kestrel.codec.Transaction;
import kestrel.codec.ValidatorSet;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Build;
import kestrel.execution.Importer;
import kestrel.execution.Validity;
import kestrel.execution.Verdict;
import kestrel.node.compare.Json;
import kestrel.sandbox.SandboxThread;
import kestrel.store.Store;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/**
 * The process that is measured: Kestrel's store and importer, fed from a file and not from peers. A
 * block's time runs from its bytes to a state that can be read, with every check on the way.
 */
@Command(name = "measured-node", hidden = true)
final class MeasuredNode implements Callable<Integer> {
  static final String PLAN_FILE = "plan.json";
  static final String RESULT_FILE = "result.json";

  @Parameters private Path folder;

  @Override
  public Integer call() throws IOException {
    Workspace workspace = new Workspace(folder);
    Plan plan = Json.read(folder.resolve(PLAN_FILE), Plan.class);
    try (Store store = Workspace.openExisting(workspace.node(), plan.store());
        BlockFile blocks = new BlockFile(workspace.blocks());
        ExecutorService pool =
            Executors.newFixedThreadPool(plan.store().threads(), SandboxThread.factory("pool"));
        ExecutorService finality = Executors.newSingleThreadExecutor();
        ProgressBar bar = Progress.of("Importing", plan.blocks())) {
      Run run = new Run(plan, store, blocks, pool, finality, bar);
      Json.write(folder.resolve(RESULT_FILE), run.measure());
    }
    return 0;
  }

  private static final class Run {
    private final Plan plan;
    private final Store store;
    private final BlockFile blocks;
    private final ExecutorService pool;
    private final ExecutorService finality;
    private final ProgressBar bar;
    private final Importer importer;
    private final ObjectNode report = Json.object();
    private final Timings catchUp = new Timings("catch_up");
    private final Timings pooled = new Timings("pooled");
    private final Timings unseen = new Timings("unseen");
    private final Timings built = new Timings("build");
    private final Timings finalized = new Timings("finalize");
    private final Queue<Hash> unfinalized = new ArrayDeque<>();
    private CompletableFuture<Void> finalizing = CompletableFuture.completedFuture(null);
    private Header head;

    Run(
        Plan plan,
        Store store,
        BlockFile blocks,
        ExecutorService pool,
        ExecutorService finality,
        ProgressBar bar) {
      this.plan = plan;
      this.store = store;
      this.blocks = blocks;
      this.pool = pool;
      this.finality = finality;
      this.bar = bar;
      this.importer = new Importer(store, Importer.Options.defaults());
      this.head = store.finalized();
    }

    ObjectNode measure() throws IOException {
      report.put("start_ms", ManagementFactory.getRuntimeMXBean().getUptime());
      FinalizedReads reads = new FinalizedReads(store, plan.workload());
      catchUp();
      followTheChain();
      finalizing.join();
      List<Timings> perBlock = List.of(catchUp, pooled, unseen, built, finalized);
      perBlock.forEach(timings -> timings.summarize(report));
      reads.stop().summarize(report);
      reportCosts();
      perBlock.forEach(timings -> timings.list(report));
      return report;
    }

    /** From a cold start, and counting the writes that are still behind at the end. */
    private void catchUp() throws IOException {
      long start = System.nanoTime();
      byte[] following = blocks.next();
      for (int i = 0; i < plan.catchUpBlocks(); i++) {
        byte[] bytes = following;
        long arrivalNanos = System.nanoTime();
        boolean last = i + 1 == plan.catchUpBlocks();
        following = last ? bytes : blocks.next();
        receive(bytes, last ? Body.EMPTY : Block.decode(following).body(), arrivalNanos, catchUp);
        if (i == 0) {
          report.put("first_block_ms", Timings.millisSince(start));
        }
      }
      store.awaitIdle();
      report.put(
          "catch_up_blocks_per_s", 1000.0 * plan.catchUpBlocks() / Timings.millisSince(start));
    }

    /** The three kinds take turns, so that they meet the same compactions and collections. */
    private void followTheChain() throws IOException {
      Pace pace = new Pace(MILLISECONDS.toNanos(plan.intervalMillis()));
      for (int i = 0; i < plan.blocks() - plan.catchUpBlocks(); i++) {
        byte[] bytes = blocks.next();
        switch (i % 3) {
          case 0 -> {
            admitToPool(Block.decode(bytes));
            receive(bytes, Body.EMPTY, pace.await(), pooled);
          }
          case 1 -> receive(bytes, Body.EMPTY, pace.await(), unseen);
          default -> {
            Block block = Block.decode(bytes);
            admitToPool(block);
            build(block, pace.await());
          }
        }
      }
    }

    private void admitToPool(Block block) {
      List<CompletableFuture<Validity>> answers =
          block.body().transactions().stream().map(this::validate).toList();
      if (!answers.stream().allMatch(answer -> answer.join() instanceof Validity.Valid)) {
        throw new IllegalStateException("the pool refused part of " + block.header());
      }
    }

    private CompletableFuture<Validity> validate(Transaction transaction) {
      Header at = head;
      return CompletableFuture.supplyAsync(() -> importer.validate(at, transaction), pool);
    }

    private void receive(byte[] bytes, Body following, long arrivalNanos, Timings timings) {
      Block block = Block.decode(bytes);
      ValidatorSet set = store.authorsAfter(head.hash());
      if (!Schedule.passes(store.genesis(), set, head, block.header()) || !block.bodyMatches()) {
        throw new IllegalStateException(block.header() + " does not follow " + head);
      }
      Verdict verdict = importer.importBlock(block, authorOf(block.header()), following);
      timings.addSince(arrivalNanos);
      if (verdict instanceof Verdict.Rejected rejected) {
        throw new IllegalStateException(block.header() + " was rejected: " + rejected);
      }
      advance(block.header());
    }

    /** Builds the same block again. Adopting it fails unless the whole header is the same. */
    private void build(Block block, long dueNanos) {
      Header header = block.header();
      Build build =
          importer.build(
              head, header.slot(), header.rank(), authorOf(header), block.body().transactions());
      importer.adopt((Build.Draft) build, header);
      built.addSince(dueNanos);
      advance(header);
    }

    private Key authorOf(Header header) {
      ValidatorSet set = store.authorsAfter(header.parentHash());
      return Schedule.authors(store.genesis(), set, header.slot()).get(header.rank());
    }

    private void advance(Header header) {
      head = header;
      unfinalized.add(header.hash());
      if (unfinalized.size() > Plan.FINALITY_LAG_BLOCKS) {
        Hash block = unfinalized.remove();
        long due = System.nanoTime();
        finalizing =
            finalizing.thenRunAsync(
                () -> {
                  store.finalize(block, null);
                  finalized.addSince(due);
                },
                finality);
      }
      bar.step();
    }

    private void reportCosts() throws IOException {
      Proc process = Proc.self();
      Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
      long collectingMillis =
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .mapToLong(GarbageCollectorMXBean::getCollectionTime)
              .sum();
      report.put("peak_rss_bytes", process.peakResidentBytes());
      report.put("cpu_ms_per_block", cpu.toMillis() / plan.blocks());
      report.put("gc_ms_per_block", collectingMillis / plan.blocks());
      report.put("rows_read_per_block", store.stats().rowsRead() / plan.blocks());
      report.put("row_bytes_written_per_block", store.stats().rowBytesWritten() / plan.blocks());
      report.put("disk_bytes_read_per_block", process.diskBytesRead() / plan.blocks());
      report.put("disk_bytes_written_per_block", process.diskBytesWritten() / plan.blocks());
    }
  }
}
