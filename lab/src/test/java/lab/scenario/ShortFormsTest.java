package lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.KnownBug;
import lab.Folders;
import lab.Repository;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Runs each file of lab/scenarios/short, and the restarts of a site, on real processes. */
class ShortFormsTest {
  private static final Path SCENARIOS = Repository.path("lab/scenarios/short");

  /**
   * These nodes live for a minute, and compiling them fully would take much of two cores for it.
   */
  private static final String QUICK_START = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC";

  private record Outcome(int exitCode, String output) {}

  static List<String> scenarios() throws IOException {
    try (Stream<Path> files = Files.list(SCENARIOS)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  /**
   * The folder of a run that failed stays, with its record and its nodes' logs, though a later one
   * passes.
   */
  @ParameterizedTest(name = "{0}", quoteTextArguments = false)
  @MethodSource("scenarios")
  void passes(String name) throws IOException, InterruptedException {
    Path folder = Repository.path("lab/target/short-forms", name);
    Outcome outcome = run(SCENARIOS.resolve(name), folder);

    assertThat(outcome.exitCode()).as("%s", outcome.output()).isZero();
    assertThat(folder.resolve("judged/report.json"))
        .content()
        .contains("\"passed\"", "\"violations\"", "\"processes\"", "\"finality_p99_s\"");
    if (!Files.exists(folder.resolve("failed-1"))) {
      Folders.delete(folder);
    }
  }

  /**
   * All is demanded but the bound on the last pause, which counts the start of eleven processes.
   */
  @Test
  @KnownBug(value = "cold-starts-miss-resumption", failsWith = "finality is back in time")
  void everyKeyOfASiteVotesAgainAfterItsRestarts() throws IOException, InterruptedException {
    Path folder = Repository.path("lab/target/short-forms/site-restarts");
    String output = run(SCENARIOS.resolveSibling("site-restarts.toml"), folder).output();

    JsonNode report = Json.parse(Files.readString(folder.resolve("judged/report.json")));
    for (String list : List.of("void", "missed", "open_bugs")) {
      assertThat(report.get(list)).as("%s", output).isEmpty();
    }
    List<String> violated =
        report
            .get("checks")
            .valueStream()
            .filter(check -> check.get("violations").asInt() > 0)
            .map(check -> check.get("name").asString())
            .toList();
    assertThat(violated).as("%s", output).isSubsetOf("pauses-are-limited");
    assertThat(violated).as("finality is back in time").isEmpty();
    Folders.delete(folder);
  }

  private static Outcome run(Path scenario, Path folder) throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder(
            Repository.path("bin/lab").toString(),
            "run",
            scenario.toString(),
            "--dir",
            folder.toString());
    command.environment().putAll(Map.of("KESTREL_OPTS", QUICK_START, "LAB_OPTS", QUICK_START));
    Process lab = command.redirectErrorStream(true).start();
    String output = new String(lab.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(lab.waitFor(), output);
  }
}
