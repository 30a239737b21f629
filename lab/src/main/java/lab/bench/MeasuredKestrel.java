package lab.bench;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.store.api.StoreOptions;
import me.tongfei.progressbar.ProgressBar;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs Kestrel three times on one data folder, with kill -9 between, and fills in the report. */
final class MeasuredKestrel {
  private static final int BLOCKS_PER_SAMPLE = 100;

  private final Workspace workspace;
  private final Workload workload;
  private final Plan plan;
  private final Cores cores;
  private final ObjectNode report;
  private final Footprint footprint;

  MeasuredKestrel(
      Workspace workspace, Workload workload, Plan plan, Cores cores, ObjectNode report) {
    this.workspace = workspace;
    this.workload = workload;
    this.plan = plan;
    this.cores = cores;
    this.report = report;
    this.footprint = new Footprint(plan.memoryBytes());
  }

  void measure(boolean useUpState) throws IOException, InterruptedException {
    Committee committee = new Committee(workload, workspace.install(workspace.node()));
    MeasuredNode.trustNewKey(plan.build(), workspace.node(), committee.nodeSecret());
    if (useUpState) {
      workspace.dropBase();
    }
    try (BlockFile chain = new BlockFile(workspace.blocks(), plan.chainBlocks())) {
      report.put("disk_bytes_at_start", Workspace.size(data()));
      importChain(committee, chain);
      report.put("disk_bytes_at_end", Workspace.size(data()));
      cores.releaseLab();
      StoreOptions making = StoreOptions.defaults().withRowBytes(plan.rowBytes());
      Workspace.MadeAftermath made =
          workspace.makeAftermath(workload, chain, plan.aftermath(), making);
      report.put("wrong_roots", report.get("wrong_roots").intValue() + made.wrongRoots());
      try (BlockFile blocks = new BlockFile(workspace.aftermath(), made.parts().size())) {
        importAftermath(
            committee,
            new Library(committee, List.of(chain, blocks)),
            blocks.headers(),
            made.parts());
      }
    } finally {
      footprint.report(report);
    }
  }

  /** The node's clock starts in the slot of the last block that it has to catch up on. */
  private void importChain(Committee committee, BlockFile chain)
      throws IOException, InterruptedException {
    List<Header> old = chain.headers().subList(0, plan.catchUpBlocks());
    List<Header> fresh = chain.headers().subList(old.size(), plan.chainBlocks());
    Library library = new Library(committee, List.of(chain));
    int blockSize = workload.blockSize(committee.genesis().params());
    ArrayNode samples = report.putArray("samples");
    try (Stage stage =
            start("CHAIN", committee, library, old.getLast(), old.getLast().slot(), true);
        ProgressBar bar = Progress.of("Importing", plan.chainBlocks())) {
      ChainRun run = new ChainRun(stage, blockSize, number -> note(number, bar, samples));
      stage.node().awaitRpc();
      FinalizedReads reads = new FinalizedReads(stage.node().rpcUri(), workload);
      run.catchUp(old);
      run.collectCatchUp(old);
      run.rejoin(fresh.subList(0, plan.rejoinBlocks()));
      reads.caughtUp();
      run.keepPace(fresh.subList(plan.rejoinBlocks(), fresh.size()), plan.intervalMillis());
      run.report(report);
      reads.stop(report);
      reportCosts(stage.node(), blockSize);
    }
  }

  /** The last run has no key, or the node's own blocks would decide between the forks. */
  private void importAftermath(
      Committee committee, Library library, List<Header> blocks, List<Aftermath.Part> parts)
      throws IOException, InterruptedException {
    Header first = blocks.getFirst();
    try (Stage stage =
        start("RESTART", committee, library, library.ancestor(first, 1), first.slot(), true)) {
      new AftermathRun(stage, plan.intervalMillis(), report).firstBlockAtOnce(first);
    }
    try (Stage stage = start("AFTERMATH", committee, library, first, first.slot(), false);
        ProgressBar bar = Progress.of("After the kill", blocks.size())) {
      AftermathRun run = new AftermathRun(stage, plan.intervalMillis(), report);
      run.firstBlockAfterAWait(blocks.get(1));
      for (int i = 2; i < blocks.size(); bar.stepTo(++i)) {
        run.play(parts.get(i), blocks.get(i));
      }
      run.finish();
    }
  }

  private Stage start(
      String name,
      Committee committee,
      Library library,
      Header labsHead,
      long slot,
      boolean validator)
      throws IOException, InterruptedException {
    PageCache.evict(data());
    cores.confineLab();
    var params = committee.genesis().params();
    LabPeer peer = new LabPeer(committee, library, labsHead);
    List<byte[]> seeds = validator ? List.of(committee.nodeSecret()) : List.of();
    var launch =
        new MeasuredNode.Launch(
            name, peer.address(), seeds, params.slotStartMillis(slot), labsHead.number() + 1);
    MeasuredNode node = new MeasuredNode(workspace.node(), plan, cores, launch);
    Courier courier = new Courier(node, peer, library, params);
    return new Stage(committee, library, peer, node, courier, footprint.watch(node.proc(), data()));
  }

  private void note(long number, ProgressBar bar, ArrayNode samples) {
    bar.stepTo(number);
    if (number >= (long) samples.size() * BLOCKS_PER_SAMPLE) {
      samples
          .addObject()
          .put("block", number)
          .put("disk_bytes", Workspace.size(data()))
          .put("load", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
  }

  private void reportCosts(MeasuredNode node, int blockSize) throws IOException {
    int blocks = plan.chainBlocks();
    JsonNode storage = node.overview().get("storage");
    report.put("cpu_ms_per_block", node.proc().cpuMillis() / blocks);
    report.put("gc_ms_per_block", 1000 * node.metric("jvm_gc_collection_seconds_sum") / blocks);
    report.put("rows_read_per_block", storage.get("rowsRead").asLong() / blocks);
    report.put("row_bytes_written_per_block", storage.get("rowBytesWritten").asLong() / blocks);
    report.put("disk_bytes_read_per_block", node.proc().diskBytesRead() / blocks);
    report.put("disk_bytes_written_per_block", node.proc().diskBytesWritten() / blocks);
    report.put("disk_bytes_written_per_tx", node.proc().diskBytesWritten() / blocks / blockSize);
  }

  private Path data() {
    return workspace.node().resolve("data");
  }
}
