package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.protocol.wire.Origin;
import org.junit.jupiter.api.Test;

class BuffersTest {
  private final Buffers buffers = new Buffers(100);
  private final List<String> closed = new ArrayList<>();

  @Test
  @KnownBug(value = "buffer-squat", failsWith = "the closed connections")
  void bytesThatAreSpreadOverManySubnetsCloseNoFullerConnection() {
    for (int i = 0; i < 10; i++) {
      buffers.count(connection("subnet " + i, "squatter " + i), 10);
    }

    buffers.count(connection("elsewhere", "honest"), 30);

    assertThat(closed).as("the closed connections").doesNotContain("honest");
  }

  @Test
  void bytesThatAreSpreadOverASubnetsConnectionsCloseThoseAndNotAFullerOne() {
    for (int i = 0; i < 100; i++) {
      buffers.count(connection("squatters", "squatter " + i), 1);
    }
    buffers.count(connection("elsewhere", "honest"), 30);

    assertThat(closed).hasSize(30).doesNotContain("honest");
  }

  @Test
  void withinASubnetTheAddressThatHoldsMostPays() {
    for (int i = 0; i < 100; i++) {
      buffers.count(connection("shared", "squatter"), 1);
    }
    buffers.count(connection("shared", "honest"), 30);

    assertThat(closed).hasSize(30).containsOnly("squatter");
  }

  @Test
  void whatIsNoLongerHeldMakesRoom() {
    Buffers.Holder shrunk = connection("one", "shrunk");
    Buffers.Holder gone = connection("one", "gone");
    buffers.count(shrunk, 50);
    buffers.count(gone, 50);
    buffers.count(shrunk, 10);
    buffers.forget(gone);
    buffers.count(connection("one", "new"), 90);

    assertThat(closed).isEmpty();
  }

  private Buffers.Holder connection(String subnet, String address) {
    return new Buffers.Holder() {
      @Override
      public Origin origin() {
        return new Origin(address, subnet, false);
      }

      @Override
      public void close(String reason) {
        closed.add(address);
      }
    };
  }
}
