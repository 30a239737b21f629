package kestrel.node;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import kestrel.chain.Blockchain;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.SavedRounds;
import kestrel.engine.api.StartState;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThreads;
import kestrel.protocol.Version;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import kestrel.store.api.StoredBlock;
import kestrel.transport.Identity;
import kestrel.transport.Traffic;
import kestrel.transport.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's files and ports, runs its {@link NodeWiring}, and closes all in the opposite
 * order.
 */
public final class KestrelNode {
  private static final Logger log = LoggerFactory.getLogger(KestrelNode.class);

  private final Config config;
  private final Clock clock;
  private final CompletableFuture<@Nullable Throwable> ended = new CompletableFuture<>();
  private final NodeThreads workers = new NodeThreads(ended::complete);
  private final Deque<AutoCloseable> listeners = new ArrayDeque<>();
  private final Deque<AutoCloseable> files = new ArrayDeque<>();

  public KestrelNode(Config config) {
    this.config = config;
    this.clock = new Clock(config.test().clockOffsetMillis(), config.test().clockOffsetFile());
  }

  /** Runs until {@link #stop} or a failure, which is thrown once everything has been closed. */
  public void run() throws Exception {
    try {
      start();
      Throwable failure = ended.join();
      if (failure != null) {
        throw new NodeFailure(failure);
      }
    } finally {
      close();
    }
  }

  /** Any thread may call it. */
  public void stop() {
    ended.complete(null);
  }

  private void start() throws IOException, SignerException {

    Signer signer = openSigner();

    Blockchain chain = openChain();
    Header finalized = chain.store().finalized();
    Identity identity = Identity.loadOrCreate(config.data().resolve("identity"));
    Engine engine = restoreEngine(chain, signer, identity);
    NodeWiring parts = new NodeWiring(config, clock, workers, chain, signer, engine);
    listeners.push(parts::stop);

    Traffic traffic = new Traffic();
    if (parts.startedDiverged()) {
      parts.idle();
    } else {
      Transport transport = new Transport(identity, config.network().listen(), parts::post);
      listeners.push(transport);
      traffic = transport.traffic();
      parts.run(transport);
    }
    listeners.push(parts.serveMonitor(traffic));
    listeners.push(parts.serveRpc());
    logStart(finalized, signer);
  }

  private Signer openSigner() throws SignerException {
    Signer signer = ValidatorKeys.openSigner(config);
    files.push(signer);
    signer.warnings().forEach(log::warn);
    return signer;
  }

  private Blockchain openChain() {
    Blockchain chain = config.openChain();
    files.push(chain);
    chain.store().warnings().forEach(log::warn);
    chain.highest().loss().ifPresent(KestrelNode::logLoss);
    chain.store().blocks().unexecuted().ifPresent(blocks -> log.info("Not executed: {}", blocks));
    chain.store().forgetVerdictsUnlessBy(Installation.fingerprint());
    return chain;
  }

  private static void logLoss(String loss) {
    log.error(
        "DATA LOST: {}. Unless you deleted or restored it, check the disk. The node will not count"
            + " as caught up until it has that block again.",
        loss);
  }

  private void logStart(Header finalized, Signer signer) {
    log.info(
        "Kestrel {} starts as {} at {}. Validator keys: {}",
        Version.NUMBER,
        config.name(),
        finalized,
        signer.logs().size());
    log.info(
        "Peers: {}  RPC: ws://{}  Status: http://{}",
        config.network().listen(),
        config.rpc().listen(),
        config.http());
  }

  private Engine restoreEngine(Blockchain chain, Signer signer, Identity identity)
      throws SignerException {
    Store store = chain.store();
    byte[] saved = store.consensus();
    SavedRounds rounds = saved == null ? null : SavedRounds.decode(saved);
    Config.Network network = config.network();
    Engine engine =
        new Engine(
            new StartState(
                store.genesis(),
                chain.checkpoint(),
                rounds,
                signer.logs(),
                clock.startedMillis(),
                drawChallenge(),
                isLaunch(store, signer)),
            new NetworkSettings(
                identity.key(),
                Version.CLIENT,
                network.advertise(),
                signer.peerProofs(identity.key()),
                network.bootNodes(),
                network.maxPeers(),
                network.validatorPeers(),
                network.discovery(),
                config.followsVotes()),
            new SplittableRandom());
    for (StoredBlock block : store.unfinalized()) {
      engine.restore(block.header(), block.whole());
    }
    return engine;
  }

  private Challenge drawChallenge() {
    long fixed = config.test().challenge();
    return fixed == 0 ? Challenge.draw(new SecureRandom()) : new Challenge(0, fixed);
  }

  private boolean isLaunch(Store store, Signer signer) {
    List<Key> keys = signer.logs().stream().map(SigningLog::key).toList();
    boolean isLaunch =
        new Launch(config.genesis()).claim(keys, config.data()) && store.finalized().number() == 0;
    if (isLaunch) {
      log.info("This start launches a new network, so every signing log is trusted");
    }
    return isLaunch;
  }

  /** A database must not be closed under a thread that is using it; leaving it open is safe. */
  private void close() throws Exception {
    for (AutoCloseable listener : listeners) {
      listener.close();
    }
    if (workers.stop()) {
      for (AutoCloseable file : files) {
        file.close();
      }
    }
  }
}
