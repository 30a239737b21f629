package lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lab.Folders;
import lab.Repository;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each file of lab/scenarios/short on real processes. */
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
