package kestrel.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import kestrel.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class SecretsTest {
  @Test
  void onlyTheSignerAndTheConformanceTargetCanSign() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "kestrel.crypto..", "kestrel.signer..", "kestrel.conformance.ops..")
        .should()
        .dependOnClassesThat()
        .areAssignableTo(SigningKey.class)
        .because("a signature that the log has not seen can be an equivocation (S3)")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("kestrel"));
  }
}
