package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Header;
import lab.Folders;
import lab.network.Client;
import me.tongfei.progressbar.ProgressBar;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times Ordo on the same blocks, back to back, through its conformance target. That has no pool and
 * answers no reads meanwhile, and Ordo may use the whole page cache.
 */
final class MeasuredOrdo {
  private MeasuredOrdo() {}

  static ObjectNode measure(Workspace workspace, int blockCount, Cores cores)
      throws IOException, InterruptedException {
    Path genesis = workspace.writeGenesisFile();
    Folders.delete(workspace.node());
    ObjectNode init = Json.request("init").put("genesis_file", genesis.toString());
    Path data = Files.createDirectories(workspace.node()).resolve("data");
    init.put("dir", data.toString()).putArray("seeds");
    System.err.println("Ordo is loading the state...");
    try (TargetProcess loader = TargetProcess.start("ordo", Client.ORDO.conformCommand())) {
      succeed(loader.ask(init));
    }
    try (Pinned ordo = Pinned.start("ordo", Client.ORDO.conformCommand(), cores)) {
      succeed(ordo.target().ask(init));
      ObjectNode report = importAll(ordo.target(), workspace, blockCount);
      report.put("peak_rss_bytes", ordo.proc().peakResidentBytes());
      return report.put("disk_bytes_at_end", Workspace.size(data));
    } finally {
      Files.delete(genesis);
    }
  }

  private static ObjectNode importAll(TargetProcess ordo, Workspace workspace, int count)
      throws IOException {
    Timings unseen = new Timings("unseen");
    Queue<Header> unfinalized = new ArrayDeque<>();
    long start = System.nanoTime();
    try (BlockFile blocks = new BlockFile(workspace.blocks(), count);
        ProgressBar bar = Progress.of("Importing", count)) {
      for (Header header : blocks.headers()) {
        byte[] bytes = blocks.bytes(header.hash());
        JsonNode request = Json.request("import").put("block", Hex.encode(bytes));
        long arrival = System.nanoTime();
        JsonNode result = ordo.ask(request);
        unseen.addSince(arrival);
        if (!WitnessCheck.confirms(result, header)) {
          throw new IllegalStateException("Ordo did not import " + header);
        }
        unfinalized.add(header);
        if (unfinalized.size() > Plan.FINALITY_LAG_BLOCKS) {
          String hash = unfinalized.remove().hash().toString();
          succeed(ordo.ask(Json.request("finalize").put("hash", hash)));
        }
        bar.step();
      }
    }
    ObjectNode report = Json.object().putNull("pooled_p99_ms");
    report.put("catch_up_blocks_per_s", 1000.0 * count / Timings.millisSince(start));
    unseen.summarize(report);
    unseen.list(report);
    return report;
  }

  private static void succeed(JsonNode answer) {
    if (answer.has("error")) {
      throw new IllegalStateException("Ordo failed: " + answer.get("error"));
    }
  }
}
