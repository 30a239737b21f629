package kestrel.engine;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The same inputs must give the same effects, or a seed could not replay a simulated run. */
public abstract class PureCode {
  protected final JavaClasses classes;

  protected PureCode(String inPackage) {
    classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(place -> !place.contains("-tests.jar"))
            .importPackages(inPackage);
  }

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
        .check(classes);
  }

  @Test
  void theModuleCallsNothingThatDiffersFromRunToRun() {
    noClasses()
        .should()
        .accessTargetWhere(describe("differs from run to run", PureCode::differs))
        .check(classes);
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
