package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Reader;
import kestrel.node.compare.Json;
import kestrel.node.config.Config;
import kestrel.node.run.Chain;
import kestrel.node.run.Replay;
import kestrel.store.Store;
import lab.ledger.Storage;
import tools.jackson.databind.node.ObjectNode;

/**
 * The process that is measured: a {@link Replay}, fed from a file and not from peers. A block's
 * time runs from its bytes to a state that clients can read, with every check on the way. It is
 * started twice, and each time reports and then waits to be killed.
 */
final class MeasuredNode {
  enum Stage {
    CHAIN,
    RESTART
  }

  static final String PLAN_FILE = "plan.json";
  static final String CONFIG_FILE = "node.toml";
  static final String READY_FILE = "ready.json";
  static final String RESULT_FILE = "result.json";

  /** While it catches up, a node has fetched blocks beyond the one that it executes. */
  private static final int FETCHED_AHEAD = 3;

  private static final int FORK_SWITCHES = 5;

  private final Plan plan;
  private final Store store;
  private final Replay node;
  private final Follower follower;
  private final ObjectNode report = Json.object();

  private MeasuredNode(Workspace workspace) throws IOException {
    plan = Json.read(workspace.file(PLAN_FILE), Plan.class);
    Config config = Config.read(workspace.file(CONFIG_FILE), Map.of());
    store =
        Workspace.openExisting(
            workspace.node(), Chain.options(config).withRowBytes(plan.rowBytes()));
    node = new Replay(config, Chain.on(store, config));
    follower = new Follower(store, node);
  }

  @SuppressWarnings({"CatchAndPrintStackTrace", "SystemExitOutsideMain"})
  public static void main(String[] arguments) {
    try {
      Workspace workspace = new Workspace(Path.of(arguments[0]));
      MeasuredNode measured = new MeasuredNode(workspace);
      ObjectNode ready = Json.object().put("rpc_port", measured.node.rpcPort());
      publish(workspace.file(READY_FILE), ready.put("at_millis", System.currentTimeMillis()));
      switch (Stage.valueOf(arguments[1])) {
        case CHAIN -> measured.importChain(new BlockFile(workspace.blocks()));
        case RESTART -> measured.importAftermath(new BlockFile(workspace.aftermath()));
      }
      publish(workspace.file(RESULT_FILE), measured.report);
      // The lab holds the other end, so this process cannot outlive it.
      System.in.readAllBytes();
    } catch (Exception e) {
      e.printStackTrace();
    }
    Runtime.getRuntime().halt(1);
  }

  private static void publish(Path file, ObjectNode content) throws IOException {
    Path partial = file.resolveSibling("partial.json");
    Json.write(partial, content);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private void importChain(BlockFile blocks) throws IOException, InterruptedException {
    Timings catchUp = new Timings("catch_up");
    Timings pooled = new Timings("pooled");
    Timings unseen = new Timings("unseen");
    Timings built = new Timings("build");
    catchUp(blocks, catchUp);
    // The three kinds take turns, so that they meet the same sweeps and collections.
    Pace pace = new Pace(MILLISECONDS.toNanos(plan.intervalMillis()));
    for (int i = 0; i < plan.pacedBlocks(); i++) {
      byte[] bytes = blocks.next();
      switch (i % 3) {
        case 0 -> {
          follower.fillPool(Block.decode(bytes));
          timeImport(bytes, pace.await(), pooled);
        }
        case 1 -> timeImport(bytes, pace.await(), unseen);
        default -> timeBuild(bytes, pace, built);
      }
      follower.finalizeBehind();
    }
    List<Timings> all = List.of(catchUp, pooled, unseen, built, follower.finalized);
    all.forEach(timings -> timings.summarize(report));
    reportCosts();
    all.forEach(timings -> timings.list(report));
  }

  /** From a cold start, and counting the writes and sweeps that are still behind at the end. */
  private void catchUp(BlockFile blocks, Timings timings) throws IOException, InterruptedException {
    long start = System.nanoTime();
    Queue<Header> fetched = new ArrayDeque<>();
    Header last = follower.head();
    for (int done = 0; done < plan.catchUpBlocks(); done++) {
      long turn = System.nanoTime();
      while (fetched.size() < Math.min(FETCHED_AHEAD, plan.catchUpBlocks() - done)) {
        last = follower.receive(blocks.next(), last);
        fetched.add(last);
      }
      follower.execute(fetched.remove());
      follower.finalizeBehind();
      timings.addSince(turn);
    }
    follower.awaitFinality();
    store.awaitIdle();
    report.put("catch_up_blocks_per_s", 1000.0 * plan.catchUpBlocks() / Timings.millisSince(start));
  }

  private void timeImport(byte[] bytes, long arrivalNanos, Timings timings)
      throws IOException, InterruptedException {
    follower.importBlock(bytes);
    timings.addSince(arrivalNanos);
  }

  /** The prepared block then wins the slot, and is not timed, since building has warmed it. */
  private void timeBuild(byte[] bytes, Pace pace, Timings timings)
      throws IOException, InterruptedException {
    Block block = Block.decode(bytes);
    follower.fillPool(block);
    long due = pace.await();
    follower.buildLike(block);
    timings.addSince(due);
    follower.importBlock(bytes);
  }

  /** Takes the blocks of an {@link Aftermath}, none of which it has seen. */
  private void importAftermath(BlockFile blocks) throws IOException, InterruptedException {
    long start = System.nanoTime();
    follower.importBlock(blocks.next());
    report.put("first_block_after_restart_ms", Timings.millisSince(start));
    Pace pace = new Pace(MILLISECONDS.toNanos(plan.intervalMillis()));
    for (String name : Aftermath.UPGRADE_BLOCKS) {
      byte[] bytes = blocks.next();
      long due = pace.await();
      follower.importBlock(bytes);
      report.put(name + "_ms", Timings.millisSince(due));
    }
    Header root = follower.head();
    Header longer = importFork(blocks, root, plan.forkDepth() + 1);
    switchBetween(List.of(longer, importFork(blocks, root, plan.forkDepth())));
  }

  private Header importFork(BlockFile blocks, Header root, int length)
      throws IOException, InterruptedException {
    Header tip = root;
    for (int i = 0; i < length; i++) {
      tip = follower.receive(blocks.next(), tip);
      follower.execute(tip);
    }
    return tip;
  }

  /** A block can be built on the new head only once the pool has followed, so that is timed too. */
  private void switchBetween(List<Header> tips) {
    Timings readable = new Timings("fork_read");
    Timings followed = new Timings("fork_switch");
    node.awaitPool();
    Pace pace = new Pace(MILLISECONDS.toNanos(2 * plan.intervalMillis()));
    for (int i = 0; i < FORK_SWITCHES; i++) {
      Header tip = tips.get(i % 2);
      pace.await();
      long start = System.nanoTime();
      node.moveHead(tip);
      byte[] number = store.state(tip.hash()).get(Storage.NUMBER.key());
      readable.addSince(start);
      node.awaitPool();
      followed.addSince(start);
      if (number == null || new Reader(number).u32() != tip.number()) {
        throw new IllegalStateException("the state of " + tip + " is another block's");
      }
    }
    readable.summarize(report);
    followed.summarize(report);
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
    report.put("gc_ms_per_block", (double) collectingMillis / plan.blocks());
    report.put("rows_read_per_block", store.stats().rowsRead() / plan.blocks());
    report.put("row_bytes_written_per_block", store.stats().rowBytesWritten() / plan.blocks());
    report.put("disk_bytes_read_per_block", process.diskBytesRead() / plan.blocks());
    report.put("disk_bytes_written_per_block", process.diskBytesWritten() / plan.blocks());
  }
}
