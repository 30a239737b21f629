package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadClaimsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLogThatIsGivenALaterChainStaysTrustedOnlyIfNobodyTookOverInIt(boolean hasStandby)
      throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode others = network.start(1, 2, 3);
      TestNode old = network.start(0);
      network.runSlots(6);
      old.kill();
      if (hasStandby) {
        network.start(0);
      }
      network.runSlots(12);
      others.kill();
      Files.move(old.config.chainFolder(), folder.resolve("old chain"));
      Files.move(others.config.chainFolder(), old.config.chainFolder());

      old.start();
      old.wires().cut();
      network.settle();

      assertThat(old.rpc().call("tessera_status").at("/keys/0/trusted").booleanValue())
          .isNotEqualTo(hasStandby);
    }
  }
}
