package lab.sim.scale;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import kestrel.conformance.Json;
import lab.sim.CheapSignatures;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/lab sim scale}. */
@Command(
    name = "scale",
    description = {
      "Simulates one large network, and prints its latency and traffic.",
      "Counts are means for one node and one slot. Times are from the start of the block's slot."
    },
    showDefaultValues = true)
public final class ScaleCommand implements Callable<Integer> {
  @Mixin private Conditions conditions = new Conditions();

  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  @Spec
  private CommandSpec spec;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the result as JSON.")
  private @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    if (!conditions.areInRange()) {
      System.err.println("lab sim scale: a number is out of range. See --help.");
      return 2;
    }
    // Only text can cross to the simulator's own copy of the classes.
    String options =
        spec.commandLine().getParseResult().matchedOptions().stream()
            .filter(option -> !option.longestName().equals("--report"))
            .map(option -> option.longestName() + "=" + option.getValue())
            .collect(Collectors.joining(" "));
    Supplier<Map<String, Object>> cluster = CheapSignatures.create(Cluster.class, options);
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
