package lab.sim.scale;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import kestrel.conformance.Json;
import kestrel.protocol.block.ValidatorSet;
import lab.AnySeed;
import lab.sim.CheapSignatures;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab sim scale}. */
@Command(
    name = "scale",
    description = {
      "Simulates one large network without faults, and prints its latency and traffic.",
      "Counts are means for one node and one slot. Times are from the start of the block's slot."
    },
    showDefaultValues = true)
public final class ScaleCommand implements Callable<Integer> {
  @Option(names = "--seed", converter = AnySeed.class, description = "Any integer.")
  private long seed = 1;

  @Option(names = "--validators", description = "From 3 to 1,000, with one key each.")
  private int validators = 100;

  @Option(names = "--full-nodes", description = "Nodes that do not follow votes.")
  private int fullNodes = 0;

  @Option(names = "--offline", description = "How many validators lose power at genesis.")
  private int offline = 0;

  @Option(names = "--rate", description = "Transactions a second, each to a random node.")
  private int rate = 300;

  @Option(names = "--slots", description = "How many 6 s slots are measured.")
  private int slots = 5;

  @Option(names = "--megabits", description = "Each node's uplink, a second.")
  private long megabits = 100;

  @Option(names = "--slowness", description = "Multiplies all costs of CPU and disk.")
  private int slowness = 1;

  @Option(names = "--cores", description = "Each node's, which may be a fraction.")
  private double cores = 4;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the result as JSON.")
  private @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    if (validators < 3
        || validators > ValidatorSet.MAX_MEMBERS
        || offline >= validators
        || cores <= 0
        || Math.min(fullNodes, Math.min(offline, rate)) < 0
        || Math.min(slots, Math.min(megabits, slowness)) < 1) {
      System.err.println("lab sim scale: a number is out of range. See --help.");
      return 2;
    }
    Supplier<Map<String, Object>> cluster =
        CheapSignatures.create(
            Cluster.class,
            seed,
            validators,
            fullNodes,
            offline,
            rate,
            slots,
            megabits,
            slowness,
            cores);
    Map<String, Object> report = cluster.get();
    if (reportFile != null) {
      Json.write(reportFile, report);
    }
    report.forEach(ScaleCommand::print);

    return 0;
  }

  private static void print(String name, Object value) {
    if (value instanceof Map<?, ?> group) {
      System.out.println(name);
      group.forEach((what, figure) -> System.out.printf("  %-32s %s%n", what, figure));
    } else {
      System.out.println(name + ": " + value);
    }
  }
}
