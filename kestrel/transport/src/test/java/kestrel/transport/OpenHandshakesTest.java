package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import kestrel.crypto.KnownBug;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OpenHandshakesTest {
  private final OpenHandshakes<String> handshakes = new OpenHandshakes<>(4);

  @Test
  void aFloodFromManySubnetsSparesAnAddressFromWhichAVettedPeerHasCalled() {
    handshakes.spare(Origins.of(InetAddress.ofLiteral("198.51.100.1")));

    assertThat(pushedOutByManySubnets()).doesNotContain("honest");
  }

  @Test
  @KnownBug(value = "handshakes-from-many-subnets", failsWith = "those that lost their places")
  void aFloodFromManySubnetsSparesANewcomer() {
    assertThat(pushedOutByManySubnets())
        .as("those that lost their places")
        .doesNotContain("honest");
  }

  @Test
  void aFloodThatComesFromTheSameSubnetsAgainAndAgainSparesANewcomer() {
    for (int call = 0; call < 20_000; call++) {
      if (call == 10_000) {
        add("honest", "198.51.100.1");
      }
      int subnet = call % 4096;
      add("flood " + call, "10.%d.%d.1".formatted(subnet / 256, subnet % 256));
    }

    assertThat(handshakes.remove("honest")).as("it still has its place").isTrue();
  }

  private List<String> pushedOutByManySubnets() {
    add("honest", "198.51.100.1");
    return IntStream.range(0, 20)
        .mapToObj(i -> add("flood " + i, "10.0." + i + ".1"))
        .filter(Objects::nonNull)
        .toList();
  }

  @Test
  void aFloodFromOneSubnetPushesOutOnlyItsOwn() {
    add("honest", "198.51.100.1");
    for (int i = 0; i < 200; i++) {
      assertThat(add("flood " + i, "203.0.113." + i)).isEqualTo(i < 3 ? null : "flood " + (i - 3));
    }
    assertThat(handshakes.remove("honest")).isTrue();
    assertThat(handshakes.remove("flood 0")).isFalse();
  }

  @Test
  void aFloodFromOneAddressSparesItsNeighbour() {
    add("honest", "203.0.113.1");
    for (int i = 0; i < 200; i++) {
      assertThat(add("flood " + i, "203.0.113.2")).isNotEqualTo("honest");
    }
  }

  @Test
  void amongEqualsTheOldestGoesAndFinishedOnesDoNotCount() {
    for (int i = 0; i < 4; i++) {
      add("finished", "10.0.3.1");
      handshakes.remove("finished");
      add("silent " + i, "10.0." + i + ".1");
    }
    assertThat(add("newcomer", "10.0.9.1")).isEqualTo("silent 0");
  }

  private @Nullable String add(String name, String address) {
    return handshakes.add(name, InetAddress.ofLiteral(address));
  }
}
