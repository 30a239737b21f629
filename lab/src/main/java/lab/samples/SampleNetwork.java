package lab.samples;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.protocol.OperatorError;
import lab.Repository;
import lab.run.Host;
import lab.run.LiveNode;
import lab.run.LiveSigner;
import lab.run.Site;
import lab.run.Venue;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import lab.scenario.ScenarioFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The network of {@code lab/samples/network.toml} in a folder, with its signer running. */
final class SampleNetwork implements AutoCloseable {
  static final Path SAMPLES = Repository.path("lab/samples");
  static final long SEED = 1;

  /** In the past by any machine's clock, so that no sample's blocks are early. */
  static final long GENESIS_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** The samples' nodes remember their peers' addresses, so this is one that no scenario uses. */
  private static final int PORT = 12_900;

  private static final Duration PATIENCE = Duration.ofMinutes(4);
  private static final long POLL_MILLIS = 200;
  private static final int MAX_KEYS = 1_000;

  private final Venue venue;
  private final Host host;

  /** A folder that has a genesis file is kept as it is. */
  SampleNetwork(Path folder, List<String> overrides) throws IOException, InterruptedException {
    Scenario scenario = Scenario.of(ScenarioFile.read(SAMPLES.resolve("network.toml"), overrides));
    Plan plan = new Plan(scenario, SEED, 1);
    venue = Venue.OneMachine.reserve(plan.members().size(), PORT, false);
    Path record = Files.createDirectories(folder.resolve("out"));
    Site site = new Site(plan, venue, 0, folder, record, GENESIS_MILLIS);
    if (Files.exists(site.genesisFile())) {
      Host.keepFolders(site);
    }
    host = new Host(site);
    // Nothing is judged from a record, and a watcher knows only today's answers.
    host.nodes().forEach(node -> node.watcher().stop());
    host.startSigners();
  }

  Hash genesisHash() {
    return host.genesis().hash();
  }

  List<LiveNode> nodes(String... groups) {
    return host.nodes().stream()
        .filter(node -> List.of(groups).contains(node.member().group().name()))
        .toList();
  }

  /** Those whose folders are in a sample. */
  List<LiveNode> sampled() {
    return nodes("kestrel", "ordo", "pair");
  }

  LiveSigner signer() {
    return host.signersOf(nodes("pair")).getFirst();
  }

  /** What each sampled node has, by its name. Each runs alone, so that no peer can mend it. */
  ObjectNode describe() throws IOException, InterruptedException {
    ObjectNode all = Json.object();
    for (LiveNode node : sampled()) {
      node.start(List.of());
      // In a pair a key is named a moment before it is trusted, once the backlog is read (G13.1).
      JsonNode status = await(node, "trust its keys", each -> areAllKeys("trusted", each));
      JsonNode finalized = finalizedBlockIn(status);
      ObjectNode own = all.putObject(node.name()).set("finalized", finalized);
      own.put("state", digestOfState(node, finalized.get("hash").asString()).toString());
      for (JsonNode key : status.get("keys")) {
        own.withObjectProperty("trusted").set(key.get("key").asString(), key.get("trusted"));
      }
      node.stop();
    }
    return all;
  }

  /** In hex, for a node that is stopped. */
  static List<String> keptBy(LiveNode node) throws IOException {
    Path file = node.home().folder().resolve("kept.txt");
    node.home().run("accepted", "export", "--file", file.toString());
    return Files.readAllLines(file).stream().map(line -> line.split(" ", -1)[0]).toList();
  }

  static JsonNode call(LiveNode node, String method, Object... params) {
    return node.endpoint().rpc().call(method, params).join();
  }

  /** Asks for its status until that satisfies the condition. */
  static JsonNode await(LiveNode node, String what, Predicate<JsonNode> condition)
      throws InterruptedException {
    JsonNode status = null;
    for (long end = System.nanoTime() + PATIENCE.toNanos();
        node.isRunning() && System.nanoTime() < end;
        Thread.sleep(POLL_MILLIS)) {
      status = node.endpoint().rpc().call("tessera_status").exceptionally(_ -> null).join();
      if (status != null && condition.test(status)) {
        return status;
      }
    }
    throw new OperatorError(
        "%s did not %s. It last said %s. See %s"
            .formatted(node.name(), what, status, node.home().folder()));
  }

  static void awaitVoting(LiveNode node) throws InterruptedException {
    await(
        node, "vote", status -> status.get("caughtUp").asBoolean() && areAllKeys("voting", status));
  }

  private static boolean areAllKeys(String what, JsonNode status) {
    JsonNode keys = status.path("keys");
    return !keys.isEmpty() && keys.valueStream().allMatch(key -> key.get(what).asBoolean());
  }

  static long finalizedIn(JsonNode status) {
    return finalizedBlockIn(status).required("number").asLong();
  }

  static void tar(String... arguments) throws IOException {
    List<String> line = new ArrayList<>(List.of(arguments));
    line.addFirst("tar");
    if (new ProcessBuilder(line).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new OperatorError(String.join(" ", line) + " failed");
    }
  }

  @Override
  public void close() throws IOException {
    try (venue) {
      host.close();
    }
  }

  /** The oldest sampled commit's status has no {@code progress}. */
  private static JsonNode finalizedBlockIn(JsonNode status) {
    return (status.has("progress") ? status.get("progress") : status).required("finalized");
  }

  private static Hash digestOfState(LiveNode node, String block) {
    ObjectNode state = Json.object();
    for (JsonNode key :
        node.endpoint().rpc().call("state_getKeysPaged", "0x", MAX_KEYS, null, block).join()) {
      state.set(key.asString(), call(node, "state_getStorage", key.asString(), block));
    }
    return Hash.of(Json.toBytes(state));
  }
}
