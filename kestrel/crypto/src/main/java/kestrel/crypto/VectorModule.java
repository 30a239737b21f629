package kestrel.crypto;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Loads the Vector API when it is first wanted. Naming that module on the command line would cost
 * every start the linked classes of its start-up cache
 * (journal/decisions/speed/signatures-in-lanes.md).
 */
public final class VectorModule {
  private VectorModule() {}

  /** Call before any class that uses the module is loaded. It needs a flag of jvm.options. */
  public static synchronized void load() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, "jdk.incubator.vector");
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the Vector API; start Java with @jvm.options", e);
    }
  }

  /**
   * Whether vector code can become fast here, which takes the C2 compiler and fused arithmetic. A
   * run that records the start-up cache must not load the module, or no cache can be made.
   */
  public static boolean canBeCompiled() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return jvm.getVMOption("TieredStopAtLevel").getValue().equals("4")
        && jvm.getVMOption("UseFMA").getValue().equals("true")
        && !jvm.getVMOption("AOTMode").getValue().equals("record");
  }

  /** How many 64-bit values the processor's widest vector holds. */
  static int lanes() {
    load();
    try {
      Class<?> species = Class.forName("jdk.incubator.vector.VectorSpecies");
      Object preferred = species.getMethod("ofPreferred", Class.class).invoke(null, double.class);
      return (int) species.getMethod("length").invoke(preferred);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Vector API has changed", e);
    }
  }
}
