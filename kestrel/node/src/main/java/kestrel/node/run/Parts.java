package kestrel.node.run;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import kestrel.codec.Header;
import kestrel.consensus.Engine;
import kestrel.consensus.Event;
import kestrel.consensus.KeyLog;
import kestrel.crypto.Key;
import kestrel.execution.pool.Pool;
import kestrel.network.Traffic;
import kestrel.network.Transport;
import kestrel.node.Launch;
import kestrel.node.Main;
import kestrel.node.config.Config;
import kestrel.node.monitor.Activity;
import kestrel.node.monitor.MonitorServer;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import kestrel.rpc.Standing;
import kestrel.rpc.json.RpcServer;
import kestrel.rpc.json.Service;
import kestrel.signer.Signer;

/** What surrounds the engine, and how each piece is joined to the others. */
final class Parts {
  private final Config config;
  private final Clock clock;
  private final Workers workers;
  private final Chain chain;
  private final Engine engine;
  private final Disagreements disagreements;
  private final boolean startedDiverged;
  private final ShadowRecord shadow;
  private final Loop loop;
  private final PoolGossip transactions;
  private final PoolFollower follower;
  private final Writes writes;
  private final ChainView view;
  private final Overviews overviews;
  private final ChainApi api;

  Parts(Config config, Clock clock, Workers workers, Chain chain, Signer signer, Engine engine) {
    this.config = config;
    this.clock = clock;
    this.workers = workers;
    this.chain = chain;
    this.engine = engine;
    disagreements = new Disagreements(chain, config.data());
    startedDiverged = disagreements.stillDiverged();
    shadow = startShadowing(signer);
    loop = new Loop(engine, clock);

    Activity activity = new Activity();
    transactions = new PoolGossip(chain, config, workers, activity, loop::post);
    Pool pool = transactions.pool();
    follower = new PoolFollower(chain, pool);
    writes = new Writes(chain, signer, follower, clock, workers.pool("disk", 1), loop::post);

    Header finalized = chain.store().finalized();
    boolean caughtUp = engine.consensus().isCaughtUp() && chain.highest().isReachedBy(finalized);
    view =
        new ChainView(chain.store(), new Standing(finalized, finalized, caughtUp, startedDiverged));
    overviews =
        new Overviews(
            config, chain, loop, pool, disagreements, clock, activity, new Warnings(clock));
    OperatorMethods operator =
        new OperatorMethods(loop, writes, disagreements, chain, overviews, shadow);
    api =
        new ChainApi(
            view, chain.importer(), pool, Main.VERSION, operator::peers, config.rpc().limits());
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
    Links links =
        new Links(
            transport,
            chain.shelf(),
            workers.shared("verify", config.threads()),
            workers.pool("serve", 2),
            workers.pool("serve-state", Math.clamp(config.threads() / 2, 1, 4)),
            loop::post);
    BlockWork blocks = new BlockWork(chain, transactions.pool(), clock, workers, loop::post);
    Publisher publisher = Publisher.of(view, chain.highest(), follower, api, workers);
    Effects effects =
        new Effects(
            links, blocks, writes, transactions, disagreements, publisher, overviews, shadow);
    Launch launch = new Launch(config.genesis());
    SavedAddresses addresses = new SavedAddresses(config.data(), workers.pool("addresses", 1));
    engine.restore(addresses.read());
    ConflictWatch conflicts =
        new ConflictWatch(
            chain.store(), workers.pool("conflicts", 1), loop::post, disagreements::keepConflict);
    Consumer<Event> handled =
        event -> {
          effects.handled(event, engine);
          overviews.warnings().look(event, engine);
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
        config.http(), config.rpc().access(), overviews::take, overviews.activity(), traffic);
  }

  RpcServer serveRpc() throws IOException {
    Config.Rpc rpc = config.rpc();
    Activity activity = overviews.activity();
    Service service =
        new Service(
            api.methods(), rpc.access(), rpc.limits(), activity::refused, activity::readFailed);
    return new RpcServer(rpc.listen(), service, workers.shared("rpc", config.threads()));
  }

  /** A key that has been switched to this node needs no shadow. */
  private ShadowRecord startShadowing(Signer signer) {
    List<Key> own = signer.logs().stream().map(KeyLog::key).toList();
    List<Key> keys = config.shadowed().stream().filter(key -> !own.contains(key)).toList();
    keys.forEach(engine.consensus()::shadow);
    return new ShadowRecord(keys, config.data(), chain.shelf()::header, workers.pool("shadow", 1));
  }
}
