package kestrel.node;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.node.config.Config;
import kestrel.node.loop.Clock;
import kestrel.node.loop.EventLoop;
import kestrel.node.loop.NodeThreads;
import kestrel.node.monitor.MonitorServer;
import kestrel.node.monitor.OperatorMethods;
import kestrel.node.monitor.StatusCollector;
import kestrel.node.monitor.Warnings;
import kestrel.node.service.Activity;
import kestrel.node.service.BlockService;
import kestrel.node.service.ConflictWatch;
import kestrel.node.service.DiskService;
import kestrel.node.service.DivergenceService;
import kestrel.node.service.HeadPublisher;
import kestrel.node.service.PeerService;
import kestrel.node.service.PoolService;
import kestrel.node.service.SavedAddresses;
import kestrel.node.service.ShadowRecord;
import kestrel.protocol.Version;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import kestrel.rpc.json.RpcServer;
import kestrel.rpc.json.Service;
import kestrel.signer.Signer;
import kestrel.transport.Traffic;
import kestrel.transport.Transport;
import kestrel.txpool.PoolMaintainer;
import kestrel.txpool.TransactionPool;

/** What surrounds the engine, and how each piece is joined to the others. */
final class NodeWiring {
  private final Config config;
  private final Clock clock;
  private final NodeThreads workers;
  private final Blockchain chain;
  private final Engine engine;
  private final DivergenceService divergences;
  private final boolean startedDiverged;
  private final ShadowRecord shadow;
  private final EventLoop loop;
  private final PoolService transactions;
  private final PoolMaintainer maintainer;
  private final DiskService disk;
  private final ChainView view;
  private final StatusCollector collector;
  private final ChainApi api;

  NodeWiring(
      Config config,
      Clock clock,
      NodeThreads workers,
      Blockchain chain,
      Signer signer,
      Engine engine) {
    this.config = config;
    this.clock = clock;
    this.workers = workers;
    this.chain = chain;
    this.engine = engine;
    divergences = new DivergenceService(chain, config.data());
    startedDiverged = divergences.stillDiverged();
    shadow = startShadowing(signer);
    loop = new EventLoop(engine, clock);

    Activity activity = new Activity();
    transactions = new PoolService(chain, config, workers, activity, loop::post);
    TransactionPool pool = transactions.pool();
    maintainer = new PoolMaintainer(chain, pool);
    disk = new DiskService(chain, signer, maintainer, clock, workers.pool("disk", 1), loop::post);

    Header finalized = chain.store().finalized();
    boolean caughtUp = engine.consensus().isCaughtUp() && chain.highest().isReachedBy(finalized);
    view =
        new ChainView(
            chain.store(), new ChainHead(finalized, finalized, caughtUp, startedDiverged));
    collector =
        new StatusCollector(
            config, chain, loop, pool, divergences, clock, activity, new Warnings(clock));
    OperatorMethods operator =
        new OperatorMethods(loop, disk, divergences, chain, collector, shadow);
    api =
        new ChainApi(
            view, chain.importer(), pool, Version.NUMBER, operator::peers, config.rpc().limits());
    operator.addTo(api.methods());
    if (config.test().clockSkips()) {
      operator.addClockSkipping(api.methods(), clock);
    }
  }

  /** D3: the block of an earlier divergence has been executed again, and is still rejected. */
  boolean startedDiverged() {
    return startedDiverged;
  }

  /** Starts the consensus thread, with these sockets. */
  void run(Transport transport) {
    PeerService peers =
        new PeerService(
            transport,
            chain.blocks(),
            workers.shared("verify", config.threads()),
            workers.pool("serve", 2),
            workers.pool("serve-state", Math.clamp(config.threads() / 2, 1, 4)),
            loop::post);
    BlockService blocks = new BlockService(chain, transactions.pool(), clock, workers, loop::post);
    HeadPublisher publisher = HeadPublisher.of(view, chain.highest(), maintainer, api, workers);
    EffectRouter effects =
        new EffectRouter(
            peers, blocks, disk, transactions, divergences, publisher, collector, shadow);
    Launch launch = new Launch(config.genesis());
    SavedAddresses addresses = new SavedAddresses(config.data(), workers.pool("addresses", 1));
    engine.restore(addresses.read());
    ConflictWatch conflicts =
        new ConflictWatch(
            chain.store(), workers.pool("conflicts", 1), loop::post, divergences::keepConflict);
    Consumer<Event> handled =
        event -> {
          effects.handled(event, engine);
          collector.warnings().look(event, engine);
          launch.follow(engine.consensus().checkpoint().header());
          addresses.saveIfDue(engine, clock.timerMillis());
          conflicts.handled(event, engine.consensus(), clock.timerMillis());
        };
    workers
        .pool("consensus", 1)
        .execute(() -> {
          loop.run(effects::carryOut, handled);
          addresses.saveNow(engine);
        });
  }

  /** Starts the consensus thread only to answer questions. */
  void idle() {
    workers.pool("consensus", 1).execute(loop::idle);
  }

  void post(Event event) {
    loop.post(event);
  }

  void stop() {
    loop.stop();
  }

  MonitorServer serveMonitor(Traffic traffic) throws IOException {
    return new MonitorServer(
        config.http(), config.rpc().access(), collector::take, collector.activity(), traffic);
  }

  RpcServer serveRpc() throws IOException {
    Config.Rpc rpc = config.rpc();
    Activity activity = collector.activity();
    Service service =
        new Service(
            api.methods(), rpc.access(), rpc.limits(), activity::refused, activity::readFailed);
    return new RpcServer(rpc.listen(), service, workers.shared("rpc", config.threads()));
  }

  /** A key that has been switched to this node needs no shadow. */
  private ShadowRecord startShadowing(Signer signer) {
    List<Key> own = signer.logs().stream().map(SigningLog::key).toList();
    List<Key> keys = config.shadowed().stream().filter(key -> !own.contains(key)).toList();
    keys.forEach(engine.consensus()::shadow);
    return new ShadowRecord(keys, config.data(), chain.blocks()::header, workers.pool("shadow", 1));
  }
}
