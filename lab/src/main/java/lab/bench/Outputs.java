package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletionException;
import kestrel.conformance.Json;
import kestrel.conformance.TempFolder;
import kestrel.conformance.compare.TargetProcess;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Where a benchmark works, and where its figures go. */
final class Outputs {
  interface Benchmark {
    /** Throws if the node was wrong, or broke a limit. */
    void run(Path folder, ObjectNode report) throws IOException, InterruptedException;
  }

  @Option(
      names = "--dir",
      description = "Keep the state, blocks and logs here. Later runs of any benchmark use them.")
  private @Nullable Path dir;

  @Option(names = "--report", description = "Write the figures here, as JSON.")
  private @Nullable Path reportFile;

  /** Gives the exit code. A run that fails still shows the figures that it got, and its failure. */
  int run(Benchmark benchmark) throws InterruptedException {
    ObjectNode report = Json.object();
    try (TempFolder scratch = new TempFolder("tessera-bench")) {
      Path folder = dir == null ? scratch.folder() : Files.createDirectories(dir);
      benchmark.run(folder.toAbsolutePath(), report);
    } catch (IllegalArgumentException
        | IllegalStateException
        | CompletionException
        | TargetProcess.Failure
        | IOException e) {
      report.put("failure", String.valueOf(e.getMessage()));
    }
    print(report);
    if (reportFile != null) {
      Json.write(reportFile, report);
    }
    if (report.has("failure")) {
      System.err.println("lab: the benchmark failed: " + report.get("failure").asString());
      return 1;
    }
    return 0;
  }

  private static void print(ObjectNode report) {
    for (Map.Entry<String, JsonNode> field : report.properties()) {
      JsonNode value = field.getValue();
      if (value.isFloatingPointNumber()) {
        String format = value.doubleValue() < 10 ? "%-44s %,17.2f%n" : "%-44s %,16.1f%n";
        System.out.printf(format, field.getKey(), value.doubleValue());
      } else if (value.isNumber()) {
        System.out.printf("%-44s %,14d%n", field.getKey(), value.longValue());
      }
    }
  }
}
