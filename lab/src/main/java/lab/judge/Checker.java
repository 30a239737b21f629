package lab.judge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import kestrel.conformance.Json;
import kestrel.crypto.Key;
import lab.Repository;
import lab.scenario.Member;
import lab.scenario.Pass;
import lab.scenario.Plan;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The history checker, which is a program of its own. */
final class Checker {
  /** What separate machines' clocks are assumed to keep to, as the spec assumes of nodes'. */
  private static final int CLOCK_ERROR_MILLIS = 500;

  private Checker() {}

  /** Its report on a merged record, or a missing node if it made none. */
  static JsonNode check(Plan plan, Path record) throws IOException, InterruptedException {
    Json.write(record.resolve("manifest.json"), manifest(plan));
    Path report = record.resolveSibling("checks.json");
    Files.deleteIfExists(report);
    Path program = Repository.path("bin", "check-history");
    new ProcessBuilder(program.toString(), record.toString(), "--report", report.toString())
        .inheritIO()
        .start()
        .waitFor();
    return Files.exists(report) ? Json.parse(Files.readString(report)) : MissingNode.getInstance();
  }

  private static Map<String, Object> manifest(Plan plan) {
    Pass pass = plan.scenario().pass();
    return Map.of(
        "format", "tessera-record-1",
        "nodes", plan.members().stream().map(Checker::describe).toList(),
        "deadlines", pass.deadlines(),
        "clock_error_millis", plan.hosts() > 1 ? CLOCK_ERROR_MILLIS : 0,
        "require", pass.evidence());
  }

  private static Map<String, Object> describe(Member node) {
    Map<String, Object> entry =
        new TreeMap<>(
            Map.of(
                "name", node.name(),
                "client", node.client().toString(),
                "keys", node.keys().stream().map(Key::toString).toList(),
                "byzantine", node.group().byzantine(),
                "auto_resume",
                    node.group().settings().getOrDefault("validator.auto_resume", true)));
    if (node.isPaired()) {
      entry.put("signer", node.signer());
    }
    return entry;
  }
}
