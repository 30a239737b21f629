package kestrel.node.run;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import kestrel.codec.Header;
import kestrel.consensus.Engine;
import kestrel.consensus.KeyLog;
import kestrel.consensus.SavedRounds;
import kestrel.consensus.Start;
import kestrel.consensus.net.NetworkSettings;
import kestrel.crypto.Key;
import kestrel.execution.pool.Pool;
import kestrel.network.Identity;
import kestrel.network.Traffic;
import kestrel.network.Transport;
import kestrel.node.Main;
import kestrel.node.ValidatorKeys;
import kestrel.node.config.Config;
import kestrel.node.monitor.Activity;
import kestrel.node.monitor.MonitorServer;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import kestrel.rpc.Standing;
import kestrel.rpc.json.RpcServer;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import kestrel.store.StoredBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the parts together, and takes them apart again in the opposite order. */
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
    this.clock = new Clock(config.test().clockOffsetMillis());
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
    // Freshness counts from the moment the logs are locked (S2), so that comes before slower work.
    Signer signer = ValidatorKeys.openSigner(config);
    files.push(signer);
    long startedMillis = clock.nowMillis();
    signer.warnings().forEach(log::warn);

    Chain chain = Chain.open(config);
    files.push(chain);
    chain.store().warnings().forEach(log::warn);
    chain.store().forgetVerdictsUnlessBy(Installation.fingerprint());
    Disagreements disagreements = new Disagreements(chain, config.data());
    boolean diverged = disagreements.stillDiverged();

    Identity identity = Identity.loadOrCreate(config.data().resolve("identity"));
    Engine engine = restoreEngine(chain, signer, identity, startedMillis);
    ShadowRecord shadow = startShadowing(engine, chain, signer);
    Loop loop = new Loop(engine, clock);
    listeners.push(loop::stop);

    PoolGossip transactions = new PoolGossip(chain, config, workers, loop::post);
    Pool pool = transactions.pool();
    PoolFollower follower = new PoolFollower(chain, pool);
    Writes writes = new Writes(chain, signer, follower, clock, workers.pool("disk", 1), loop::post);

    Header finalized = chain.store().finalized();
    boolean caughtUp = engine.consensus().isCaughtUp();
    ChainView view =
        new ChainView(chain.store(), new Standing(finalized, finalized, caughtUp, diverged));
    Overviews overviews =
        new Overviews(config, chain, loop, pool, disagreements, clock, new Activity());
    OperatorMethods operator =
        new OperatorMethods(loop, writes, disagreements, chain.times(), overviews, shadow);
    ChainApi api = new ChainApi(view, chain.importer(), pool, Main.VERSION, operator::peers);
    operator.addTo(api.methods());
    if (config.test().clockSkips()) {
      operator.addClockSkipping(api.methods(), clock);
    }

    Executor consensusThread = workers.pool("consensus", 1);
    Traffic traffic = new Traffic();
    if (diverged) {
      consensusThread.execute(loop::idle);
    } else {
      Links links = openLinks(chain, identity, loop);
      BlockWork blocks = new BlockWork(chain, pool, clock, workers, loop::post);
      Publisher publisher = Publisher.of(view, follower, api, workers);
      Effects effects =
          new Effects(
              links, blocks, writes, transactions, disagreements, publisher, overviews, shadow);
      consensusThread.execute(() -> loop.run(effects));
      traffic = links.transport().traffic();
    }
    listeners.push(
        new MonitorServer(config.http(), overviews::take, overviews.activity(), traffic));
    listeners.push(new RpcServer(config.rpc(), api.methods(), sharedPool("rpc")));
    logStart(finalized, signer);
  }

  /** A key that has been switched to this node needs no shadow. */
  private ShadowRecord startShadowing(Engine engine, Chain chain, Signer signer) {
    List<Key> own = signer.logs().stream().map(KeyLog::key).toList();
    List<Key> keys = config.shadowed().stream().filter(key -> !own.contains(key)).toList();
    keys.forEach(engine.consensus()::shadow);
    return new ShadowRecord(keys, config.data(), chain.shelf()::header, workers.pool("shadow", 1));
  }

  private void logStart(Header finalized, Signer signer) {
    log.info(
        "Kestrel {} starts as {} at {}, with {} validator keys",
        Main.VERSION,
        config.name(),
        finalized,
        signer.logs().size());
    log.info(
        "Peers: {}  RPC: ws://{}  Status: http://{}",
        config.network().listen(),
        config.rpc(),
        config.http());
  }

  private Engine restoreEngine(Chain chain, Signer signer, Identity identity, long startedMillis)
      throws SignerException {
    Store store = chain.store();
    byte[] saved = store.consensus();
    SavedRounds rounds = saved == null ? null : SavedRounds.decode(saved);
    Config.Network network = config.network();
    Engine engine =
        new Engine(
            new Start(store.genesis(), chain.checkpoint(), rounds, signer.logs(), startedMillis),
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

  private Links openLinks(Chain chain, Identity identity, Loop loop) throws IOException {
    Transport transport = new Transport(identity, config.network().listen(), loop::post);
    listeners.push(transport);
    return new Links(
        transport,
        chain.shelf(),
        sharedPool("verify"),
        workers.pool("serve", 2),
        workers.pool("serve-state", Math.clamp(config.threads() / 2, 1, 4)),
        loop::post);
  }

  private Executor sharedPool(String name) {
    return workers.shared(name, config.threads());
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
