package lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import kestrel.chain.BlockImporter;
import kestrel.chain.ImportResult;
import kestrel.crypto.Hash;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Verdict;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import lab.Folders;
import lab.network.Client;
import lab.network.RpcBlocks;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab bench rate}: how many payments a second one Kestrel carries to finality. */
@Command(
    name = "rate",
    description = {
      "Finds the highest steady rate of one Kestrel, from submission to finality.",
      "The node is its chain's only validator. Wallets submit and watch payments that were signed"
          + " beforehand, as fast as keeps their wait at --wait-millis. The lab then executes the"
          + " chain itself, and holds each notice against it. See docs/benchmarks.md."
    },
    showDefaultValues = true,
    sortOptions = false)
final class RateBench implements Callable<Integer> {
  private static final int MOST_RATE_FOR_A_CORE = 6000;

  /** The check reads whole blocks, which may be far larger than the default allows. */
  private static final Map<String, Object> SETTINGS = Map.of("rpc.answer_kib", 65_536);

  @Option(
      names = "--cores",
      description = "The node gets the first so many of the lab's, and the lab the rest.")
  private int cores = 4;

  @Option(names = "--seconds", description = "How long it measures.")
  private int seconds = 30;

  @Option(names = "--warm-up-seconds", description = "Before that, while the rate finds its level.")
  private int warmUpSeconds = 60;

  @Option(names = "--wait-millis", description = "The mean wait for finality that it aims at.")
  private int waitMillis = 1250;

  @Option(names = "--connections", description = "Each from an address of its own.")
  private int connections = 8;

  @Option(
      names = "--most-rate",
      description = "For which it signs payments, and makes blocks large. By default 6,000 a core.")
  private @Nullable Integer mostRate;

  @Mixin private SoloOptions options;
  @Mixin private Outputs outputs;

  @Override
  public Integer call() throws InterruptedException {
    return outputs.run(this::run);
  }

  private void run(Path folder, ObjectNode report) throws IOException, InterruptedException {
    int most = mostRate == null ? MOST_RATE_FOR_A_CORE * cores : mostRate;
    if (cores < 1 || seconds < 1 || warmUpSeconds < 0 || waitMillis < 1 || most < 1) {
      throw new IllegalArgumentException("every count must be positive");
    }
    if (connections < 1 || connections > Wallets.MOST_CONNECTIONS) {
      throw new IllegalArgumentException("--connections is from 1 to " + Wallets.MOST_CONNECTIONS);
    }
    Cores shares = Cores.setAside(cores);
    Workload workload = options.workload(1, most);
    ChainParams params = workload.genesis().params();
    report.put("seed", options.seed()).put("seconds", seconds).put("cores_given", cores);
    report
        .put("slot_millis", params.slotMillis())
        .put("max_transactions", params.maxTransactions());
    Workspace workspace = new Workspace(folder);
    report.put("state_bytes", workspace.makeState(workload, StoreOptions.defaults()).stateBytes());
    SoloNode.Kind kind = options.kind(Client.KESTREL, cores, SETTINGS);
    SoloNode.install(kind, workspace);
    long firstSlot = Timetable.slotsIn(warmUpSeconds, params);
    long endSlot = firstSlot + Timetable.slotsIn(seconds, params);
    try (Store store = workspace.openCopy(workspace.base(), StoreOptions.defaults())) {
      long count = most * (endSlot + 1) * params.slotMillis() / 1000;
      SignedLoad load = SignedLoad.of(workload, store.genesis().hash(), Math.toIntExact(count));
      shares.confineLab();
      Timetable timetable = Timetable.startingIn(options.leadMillis(), params, firstSlot, endSlot);
      List<byte[]> seeds = List.of(workload.genesis().validators().secret(0));
      try (SoloNode node = new SoloNode(kind, workspace, shares, seeds, List.of(), timetable)) {
        try (Wallets wallets = new Wallets(node, load, timetable, connections, waitMillis)) {
          measure(node, wallets, timetable, report);
        }
        shares.releaseLab();
        report.put("transactions_checked", check(node, load, store));
      }
    } finally {
      Folders.delete(workspace.scratch());
    }
    Folders.delete(workspace.node().resolve("data"));
  }

  private static void measure(
      SoloNode node, Wallets wallets, Timetable timetable, ObjectNode report)
      throws IOException, InterruptedException {
    node.awaitLaunch(timetable);
    wallets.send("Warming up", 0, timetable.firstSlot());
    CpuTimes nodeBefore = CpuTimes.of(node.proc());
    CpuTimes labBefore = CpuTimes.of(Proc.self());
    long writtenBefore = node.proc().diskBytesWritten();
    wallets.send("Measuring", timetable.firstSlot(), timetable.endSlot());
    CpuTimes used = CpuTimes.of(node.proc()).since(nodeBefore);
    CpuTimes lab = CpuTimes.of(Proc.self()).since(labBefore);
    long writtenBytes = node.proc().diskBytesWritten() - writtenBefore;
    long finalized = wallets.finalizedWhileMeasured();
    report.put("finalized_per_s", finalized / timetable.measuredSeconds());
    report.put("cpu_us_per_transaction", used.totalNanos() / 1e3 / finalized);
    report.put("disk_bytes_written_per_tx", writtenBytes / Math.max(1, finalized));
    report.put("cores", used.cores()).put("lab_cores", lab.cores());
    used.listThreads(report.putObject("thread_cores"));
    lab.listThreads(report.putObject("lab_thread_cores"));
    report.put("peak_rss_bytes", node.proc().peakResidentBytes());
    wallets.drain();
    wallets.report(report);
  }

  /** Executes the finalized chain afresh, and gives how many payments it holds. */
  private static long check(SoloNode node, SignedLoad load, Store store) {
    BlockImporter importer = new BlockImporter(store, ExecutionOptions.defaults());
    long height = node.rpc().call("tessera_status").join().requiredAt("/finalized/number").asLong();
    long checked = 0;
    try (ProgressBar bar = Progress.of("Checking", height)) {
      for (long number = 1; number <= height; number++) {
        Hash hash = Hash.fromHex(node.rpc().call("chain_getBlockHash", number).join().asString());
        JsonNode json = node.rpc().call("chain_getBlock", hash.toString()).join().get("block");
        Block block = RpcBlocks.block(RpcBlocks.header(json.get("header")), json.get("extrinsics"));
        ImportResult result = importer.importBlock(block);
        if (!(result instanceof ImportResult.Executed(Verdict.Valid _, var _))) {
          throw new IllegalStateException(block.header() + " is final, and not valid: " + result);
        }
        store.finalize(block.hash(), null);
        load.requireNoticesOf(block);
        checked += block.body().size();
        bar.step();
      }
    }
    load.requireNoOtherNotice();
    return checked;
  }
}
