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
  void aBusyJitDoesNotLeaveTheProductInATierThatItCannotLeave() throws Exception {
    assumeTrue(VectorModule.lanes() >= 4);
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("repository.root"), "kestrel", "jvm.options"),
                "-Xmx128m",
                "-XX:CICompilerCount=2",
                "-XX:Tier3InvocationThreshold=50",
                "-XX:Tier3MinInvocationThreshold=20",
                "-XX:Tier3CompileThreshold=300",
                "-XX:Tier4InvocationThreshold=1000",
                "-XX:Tier4MinInvocationThreshold=200",
                "-XX:Tier4CompileThreshold=2000",
                "-XX:+PrintCompilation",
                "-cp",
                System.getProperty("java.class.path"),
                LanesTest.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(child.inputReader().readAllLines())
        .anyMatch(line -> line.contains("CompiledField::multiply"))
        .noneMatch(line -> line.matches(".* 2 +kestrel.crypto.CompiledField::.*"));
  }

  public static void main(String[] arguments) {
    var zeros =
        new SignedMessage(
            SignatureScheme.ED25519, new byte[Key.BYTES], new byte[0], new byte[Signature.BYTES]);
    VectorModule.load();
    for (int i = 0; i < 20; i++) {
      var _ = Lanes.invalidAmong(List.of(zeros));
    }
  }
}
