package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.node.keys.KeyPort;
import kestrel.node.keys.KeyRequest;
import kestrel.node.keys.Keystore;
import kestrel.node.signer.SignerProcess;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.transport.Identity;
import kestrel.transport.SignerChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node or a signer on this machine's own threads, files and ports. */
class KestrelNodeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Below the ports that the system hands out, which it may give away while a node starts. */
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(19_000);

  private final HttpClient http = HttpClient.newHttpClient();
  @TempDir Path folder;

  @Test
  void aValidatorWithAnEncryptedKeyFinalizesServesItsMonitorAndStopsCleanly() throws Exception {
    TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config config = configure();
    new Keystore(config).add(List.of(TestNetwork.seed(0)));
    KestrelNode node = new KestrelNode(config);
    Future<Boolean> running = inBackground(node::run);
    try {
      awaitHealth(config, 200, running);
      assertThat(get(config, "/status.json").body()).contains(TestNetwork.key(0).toString());
      assertThat(get(config, "/metrics").body())
          .containsPattern("kestrel_finalized_number [1-9]")
          .contains(
              "kestrel_dropped_total",
              "kestrel_setbacks_total",
              "kestrel_database_stall_seconds_total",
              "kestrel_log_lines_total",
              "kestrel_log_lines_dropped_total");
      assertThat(get(config, "/").body()).contains("status.js");
      assertThat(get(config, "/nothing").statusCode()).isEqualTo(404);
      changeKeysAsOnlyItsOwnerCan(config);
    } finally {
      node.stop();
      assertThat(running).succeedsWithin(PATIENCE);
    }
    try (Blockchain reopened = config.openChain()) {
      assertThat(reopened.store().finalized().number()).isPositive();
    }
  }

  @Test
  void aLaunchThatEndsWhileTheNodeStartsIsNoLaunchAndNoFailure() throws Exception {
    TestNetwork.writeGenesis(folder, 2, System.currentTimeMillis() + PATIENCE.toMillis());
    Config config = configure();
    new Keystore(config).add(List.of(TestNetwork.seed(0)));
    Surroundings real = Surroundings.real(config);
    AtomicInteger starts = new AtomicInteger();
    // The node asks for more methods after it has seen the launch, and before it takes it.
    Surroundings overtaken =
        new Surroundings(
            real.clock(),
            real.challenge(),
            real.storage(),
            (_, _) -> {
              starts.incrementAndGet();
              folder.resolve("genesis.bin.launch").toFile().delete();
            });
    KestrelNode node = new KestrelNode(config, overtaken);
    Future<Boolean> running = inBackground(node::run);
    try {
      do {
        awaitHealth(config, 503, running);
      } while (starts.get() < 2);
      awaitHealth(config, 503, running);
      assertThat(get(config, "/status.json").body()).contains("catching_up");
    } finally {
      node.stop();
      assertThat(running).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aPortThatIsTakenIsNamedAndUsesNothingUp() throws Exception {
    Header genesis = TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config config = configure();
    new Keystore(config).add(List.of(TestNetwork.seed(0)));
    try (ServerSocket _ =
        new ServerSocket(config.http().port(), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(new KestrelNode(config)::run)
          .hasMessageContaining("status page on " + config.http());
    }
    try (Blockchain reopened = config.openChain()) {
      assertThat(reopened.store().finalized()).isEqualTo(genesis);
    }
    assertThat(new Launch(config.genesis()).isOpenTo(List.of(TestNetwork.key(0)), config.data()))
        .isTrue();
  }

  @Test
  void aSignerIsNotReadyUntilOneOfItsNodesHasCome() throws Exception {
    TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config config = configureSigner(TestNetwork.key(1));
    SignerProcess signer = new SignerProcess(config);
    Future<Boolean> running = inBackground(signer::run);
    try {
      awaitHealth(config, 503, running);
      assertThat(get(config, "/status.json").body()).contains(TestNetwork.key(1).toString());
      assertThat(get(config, "/metrics").body())
          .contains(
              "kestrel_signer_keys 1",
              "kestrel_signer_untrusted_keys 0",
              "kestrel_signer_present_nodes 0");
    } finally {
      signer.stop();
      assertThat(running).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aSignerThatFindsNoKeysSaysSo() throws Exception {
    TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config config = configureSigner(TestNetwork.key(1));
    new Keystore(config).remove(List.of(TestNetwork.key(0)));
    SignerProcess signer = new SignerProcess(config);
    Future<Boolean> running = inBackground(signer::run);
    try {
      awaitHealth(config, 503, running);
      assertThat(get(config, "/status.json").body()).contains("no_keys");
    } finally {
      signer.stop();
      assertThat(running).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aSignerOutlivesADamagedChoiceAndSaysWhenAReadHangs() throws Exception {
    TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config config = configureSigner(TestNetwork.key(1));
    SignerProcess signer = new SignerProcess(config);
    Path choice = Files.write(SignerProcess.choiceFile(config), new byte[] {-1});
    Future<Boolean> running = inBackground(signer::run);
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try {
      awaitHealth(config, 503, running);
      Thread.sleep(2_000);
      assertThat(running).isNotDone();

      Files.delete(choice);
      Files.createSymbolicLink(choice, pipe);
      long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
      while (!get(config, "/health").body().contains("stuck")) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
        Thread.sleep(100);
      }
    } finally {
      Files.deleteIfExists(choice);
      signer.stop();
      new RandomAccessFile(pipe.toFile(), "rw").close();
      assertThat(running).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aSignerEndsTheLaunchOnceItsNodeTellsOfAFinalBlock() throws Exception {
    Header genesis = TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Identity node = Identity.random();
    Config config = configureSigner(node.key());
    SignerProcess signer = new SignerProcess(config);
    Future<Boolean> running = inBackground(signer::run);
    try {
      awaitHealth(config, 503, running);
      Address address = config.serving().listen();
      ChainParams patient = ChainParams.preset(0, PATIENCE.toMillis());
      try (var channel = SignerChannel.dial(node, address, config.identity().key(), patient)) {
        channel.send(new Progress("test", false, new Position(1, 1), genesis.hash(), 1));
        channel.send(new Sign(1, node.key(), new byte[0]));
        while (!(channel.receive(1, 1 << 20).getFirst() instanceof Signed)) {
          // The signer's greeting comes first.
        }
      }
    } finally {
      signer.stop();
      assertThat(running).succeedsWithin(PATIENCE);
    }
    assertThat(folder.resolve("genesis.bin.launch")).doesNotExist();
  }

  @Test
  void aNodeWhoseSignerHasNoKeySaysThatItIsNotVoting() throws Exception {
    TestNetwork.writeGenesis(folder, 1, System.currentTimeMillis());
    Config plain = configure();
    Path file = folder.resolve("node.toml");
    String listen = "127.0.0.1:" + freePort();
    Config ofSigner =
        Config.read(
            file,
            Map.of(
                "data",
                "signer",
                "http.listen",
                "127.0.0.1:" + freePort(),
                "signer.listen",
                listen,
                "signer.identity_file",
                "signer-identity",
                "signer.nodes",
                "['" + plain.identity().key() + "']"));
    String signerKey = "'" + ofSigner.identity().key() + "'";
    Files.writeString(file, Files.readString(file).replace("keys = \"keys\", ", ""));
    Config ofNode =
        Config.read(
            file, Map.of("validator.signer", listen, "validator.signer_identity", signerKey));
    SignerProcess signer = new SignerProcess(ofSigner);
    KestrelNode node = new KestrelNode(ofNode);
    Future<Boolean> signing = inBackground(signer::run);
    Future<Boolean> running = inBackground(node::run);
    try {
      awaitHealth(ofNode, 503, running);
      Instant deadline = Instant.now().plus(PATIENCE);
      while (!get(ofNode, "/health").body().contains("not_voting")) {
        assertThat(Instant.now()).isBefore(deadline);
        Thread.sleep(100);
      }
    } finally {
      node.stop();
      signer.stop();
      assertThat(running).succeedsWithin(PATIENCE);
      assertThat(signing).succeedsWithin(PATIENCE);
    }
  }

  private static void changeKeysAsOnlyItsOwnerCan(Config config) throws Exception {
    List<Key> added = List.of(TestNetwork.key(1));
    new Keystore(config).add(List.of(TestNetwork.seed(1)));
    KeyPort.ask(config, KeyRequest.of(KeyRequest.Kind.ADD, added, null));
    assertThat(new Keystore(config).countSalts()).isOne();

    Path file = config.keyPortFile();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    String whole = Files.readString(file);
    Files.writeString(file, whole.replaceFirst("0x.*", Hash.ZERO.toString()));
    KeyRequest export = KeyRequest.of(KeyRequest.Kind.EXPORT, added, null);
    assertThatThrownBy(() -> KeyPort.ask(config, export)).hasMessageContaining("did not answer");
    Files.writeString(file, whole);
    assertThat(KeyPort.ask(config, KeyRequest.of(KeyRequest.Kind.LIST, List.of(), null)).keys())
        .containsExactlyInAnyOrder(TestNetwork.key(0), TestNetwork.key(1));
  }

  private Config configureSigner(Key node) throws Exception {
    String listen = configure().network().listen().toString();
    Config config =
        Config.read(
            folder.resolve("node.toml"),
            Map.of("signer.listen", listen, "signer.nodes", "['" + node + "']"));
    new Keystore(config).add(List.of(TestNetwork.seed(0)));
    return config;
  }

  private interface Work {
    void run() throws Exception;
  }

  private static Future<Boolean> inBackground(Work work) {
    FutureTask<Boolean> running =
        new FutureTask<>(() -> {
          work.run();
          return true;
        });
    Thread.ofPlatform().daemon().start(running);
    return running;
  }

  private Config configure() throws IOException {
    DurableFiles.writePrivate(folder.resolve("password"), "secret\n");
    String text =
        """
        genesis = "genesis.bin"
        data = "data"
        threads = 2
        network.listen = "127.0.0.1:%d"
        rpc.listen = "127.0.0.1:%d"
        http.listen = "127.0.0.1:%d"
        validator = { keys = "keys", password_file = "password", mirror = "mirror" }
        """
            .formatted(freePort(), freePort(), freePort());
    return Config.read(Files.writeString(folder.resolve("node.toml"), text), Map.of());
  }

  private static int freePort() throws IOException {
    while (true) {
      try (ServerSocket probe = new ServerSocket(NEXT_PORT.getAndIncrement())) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        // The next may be free.
      }
    }
  }

  private void awaitHealth(Config config, int status, Future<?> running) throws Exception {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!healthIs(config, status)) {
      assertThat(running).isNotDone();
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(100);
    }
  }

  private boolean healthIs(Config config, int status) throws Exception {
    try {
      return get(config, "/health").statusCode() == status;
    } catch (IOException notListening) {
      return false;
    }
  }

  private HttpResponse<String> get(Config config, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + config.http() + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
