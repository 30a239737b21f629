package lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.wallet.StorageItem;
import lab.Folders;
import lab.Repository;
import lab.bench.PacedReads.Read;
import lab.ledger.Accounts;
import lab.ledger.SkewedPicker;
import lab.network.RpcClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab bench rpc}: what one node gives its clients while it makes blocks. */
@Command(
    name = "rpc",
    description = {
      "Times small reads of one Kestrel validator that is under load: beside a crowd of indexers,"
          + " and then alone at rising rates. Every answer is checked."
    },
    showDefaultValues = true,
    sortOptions = false)
final class RpcBench implements Callable<Integer> {
  private static final int SEED = 1;
  private static final int USERS = 2_000;
  private static final int GUESTS = 16;
  private static final int READS = 1 << 16;
  private static final int SECONDS_AT_EACH_RATE = 3;
  private static final int READS_BESIDE_INDEXERS = 1_000;

  @Option(names = "--checkout", description = "Measure another version's node, by its bin/lab up.")
  private Path checkout = Repository.path(".");

  @Option(names = "--warm-up-seconds", description = "Of reads that are not timed.")
  private int warmUpSeconds = 10;

  @Option(names = "--indexers")
  private int indexers = 500;

  @Option(names = "--seconds", description = "How long the indexers run.")
  private int seconds = 60;

  @Option(names = "--reads", split = ",", description = "The rates to try, each for 3 s.")
  private List<Integer> rates = List.of(100_000, 200_000, 400_000, 600_000);

  @Option(names = "--rate", description = "Transactions a second. 333 fill every block.")
  private double rate = 333;

  @Option(names = "--cores", description = "The node is held to this many of its own.")
  private int cores = 4;

  @Option(names = "--port", description = "The first of three ports to use.")
  private int firstPort = 21_000;

  @Mixin private Outputs outputs;

  @Override
  public Integer call() throws InterruptedException {
    return outputs.run(this::run);
  }

  private void run(Path folder, ObjectNode report) throws IOException, InterruptedException {
    Cores split = Cores.setAside(cores);
    split.confineLab();
    Path home = folder.resolve("rpc");
    Folders.delete(home);
    Process network = startNetwork(home, folder.resolve("rpc.log"));
    try {
      JsonNode node = awaitNode(network, home.resolve("network.json"));
      Proc process = new Proc(node.get("pid").asLong());
      Cores.pin(process, split.measured());
      measure(URI.create(node.get("rpc").asString()), process, report);
    } finally {
      network.destroy();
      network.waitFor();
    }
  }

  private Process startNetwork(Path home, Path log) throws IOException {
    List<String> line =
        List.of(
            checkout.resolve("bin/lab").toString(),
            "up",
            "--kestrel=1",
            "--ordo=0",
            "--seed=" + SEED,
            "--rate=" + rate,
            "--dir=" + home,
            "--peer-port=" + firstPort,
            "--rpc-port=" + (firstPort + 1),
            "--http-port=" + (firstPort + 2));
    ProcessBuilder up = Repository.command(line).redirectOutput(log.toFile());
    up.environment().put("KESTREL_OPTS", "-XX:MaxRAM=8g -XX:ActiveProcessorCount=" + cores);
    return up.start();
  }

  private static JsonNode awaitNode(Process network, Path file) throws InterruptedException {
    while (!Files.exists(file)) {
      if (!network.isAlive()) {
        throw new IllegalStateException("lab up failed. With --dir, its log is kept");
      }
      Thread.sleep(100);
    }
    return Json.read(file, JsonNode.class).at("/nodes/0");
  }

  private void measure(URI node, Proc process, ObjectNode report)
      throws IOException, InterruptedException {
    try (RpcClient rpc = new RpcClient(node)) {
      while (rpc.call("system_health")
          .thenApply(health -> health.get("isSyncing").asBoolean())
          .exceptionally(_ -> true)
          .join()) {
        Thread.sleep(100);
      }
      List<Read> reads = provenReads(rpc);
      new PacedReads(reads, 50_000, warmUpSeconds).run(node, "warm_up", Json.object());

      Indexers crowd = new Indexers(node, rpc, indexers);
      long cpuMillis = process.cpuMillis();
      rpc.subscribe("chain_subscribeFinalizedHeads", crowd);
      new PacedReads(reads, READS_BESIDE_INDEXERS, seconds).run(node, "beside_indexers", report);
      report.put("beside_indexers_cpu_ms_per_s", (process.cpuMillis() - cpuMillis) / (seconds + 1));
      crowd.stop(report);

      for (int perSecond : rates) {
        new PacedReads(reads, perSecond, SECONDS_AT_EACH_RATE).run(node, "at_" + perSecond, report);
      }
      report.put("peak_resident_bytes", process.peakResidentBytes());
    }
  }

  /** Half are of busy accounts at one finalized block, and half of idle ones at the head. */
  private static List<Read> provenReads(RpcClient rpc) {
    JsonNode finalized = rpc.call("tessera_status").join().at("/progress/finalized");
    List<Read> atBlock = prove(rpc, finalized, Accounts.users(SEED, USERS), false);
    List<Read> atHead = prove(rpc, finalized, new Accounts("guest", SEED, GUESTS), true);
    SkewedPicker picker = new SkewedPicker(USERS, 0.9, 200, new SplittableRandom(SEED));
    List<Read> reads = new ArrayList<>();
    while (reads.size() < READS) {
      reads.add(atBlock.get(picker.next()));
      reads.add(atHead.get(picker.next() % GUESTS));
    }
    return reads;
  }

  private static List<Read> prove(
      RpcClient rpc, JsonNode block, Accounts accounts, boolean atHead) {
    String hash = block.get("hash").asString();
    Hash root = Hash.fromHex(block.get("stateRoot").asString());
    return accounts.keys().parallelStream()
        .map(StorageItem::account)
        .map(key -> {
          String hex = Hex.encode(key);
          JsonNode value = rpc.call("state_getStorage", hex, hash).join();
          FinalizedReads.check(rpc, hash, root, key, value).join();
          String[] params = atHead ? new String[] {hex} : new String[] {hex, hash};
          return new Read(BareSocket.call("state_getStorage", params), value.stringValue());
        })
        .toList();
  }
}
