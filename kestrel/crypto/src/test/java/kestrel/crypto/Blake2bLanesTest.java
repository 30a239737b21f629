package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class Blake2bLanesTest {
  /**
   * With -Xbatch a method is compiled after a fixed number of calls, whatever the machine's speed.
   */
  @Test
  void theyCompileToVectorsEvenWithNoProfileOfTypes() throws Exception {
    assumeTrue(VectorModule.lanes() >= 4);
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xbatch",
                "-Xmx128m",
                "-XX:-UseTypeProfile",
                "-cp",
                System.getProperty("java.class.path"),
                Blake2bLanesTest.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(child.inputReader().readAllLines()).contains("allocated 0");
  }

  public static void main(String[] arguments) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Blake2bLanes lanes = new Blake2bLanes();
    long allocated = -1;
    for (int call = 0; call < 50_000 && allocated != 0; call++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      lanes.compress(1);
      allocated = threads.getCurrentThreadAllocatedBytes() - before;
    }
    System.out.println("allocated " + allocated);
  }
}
