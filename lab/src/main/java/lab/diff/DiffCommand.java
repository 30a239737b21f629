package lab.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import kestrel.conformance.Json;
import kestrel.conformance.TempFolder;
import kestrel.conformance.compare.TargetProcess;
import lab.AnySeed;
import lab.network.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab diff}. */
@Command(
    name = "diff",
    description = {
      "Has two conformance targets execute the same generated chains, and compares every answer.",
      "Exits with 1 on a mismatch, and with 2 if a target fails or the run cannot start."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class DiffCommand implements Callable<Integer> {
  private static final Duration BETWEEN_PROGRESS_LINES = Duration.ofSeconds(10);
  private static final long DEFAULT_TRANSACTIONS = 20_000;
  private static final long STACK_PROGRAMS_PER_SAVE = 100;
  private static final int MISMATCH = 1;
  private static final int FAILED = 2;

  /** Otherwise a hot program ends before the JVM's compilers are done with it. */
  private static final String AWAIT_THE_JIT = "export KESTREL_OPTS=\"-Xbatch $KESTREL_OPTS\"; ";

  @Spec private CommandSpec command;

  @Option(names = "--seed", converter = AnySeed.class, description = "Decides the whole chain.")
  private long seed = 1;

  @Option(
      names = "--transactions",
      description = "Runs until the chain holds this many. With no goal given, 20000.")
  private long transactions = 0;

  @Option(names = "--blocks", description = "Runs until the chain is this long.")
  private long blocks = 0;

  @Option(
      names = "--rounds",
      description = "Runs until each kind of episode has been played this often.")
  private long rounds = 0;

  @Option(
      names = "--hot-programs",
      description = "Also runs this many random programs, each until a JIT has compiled it.")
  private long hotPrograms = 0;

  @Option(
      names = "--stack-programs",
      description = "Runs until this many programs have agreed whose operands wait on the stack.")
  private long stackPrograms = 0;

  @Option(names = "--accounts", description = "Accounts that send everyday traffic.")
  private int accounts = 10_000;

  @Option(
      names = "--skew",
      description = "The account of rank r is picked in proportion to r^-skew.")
  private double skew = 0.9;

  @Option(names = "--block-size", description = "Candidates for a block of steady traffic.")
  private int blockSize = 500;

  @Option(names = "--steady-blocks", description = "Blocks of steady traffic in a round.")
  private int steadyBlocks = 20;

  @Option(names = "--programs", description = "Random programs in a round.")
  private int programs = 120;

  @Option(
      names = "--first",
      paramLabel = "COMMAND",
      description = "A target: kestrel, ordo, or any shell command.")
  private String first = "kestrel";

  @Option(names = "--second", paramLabel = "COMMAND", description = "The other target.")
  private String second = "ordo";

  @Option(
      names = "--dir",
      description =
          "Keeps the chain here. Stop the run at any time; the same command resumes it. Default: a temporary folder, kept only after a mismatch.")
  private @Nullable Path dir;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Writes the result and coverage as JSON.")
  private @Nullable Path report;

  @Override
  public Integer call() throws IOException {
    if (accounts < 1 || blockSize < 1) {
      throw new ParameterException(
          command.commandLine(), "--accounts and --block-size must be at least 1.");
    }
    if (transactions < 0 || blocks < 0 || rounds < 0 || hotPrograms < 0 || stackPrograms < 0) {
      throw new ParameterException(
          command.commandLine(),
          "--transactions, --blocks, --rounds and the counts of programs cannot be negative.");
    }
    if (transactions == 0 && blocks == 0 && rounds == 0 && hotPrograms == 0 && stackPrograms == 0) {
      transactions = DEFAULT_TRANSACTIONS;
    }
    if (dir != null) {
      return compareIn(Files.createDirectories(dir.toAbsolutePath()));
    }
    try (TempFolder scratch = new TempFolder("lab-diff")) {
      int status = compareIn(scratch.folder());
      if (status == MISMATCH) {
        scratch.keep();
      }
      return status;
    }
  }

  private int compareIn(Path folder) {
    try (Targets targets = new Targets(start(first, "first"), start(second, "second"))) {
      return compare(targets, folder);
    } catch (IOException failure) {
      command.commandLine().getErr().println("lab diff: " + failure.getMessage());
      return FAILED;
    }
  }

  private int compare(Targets targets, Path folder) throws IOException {
    say(
        "Seed %d: %s against %s, over %,d accounts.",
        seed, targets.first().name(), targets.second().name(), accounts);
    say(
        dir == null
            ? "Only a run with --dir can be resumed."
            : "If this is interrupted, the same command resumes it.");
    Run run = null;
    try {
      run =
          new Run(
              new Settings(seed, accounts, skew, blockSize, steadyBlocks, programs),
              targets,
              folder);
      play(run);
    } catch (Mismatch mismatch) {
      explain(targets, mismatch, run, folder.resolve("mismatch.jsonl"));
      return MISMATCH;
    } catch (TargetProcess.Failure failure) {
      throw new IOException(failure.getMessage() + ", " + whereIn(run), failure);
    }
    run.coverage().counts().forEach((name, count) -> say("%,14d  %s", count, name));
    say(
        "No mismatch in %s. The head is %s, with root %s.",
        progress(run), run.head().hash(), run.head().stateRoot());
    writeReport(run, List.of());
    return 0;
  }

  private void play(Run run) throws IOException {
    Duration lastShown = run.elapsed();
    while (chainIsShort(run)
        || run.coverage().get(Coverage.HOT_PROGRAMS) < hotPrograms
        || stackProgramsLeft(run) > 0) {
      if (chainIsShort(run)) {
        run.playNext();
      } else if (stackProgramsLeft(run) > 0) {
        run.playStackPrograms(Math.min(stackProgramsLeft(run), STACK_PROGRAMS_PER_SAVE));
      } else {
        run.playHotProgram();
      }
      if (run.elapsed().minus(lastShown).compareTo(BETWEEN_PROGRESS_LINES) > 0) {
        lastShown = run.elapsed();
        say("%s", progress(run));
      }
    }
  }

  private long stackProgramsLeft(Run run) {
    return stackPrograms - run.coverage().get(Coverage.STACK_PROGRAMS);
  }

  private boolean chainIsShort(Run run) {
    return run.coverage().get(Coverage.CHAIN_TRANSACTIONS) < transactions
        || run.head().number() < blocks
        || run.episodes() < rounds * Episode.values().length;
  }

  private void explain(Targets targets, Mismatch mismatch, @Nullable Run run, Path file)
      throws IOException {
    say("MISMATCH with seed %d, %s.", seed, whereIn(run));
    List<String> findings = new ArrayList<>();
    Consumer<String> tell = finding -> say("%s", finding);
    try {
      ObjectNode vector =
          new Diagnosis(targets, mismatch, tell.andThen(findings::add))
              .vector("lab diff, seed " + seed);
      Files.writeString(file, new String(Json.toBytes(vector), UTF_8) + "\n");
      say(
          "The case is in %s. Check its \"expect\" against the spec before making it a vector.",
          file);
    } catch (TargetProcess.Failure failure) {
      say("The diagnosis stops here: %s.", String.valueOf(failure.getMessage()));
    }
    writeReport(run, findings);
  }

  private void writeReport(@Nullable Run run, List<String> findings) {
    if (report == null) {
      return;
    }
    Coverage coverage = run == null ? new Coverage(Map.of()) : run.coverage();
    ObjectNode fields =
        Json.object()
            .put("seed", seed)
            .put("transactions", coverage.get(Coverage.TRANSACTIONS))
            .put("blocks", coverage.get(Coverage.BLOCKS))
            .put("mismatches", findings.isEmpty() ? 0 : 1);
    if (run != null) {
      fields.put("seconds", run.elapsed().toMillis() / 1000.0);
      fields
          .put("head", run.head().hash().toString())
          .put("root", run.head().stateRoot().toString());
    }
    Json.write(report, fields.putPOJO("findings", findings).putPOJO("coverage", coverage.counts()));
  }

  private String whereIn(@Nullable Run run) {
    if (run == null) {
      return "at the start";
    }
    return chainIsShort(run)
        ? "in episode %d (%s), after %s".formatted(run.episodes(), run.next(), progress(run))
        : "in a %s program, after %s"
            .formatted(stackProgramsLeft(run) > 0 ? "stack" : "hot", progress(run));
  }

  private static String progress(Run run) {
    long hot = run.coverage().get(Coverage.HOT_PROGRAMS);
    long stack = run.coverage().get(Coverage.STACK_PROGRAMS);
    return "a chain of %,d blocks and %,d transactions%s%s, in %,d s"
        .formatted(
            run.head().number(),
            run.coverage().get(Coverage.CHAIN_TRANSACTIONS),
            stack == 0 ? "" : ", and %,d stack programs".formatted(stack),
            hot == 0 ? "" : ", and %,d hot programs".formatted(hot),
            run.elapsed().toSeconds());
  }

  private TargetProcess start(String target, String role) {
    boolean ours = target.equals("kestrel") || target.equals("ordo");
    String name = ours && !first.equals(second) ? target : role;
    String line = ours ? Client.valueOf(target.toUpperCase(Locale.ROOT)).conformCommand() : target;
    return TargetProcess.start(name, hotPrograms > 0 ? AWAIT_THE_JIT + line : line);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... arguments) {
    PrintWriter out = command.commandLine().getOut();
    out.println(format.formatted(arguments));
    out.flush();
  }
}
