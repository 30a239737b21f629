package kestrel.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Rules for the whole product, all of which is on this module's class path. */
class LayoutTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(place -> !place.contains("/test-classes/"))
          .withImportOption(place -> !place.contains("-tests.jar"))
          .importPackages("kestrel");

  /** The JDK's and Jackson's ways to write, rename or sync a file. */
  private static final Pattern WRITES_A_FILE =
      Pattern.compile(
          String.join(
              "|",
              "java.nio.file.Files.(write|newOutputStream|newBufferedWriter|move|copy).*",
              "java.nio.file.Files.create(File|Link).*",
              "java.nio.file.StandardOpenOption.(?!READ).*",
              "java.nio.*\\.force\\(.*",
              "java.io.File.(createNewFile|renameTo).*",
              "java.io.FileDescriptor.sync.*",
              "java.io.(FileOutputStream|FileWriter|RandomAccessFile|PrintWriter|PrintStream)"
                  + ".<init>\\((java.io.File|java.lang.String)[,)].*",
              "tools.jackson.*\\.writeValues?\\((java.io.File|java.nio.file.Path).*"));

  /** Only a power cut shows a missing sync, so there is one place to get them right. */
  @Test
  void onlyOneModuleWritesFiles() {
    assertThat(
            PRODUCT.stream()
                .filter(each -> !each.getPackageName().equals("kestrel.files"))
                .flatMap(each -> each.getAccessesFromSelf().stream())
                .filter(access -> WRITES_A_FILE.matcher(access.getTarget().getFullName()).matches())
                .map(JavaAccess::getOriginOwner)
                .map(owner -> owner.getName().replaceFirst("\\$.*", ""))
                .distinct())
        .as("classes that write files without DurableFiles, Disk or LosableFiles")
        // Rows are written past the kernel's cache, and a terminal is no file.
        .containsExactlyInAnyOrder("kestrel.store.disk.PagedFile", "kestrel.node.keys.Terminal");
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("kestrel.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void noClassNameIsUsedTwice() {
    assertThat(
            PRODUCT.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .contains("Main", "Engine", "Transport", "Hash")
        .doesNotHaveDuplicates();
  }
}
