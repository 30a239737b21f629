package kestrel.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import kestrel.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class SecretsTest {
  @Test
  void onlyTheSignerTheWalletAndTheConformanceTargetCanSign() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "kestrel.crypto..", "kestrel.signer..", "kestrel.wallet..", "kestrel.conformance.ops..")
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

  @Test
  void onlyCommandsUseTheWallet() {
    noClasses()
        .that()
        .resideOutsideOfPackages("kestrel.wallet..", "kestrel.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("kestrel.wallet..")
        .because("a node knows the program only through the spec, and holds no account's key")
        .check(new ClassFileImporter().importPackages("kestrel"));
  }
}
