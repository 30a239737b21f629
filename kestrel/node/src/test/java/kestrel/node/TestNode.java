package kestrel.node;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Label;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.accepted.AcceptedTransactions;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.files.MemoryDisk;
import kestrel.node.config.Config;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.SteppedThreads;
import kestrel.node.monitor.Overview;
import kestrel.node.monitor.StakeReport;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.rpc.json.DirectClient;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * A real node's wiring, services, signer and store, on threads that the test steps. Its disks
 * outlast {@link #kill}, so it can be started again.
 */
final class TestNode {
  /** What lasts from a start to a kill. */
  private record Life(
      SteppedThreads threads,
      Blockchain chain,
      NodeWiring wiring,
      TestWires wires,
      DirectClient rpc) {}

  final Config config;
  final MemoryDisk signingLog = new MemoryDisk();
  final MemoryDisk mirror = new MemoryDisk();
  MemoryDisk transactions = new MemoryDisk();
  MemoryDisk keepers = new MemoryDisk();
  StakeReport.Reader stakes = StakeReport.Reader.NONE;

  private final TestNetwork network;
  private final int index;
  private final List<byte[]> seeds;
  private final SplittableRandom random;
  private @Nullable Life life;
  private int losses;

  TestNode(TestNetwork network, int index, Map<String, String> settings, List<byte[]> seeds) {
    this.network = network;
    this.index = index;
    this.seeds = new ArrayList<>(seeds);
    this.random = new SplittableRandom(index);
    String text = "genesis = 'genesis.bin'\ndata = 'node-%d'\nthreads = 2".formatted(index);
    try {
      config =
          Config.read(Files.writeString(network.folder.resolve(index + ".toml"), text), settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start() {
    SteppedThreads threads = new SteppedThreads(network.nowMillis());
    Blockchain chain = config.openChain(config.storeOptions().unsynced());
    try {
      Signer signer = Signer.open(network.genesis.hash(), seeds, signingLog, mirror, true);
      Challenge challenge = Challenge.draw(random);
      NodeWiring wiring =
          new NodeWiring(
              config,
              new NodeWorld(
                  threads,
                  threads,
                  chain,
                  signer,
                  null,
                  signingLog,
                  transactions,
                  keepers,
                  identity(),
                  Hash.of(identity().toBytes()),
                  challenge,
                  random),
              new Launch(config.genesis()),
              stakes);
      TestWires wires = new TestWires(network, this, wiring::post);
      DirectClient rpc =
          new DirectClient(wiring.rpc(), () -> threads.step(NodeThread.SAVER) || network.step());
      life = new Life(threads, chain, wiring, wires, rpc);
      wiring.run(wires);
    } catch (IOException | SignerException e) {
      throw new AssertionError("a node starts after any crash", e);
    }
  }

  /**
   * Tasks that have not run never will, and the signer and the accepted file lose whatever they had
   * not synced.
   */
  void kill() {
    wires().cut();
    chain().close();
    signingLog.cutPower(0);
    mirror.cutPower(0);
    transactions.cutPower(0);
    keepers.cutPower(0);
    life = null;
  }

  /** As the command does, it keeps new keys before it asks the node. */
  CompletableFuture<KeyChange.Result> change(KeyChange change) {
    if (change instanceof KeyChange.Add add) {
      seeds.addAll(add.seeds());
    }
    return life().wiring().change(change);
  }

  /** For a stopped full node. */
  void loseData() {
    try (Stream<Path> files = Files.walk(config.data())) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    transactions = new MemoryDisk();
  }

  /** Its list of keepers and its identity go too. */
  void loseMachine() {
    loseData();
    keepers = new MemoryDisk();
    losses++;
  }

  /** About a quarter of them. The two that release clients' answers go together. */
  void stickSomeThreads(Random random) {
    Stream<NodeThread> some =
        Stream.of(NodeThread.values())
            .filter(thread -> thread != NodeThread.COPIES && random.nextInt(4) == 0)
            .flatMap(thread ->
                thread == NodeThread.SAVER
                    ? Stream.of(thread, NodeThread.COPIES)
                    : Stream.of(thread));
    threads().stick(some.toArray(NodeThread[]::new));
  }

  /** Ends any cut, and lets every thread run. */
  void heal() {
    wires().heal();
    threads().stick();
  }

  boolean isRunning() {
    return life != null;
  }

  Address address() {
    return new Address("10.0." + index + ".1", 30333);
  }

  Key identity() {
    return Key.fromBytes(Hash.of(Arrays.copyOf(new byte[] {(byte) index}, 1 + losses)).toBytes());
  }

  DirectClient newConnection() {
    return new DirectClient(life().wiring().rpc(), network::step);
  }

  DirectClient operatorsRpc() {
    return new DirectClient(life().wiring().operatorsRpc(), network::step);
  }

  SteppedThreads threads() {
    return life().threads();
  }

  Blockchain chain() {
    return life().chain();
  }

  TestWires wires() {
    return life().wires();
  }

  DirectClient rpc() {
    return life().rpc();
  }

  Overview overview() {
    return life().wiring().collector().take();
  }

  AcceptedTransactions accepted() {
    return life().wiring().accepted();
  }

  TransactionPool pool() {
    return life().wiring().collector().pool();
  }

  /** Gives consensus a header, past the checks that gossip would make first. */
  void engineHears(Header header) {
    life()
        .wiring()
        .collector()
        .loop()
        .ask(engine -> {
          engine.consensus().header(header);
          return header;
        });
    // An event that changes nothing, but has consensus look at what it was given.
    life()
        .wiring()
        .post(new Event.WallClockMoved(threads().wallMillis() - threads().timerMillis()));
    threads().runAll();
  }

  void post(Event event) {
    life().wiring().post(event);
  }

  /** F as the store has it, whoever has heard. */
  Header durable() {
    return chain().store().finalized();
  }

  /** The sum of a counter's series that have all these label values. */
  double count(String metric, String... labels) {
    return life().wiring().collector().activity().registry().scrape(metric::equals).stream()
        .flatMap(snapshot -> ((CounterSnapshot) snapshot).getDataPoints().stream())
        .filter(point ->
            point.getLabels().stream().map(Label::getValue).toList().containsAll(List.of(labels)))
        .mapToDouble(point -> point.getValue())
        .sum();
  }

  private Life life() {
    return requireNonNull(life, "the node is not running");
  }
}
