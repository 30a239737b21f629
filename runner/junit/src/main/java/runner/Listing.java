package runner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectUniqueId;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;

/** Cuts a class into parts: each method, and each run of a parameterized one. */
public final class Listing {
  private Listing() {}

  static void write(String className, PrintStream report) {
    Launcher launcher = LauncherFactory.create();
    TestPlan plan = launcher.discover(request().selectors(selectClass(className)).build());
    List<TestIdentifier> methods =
        plan.getRoots().stream()
            .flatMap(engine -> plan.getChildren(engine).stream())
            .flatMap(type -> plan.getChildren(type).stream())
            .toList();
    for (TestIdentifier method : methods) {
      for (TestIdentifier part : partsOf(method, launcher)) {
        report.printf("%s\t%s\n", part.getUniqueId(), Reporter.nameOf(part));
      }
    }
  }

  /** JUnit learns a method's parameters only as it runs, so this runs it with each test skipped. */
  private static List<TestIdentifier> partsOf(TestIdentifier method, Launcher launcher) {
    if (!method.getUniqueIdObject().getLastSegment().getType().equals("test-template")) {
      return List.of(method);
    }
    Runs runs = new Runs();
    launcher.execute(
        request()
            .selectors(selectUniqueId(method.getUniqueId()))
            .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
            .build(),
        runs);
    // A method whose parameters cannot all be made runs whole, and then reports why.
    return runs.found.isEmpty() || runs.hasFailed ? List.of(method) : runs.found;
  }

  private static final class Runs implements TestExecutionListener {
    final List<TestIdentifier> found = new ArrayList<>();
    boolean hasFailed;

    @Override
    public void dynamicTestRegistered(TestIdentifier run) {
      found.add(run);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
      hasFailed |= result.getStatus() != TestExecutionResult.Status.SUCCESSFUL;
    }
  }

  /** JUnit loads it only where extensions are detected, which is above. */
  public static final class SkipEveryTest implements ExecutionCondition {
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      String type = UniqueId.parse(context.getUniqueId()).getLastSegment().getType();
      return type.equals("test-template-invocation")
          ? ConditionEvaluationResult.disabled("only listed")
          : ConditionEvaluationResult.enabled("holds tests");
    }
  }
}
