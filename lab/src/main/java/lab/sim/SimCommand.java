package lab.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.cli.genesis.Preset;
import kestrel.conformance.Json;
import lab.AnySeed;
import lab.sim.scale.ScaleCommand;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab sim}. */
@Command(
    name = "sim",
    description = "Simulates Kestrel networks under faults, and checks the promises.",
    showDefaultValues = true,
    subcommands = ScaleCommand.class)
public final class SimCommand implements Callable<Integer> {
  private static final int FAILURES_SHOWN = 5;

  @Option(names = "--seed", converter = AnySeed.class, description = "Any integer.")
  private long seed = 1;

  @Option(names = "--runs", description = "How many networks to simulate.")
  private int runs = 1000;

  @Option(names = "--replay", paramLabel = "RUN", description = "Play one run, with a trace.")
  private @Nullable Long replay;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "FAULT",
      description = "Every run has just these faults, of: ${COMPLETION-CANDIDATES}.")
  private List<Fault> only = new ArrayList<>();

  @Option(names = "--without", split = ",", paramLabel = "FAULT", description = "No run has these.")
  private List<Fault> without = new ArrayList<>();

  @Option(
      names = "--preset",
      description = "Only full, or only fast. Default: every fifth run is fast.")
  private @Nullable Preset preset;

  @Option(
      names = "--fast-slot-millis",
      paramLabel = "MS",
      description = "The slot of the fast runs. Default: the preset's.")
  private @Nullable Long fastSlotMillis;

  @Option(names = "--threads", description = "How many runs are played at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-violations", description = "Start no more runs after this many.")
  private int maxViolations = 100;

  // Runs the real Ed25519 too. Off, since that would be most of a run's cost; the difference was
  // not recorded. Turn it on after a change to what is signed, or how. See
  // journal/decisions/testing/simulator.md.
  @Option(names = "--real-signatures", description = "Use Ed25519, which gives other, slower runs.")
  private boolean realSignatures;

  // Covers the signer and its nodes; there is no gain to measure. Off, since single nodes are the
  // default way to validate. Turn it on after a change to pairs or to consensus. See
  // journal/decisions/signing/pairs.md.
  @Option(names = "--pairs", description = "Run most validators as two nodes behind a signer.")
  private boolean pairs;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the result as JSON.")
  private @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    if (runs < 1 || threads < 1 || maxViolations < 1) {
      System.err.println("lab sim: --runs, --threads and --max-violations must be 1 or more.");
      return 2;
    }
    if (fastSlotMillis != null && (fastSlotMillis < 60 || fastSlotMillis > 6000)) {
      System.err.println("lab sim: --fast-slot-millis must be from 60 to 6000.");
      return 2;
    }
    Summary summary = new Summary();
    if (replay != null) {
      summary.add(simulator(System.out::println).apply(replay));
    } else {
      playAll(summary);
    }
    Summary.Report report = summary.report();
    if (reportFile != null) {
      Json.write(reportFile, report);
    }
    print(report);
    return report.violations() == 0 ? 0 : 1;
  }

  private LongFunction<Outcome> simulator(@Nullable Consumer<String> trace) {
    if (pairs) {
      return realSignatures
          ? new PairSimulator(seed, names(only), names(without), fastSlotMillis, trace)
          : CheapSignatures.create(
              PairSimulator.class, seed, names(only), names(without), fastSlotMillis, trace);
    }
    return realSignatures
        ? new Simulator(seed, names(only), names(without), fastSlotMillis, trace)
        : CheapSignatures.create(
            Simulator.class, seed, names(only), names(without), fastSlotMillis, trace);
  }

  private static List<String> names(List<Fault> faults) {
    return faults.stream().map(Fault::toString).toList();
  }

  /** The options that a replay needs besides the seed. */
  private String options() {
    return (only.isEmpty() ? "" : " --only " + String.join(",", names(only)))
        + (without.isEmpty() ? "" : " --without " + String.join(",", names(without)))
        + (fastSlotMillis == null ? "" : " --fast-slot-millis " + fastSlotMillis)
        + (pairs ? " --pairs" : "")
        + (realSignatures ? " --real-signatures" : "");
  }

  /** The full preset's runs are numbered up from 0, and the fast preset's down from -1. */
  private long numberOf(long index) {
    if (preset != null) {
      return preset == Preset.FAST ? -1 - index : index;
    }
    return index % 5 == 4 ? -1 - index / 5 : index - index / 5;
  }

  private void playAll(Summary summary) {
    LongFunction<Outcome> simulator = simulator(null);
    AtomicLong next = new AtomicLong();
    List<Future<?>> players = new ArrayList<>();
    try (ProgressBar bar =
            new ProgressBarBuilder()
                .setTaskName("runs")
                .setInitialMax(runs)
                .setStyle(ProgressBarStyle.ASCII)
                .build();
        ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Runnable player =
          () -> {
            for (long run = next.getAndIncrement();
                run < runs && summary.violations() < maxViolations;
                run = next.getAndIncrement()) {
              Outcome outcome = simulator.apply(numberOf(run));
              summary.add(outcome);
              if (outcome.broken() != null) {
                System.err.printf("%nRun %d broke \"%s\"%n", outcome.run(), outcome.broken());
              }
              bar.step();
            }
          };
      for (int i = 0; i < threads; i++) {
        players.add(pool.submit(player));
      }
    }
    for (Future<?> player : players) {
      if (player.state() == Future.State.FAILED) {
        throw new IllegalStateException("a run could not be played", player.exceptionNow());
      }
    }
  }

  private void print(Summary.Report report) {
    report.counts().forEach((name, count) -> System.out.printf("%,14d %s%n", count, name));
    System.out.println("Slots from healing to finality everywhere: " + report.recoverySlots());
    for (Outcome failure : report.failures().stream().limit(FAILURES_SHOWN).toList()) {
      System.out.printf(
          "Run %d broke \"%s\": %s%n", failure.run(), failure.broken(), failure.detail());
      System.out.printf("  bin/lab sim --seed %d --replay %d%s%n", seed, failure.run(), options());
    }
    for (String promise : report.broken().keySet()) {
      List<Long> runs =
          report.failures().stream()
              .filter(failure -> promise.equals(failure.broken()))
              .map(Outcome::run)
              .toList();
      System.out.printf(
          "%,d broke \"%s\", first runs %s%n",
          runs.size(), promise, runs.subList(0, Math.min(runs.size(), FAILURES_SHOWN)));
    }
    report.counts().entrySet().stream()
        .filter(count -> count.getKey().startsWith(OpenBug.PREFIX))
        .forEach(count -> System.out.printf("%,d %s%n", count.getValue(), count.getKey()));
    System.out.printf("%,d runs, %,d violations%n", report.runs(), report.violations());
  }
}
