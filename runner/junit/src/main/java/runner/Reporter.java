package runner;

import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestExecutionResult.Status;
import org.junit.platform.engine.reporting.ReportEntry;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Writes a line to the report as each test ends, and its failure to the log. */
final class Reporter implements TestExecutionListener {
  private static final String KNOWN_BUG = "known bug";

  private final PrintStream report;
  private final Map<TestIdentifier, Long> startedNanos = new ConcurrentHashMap<>();
  private final Map<TestIdentifier, String> notes = new ConcurrentHashMap<>();

  Reporter(PrintStream report) {
    this.report = report;
  }

  /** The method's name, and for one of several runs of a method, that run's too. */
  static String nameOf(TestIdentifier test) {
    String shown = test.getDisplayName().replaceAll("\\s", " ");
    if (test.getSource().orElse(null) instanceof MethodSource source) {
      String method = source.getMethodName();
      boolean isOneRun = test.getUniqueIdObject().getLastSegment().getValue().startsWith("#");
      return isOneRun ? method + " " + shown : method;
    }
    return shown;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startedNanos.put(test, System.nanoTime());
    if (test.isTest()) {
      System.out.println("Running " + nameOf(test));
    }
  }

  @Override
  public void reportingEntryPublished(TestIdentifier test, ReportEntry entry) {
    String bug = entry.getKeyValuePairs().get(KNOWN_BUG);
    if (bug != null) {
      notes.put(test, KNOWN_BUG + " " + bug);
    }
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    System.out.println("Skipped " + nameOf(test) + ": " + reason);
    write("skipped", test);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    Status status = result.getStatus();
    if (status == Status.FAILED) {
      System.out.println("FAILED " + nameOf(test));
      result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
      result.getThrowable().ifPresent(failure -> notes.put(test, briefly(failure)));
      write("failed", test);
    } else if (status == Status.ABORTED) {
      executionSkipped(test, result.getThrowable().map(Throwable::getMessage).orElse(""));
    } else if (test.isTest()) {
      write("passed", test);
    }
  }

  private static String briefly(Throwable failure) {
    return "%.600s".formatted(failure.toString().replaceAll("\\s+", " "));
  }

  private void write(String outcome, TestIdentifier test) {
    long now = System.nanoTime();
    long millis = (now - startedNanos.getOrDefault(test, now)) / 1_000_000;
    report.printf("%s\t%s\t%s\t%s\n", outcome, millis, notes.getOrDefault(test, ""), nameOf(test));
  }
}
