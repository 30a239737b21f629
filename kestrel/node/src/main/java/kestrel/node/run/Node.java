package kestrel.node.run;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import kestrel.codec.Challenge;
import kestrel.codec.Header;
import kestrel.consensus.Engine;
import kestrel.consensus.KeyLog;
import kestrel.consensus.SavedRounds;
import kestrel.consensus.Start;
import kestrel.consensus.net.NetworkSettings;
import kestrel.crypto.Key;
import kestrel.network.Identity;
import kestrel.network.Traffic;
import kestrel.network.Transport;
import kestrel.node.Launch;
import kestrel.node.Main;
import kestrel.node.ValidatorKeys;
import kestrel.node.config.Config;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import kestrel.store.StoredBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's files and ports, runs its {@link Parts}, and closes all in the opposite order. */
public final class Node {
  private static final Logger log = LoggerFactory.getLogger(Node.class);

  private final Config config;
  private final Clock clock;
  private final CompletableFuture<@Nullable Throwable> ended = new CompletableFuture<>();
  private final Workers workers = new Workers(ended::complete);
  private final Deque<AutoCloseable> listeners = new ArrayDeque<>();
  private final Deque<AutoCloseable> files = new ArrayDeque<>();

  public Node(Config config) {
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

    Chain chain = openChain();
    Header finalized = chain.store().finalized();
    Identity identity = Identity.loadOrCreate(config.data().resolve("identity"));
    Engine engine = restoreEngine(chain, signer, identity);
    Parts parts = new Parts(config, clock, workers, chain, signer, engine);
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

  private Chain openChain() {
    Chain chain = Chain.open(config);
    files.push(chain);
    chain.store().warnings().forEach(log::warn);
    chain.highest().loss().ifPresent(Node::logLoss);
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
        Main.VERSION,
        config.name(),
        finalized,
        signer.logs().size());
    log.info(
        "Peers: {}  RPC: ws://{}  Status: http://{}",
        config.network().listen(),
        config.rpc().listen(),
        config.http());
  }

  private Engine restoreEngine(Chain chain, Signer signer, Identity identity)
      throws SignerException {
    Store store = chain.store();
    byte[] saved = store.consensus();
    SavedRounds rounds = saved == null ? null : SavedRounds.decode(saved);
    Config.Network network = config.network();
    Engine engine =
        new Engine(
            new Start(
                store.genesis(),
                chain.checkpoint(),
                rounds,
                signer.logs(),
                clock.startedMillis(),
                drawChallenge(),
                isLaunch(store, signer)),
            new NetworkSettings(
                identity.key(),
                "kestrel/" + Main.VERSION,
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
    List<Key> keys = signer.logs().stream().map(KeyLog::key).toList();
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
