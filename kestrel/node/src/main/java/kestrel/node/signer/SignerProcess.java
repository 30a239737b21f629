package kestrel.node.signer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.node.Launch;
import kestrel.node.config.Config;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.wire.Address;
import kestrel.signer.PairLog;
import kestrel.signer.PairSigner;
import kestrel.signer.SignerException;
import kestrel.signer.SignerStatus;
import kestrel.store.GenesisFile;
import kestrel.transport.Identity;
import kestrel.transport.SignerChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running signer. One thread owns the rules and the log, and a thread reads each node. */
public final class SignerProcess {
  private static final Logger log = LoggerFactory.getLogger(SignerProcess.class);

  /** Beyond this many unfinished handshakes the oldest is closed, so strangers hold no place. */
  private static final int MAX_HANDSHAKES = 64;

  private final Config config;
  private final List<Key> nodes;
  private final ChainParams params;
  private final Identity identity;
  private final PairLog signingLog;
  private final PairSigner rules;

  /** It is short, so that a node which floods waits for the rules. */
  private final BlockingQueue<Runnable> inbox = new ArrayBlockingQueue<>(16, true);

  private final Queue<Socket> handshakes = new ConcurrentLinkedQueue<>();
  private final Map<Integer, SignerChannel> channels = new HashMap<>();
  private volatile SignerStatus status;
  private volatile boolean isStopping;

  public SignerProcess(Config config) throws IOException, SignerException {
    this.config = config;
    this.nodes = config.serving().nodes();
    this.params = GenesisFile.header(config.genesis()).params();
    this.identity = config.identity();
    List<byte[]> seeds = new Keystore(config).seeds();
    List<Key> keys = ValidatorKeys.keys(config);
    this.signingLog = ValidatorKeys.openPairLog(config, keys);
    signingLog.warnings().forEach(log::warn);
    if (new Launch(config.genesis()).claim(keys, config.data()) && !signingLog.mayHaveSigned()) {
      signingLog.trust(keys);
    }
    boolean failsOver = config.serving().failOver();
    this.rules =
        new PairSigner(params, seeds, signingLog, nodes.size(), failsOver, new SecureRandom());
    this.status = rules.status();
  }

  /** The file whose appearance makes a signer lift its bans, and which it then deletes. */
  public static Path liftRequest(Config config) {
    return config.data().resolve("lift-bans");
  }

  /** Serves until {@link #stop}, or until a write fails. */
  public void run() throws IOException, SignerException, InterruptedException {
    Address address = config.serving().listen();
    try (signingLog;
        ServerSocket listener = listen(address);
        var _ = new SignerPage(config, () -> status)) {
      log.info(
          "Signer {} serves {} keys ({} untrusted) on {}",
          identity.key(),
          status.keys(),
          status.untrustedKeys(),
          address);
      Thread.ofPlatform().name("signer-listener").daemon().start(() -> acceptAll(listener));
      while (!isStopping) {
        step();
      }
    } finally {
      channels.values().forEach(SignerChannel::close);
    }
  }

  public void stop() {
    isStopping = true;
  }

  /** All that has arrived shares one sync of the log. */
  private void step() throws IOException, SignerException, InterruptedException {
    List<Runnable> inputs = new ArrayList<>();
    if (inbox.poll(params.gossipMillis() / 10, TimeUnit.MILLISECONDS) instanceof Runnable first) {
      inputs.add(first);
      inbox.drainTo(inputs);
    }
    inputs.forEach(Runnable::run);
    boolean lifts = Files.exists(liftRequest(config));
    if (lifts) {
      rules.liftBans();
      Map.copyOf(channels).forEach((node, channel) -> leave(node, channel, "the bans are lifted"));
    }
    for (PairSigner.Delivery delivery : rules.finish(System.nanoTime() / 1_000_000)) {
      if (channels.get(delivery.node()) instanceof SignerChannel channel) {
        channel.send(delivery.message());
      }
    }
    if (lifts) {
      Files.delete(liftRequest(config));
    }
    SignerStatus before = status;
    status = rules.status();
    report(before, status);
  }

  private void report(SignerStatus before, SignerStatus now) {
    for (int node = 0; node < nodes.size(); node++) {
      boolean present = now.nodes().get(node).present();
      if (present && !before.nodes().get(node).present()) {
        log.info("Node {} is present", nodes.get(node).brief());
      } else if (!present && before.nodes().get(node).present()) {
        log.warn("Node {} is absent, and is not waited for", nodes.get(node).brief());
      }
    }
    if (now.rejections() > before.rejections()) {
      Set<Hash> known = Set.copyOf(before.bans());
      List<Hash> banned = now.bans().stream().filter(block -> !known.contains(block)).toList();
      log.warn("A node has rejected a block or a draft: see its log. Newly banned: {}", banned);
    }
    if (now.untrustedKeys() > before.untrustedKeys()) {
      log.error(
          "A vote was seen that the log lacks: the log is old, or its key is IN USE ELSEWHERE."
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
        handshakes.add(socket);
        Thread.ofPlatform().name("signer-reader").daemon().start(() -> serve(socket));
        if (handshakes.size() > MAX_HANDSHAKES && handshakes.poll() instanceof Socket oldest) {
          oldest.close();
        }
      } catch (IOException e) {
        log.debug("A connection was not accepted: {}", e.toString());
      }
    }
  }

  private void serve(Socket socket) {
    try (socket;
        SignerChannel channel = SignerChannel.accept(identity, socket, nodes)) {
      handshakes.remove(socket);
      read(nodes.indexOf(channel.peer()), channel);
    } catch (IOException | InterruptedException e) {
      if (handshakes.remove(socket)) {
        log.warn("Refused {}: {}", socket.getRemoteSocketAddress(), e.getMessage());
      }
    }
  }

  private void read(int node, SignerChannel channel) throws InterruptedException {
    inbox.put(() -> arrive(node, channel));
    try {
      while (true) {
        List<SignerMessage> messages = channel.receive();
        inbox.put(() -> hear(node, channel, messages));
      }
    } catch (IOException e) {
      inbox.put(() -> leave(node, channel, e.toString()));
    }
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
