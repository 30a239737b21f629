package lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import lab.Folders;
import lab.Repository;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs each file of lab/scenarios/short on real processes, side by side if there are the cores. */
class ShortFormsTest {

  /**
   * A deadline runs from a node's launch, and one start takes a core for several seconds. So each
   * run needs a core for each node that may start at once, and some for the lab and its checker.
   */
  private static final int CORES_EACH = 10;

  /**
   * These nodes live for a minute, and compiling them fully would take much of two cores for it.
   */
  private static final String QUICK_START = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC";

  private record Outcome(int exitCode, String output) {}

  @TestFactory
  List<DynamicTest> eachPasses() throws IOException {
    Path folder = Repository.path("lab/target/short-forms");
    Folders.delete(folder);
    List<DynamicTest> tests = new ArrayList<>();
    int atOnce = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_EACH);
    try (ExecutorService runs = Executors.newFixedThreadPool(atOnce);
        Stream<Path> files = Files.list(Repository.path("lab/scenarios/short"))) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        Future<Outcome> run = runs.submit(() -> run(file, folder.resolve(name)));
        tests.add(
            DynamicTest.dynamicTest(name, () -> expectPassed(run.get(), folder.resolve(name))));
      }
    }
    assertThat(tests).isNotEmpty();
    return tests;
  }

  /** The folder of a run that failed stays, with its record and its nodes' logs. */
  private static void expectPassed(Outcome outcome, Path folder) throws IOException {
    assertThat(outcome.exitCode()).as("%s", outcome.output()).isZero();
    assertThat(folder.resolve("judged/report.json"))
        .content()
        .contains("\"passed\"", "\"violations\"", "\"processes\"", "\"finality_p99_s\"");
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
