package lab.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import lab.AnySeed;
import lab.network.Client;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab scripts}. */
@Command(
    name = "scripts",
    description = "Runs generated consensus scripts on two conformance targets, and compares them.",
    showDefaultValues = true)
public final class ScriptsCommand implements Callable<Integer> {
  @Option(names = "--seed", converter = AnySeed.class, description = "Any integer.")
  private long seed = 1;

  @Option(names = "--scripts", description = "How many to run.")
  private long scripts = 1000;

  @Option(names = "--first", paramLabel = "COMMAND", description = "Starts one target.")
  private String first = Client.KESTREL.conformCommand();

  @Option(names = "--second", paramLabel = "COMMAND", description = "Starts the other.")
  private String second = Client.ORDO.conformCommand();

  @Option(names = "--pairs", description = "How many pairs of targets run at once.")
  private int pairs = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8);

  @Option(names = "--max-mismatches", description = "Stop after shrinking this many.")
  private int maxMismatches = 1;

  @Option(names = "--vectors", paramLabel = "FILE", description = "Where shrunk mismatches go.")
  private Path vectors = Path.of("script-mismatches.jsonl");

  @Option(names = "--report", paramLabel = "FILE", description = "Write the result as JSON.")
  private @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (scripts < 1 || pairs < 1 || maxMismatches < 1) {
      System.err.println("lab scripts: --scripts, --pairs and --max-mismatches must be 1 or more.");
      return 2;
    }
    Campaign.Report report;
    try (ProgressBar bar = progressBar()) {
      Campaign campaign = new Campaign(seed, scripts, maxMismatches);
      report = campaign.run(() -> new Pair(first, second), pairs, bar::step);
    } catch (IllegalStateException e) {
      System.err.println("lab scripts: " + e.getMessage());
      return 2;
    }
    if (reportFile != null) {
      Json.write(reportFile, report);
    }
    print(report);
    return report.mismatches() == 0 ? 0 : 1;
  }

  private ProgressBar progressBar() {
    return new ProgressBarBuilder()
        .setTaskName("scripts")
        .setInitialMax(scripts)
        .setStyle(ProgressBarStyle.ASCII)
        .build();
  }

  private void print(Campaign.Report report) throws IOException {
    report
        .coverage()
        .forEach((name, n) -> System.out.printf("%,12d %s%n", n, name.replace('_', ' ')));
    System.out.printf("%,d scripts, %,d mismatches%n", report.scripts(), report.mismatches());
    for (Campaign.Mismatch mismatch : report.shrunk()) {
      int steps = mismatch.vector().at("/request/steps").size();
      System.out.printf("Script %d, shrunk to %d steps:%n", mismatch.script(), steps);
      mismatch.differences().forEach(difference -> System.out.println("  " + difference));
    }
    if (!report.shrunk().isEmpty()) {
      Files.write(vectors, report.shrunk().stream().map(m -> m.vector().toString()).toList());
      System.out.println("As vectors that expect the first target's answers: " + vectors);
    }
  }
}
