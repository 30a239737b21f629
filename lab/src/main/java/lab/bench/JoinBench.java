package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import lab.AnySeed;
import lab.Folders;
import lab.ledger.Accounts;
import lab.network.Client;
import lab.network.NodePlan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab bench join}: how quickly a new node fetches a large state from a moving chain. */
@Command(
    name = "join",
    description = {
      "Times kestrel join, from validators that share a state made from a seed, and are under load.",
      "The join is killed a third of the way and run again. The node then runs until it has caught"
          + " up, and must agree with the validators."
    },
    showDefaultValues = true,
    sortOptions = false)
final class JoinBench implements Callable<Integer> {
  private static final int MIN_ACCOUNTS = 100;
  private static final int PORTS_PER_NODE = 3;
  private static final Duration OUTAGE = Duration.ofMinutes(1);

  @Option(names = "--accounts", description = "145000000 make about 40 GB, and need 57 of disk.")
  private int accounts = 1_000_000;

  @Option(names = "--seed", converter = AnySeed.class)
  private long seed = 1;

  @Option(names = "--servers", description = "They share the four validators' keys.")
  private int servers = 2;

  @Option(names = "--client", description = "What the servers run: KESTREL or ORDO.")
  private Client client = Client.KESTREL;

  @Option(names = "--rate", description = "Transactions a second. 333 fill every block.")
  private double rate = 300;

  @Option(names = "--cores", description = "Each node is held to this many of its own.")
  private int cores = 4;

  @Option(names = "--heap-mb", description = "The joining node's heap.")
  private int heapMb = 2048;

  // Reads as a node does by default; the gain was not measured. Off, so that a state which fits in
  // memory does not hide the disk. Turn it on to measure a small chain. See
  // journal/decisions/node/joining.md.
  @Option(names = "--page-cache", description = "Let Kestrel read through the page cache.")
  private boolean pageCache;

  @Option(names = "--line-mb-s", description = "Narrow the joining node's line to this; 0 not to.")
  private double lineMbPerSecond;

  @Option(names = "--slot-millis", description = "A state expires after 256 slots.")
  private long slotMillis = 6000;

  @Option(names = "--pause-seconds", description = "Between the kill and the second run.")
  private long pauseSeconds;

  @Option(names = "--kill-every-seconds", description = "Go on killing it this often; 0 not to.")
  private long killEverySeconds;

  @Option(
      names = "--minutes",
      description =
          "Keep the load going for this long in all, through a wallet's node. After the join, a"
              + " server is killed and started again. It needs four servers.")
  private long minutes;

  // Proves that the joined state is whole; there is no gain to measure. Off, since it reads all of
  // it again. Turn it on after a change to joining, or with kills. See
  // journal/decisions/node/joining.md.
  @Option(names = "--verify", description = "At the end, hash the whole joined state again.")
  private boolean verify;

  @Option(names = "--java-options", description = "More JVM flags for the join, as for a profiler.")
  private String javaOptions = "";

  @Option(names = "--server-java-options", description = "The same for the servers.")
  private String serverJavaOptions = "";

  @Option(names = "--port", description = "The first of the ports to use, three for each node.")
  private int firstPort = 21_000;

  @Mixin private Outputs outputs;

  @Override
  public Integer call() throws InterruptedException {
    return outputs.run(this::run);
  }

  private void run(Path folder, ObjectNode report) throws IOException, InterruptedException {
    Workload workload = new Workload(seed, accounts);
    if (accounts < MIN_ACCOUNTS || servers < 1 || servers > 4 || cores < 1 || rate <= 0) {
      throw new IllegalArgumentException(
          "it needs %d accounts, 1 to 4 servers, a core and some load".formatted(MIN_ACCOUNTS));
    }
    if (minutes > 0 && servers < 4) {
      throw new IllegalArgumentException("with under four servers, killing one stops finality");
    }
    Workspace workspace = makeState(folder, workload);
    Path homes = folder.resolve("join");
    Folders.delete(homes);
    Path genesisFile = Files.createDirectories(homes).resolve("genesis.bin");
    Header genesis = workspace.writeGenesisHeader(genesisFile);
    report.put("client", client.toString()).put("seed", seed);
    report.put("accounts", accounts).put("servers", servers).put("cores", cores);
    List<BenchNode> validators = validators(workspace, workload, homes, genesisFile);
    List<Address> peers = validators.stream().map(node -> node.plan().listen()).toList();
    List<BenchNode> walletNodes = new ArrayList<>();
    if (minutes > 0) {
      NodePlan plan = plan("wallets", Client.KESTREL, servers + 1, List.of(), peers);
      walletNodes.add(withState(workspace, plan, homes, genesisFile, servers + 1));
    }
    try (ServingChain chain = new ServingChain(validators, walletNodes, genesis, workload, rate);
        NarrowLine line = new NarrowLine(peers, lineMbPerSecond)) {
      chain.start();
      Instant end = Instant.now().plus(Duration.ofMinutes(minutes));
      NodePlan plan = plan("joiner", Client.KESTREL, servers, List.of(), line.addresses());
      String flags = "-Xmx%dm %s".formatted(heapMb, javaOptions);
      try (BenchNode joiner = new BenchNode(plan, homes, genesisFile, coresOf(0), flags)) {
        MeasuredJoin join = new MeasuredJoin(joiner, chain, report);
        join.fetch(
            Workspace.size(workspace.base()) / 3,
            Duration.ofSeconds(pauseSeconds),
            Duration.ofSeconds(killEverySeconds));
        join.catchUpAndCheck(workload);
        if (minutes > 0) {
          goOnUntil(end, chain, report);
          chain.requireAgreement(joiner, workload);
          for (BenchNode node : chain.nodes()) {
            chain.requireAgreement(node, workload);
          }
        }
        if (verify) {
          joiner.complete("db", "verify");
        }
      }
    }
  }

  private static void goOnUntil(Instant end, ServingChain chain, ObjectNode report)
      throws IOException, InterruptedException {
    chain.timeFinality("while_it_catches_up", report);
    System.err.println("Killing a server...");
    chain.lastValidator().kill();
    Thread.sleep(OUTAGE);
    report.put("restart_catch_up_seconds", chain.timeCatchingUp(chain.lastValidator()));
    chain.timeFinality("across_the_kill", report);

    Thread.sleep(Duration.between(Instant.now(), end));
    chain.timeFinality("afterwards", report);
    for (BenchNode node : chain.nodes()) {
      report
          .withObjectProperty("nodes")
          .putObject(node.plan().name())
          .put("peak_resident_bytes", node.proc().peakResidentBytes())
          .put("processor_seconds", node.proc().cpuMillis() / 1e3)
          .put("disk_bytes_written", node.proc().diskBytesWritten());
    }
  }

  /** The genesis header fixes the slots' length, so another length needs a state of its own. */
  private Workspace makeState(Path folder, Workload workload) throws IOException {
    if (slotMillis == workload.genesis().params().slotMillis()) {
      Workspace workspace = new Workspace(folder);
      workspace.makeState(workload, StoreOptions.defaults());
      return workspace;
    }
    Workspace retimed =
        new Workspace(folder.resolve("%d-%d-%dms".formatted(seed, accounts, slotMillis)));
    Store.open(retimed.base(), StoreOptions.defaults(), loader -> retime(workload.load(loader)))
        .close();
    return retimed;
  }

  private Header retime(Header genesis) {
    return Header.genesis(
        ChainParams.preset(0, slotMillis),
        Objects.requireNonNull(genesis.announcement()),
        genesis.stateRoot());
  }

  private List<BenchNode> validators(
      Workspace workspace, Workload workload, Path homes, Path headerFile) throws IOException {
    Accounts keys = workload.genesis().validators();
    Path genesisFile = client == Client.ORDO ? workspace.writeGenesisFile() : headerFile;
    BenchNode[] nodes = new BenchNode[servers];
    for (int i = 0; i < servers; i++) {
      List<byte[]> seeds =
          IntStream.iterate(i, key -> key < keys.count(), key -> key + servers)
              .mapToObj(keys::secret)
              .toList();
      List<Address> earlier = IntStream.range(0, i).mapToObj(node -> address(node, 0)).toList();
      NodePlan plan = plan("server-" + i, client, i, seeds, earlier);
      nodes[i] = withState(workspace, plan, homes, genesisFile, i + 1);
    }
    return List.of(nodes);
  }

  private BenchNode withState(
      Workspace workspace, NodePlan plan, Path homes, Path genesisFile, int place)
      throws IOException {
    String flags = "-XX:MaxRAM=8g " + serverJavaOptions;
    BenchNode node = new BenchNode(plan, homes, genesisFile, coresOf(place), flags);
    if (plan.client() == Client.KESTREL) {
      Files.createDirectories(node.data());
      Workspace.copyStore(workspace.base(), node.data().resolve("chain"));
    }
    return node;
  }

  /** With no discovery, the joining node cannot find a way round its narrow line. */
  private NodePlan plan(String name, Client of, int node, List<byte[]> seeds, List<Address> peers) {
    Map<String, Object> settings =
        of == Client.KESTREL
            ? Map.of("storage.direct_reads", !pageCache, "network.discovery", false)
            : Map.of();
    return new NodePlan(
        name, of, address(node, 0), address(node, 1), address(node, 2), seeds, peers, settings);
  }

  private Address address(int node, int offset) {
    return new Address("127.0.0.1", firstPort + PORTS_PER_NODE * node + offset);
  }

  /** The joining node has the first cores. Servers share the rest, if there are too few. */
  private String coresOf(int place) throws IOException {
    List<Integer> all = Proc.self().cores();
    int serverGroups = all.size() / cores - 1;
    int group = place == 0 || serverGroups < 1 ? 0 : 1 + (place - 1) % serverGroups;
    return Cores.list(all.stream().skip((long) group * cores).limit(cores).toList());
  }
}
