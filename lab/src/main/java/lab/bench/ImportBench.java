package lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import kestrel.store.api.StoreOptions;
import lab.AnySeed;
import lab.Folders;
import lab.network.Build;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab bench import}: how quickly one node imports full blocks on a large state. */
@Command(
    name = "import",
    description = {
      "Times one node importing full blocks of mixed calls, on a state made from a seed.",
      "The node is `kestrel run`, and the lab is its peer and its client. It catches up from a cold"
          + " start. Then come paced blocks: already pooled, never seen, or built by the node. It"
          + " is then killed and restarted, gets the costliest blocks, upgrades its program, and"
          + " switches forks. Ordo checks every root."
    },
    showDefaultValues = true,
    sortOptions = false)
final class ImportBench implements Callable<Integer> {
  enum Host {
    KESTREL,
    ORDO,
    SMOLDOT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int MIN_ACCOUNTS = 100;
  private static final int MIN_BLOCKS = 4;

  @Option(names = "--accounts", description = "145000000 make about 40 GB.")
  private int accounts = 1_000_000;

  @Option(
      names = "--half-storage",
      description = "Add stored items, about as large as the accounts.")
  private boolean halfStorage;

  @Option(names = "--blocks", description = "How many are timed.")
  private int blocks = 120;

  @Option(
      names = "--transactions",
      description = "In each of them. By default they are full, with 2,000.")
  private @Nullable Integer transactions;

  @Option(names = "--paced", description = "How many of the blocks; -1 for three quarters.")
  private int paced = -1;

  @Option(names = "--fork-depth", description = "Blocks undone by a switch of forks.")
  private int forkDepth = 64;

  @Option(names = "--costly", description = "Blocks of each of the costliest kinds.")
  private int costly = 2;

  @Option(
      names = "--deep-keys",
      description = "In the block of deep puts. 128 fill it; each takes a block of set-up.")
  private int deepKeys = 128;

  @Option(
      names = "--cores",
      description = "The node gets the first so many of the lab's, and the lab the rest.")
  private int cores = 4;

  @Option(names = "--seed", converter = AnySeed.class)
  private long seed = 1;

  @Option(
      names = "--client",
      description = "kestrel; or ordo or smoldot, whose pooled_p99_ms is null.")
  private Host client = Host.KESTREL;

  @Option(names = "--commit", description = "Time this commit's Kestrel, and not the checkout's.")
  private String commit = "";

  @Option(
      names = "--program-of",
      description =
          "The commit whose on-chain program the chain has. By default the one that is timed.")
  private @Nullable String programOf;

  @Option(
      names = "--memory-mb",
      description =
          "What Kestrel's machine has. Its files keep only as much page cache as it leaves free.")
  private long memoryMb = 8192;

  @Option(names = "--interval-millis", description = "Between paced blocks; at most 2000.")
  private long intervalMillis = 1000;

  // Keeps a large state out of the page cache, for a peak of 6.8 to 7.1 GB
  // (journal/runs/earlier-import-results.md). Off, as in a node. Turn it on for a state far larger
  // than
  // the memory. See journal/decisions/node/measuring-the-real-node.md.
  @Option(
      names = "--direct-reads",
      description = "Have Kestrel bypass the page cache, which by default it does not.")
  private boolean directReads;

  @Option(names = "--row-bytes", description = "The largest subtree in one row; 0 for one node.")
  private int rowBytes = StoreOptions.defaults().rowBytes();

  @Option(
      names = "--java-options",
      description =
          "More flags for Kestrel's JVM, as for a profiler. %%STAGE tells its three runs apart.")
  private String javaOptions = "";

  // Saves a copy of the state on disk; how much was not recorded. Off, since the next run must then
  // make the state again. Turn it on if the disk cannot hold both.
  // journal/decisions/node/measuring-the-real-node.md describes the benchmark.
  @Option(names = "--use-up-state", description = "Needs less disk, but keeps only the blocks.")
  private boolean useUpState;

  @Mixin private Outputs outputs;

  @Override
  public Integer call() throws InterruptedException {
    return outputs.run(this::run);
  }

  private void run(Path folder, ObjectNode report) throws IOException, InterruptedException {
    checkOptions();
    Workspace workspace = new Workspace(folder);
    Cores shares = Cores.setAside(cores);
    Plan plan = plan();
    Workload workload =
        new Workload(
            seed,
            accounts,
            halfStorage ? Workload.MANY_OWNERS : Workload.FEW_OWNERS,
            programOf == null ? plan.build() : new Build(programOf),
            transactions,
            null);
    plan.build().ensure();
    workload.build().ensure();
    StoreOptions making = StoreOptions.defaults().withRowBytes(rowBytes);
    report.put("client", client.toString()).put("seed", seed);
    report.put("accounts", accounts).put("blocks", blocks).put("cores", cores);
    report.put("state_bytes", workspace.makeState(workload, making).stateBytes());
    report.put(
        "wrong_roots", workspace.makeBlocks(workload, plan.chainBlocks(), making).wrongRoots());
    switch (client) {
      case KESTREL ->
          new MeasuredKestrel(workspace, workload, plan, shares, report).measure(useUpState);
      case ORDO -> report.setAll(MeasuredOrdo.measure(workspace, blocks, shares));
      case SMOLDOT -> report.setAll(MeasuredSmoldot.measure(workspace, workload, blocks, shares));
    }
    Folders.delete(workspace.node().resolve("data"));
    if (report.get("wrong_roots").intValue() > 0) {
      throw new IllegalStateException("Ordo did not confirm every root");
    }
    if (report.path("peak_memory_bytes").asLong(0) > memoryMb << 20) {
      throw new IllegalStateException("the node used more than " + memoryMb + " MB");
    }
  }

  private void checkOptions() {
    if (accounts < MIN_ACCOUNTS || blocks < MIN_BLOCKS || cores < 1) {
      throw new IllegalArgumentException(
          "it needs %d accounts, %d blocks and a core at least"
              .formatted(MIN_ACCOUNTS, MIN_BLOCKS));
    }
    if (paced >= blocks || forkDepth < 0 || costly < 0 || deepKeys < 1) {
      throw new IllegalArgumentException("some blocks must not be paced, and no count is negative");
    }
    if (transactions != null && transactions < 1) {
      throw new IllegalArgumentException("a block needs a transaction at least");
    }
    if (intervalMillis < 1 || intervalMillis > Plan.MAX_INTERVAL_MILLIS) {
      throw new IllegalArgumentException(
          "the interval is from 1 to " + Plan.MAX_INTERVAL_MILLIS + " ms");
    }
  }

  private Plan plan() {
    return new Plan(
        new Build(commit),
        memoryMb << 20,
        blocks,
        paced < 0 ? blocks * 3 / 4 : paced,
        intervalMillis,
        new Aftermath.Shape(forkDepth, costly, deepKeys),
        rowBytes,
        directReads,
        "-XX:MaxRAM=%dm %s".formatted(memoryMb, javaOptions));
  }
}
