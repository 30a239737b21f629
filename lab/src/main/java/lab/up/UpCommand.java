package lab.up;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cli.genesis.Preset;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import lab.AnySeed;
import lab.Repository;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.Terms;
import lab.ledger.TrafficMix;
import lab.load.Arrivals;
import lab.load.Endpoint;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.SignerPlan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Starts a mixed network under load, and shows it until Ctrl-C.",
    showDefaultValues = true)
public final class UpCommand implements Callable<Integer> {
  private static final int UNSET = Integer.MIN_VALUE;
  private static final int USERS = 10_000;
  private static final int SPARE_SEATS = 4;
  private static final int GUESTS = 16;
  private static final int BOOT_NODES = 3;
  private static final int OVERDUE_UNITS = 10;
  private static final Duration EPOCH = Duration.ofMinutes(1);
  private static final long MAX_LEAD_MILLIS = 300_000;

  /** About twice what a node took when ten started together on two cores. */
  private static final long CORE_MILLIS_TO_START = 6_000;

  @Option(
      names = "--kestrel",
      paramLabel = "N",
      description = "Kestrel validators. Default: 4, or 0 with pairs.",
      showDefaultValue = Visibility.NEVER)
  private int kestrels = UNSET;

  @Option(
      names = "--ordo",
      paramLabel = "N",
      description = "Ordo validators. Default: 6, or 0 with pairs.",
      showDefaultValue = Visibility.NEVER)
  private int ordos = UNSET;

  @Option(
      names = "--pairs",
      paramLabel = "N",
      description = "Validators that are a Kestrel and an Ordo behind one signer.")
  private int pairs = 0;

  @Option(
      names = "--preset",
      paramLabel = "NAME",
      description =
          "full, or fast, in which a payment is final within a second. Default: fast if a slot is under a second.")
  private @Nullable Preset preset;

  @Option(
      names = "--slot-millis",
      paramLabel = "MS",
      description = "The length of a slot. Default: 6000, or 400 if fast.")
  private @Nullable Long slotMillis;

  @Option(
      names = "--epoch-blocks",
      paramLabel = "N",
      description = "Blocks between elections; 0 for none. Default: 10, or 150 if fast.")
  private @Nullable Integer epochBlocks;

  @Option(
      names = "--lock-slots",
      paramLabel = "N",
      description = "How long stake stays locked after its last term.")
  private @Nullable Long lockSlots;

  @Option(names = "--rate", paramLabel = "TX_PER_S", description = "The load; 0 for none.")
  private double rate = 50;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "For the nodes' files and network.json.")
  private Path folder = Repository.path("runs", "up");

  @Option(
      names = "--seed",
      paramLabel = "S",
      converter = AnySeed.class,
      description = "Decides the keys and the traffic.")
  private long seed = 1;

  @Option(
      names = "--rpc-port",
      paramLabel = "PORT",
      description = "The first node's RPC port; the others follow.")
  private int rpcPort = 9944;

  @Option(names = "--http-port", paramLabel = "PORT", description = "The first node's status page.")
  private int httpPort = 9615;

  @Option(
      names = "--peer-port",
      paramLabel = "PORT",
      description = "The first node's port for peers.")
  private int peerPort = 30_333;

  @Option(names = "--seconds", paramLabel = "N", description = "Stop after this long.")
  private @Nullable Integer seconds;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Keeps the load's figures, as JSON.")
  private @Nullable Path report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    kestrels = kestrels != UNSET ? kestrels : pairs > 0 ? 0 : 4;
    ordos = ordos != UNSET ? ordos : pairs > 0 ? 0 : 6;
    if (kestrels < 0 || ordos < 0 || pairs < 0 || seats() < 1 || seats() + pairs > 300) {
      throw new OperatorError(
          "--kestrel, --ordo and twice --pairs must add up to between 1 and 300");
    }
    if (params(0).slotMillis() < 60 || rate < 0) {
      throw new OperatorError("--slot-millis must be at least 60, and --rate at least 0");
    }
    List<NodePlan> ports = plans(Map.of());
    ports.forEach(NodePlan::requireFreePorts);
    Files.createDirectories(folder);
    Files.deleteIfExists(folder.resolve("network.json"));

    // A node that starts after slot 0 has to wait for a block before it votes (S2).
    int cores = Runtime.getRuntime().availableProcessors();
    for (long leadMillis = 5_000 + 1_500L * pairs + CORE_MILLIS_TO_START * ports.size() / cores;
        leadMillis < MAX_LEAD_MILLIS;
        leadMillis *= 2) {
      System.out.printf(
          "Starting %d Kestrel and %d Ordo validators%s in %s. The first slot is in %d s.%n",
          kestrels,
          ordos,
          pairs == 0 ? "" : ", and " + pairs + " pairs of both,",
          folder,
          leadMillis / 1000);
      Genesis genesis = genesis(System.currentTimeMillis() + leadMillis);
      Path file = folder.resolve("genesis.bin");
      Header header = genesis.launch(file);
      String checkpoint = Terms.lastingCheckpoint(header);
      List<NodePlan> plans =
          plans(
              terms().hasShortLock(genesis.params()) ? Map.of("checkpoint", checkpoint) : Map.of());
      try (LocalNetwork network =
          new LocalNetwork(plans.subList(0, kestrels + ordos), pairsAmong(plans), folder, file)) {
        if (network.awaitStart()) {
          describe(network, checkpoint);
          watch(network, genesis, header);
          return 0;
        }
      }
      System.out.println("The nodes were slow to start; trying again with a later genesis.");
    }
    throw new OperatorError("this machine is too busy to start that many nodes");
  }

  private List<NodePlan> plans(Map<String, Object> settings) {
    int singles = kestrels + ordos;
    int count = singles + 2 * pairs;
    Accounts validators = Accounts.validators(seed, seats());
    List<NodePlan> plans = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      boolean isKestrel = i < singles ? i < kestrels : (i - singles) % 2 == 0;
      Client client = isKestrel ? Client.KESTREL : Client.ORDO;
      int pair = (i - singles) / 2;
      int self = i;
      List<Address> bootNodes =
          IntStream.rangeClosed(1, Math.min(BOOT_NODES, count - 1))
              .mapToObj(step -> loopback(peerPort + (self + step) % count))
              .toList();
      plans.add(
          new NodePlan(
              i < singles
                  ? client + "-" + (isKestrel ? i : i - kestrels)
                  : "pair-" + pair + "-" + client,
              client,
              loopback(peerPort + i),
              loopback(rpcPort + i),
              loopback(httpPort + i),
              List.of(validators.secret(i < singles ? i : singles + pair)),
              bootNodes,
              settings));
    }
    return plans;
  }

  /** Each signer takes the next ports after those of the nodes. */
  private List<LocalNetwork.Pair> pairsAmong(List<NodePlan> plans) {
    List<LocalNetwork.Pair> all = new ArrayList<>();
    for (int i = 0; i < pairs; i++) {
      List<NodePlan> nodes = plans.subList(kestrels + ordos + 2 * i, kestrels + ordos + 2 * i + 2);
      SignerPlan signer =
          new SignerPlan(
              folder.resolve("pair-" + i + "-signer"),
              loopback(peerPort + plans.size() + i),
              loopback(httpPort + plans.size() + i),
              nodes.getFirst().seeds(),
              false);
      all.add(new LocalNetwork.Pair(signer, nodes));
    }
    return all;
  }

  private int seats() {
    return kestrels + ordos + pairs;
  }

  private static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** Funded accounts that the built-in load leaves alone. */
  private Accounts guests() {
    return new Accounts("guest", seed, GUESTS);
  }

  private Genesis genesis(long genesisMillis) {
    Genesis genesis = new Genesis(seed, params(genesisMillis), seats(), USERS);
    guests().keys().forEach(genesis::fund);
    return genesis.elections(terms(), seats() + SPARE_SEATS).notice(terms().epochBlocks());
  }

  private Terms terms() {
    ChainParams params = params(0);
    int blocks = epochBlocks == null ? Terms.slotsIn(EPOCH, params) : epochBlocks;
    return Terms.of(blocks, lockSlots, params);
  }

  private ChainParams params(long genesisMillis) {
    Preset implied = slotMillis == null ? Preset.FULL : Preset.suiting(slotMillis);
    return (preset == null ? implied : preset).params(genesisMillis, slotMillis);
  }

  /** Scripts wait for this file, so it appears whole. */
  private void describe(LocalNetwork network, String checkpoint) throws IOException {
    List<Map<String, Object>> nodes = new ArrayList<>();
    for (LocalNetwork.Member member : network.members()) {
      NodePlan plan = member.plan();
      Map<String, Object> node = new LinkedHashMap<>();
      node.put("name", plan.name());
      node.put("client", plan.client().toString());
      node.put("peer", plan.listen().toString());
      node.put("rpc", plan.rpcUri().toString());
      node.put("http", "http://" + (plan.client() == Client.KESTREL ? plan.http() : plan.rpc()));
      node.put("pid", member.process().pid());
      node.put(
          "config", folder.resolve(plan.name()).resolve("node.toml").toAbsolutePath().toString());
      nodes.add(node);
    }
    Path partial = folder.resolve("network.json.partial");
    Json.write(
        partial,
        Map.of(
            "nodes",
            nodes,
            "checkpoint",
            checkpoint,
            "accounts",
            seedsOf(guests()),
            "council",
            seedsOf(Accounts.council(seed))));
    Path whole =
        Files.move(partial, folder.resolve("network.json"), StandardCopyOption.ATOMIC_MOVE);
    System.out.printf("Addresses and funded accounts are in %s%n", whole);
    if (pairs > 0) {
      System.out.printf(
          "To end every Ordo, and see finality go on: kill -9 %s%n",
          network.members().stream()
              .filter(member -> member.plan().client() == Client.ORDO)
              .map(member -> String.valueOf(member.process().pid()))
              .collect(Collectors.joining(" ")));
    }
    if (network.members().getFirst().plan().client() == Client.KESTREL) {
      System.out.printf(
          "Status page: %s    RPC: %s%n",
          nodes.getFirst().get("http"), nodes.getFirst().get("rpc"));
    }
  }

  private static List<Map<String, String>> seedsOf(Accounts accounts) {
    return IntStream.range(0, accounts.count())
        .mapToObj(i -> Map.of("seed", Hex.encode(accounts.secret(i))))
        .toList();
  }

  private void watch(LocalNetwork network, Genesis genesis, Header header)
      throws InterruptedException {
    List<Endpoint> all = network.members().stream().map(LocalNetwork.Member::endpoint).toList();
    // The wait that counts ends with a Kestrel node's notice.
    List<Endpoint> entries =
        network.members().stream()
            .filter(member -> member.plan().client() == Client.KESTREL || kestrels + pairs == 0)
            .map(LocalNetwork.Member::endpoint)
            .toList();
    TrafficMix mix =
        new TrafficMix(genesis.users(), seed, header.hash(), TrafficMix.Shape.of(USERS, 0), seed);
    long fromMillis = Math.max(System.currentTimeMillis(), genesis.params().genesisMillis());
    long untilMillis = seconds == null ? Long.MAX_VALUE : fromMillis + 1000L * seconds;
    LiveTable table = new LiveTable();
    try (Traffic traffic =
        new Traffic(
            new Arrivals(mix, rate, seed),
            entries,
            all,
            fromMillis,
            OVERDUE_UNITS * params(0).unitMillis())) {
      while (System.currentTimeMillis() < untilMillis) {
        Traffic.Figures figures = traffic.figures();
        table.show(network, figures);
        if (report != null) {
          Json.write(report, figures);
        }
        Thread.sleep(table.isTerminal() ? 1_000 : Math.max(2_000, params(0).slotMillis()));
      }
    }
  }
}
