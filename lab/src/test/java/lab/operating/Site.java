package lab.operating;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.wire.Address;
import lab.Repository;
import lab.ledger.Genesis;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.network.RpcClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One node's folder, and an operator at its command line. */
final class Site implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  final Path folder;
  final NodePlan plan;
  private @Nullable NodeProcess process;

  Site(
      Path root,
      String name,
      Client client,
      List<byte[]> seeds,
      List<Site> boot,
      Map<String, Object> settings)
      throws IOException {
    folder = root.resolve(name);
    List<Address> bootNodes = boot.stream().map(site -> site.plan.listen()).toList();
    plan =
        new NodePlan(
            name, client, Ports.next(), Ports.next(), Ports.next(), seeds, bootNodes, settings);
    plan.writeTo(folder, root.resolve("genesis.bin"));
  }

  /** A Kestrel node that has an empty folder for encrypted keys. */
  static Site withKeyFolder(Path root, String name, List<Site> boot, List<String> shadowed)
      throws IOException {
    Map<String, Object> settings =
        Map.of(
            "validator.keys",
            "keys",
            "validator.password_file",
            "password",
            "validator.mirror",
            "mirror",
            "shadow.keys",
            shadowed);
    Site site = new Site(root, name, Client.KESTREL, List.of(), boot, settings);
    Path password = Files.writeString(site.folder.resolve("password"), "correct horse\n");
    Files.setPosixFilePermissions(password, PosixFilePermissions.fromString("rw-------"));
    return site;
  }

  /** A chain of two validators, both of whom finality needs. */
  static void writeGenesis(Path root) throws IOException {
    new Genesis(1, ChainParams.preset(System.currentTimeMillis(), 600), 2, 10)
        .launch(root.resolve("genesis.bin"));
  }

  String config() {
    return folder.resolve("node.toml").toString();
  }

  /** Runs a command that must succeed, and gives what it printed. */
  String run(String... arguments) throws IOException {
    return outputOf(0, arguments);
  }

  /** What {@code status} prints, when it must exit as for a node that is not healthy. */
  String unwellStatus() throws IOException {
    return outputOf(3, "status", "--all");
  }

  String refusalOf(String... arguments) throws IOException {
    return outputOf(1, arguments);
  }

  /** What a command that must succeed writes into a pipe, without its standard error. */
  byte[] pipedOutputOf(String... arguments) throws IOException {
    List<String> line = new ArrayList<>(List.of(arguments));
    line.addFirst(plan.client().command().toString());
    line.addAll(List.of("--config", config()));
    Process command =
        Repository.command(line).redirectErrorStream(false).redirectError(Redirect.INHERIT).start();
    byte[] output = command.getInputStream().readAllBytes();
    assertThat(command.onExit().join().exitValue()).as("%s", line).isZero();
    return output;
  }

  void start() {
    startUnder(List.of());
  }

  void startUnder(List<String> launcher) {
    process = NodeProcess.startUnder(launcher, plan.client(), folder, Map.of(), "run");
  }

  /** Asks until the answer satisfies the condition. */
  JsonNode await(String method, Predicate<JsonNode> condition) throws InterruptedException {
    JsonNode answer = null;
    try (RpcClient rpc = new RpcClient(plan.rpcUri())) {
      for (long end = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() < end; ) {
        answer = rpc.call(method).exceptionally(_ -> null).join();
        if (answer != null && condition.test(answer)) {
          return answer;
        }
        pause();
      }
    }
    throw new AssertionError(plan.name() + " kept answering " + method + " with " + answer);
  }

  JsonNode signingHistory() {
    try (RpcClient rpc = new RpcClient(plan.operatorUri(folder.resolve("data")))) {
      return rpc.call("tessera_signingHistory").join();
    }
  }

  /** Waits until the log has all of these. */
  void awaitLog(String... phrases) throws IOException, InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!Stream.of(phrases).allMatch(log()::contains) && System.nanoTime() < end) {
      pause();
    }
    assertThat(log()).contains(phrases);
  }

  /** Waits before asking again, which is of no use if the node has exited. */
  private void pause() throws InterruptedException {
    if (process != null && !process.isAlive()) {
      throw new AssertionError(
          plan.name() + " has exited:\n" + contentOf(process.log().toFile(), UTF_8));
    }
    Thread.sleep(200);
  }

  private String log() throws IOException {
    return Files.readString(folder.resolve("node.log"));
  }

  String page(String path) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + plan.http() + path)).build();
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  /** Waits until a few more blocks are final. */
  void awaitFinality() throws InterruptedException {
    long from = await("tessera_status", _ -> true).at("/progress/finalized/number").asLong();
    await(
        "tessera_status",
        status ->
            status.at("/progress/finalized/number").asLong() > from + 3
                && status.get("caughtUp").asBoolean());
  }

  void stop() {
    if (process != null) {
      NodeProcess.stopAll(List.of(process));
      process = null;
    }
  }

  @Override
  public void close() {
    stop();
  }

  private String outputOf(int exitCode, String... arguments) throws IOException {
    List<String> line = new ArrayList<>(List.of(arguments));
    line.addAll(List.of("--config", config()));
    return outputOf(plan.client(), exitCode, line);
  }

  /** For a command that belongs to no node. */
  static String outputOf(Client client, int exitCode, List<String> line) throws IOException {
    Process command = client.start(line);
    String output = new String(command.getInputStream().readAllBytes(), UTF_8);
    assertThat(command.onExit().join().exitValue()).as("%s: %s", line, output).isEqualTo(exitCode);
    assertThat(output).doesNotContain("\tat ");
    return output;
  }
}
