package kestrel.rpc.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four places, of which an address may hold three. */
class PlacesTest {
  private final Places places =
      new Places(
          new Service(
              new Methods(),
              RpcAccess.DEFAULT,
              new RpcLimits(4, 3, 1, 1, 1, 1, 1),
              _ -> {},
              _ -> {}));
  private final List<Integer> closed = new ArrayList<>();
  private int arrivals;

  @Test
  void anAddressAtItsLimitDisplacesOnlyItsOwnIdleClients() {
    connect("10.0.0.2", true);
    connect("10.0.0.1", false);
    connect("10.0.0.1", true);
    connect("10.0.0.1", false);
    assertThat(connect("10.0.0.1", false)).isTrue();
    assertThat(connect("10.0.0.1", false)).isFalse();
    assertThat(closed).containsExactly(2);
  }

  @Test
  void subscribersGiveWayOnlyToAnAddressThatHoldsFewer() {
    for (int i = 0; i < 4; i++) {
      assertThat(connect("127.0.0.1", false)).isTrue();
    }
    assertThat(connect("127.0.0.1", false)).isFalse();
    assertThat(connect("10.0.0.1", false)).isTrue();
    assertThat(connect("10.0.0.1", false)).isTrue();
    assertThat(connect("10.0.0.1", false)).isFalse();
    assertThat(closed).containsExactly(0, 1);
  }

  private boolean connect(String address, boolean idle) {
    int arrival = arrivals++;
    return places.take(
        new Fake(InetAddress.ofLiteral(address), idle, arrival, () -> closed.add(arrival)));
  }

  private record Fake(InetAddress address, boolean isIdle, long activeAtNanos, Runnable onClose)
      implements Places.Client {
    @Override
    public void close() {
      onClose.run();
    }
  }
}
