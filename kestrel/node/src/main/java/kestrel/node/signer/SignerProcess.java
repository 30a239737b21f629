package kestrel.node.signer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.FileDisk;
import kestrel.node.Launch;
import kestrel.node.config.Config;
import kestrel.node.keys.KeyPort;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.ValidatorKeys;
import kestrel.pair.signer.Delivery;
import kestrel.pair.signer.PairSigner;
import kestrel.pair.signer.SignerStatus;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.wire.Address;
import kestrel.signer.FollowedSetFile;
import kestrel.signer.HeightFile;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.GenesisFile;
import kestrel.transport.Identity;
import kestrel.transport.OpenHandshakes;
import kestrel.transport.SignerChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running signer. One thread owns the rules and the log, and a thread reads each node. */
public final class SignerProcess {
  private static final Logger log = LoggerFactory.getLogger(SignerProcess.class);

  /** Each unfinished handshake holds a thread. */
  private static final int MAX_HANDSHAKES = 64;

  /** A node waits for no more of its partner's messages than this. */
  private static final int MAX_BATCH = 64;

  /** A step takes milliseconds, unless a disk hangs. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Config config;
  private final List<Key> nodes;
  private final ChainParams params;
  private final Identity identity;
  private final Keystore keystore;
  private final Signer signer;
  private final PairSigner rules;
  private final Launch launch;

  /** Each node's reader has one input here at most, so a node that floods waits for itself. */
  private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();

  private record Asked(KeyChange change, CompletableFuture<KeyChange.Result> result) {}

  private final Queue<Asked> keyChanges = new ConcurrentLinkedQueue<>();

  private final OpenHandshakes<Socket> handshakes = new OpenHandshakes<>(MAX_HANDSHAKES);
  private final Map<Integer, SignerChannel> channels = new HashMap<>();

  /** The nodes whose readers are to rest, since they are over their share (G11). */
  private final Set<Integer> flooding = ConcurrentHashMap.newKeySet();

  private long nextRefusalNanos = System.nanoTime();
  private boolean isChoiceUnreadable;
  private volatile long steppedNanos;
  private volatile SignerStatus status;
  private volatile boolean isStopping;

  public SignerProcess(Config config) throws IOException, SignerException {
    this.config = config;
    this.nodes = config.serving().nodes();
    Header genesis = GenesisFile.header(config.genesis());
    this.params = genesis.params();
    this.identity = config.identity();
    this.keystore = new Keystore(config);
    this.signer = ValidatorKeys.openSigner(config, keystore);
    signer.warnings().forEach(log::warn);
    signer.missingKeys().forEach(key -> log.warn("key {} has a log here, but was not found", key));
    List<Disk> disks =
        List.of(new FileDisk(config.signingFolder()), new FileDisk(config.validator().mirror()));
    boolean failsOver = config.serving().failOver();
    this.rules =
        new PairSigner(
            genesis,
            signer,
            nodes.stream()
                .map(node -> new FollowedSetFile(disks, genesis.hash(), node, log::warn))
                .toList(),
            number -> new HeightFile(disks.getFirst()).save(number, log::warn),
            failsOver,
            new SecureRandom(),
            System::currentTimeMillis);
    this.launch = new Launch(config.genesis());
    this.status = rules.status();
  }

  /** While this file holds a node's identity, the signer signs for that node alone (G10). */
  public static Path choiceFile(Config config) {
    return config.data().resolve("chosen-node");
  }

  /** Serves until {@link #stop}, or until a write fails. */
  public void run() throws IOException, SignerException, InterruptedException {
    Address address = config.serving().listen();
    steppedNanos = System.nanoTime();
    // The page's port is bound before the launch, but it must not show the logs as they were.
    CompletableFuture<Boolean> launched = new CompletableFuture<>();
    Supplier<SignerStatus> shown = () -> launched.thenApply(_ -> status).join();
    try (signer;
        ServerSocket listener = listen(address);
        var _ = new SignerPage(config, shown, this::isStuck);
        var _ = new KeyPort(config, keystore, this::ask)) {
      try {
        launchIfDeclared();
      } finally {
        launched.complete(true);
      }
      log.info(
          "Signer {} serves {} keys ({} untrusted) on {}",
          identity.key(),
          status.keys(),
          status.untrustedKeys(),
          address);
      Thread.ofPlatform().name("signer-listener").daemon().start(() -> acceptAll(listener));
      while (!isStopping) {
        step();
        steppedNanos = System.nanoTime();
      }
    } finally {
      channels.values().forEach(SignerChannel::close);
    }
  }

  /** S2. It comes after the ports are bound, so that a start which fails does not use it up. */
  private void launchIfDeclared() throws SignerException {
    if (launch.appliesTo(signer, config.data(), params, System.currentTimeMillis())) {
      launch.carryOut(signer, config.data());
      rules.noteLaunch();
      status = rules.status();
    } else {
      launch.take(signer.logs().stream().map(SigningLog::key).toList(), config.data());
    }
  }

  public void stop() {
    isStopping = true;
  }

  private boolean isStuck() {
    return System.nanoTime() - steppedNanos > STUCK_NANOS;
  }

  private void step() throws IOException, SignerException, InterruptedException {
    List<Runnable> inputs = new ArrayList<>();
    if (inbox.poll(params.gossipMillis() / 8, TimeUnit.MILLISECONDS) instanceof Runnable first) {
      inputs.add(first);
      inbox.drainTo(inputs);
    }
    rules.begin(System.nanoTime() / 1_000_000);
    if (keyChanges.poll() instanceof Asked asked) {
      make(asked);
    }
    rules.choose(chosenNode());
    inputs.forEach(Runnable::run);
    for (Delivery delivery : rules.finish()) {
      if (channels.get(delivery.node()) instanceof SignerChannel channel) {
        channel.send(delivery.message());
      }
    }
    SignerStatus before = status;
    status = rules.status();
    report(before, status);
    if (status.nodes().stream().anyMatch(node -> node.finalizedSlot() > 0)) {
      launch.end();
    }
  }

  private CompletableFuture<KeyChange.Result> ask(KeyChange change) {
    Asked asked = new Asked(change, new CompletableFuture<>());
    keyChanges.add(asked);
    return asked.result;
  }

  /** G14. */
  private void make(Asked asked) throws SignerException {
    try {
      asked.result.complete(rules.change(asked.change));
      // A new key's log may be untrusted, which is no sign of a twin.
      status = rules.status();
    } catch (SignerException e) {
      asked.result.completeExceptionally(e);
      if (signer.hasFailed()) {
        throw e;
      }
    }
  }

  /** A choice that cannot be read is none, so that both nodes must agree. */
  private OptionalInt chosenNode() {
    try {
      String chosen =
          Files.exists(choiceFile(config)) ? Files.readString(choiceFile(config)).strip() : "";
      isChoiceUnreadable = false;
      return IntStream.range(0, nodes.size())
          .filter(node -> nodes.get(node).toString().equals(chosen))
          .findFirst();
    } catch (NoSuchFileException _) {
      return OptionalInt.empty();
    } catch (IOException e) {
      if (!isChoiceUnreadable) {
        log.warn(
            "Cannot read {}, so no node is chosen. Run --choose again: {}",
            choiceFile(config),
            e.toString());
      }
      isChoiceUnreadable = true;
      return OptionalInt.empty();
    }
  }

  private void report(SignerStatus before, SignerStatus now) {
    for (int index = 0; index < nodes.size(); index++) {
      SignerStatus.Node was = before.nodes().get(index);
      SignerStatus.Node node = now.nodes().get(index);
      String name = node.client() + " " + nodes.get(index).brief();
      if (node.present() && !was.present()) {
        log.info("{} is present", name);
      } else if (!node.present() && was.present()) {
        String why = rules.isFlooding(index) ? "it floods the signer" : "it is late";
        log.warn(
            "{} is absent, and is not waited for: {}",
            name,
            node.connected() ? why : "it has gone");
      }
      if (node.chosen() && !was.chosen()) {
        log.warn("The operator has chosen {}, so its partner is ignored", name);
      }
    }
    if (now.disputes() > before.disputes()) {
      log.error("ALARM: one client has a bug, since {}", now.dispute());
    }
    if (Long.highestOneBit(now.refusedBeats()) > before.refusedBeats()) {
      log.warn(
          "{} heartbeats were not signed, since a node asks for more than its keys can need."
              + " In a stall, those keys are not heard",
          now.refusedBeats());
    }
    // A twin that is at work shows new votes in every round, so this is said ever more rarely.
    if (Long.highestOneBit(now.lackedVotes()) > before.lackedVotes()
        || now.untrustedKeys() > before.untrustedKeys()) {
      log.error(
          "A vote or a claim was seen that the log lacks: the log is old, or its key is IN USE ELSEWHERE."
              + " That key is silent until a new block is final without it");
    } else if (now.untrustedKeys() < before.untrustedKeys()) {
      log.info("{} of {} keys are trusted", now.keys() - now.untrustedKeys(), now.keys());
    }
  }

  private static ServerSocket listen(Address address) throws IOException {
    ServerSocket listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(address.host(), address.port()));
      return listener;
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  private void acceptAll(ServerSocket listener) {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        Socket victim = handshakes.add(socket, socket.getInetAddress());
        Thread.ofPlatform().name("signer-reader").daemon().start(() -> serve(socket));
        if (victim != null) {
          victim.close();
        }
      } catch (IOException e) {
        log.debug("A connection was not accepted: {}", e.toString());
      }
    }
  }

  private void serve(Socket socket) {
    try (socket;
        SignerChannel channel = SignerChannel.accept(identity, socket, nodes, params)) {
      handshakes.remove(socket);
      read(nodes.indexOf(channel.peer()), channel);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (handshakes.remove(socket) && mayReportRefusal()) {
        log.warn("Refused {}: {}", socket.getRemoteSocketAddress(), e.getMessage());
      }
    }
  }

  /** Once a second, since anyone who can reach the port can be refused without end. */
  private synchronized boolean mayReportRefusal() {
    long nowNanos = System.nanoTime();
    boolean isDue = nowNanos - nextRefusalNanos >= 0;
    if (isDue) {
      nextRefusalNanos = nowNanos + TimeUnit.SECONDS.toNanos(1);
    }
    return isDue;
  }

  private void read(int node, SignerChannel channel) throws InterruptedException {
    hand(() -> arrive(node, channel));
    try {
      while (true) {
        List<SignerMessage> messages = channel.receive(MAX_BATCH, SignerMessage.maxBytes(params));
        hand(() -> hear(node, channel, messages));
        if (flooding.remove(node)) {
          Thread.sleep(params.gossipMillis());
        }
      }
    } catch (IOException e) {
      hand(() -> leave(node, channel, e.toString()));
    }
  }

  /** Waits until the owning thread has taken the input in. */
  private void hand(Runnable input) throws InterruptedException {
    Semaphore taken = new Semaphore(0);
    inbox.add(() -> {
      input.run();
      taken.release();
    });
    taken.acquire();
  }

  private void arrive(int node, SignerChannel channel) {
    if (channels.put(node, channel) instanceof SignerChannel older) {
      older.close();
    }
    log.info("Node {} has connected", nodes.get(node).brief());
    rules.connected(node);
  }

  private void hear(int node, SignerChannel channel, List<SignerMessage> messages) {
    if (channel.equals(channels.get(node))) {
      messages.forEach(message -> rules.receive(node, message));
      if (rules.isFlooding(node)) {
        flooding.add(node);
      }
    }
  }

  private void leave(int node, SignerChannel channel, String reason) {
    if (channels.remove(node, channel)) {
      channel.close();
      log.info("Node {} has no connection: {}", nodes.get(node).brief(), reason);
      rules.disconnected(node);
    }
  }
}
