package kestrel.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One wrong byte is a fork, so no command runs on a JVM that is set up to compute one.
 *
 * <p>It asks the JVM which settings are in force, since a later flag, a file of flags or the
 * environment can undo what the command line says. jvm.options has the reason for each.
 */
final class JvmCheck {
  private static final List<String> COMMANDS =
      List.of("MaxNodeLimit,program.*::*,1", "dontinline,program.Gate::run");

  private static final List<String> INTRINSICS =
      List.of("_compareUnsigned_i", "_compareUnsigned_l");

  /**
   * The last command that matches a method wins, so only those are allowed that cannot undo ours.
   */
  private static final Pattern HARMLESS_COMMAND =
      Pattern.compile(
          "(?i:quiet|(dontinline|log|print|PrintCompilation|PrintInlining),[^,\\s]+"
              + "|CompileThresholdScaling,.*)|inline,kestrel\\.[^,\\s]+");

  /** Each takes programs from the simple compiler, or sets rules that the JVM does not show. */
  private static final List<Setting> DEFAULTS =
      List.of(
          new Setting("TieredCompilation", "true"),
          new Setting("CompilationMode", "default|normal|quick-only"),
          new Setting("UseJVMCICompiler", "false|"),
          new Setting("CompileCommandFile", ""),
          new Setting("CompilerDirectivesFile", ""));

  private record Setting(String name, String allowedValues) {}

  private static final String ADVICE =
      ". Start Java with Kestrel's @jvm.options, and do not undo them in KESTREL_OPTS.";

  private JvmCheck() {}

  static @Nullable String objection() {
    if (!System.getProperty("java.vm.name").matches("(OpenJDK|Java HotSpot).* VM")) {
      return "only HotSpot's compilers have been checked. Use an OpenJDK, or Kestrel's archive.";
    }
    if (valueOf("UseCompactObjectHeaders").equals("true")) {
      return "with compact object headers the JVM can corrupt bytes as it copies them"
          + " (JDK-8380060). Run it with -XX:-UseCompactObjectHeaders; see KESTREL_OPTS.";
    }
    List<String> missing = missingFlags();
    if (!missing.isEmpty()) {
      return "the JVM's optimizing compiler can give wrong results without "
          + String.join(" ", missing)
          + ADVICE;
    }
    List<String> harmful = harmfulSettings();
    return harmful.isEmpty()
        ? null
        : "programs must be left to the JVM's simple compiler, which is not certain with "
            + String.join(" ", harmful)
            + ADVICE;
  }

  private static List<String> missingFlags() {
    List<String> missing = new ArrayList<>();
    for (String command : COMMANDS) {
      if (!commands().contains(command)) {
        missing.add("-XX:CompileCommand=" + command);
      }
    }
    if (!List.of(valueOf("DisableIntrinsic").split("[,\\s]")).containsAll(INTRINSICS)) {
      missing.add("-XX:DisableIntrinsic=" + String.join(",", INTRINSICS));
    }
    if (!valueOf("SplitIfBlocks").equals("false")) {
      missing.add("-XX:-SplitIfBlocks");
    }
    return missing;
  }

  private static List<String> harmfulSettings() {
    List<String> harmful = new ArrayList<>();
    for (String command : commands()) {
      if (!COMMANDS.contains(command) && !HARMLESS_COMMAND.matcher(command).matches()) {
        harmful.add("CompileCommand=" + command);
      }
    }
    for (Setting setting : DEFAULTS) {
      if (!valueOf(setting.name).matches(setting.allowedValues)) {
        harmful.add(setting.name + "=" + valueOf(setting.name));
      }
    }
    return harmful;
  }

  private static List<String> commands() {
    return valueOf("CompileCommand").lines().toList();
  }

  /** Empty for one that this JVM lacks, or has not unlocked. */
  private static String valueOf(String setting) {
    try {
      return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption(setting)
          .getValue();
    } catch (IllegalArgumentException unknown) {
      return "";
    }
  }
}
