package kestrel.engine;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import kestrel.engine.consensus.Consensus;
import org.junit.jupiter.api.Test;

/** The same inputs must give the same effects, or a seed could not replay a simulated run. */
class PurityTest {
  private static final JavaClasses MODULE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("kestrel.engine");

  @Test
  void theModuleHasNoFilesSocketsClocksOrThreads() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.io..",
            "java.nio.file..",
            "java.nio.channels..",
            "java.net..",
            "java.time..",
            "java.security..",
            "java.util.concurrent..",
            "java.util.logging..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.(Thread.*|Runtime|Process.*)|java\\.util\\.(Timer|Date|Calendar|UUID)")
        .check(MODULE);
  }

  @Test
  void theModuleCallsNothingThatDiffersFromRunToRun() {
    noClasses()
        .should()
        .accessTargetWhere(describe("differs from run to run", PurityTest::differs))
        .check(MODULE);
  }

  @Test
  void syncSeesConsensusOnlyThroughItsViewAndItsInputs() {
    noClasses()
        .that()
        .resideInAPackage("kestrel.engine.sync")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Consensus.class)
        .check(MODULE);
  }

  /** A generator that is handed in, or made from a seed, is an input like any other. */
  private static boolean differs(JavaAccess<?> access) {
    return access
        .getTarget()
        .getFullName()
        .matches(
            "java\\.lang\\.System\\.(?!arraycopy).*"
                + "|java\\.lang\\.(Strict)?Math\\.random.*"
                + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)"
                + "|java\\.util\\.random\\.\\w+\\.(getDefault|of)\\(.*"
                + "|java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)"
                + "|.*\\.parallel(Stream)?\\(\\)");
  }
}
