package runner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectUniqueId;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * What bin/test starts for Java's tests. Each form writes a report, as runner/src/report.ts reads
 * it.
 *
 * <pre>
 * REPORT class NAME   runs a class
 * REPORT list NAME    names the parts of a class that can run apart
 * REPORT part ID      runs one of them
 * </pre>
 */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) throws IOException {
    try (PrintStream report = new PrintStream(arguments[0], StandardCharsets.UTF_8)) {
      String chosen = arguments[2];
      switch (arguments[1]) {
        case "class" -> run(selectClass(chosen), report);
        case "part" -> run(selectUniqueId(chosen), report);
        case "list" -> Listing.write(chosen, report);
        default -> throw new IllegalArgumentException("there is no form " + arguments[1]);
      }
      report.println("end");
    }
    // A test may have left a thread running.
    System.exit(0);
  }

  private static void run(DiscoverySelector tests, PrintStream report) {
    LauncherFactory.create().execute(request().selectors(tests).build(), new Reporter(report));
  }
}
