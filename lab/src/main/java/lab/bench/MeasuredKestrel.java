package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.node.compare.Json;
import kestrel.store.Store;
import kestrel.store.StoreOptions;
import lab.bench.MeasuredNode.Stage;
import me.tongfei.progressbar.ProgressBar;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts a {@link MeasuredNode}, reads from it and watches its disk, kills it, and starts it again.
 *
 * @param javaOptions flags after Kestrel's own
 */
record MeasuredKestrel(
    Workspace workspace, Workload workload, Plan plan, String cores, List<String> javaOptions) {
  private static final int POLL_MILLIS = 10;
  private static final int BLOCKS_PER_SAMPLE = 100;

  /** Adds its figures to the report, and any wrong roots to those that are there. */
  void measure(ObjectNode report, boolean directReads) throws IOException, InterruptedException {
    Json.write(workspace.file(MeasuredNode.PLAN_FILE), plan);
    Files.writeString(
        workspace.file(MeasuredNode.CONFIG_FILE),
        "genesis = 'unused'\ndata = 'node'\n[storage]\ndirect_reads = %s\n".formatted(directReads));
    report.put("disk_bytes_at_start", Workspace.size(workspace.node()));
    importChain(report);
    report.put("disk_bytes_at_end", Workspace.size(workspace.node()));
    report.put("wrong_roots", report.get("wrong_roots").intValue() + makeAftermath());
    long startedMillis = System.currentTimeMillis();
    Process node = start(Stage.RESTART);
    try {
      long readyMillis = await(node, MeasuredNode.READY_FILE).get("at_millis").longValue();
      report.put("restart_ms", readyMillis - startedMillis);
      report.setAll(await(node, MeasuredNode.RESULT_FILE));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private void importChain(ObjectNode report) throws IOException, InterruptedException {
    Process node = start(Stage.CHAIN);
    try (ProgressBar bar = Progress.of("Importing", plan.blocks())) {
      int port = await(node, MeasuredNode.READY_FILE).get("rpc_port").intValue();
      FinalizedReads reads = new FinalizedReads(port, workload, plan.catchUpBlocks());
      ArrayNode samples = report.putArray("samples");
      while (!Files.exists(workspace.file(MeasuredNode.RESULT_FILE))) {
        pause(node);
        bar.stepTo(reads.finalizedNumber());
        if (reads.finalizedNumber() >= (long) samples.size() * BLOCKS_PER_SAMPLE) {
          samples
              .addObject()
              .put("block", reads.finalizedNumber())
              .put("disk_bytes", Workspace.size(workspace.node()))
              .put("load", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        }
      }
      reads.stop(report);
    } finally {
      node.destroyForcibly().waitFor();
    }
    report.setAll(Json.read(workspace.file(MeasuredNode.RESULT_FILE), ObjectNode.class));
  }

  /** On a copy, so that the node itself must recover from being killed. */
  private int makeAftermath() throws IOException {
    Path copy = workspace.file("copy");
    Workspace.copyStore(workspace.node(), copy);
    StoreOptions options = StoreOptions.defaults().withRowBytes(plan.rowBytes()).unsynced();
    try (Store store = Workspace.openExisting(copy, options)) {
      return Aftermath.write(workspace.aftermath(), store, workload, plan.forkDepth());
    } finally {
      Workspace.deleteTree(copy);
    }
  }

  private Process start(Stage stage) throws IOException {
    Files.deleteIfExists(workspace.file(MeasuredNode.READY_FILE));
    Files.deleteIfExists(workspace.file(MeasuredNode.RESULT_FILE));
    Path flags = Path.of(System.getProperty("repository.root", "."), "kestrel", "jvm.options");
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    List<String> command = new ArrayList<>(List.of("taskset", "-c", cores, java.toString()));
    command.addAll(List.of("@" + flags, "-cp", System.getProperty("java.class.path")));
    javaOptions.forEach(option -> command.add(option.replace("%STAGE", stage.name())));
    command.addAll(
        List.of(MeasuredNode.class.getName(), workspace.path().toString(), stage.name()));
    return new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log()).start();
  }

  private ObjectNode await(Process node, String name) throws IOException, InterruptedException {
    while (!Files.exists(workspace.file(name))) {
      pause(node);
    }
    return Json.read(workspace.file(name), ObjectNode.class);
  }

  /** Waits a moment, and throws if the node has ended. */
  private void pause(Process node) throws IOException, InterruptedException {
    if (node.waitFor(POLL_MILLIS, MILLISECONDS)) {
      List<String> lines = Files.readAllLines(log().toPath());
      List<String> last = lines.subList(Math.max(0, lines.size() - 30), lines.size());
      throw new IllegalStateException("the node ended:\n" + String.join("\n", last));
    }
  }

  private File log() {
    return workspace.file("node.log").toFile();
  }
}
