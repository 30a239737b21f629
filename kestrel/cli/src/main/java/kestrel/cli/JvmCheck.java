package kestrel.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One wrong byte is a fork, so no command runs on a JVM that is set up to compute one. */
final class JvmCheck {
  /** Later flags add to these, and do not replace them. jvm.options has the reasons. */
  private static final List<String> COMPILER_FLAGS =
      List.of(
          "-XX:CompileCommand=MaxNodeLimit,program.*::*,1",
          "-XX:CompileCommand=dontinline,program.Gate::run",
          "-XX:DisableIntrinsic=_compareUnsigned_i,_compareUnsigned_l");

  private JvmCheck() {}

  static @Nullable String objection() {
    if (isOn("UseCompactObjectHeaders")) {
      return "with compact object headers the JVM can corrupt bytes as it copies them"
          + " (JDK-8380060). Run it with -XX:-UseCompactObjectHeaders; see KESTREL_OPTS.";
    }
    List<String> missing = new ArrayList<>(COMPILER_FLAGS);
    missing.removeAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    if (isOn("SplitIfBlocks")) {
      missing.add("-XX:-SplitIfBlocks");
    }
    return missing.isEmpty()
        ? null
        : "the JVM's optimizing compiler can give wrong results without "
            + String.join(" ", missing)
            + ". Start Java with Kestrel's @jvm.options, and do not undo them in KESTREL_OPTS.";
  }

  private static boolean isOn(String flag) {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return vm != null && vm.getVMOption(flag).getValue().equals("true");
  }
}
