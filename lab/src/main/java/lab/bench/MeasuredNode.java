package lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import kestrel.conformance.Json;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import lab.network.Build;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.network.RpcClient;
import tools.jackson.databind.JsonNode;

/**
 * One run of {@code bin/kestrel run}, on its own cores, seen from outside. Its clock starts at the
 * time of prepared blocks. The lab then skips the idle part of each slot, so that blocks can come
 * every second while all that the node times within a slot keeps its true length.
 */
final class MeasuredNode implements AutoCloseable {
  /**
   * @param stage names the run in the JVM's flags
   * @param seeds its validator keys
   * @param clockMillis what its clock shows as the process starts
   * @param firstFresh the number of the first prepared block that is to be fresh for it (S2)
   */
  record Launch(
      String stage, Address peer, List<byte[]> seeds, long clockMillis, long firstFresh) {}

  private static final long PATIENCE_NANOS = MINUTES.toNanos(3);
  private static final int LOG_LINES_SHOWN = 30;

  private final NodePlan plan;
  private final NodeProcess process;
  private final RpcClient rpc;
  private final long startedNanos;
  private long clockOffsetMillis;

  MeasuredNode(Path home, Plan run, Cores cores, Launch launch) throws IOException {
    clockOffsetMillis = launch.clockMillis - System.currentTimeMillis();
    Map<String, Object> settings =
        Map.of(
            "storage.direct_reads",
            run.directReads(),
            "test.row_bytes",
            run.rowBytes(),
            "test.clock_offset_millis",
            clockOffsetMillis,
            "test.challenge",
            launch.firstFresh,
            "test.clock_skips",
            true);
    plan = planOf(Client.KESTREL, launch.seeds, List.of(launch.peer), settings);
    plan.writeTo(home, home.resolve("genesis.bin"));
    rpc = new RpcClient(plan.rpcUri());
    startedNanos = System.nanoTime();
    process =
        NodeProcess.startUnder(
            List.of("taskset", "-c", cores.measured()),
            run.build(),
            Client.KESTREL,
            home,
            Map.of("KESTREL_OPTS", run.javaOptions().replace("%STAGE", launch.stage)),
            "run");
  }

  /** Without a log it would count as a key whose log was lost, and make no block for long (S14). */
  static void trustNewKey(Build build, Path home, byte[] seed) throws IOException {
    planOf(Client.KESTREL, List.of(seed), List.of(), Map.of())
        .writeTo(home, home.resolve("genesis.bin"));
    NodeProcess command =
        NodeProcess.startUnder(
            List.of(), build, Client.KESTREL, home, Map.of(), "history", "trust");
    if (command.exit().join() != 0) {
      throw new IllegalStateException("the node's key was not trusted. See " + command.log());
    }
  }

  long startedNanos() {
    return startedNanos;
  }

  Proc proc() {
    return new Proc(process.pid());
  }

  URI rpcUri() {
    return plan.rpcUri();
  }

  RpcClient rpc() {
    return rpc;
  }

  void awaitRpc() {
    await("answer", () -> rpc.call("system_name").handle((_, thrown) -> thrown == null).join());
  }

  long clockMillis() {
    return System.currentTimeMillis() + clockOffsetMillis;
  }

  /** The lab's {@link System#nanoTime} when the node's clock shows this. */
  long nanosAt(long millis) {
    Instant then = Instant.ofEpochMilli(millis - clockOffsetMillis);
    return System.nanoTime() + Duration.between(Instant.now(), then).toNanos();
  }

  /** Does nothing if the clock is already past that time. */
  void skipTo(long millis) {
    long skipped = millis - clockMillis();
    if (skipped > 0) {
      rpc.call("test_skipClock", skipped).join();
      clockOffsetMillis += skipped;
    }
  }

  /** When the block passed each stage, by the node's own account (R1). */
  JsonNode timesOf(Header block) {
    return rpc.call("tessera_blockTimes", block.hash().toString()).join();
  }

  /** It asks, since a node may wait before it tells its peers of a new head (N3). */
  long headNumber() {
    return rpc.call("tessera_status").join().requiredAt("/progress/head/number").asLong();
  }

  JsonNode overview() {
    return Json.parse(fetch("/status.json"));
  }

  /** The sum of all series of a metric. */
  double metric(String name) {
    return fetch("/metrics")
        .lines()
        .filter(line -> line.startsWith(name + "{") || line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Throws, with the end of the log, if the node ends or hangs first. */
  void await(String what, BooleanSupplier done) {
    await(what, 1, done);
  }

  void await(String what, long pollMillis, BooleanSupplier done) {
    for (long start = System.nanoTime();
        !done.getAsBoolean();
        LockSupport.parkNanos(MILLISECONDS.toNanos(pollMillis))) {
      if (!process.isAlive() || System.nanoTime() - start > PATIENCE_NANOS) {
        throw new IllegalStateException("the node did not " + what + ":\n" + endOf(process.log()));
      }
    }
  }

  /** kill -9. */
  @Override
  public void close() {
    process.kill();
    rpc.close();
  }

  private String fetch(String path) {
    try (InputStream in = URI.create("http://" + plan.http() + path).toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new IllegalStateException(
          "the node did not serve " + path + ":\n" + endOf(process.log()), e);
    }
  }

  static String endOf(Path log) {
    try {
      List<String> lines = Files.readAllLines(log);
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static NodePlan planOf(
      Client client, List<byte[]> seeds, List<Address> peers, Map<String, Object> settings)
      throws IOException {
    List<Address> ports = freeAddresses();
    return new NodePlan(
        "measured", client, ports.get(0), ports.get(1), ports.get(2), seeds, peers, settings);
  }

  private static List<Address> freeAddresses() throws IOException {
    try (ServerSocket peers = new ServerSocket(0);
        ServerSocket rpc = new ServerSocket(0);
        ServerSocket http = new ServerSocket(0)) {
      return List.of(peers, rpc, http).stream()
          .map(each -> new Address("127.0.0.1", each.getLocalPort()))
          .toList();
    }
  }
}
