package lab.bench;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import kestrel.cli.genesis.Preset;
import kestrel.conformance.Json;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import lab.AnySeed;
import lab.network.Build;
import lab.network.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** What the benchmarks of a {@link SoloNode} ask for alike. */
final class SoloOptions {
  private static final long GENESIS_MILLIS = 1_800_000_000_000L;
  private static final int MIN_ACCOUNTS = 100;
  private static final int MIN_SLOT_MILLIS = 200;

  @Option(names = "--slot-millis", description = "By default the fast preset's.")
  private @Nullable Long slotMillis;

  @Option(
      names = "--max-transactions",
      description =
          "Of a block, whose bytes and fuel grow alike. By default the fast preset's, or for `rate` what the load needs.")
  private @Nullable Integer maxTransactions;

  @Option(names = "--accounts", description = "Half of them send. 145000000 make about 40 GB.")
  private int accounts = 100_000;

  @Option(names = "--seed", converter = AnySeed.class)
  private long seed = 1;

  @Option(
      names = "--commit",
      description = "Time this commit's node, with its on-chain program, and not the checkout's.")
  private String commit = "";

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of the node.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--java-options",
      description =
          "More flags for Kestrel's JVM, as for a profiler. Its heap is 1 GB a core, and 3 at least.")
  private String javaOptions = "";

  @Option(names = "--lead-seconds", description = "From the node's start until slot 0.")
  private int leadSeconds = 15;

  long seed() {
    return seed;
  }

  long leadMillis() {
    return 1000L * leadSeconds;
  }

  Workload workload(int members, int roomForRate) throws IOException {
    ChainParams fast = Preset.FAST.params(GENESIS_MILLIS, slotMillis);
    int most =
        maxTransactions == null
            ? Math.clamp(
                roomForRate * fast.slotMillis() / 1000,
                fast.maxTransactions(),
                Body.MAX_TRANSACTIONS)
            : maxTransactions;
    if (accounts < MIN_ACCOUNTS
        || fast.slotMillis() < MIN_SLOT_MILLIS
        || most < 1
        || most > Body.MAX_TRANSACTIONS) {
      throw new IllegalArgumentException(
          "it needs %d accounts and slots of %d ms at least, and blocks of 1 to 65,535 transactions"
              .formatted(MIN_ACCOUNTS, MIN_SLOT_MILLIS));
    }
    double growth = Math.max(1, (double) most / fast.maxTransactions());
    ChainParams params =
        new ChainParams(
            GENESIS_MILLIS,
            fast.slotMillis(),
            fast.ranks(),
            most,
            (int) Math.min(1 << 24, growth * fast.maxBodyBytes()),
            fast.beginFuel(),
            fast.admitFuel(),
            (long) (growth * fast.endFuel()),
            (long) (growth * fast.blockFuel()),
            fast.timings());
    Build build = new Build(commit);
    build.ensure();
    return new Workload(
        seed, accounts, Workload.FEW_OWNERS, build, null, new Workload.Live(params, members));
  }

  SoloNode.Kind kind(Client client, int cores, Map<String, Object> defaults) {
    Map<String, Object> values = new TreeMap<>(defaults);
    settings.forEach((name, text) -> values.put(name, valueOf(text)));
    return new SoloNode.Kind(
        client, new Build(commit), values, "-Xmx%dg %s".formatted(Math.max(3, cores), javaOptions));
  }

  /** A word needs no quotes. */
  private static Object valueOf(String text) {
    try {
      return Json.parse(text);
    } catch (JacksonException _) {
      return text;
    }
  }
}
