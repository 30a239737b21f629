package kestrel.node;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import kestrel.chain.Blockchain;
import kestrel.files.DurableFiles;
import kestrel.files.FileDisk;
import kestrel.node.config.Config;
import kestrel.node.config.IdentityCopy;
import kestrel.node.disk.SnapshotService;
import kestrel.node.keys.KeyPort;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.ValidatorKeys;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.SystemThreads;
import kestrel.node.monitor.DiskSpeed;
import kestrel.node.monitor.MonitorServer;
import kestrel.node.monitor.StakeReport;
import kestrel.node.monitor.StatusCollector;
import kestrel.node.peers.ConnectedPeers;
import kestrel.node.pool.AcceptedFile;
import kestrel.pair.link.SignerLink;
import kestrel.protocol.Version;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.rpc.json.RpcServer;
import kestrel.rpc.json.Service;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.statesync.Backfill;
import kestrel.statesync.FirstPeers;
import kestrel.transport.Identity;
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
  private final Surroundings surroundings;
  private final CompletableFuture<@Nullable Throwable> ended = new CompletableFuture<>();
  private final Launch launch;
  private final Deque<AutoCloseable> listeners = new ArrayDeque<>();
  private final Deque<AutoCloseable> files = new ArrayDeque<>();
  private StakeReport.Reader stakes = StakeReport.Reader.NONE;

  public KestrelNode(Config config) {
    this(config, Surroundings.real(config));
  }

  public KestrelNode(Config config, Surroundings surroundings) {
    this.config = config;
    this.launch = new Launch(config.genesis());
    this.surroundings = surroundings;
  }

  /** Runs until {@link #stop} or a failure, which is thrown once everything has been closed. */
  public void run() throws Exception {
    try {
      runOnce();
    } catch (Launch.Missed _) {
      log.info("The network was launched while this node started, so it starts as any other time");
      runOnce();
    }
  }

  private void runOnce() throws Exception {
    SystemThreads threads = new SystemThreads(config.threads(), ended::complete);
    try {
      start(threads);
      Throwable failure = ended.join();
      if (failure != null) {
        throw new NodeFailure(failure);
      }
    } finally {
      close(threads);
    }
  }

  /** Call before {@link #run}. */
  public void showStakes(StakeReport.Reader reader) {
    stakes = reader;
  }

  /** The listener hears of a stop or a failure at once, before anything is closed. */
  public void whenEnding(Runnable listener) {
    var _ = ended.thenRun(listener);
  }

  /** Any thread may call it. */
  public void stop() {
    ended.complete(null);
  }

  private void start(SystemThreads threads) throws IOException, SignerException {
    CompletableFuture<?> libraries = Libraries.load(threads);
    Keystore keystore = new Keystore(config);
    Signer signer = openSigner(keystore);

    // Before the chain is opened, so that the node's own reads do not count against the disk.
    DiskSpeed.report(config.data(), config.chainFolder());
    Blockchain chain = openChain();
    Header finalized = chain.store().finalized();
    Identity identity = config.identity();
    AcceptedFile acceptedFile = AcceptedFile.lock(new FileDisk(config.transactionsFolder()));
    files.push(acceptedFile);
    NodeWorld world =
        new NodeWorld(
            surroundings.clock(),
            threads,
            chain,
            signer,
            linkToSigner(identity, chain.store().genesis()),
            new FileDisk(config.signingFolder()),
            acceptedFile.disk(),
            new FileDisk(config.keepersFolder()),
            identity.key(),
            identity.secretHash(),
            surroundings.challenge(),
            new SplittableRandom());
    NodeWiring node = new NodeWiring(config, world, launch, stakes);
    files.push(node::stopped);
    new IdentityCopy(config).save();

    libraries.join();
    ClientPlaces places = ClientPlaces.inThisProcess(config.rpc().limits().connections());
    Transport transport = new Transport(identity, config.network().listen(), node::post);
    listeners.push(transport);
    Service rpc = node.rpc().withConnections(places.forPublic());
    surroundings.moreMethods().accept(rpc.methods(), node::post);
    StatusCollector status = node.collector();
    listeners.push(
        new MonitorServer(
            config.http(), rpc.access(), status::take, status.activity(), transport.traffic()));
    Service operatorsRpc = node.operatorsRpc().withConnections(places.forOperator());
    SnapshotService snapshots =
        new SnapshotService(chain.store(), config.data(), threads.executor(NodeThread.SNAPSHOT));
    listeners.push(snapshots);
    snapshots.addTo(operatorsRpc.methods());
    serveOperator(operatorsRpc, threads);
    listeners.push(
        new RpcServer(
            config.rpc().listen(), rpc, threads.executor(NodeThread.RPC), config.threads()));
    if (config.validator().hasPlaceForKeys()) {
      listeners.push(new KeyPort(config, keystore, node::change));
    }
    node.run(transport);
    logStart(finalized, signer);
    if (config.storage().archive()) {
      threads.executor(NodeThread.BACKFILL).execute(() -> backfill(chain, node));
    }
  }

  private void backfill(Blockchain chain, NodeWiring node) {
    Config.Network network = config.network();
    try {
      new Backfill(chain.store())
          .run(
              network.listen(),
              new FirstPeers(network.firstPeers(), network.pinned(), network.discovery()),
              new ConnectedPeers(node::post));
    } catch (IOException e) {
      log.warn("Older blocks will not be fetched until a restart: {}", e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveOperator(Service service, SystemThreads threads) throws IOException {
    Address asked = config.rpc().operatorListen();
    RpcServer server = new RpcServer(asked, service, threads.executor(NodeThread.RPC), 1);
    listeners.push(server);
    DurableFiles.write(
        config.operatorAddressFile(), new Address(asked.host(), server.port()) + "\n");
  }

  private Signer openSigner(Keystore keystore) throws SignerException {
    Signer signer = ValidatorKeys.openSigner(config, keystore);
    files.push(signer);
    signer.warnings().forEach(log::warn);
    return signer;
  }

  private @Nullable SignerLink linkToSigner(Identity identity, Header genesis) {
    if (!(config.validator().signer() instanceof Config.SignerContact contact)) {
      return null;
    }
    SignerLink link = new SignerLink(identity, contact.address(), contact.identity(), genesis);
    listeners.push(link);
    log.info("The signer at {} holds the keys. This node is {}", contact.address(), identity.key());
    return link;
  }

  private Blockchain openChain() {
    Blockchain chain = config.openChain(surroundings.storage());
    files.push(chain);
    chain.store().warnings().forEach(log::warn);
    chain.highest().loss().ifPresent(KestrelNode::logLoss);
    chain.store().blocks().unexecuted().ifPresent(blocks -> log.info("Not executed: {}", blocks));
    ScaleWriter judge = new ScaleWriter().raw(Installation.fingerprint());
    for (var each : config.substitutes().load().all()) {
      log.warn("SUBSTITUTE: this node runs {}", each);
      judge.u32(each.from()).hash(each.replaces()).hash(each.hash());
    }
    chain.store().forgetVerdictsUnlessBy(judge.toBytes());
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

  /** A database must not be closed under a thread that is using it; leaving it open is safe. */
  private void close(SystemThreads threads) throws Exception {
    closeAll(listeners);
    if (threads.stop()) {
      closeAll(files);
    }
  }

  private static void closeAll(Deque<AutoCloseable> opened) throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }
}
