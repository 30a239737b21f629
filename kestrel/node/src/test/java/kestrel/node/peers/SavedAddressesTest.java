package kestrel.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.node.Engines;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.Peers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedAddressesTest {
  private static final Peers KNOWN = new Peers(List.of(new Peers.Entry("friend:7", null)));

  @TempDir Path data;

  @Test
  void aNodeWithNoBootNodeDialsWhatItsLastRunKnew() {
    Engine before = Engines.alone();
    before.restore(KNOWN);
    atStart().saveIfDue(before, 0);

    Engine after = Engines.alone();
    after.restore(atStart().read());

    assertThat(after.handle(new Event.Tick(), 0))
        .contains(new Effect.Dial(new Address("friend", 7), true));
  }

  @Test
  void aMissingOrDamagedFileIsEmpty() throws IOException {
    assertThat(atStart().read().entries()).isEmpty();
    byte[] cutShort = Arrays.copyOf(KNOWN.encode(), 5);
    for (byte[] damaged :
        List.of(new byte[0], new byte[1 << 20], cutShort, new GetPeers().encode())) {
      Files.write(data.resolve("addresses"), damaged);
      assertThat(atStart().read().entries()).isEmpty();
    }
  }

  private SavedAddresses atStart() {
    return new SavedAddresses(data, Runnable::run);
  }
}
