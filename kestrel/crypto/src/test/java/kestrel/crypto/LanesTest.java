package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LanesTest {
  /**
   * The product is too large for the JIT's tier 3, and tier 2 leads nowhere else. Low thresholds
   * keep the one optimizing compiler busy, which is when the JIT would choose tier 2.
   */
  @Test
  void aBusyJitStillOptimizesTheProduct() throws Exception {
    assumeTrue(VectorModule.lanes() >= 4);
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("repository.root"), "kestrel", "jvm.options"),
                "-Xmx128m",
                "-XX:CICompilerCount=2",
                "-XX:Tier0InvokeNotifyFreqLog=3",
                "-XX:Tier3InvokeNotifyFreqLog=4",
                "-XX:Tier3InvocationThreshold=20",
                "-XX:Tier3MinInvocationThreshold=10",
                "-XX:Tier3CompileThreshold=100",
                "-XX:Tier4InvocationThreshold=100",
                "-XX:Tier4MinInvocationThreshold=50",
                "-XX:Tier4CompileThreshold=300",
                "-XX:CompileCommand=CompileThresholdScaling,kestrel.crypto.CompiledField::*,10.0",
                "-XX:+PrintCompilation",
                "-cp",
                System.getProperty("java.class.path"),
                LanesTest.class.getName())
            .redirectErrorStream(true)
            .start();
    boolean isOptimized =
        child
            .inputReader()
            .lines()
            .anyMatch(line -> line.matches(".* 4 +kestrel.crypto.CompiledField::multiply .*"));
    child.destroyForcibly();
    assertThat(isOptimized).isTrue();
  }

  public static void main(String[] arguments) {
    var zeros =
        new SignedMessage(
            SignatureScheme.ED25519, new byte[Key.BYTES], new byte[0], new byte[Signature.BYTES]);
    VectorModule.load();
    for (int i = 0; i < 1000; i++) {
      var _ = Lanes.invalidAmong(List.of(zeros));
    }
  }
}
