package kestrel.rpc.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog(RpcServerTest.serviceOf(new Methods()));

  @Test
  void theClientThatHoldsTheMostGoesWhenAllTogetherHoldTooMuch() {
    Channel greedy = holding(40);
    Channel modest = holding(20);
    backlog.add(holding(4), "one", -(4 << 20));
    assertThat(greedy.isOpen()).isTrue();

    Channel last = holding(5);
    assertThat(greedy.isOpen()).isFalse();
    assertThat(holding(39).isOpen() && modest.isOpen() && last.isOpen()).isTrue();
  }

  @Test
  void aClientThatHasLeftHoldsNothing() {
    Channel gone = holding(60);
    gone.close();
    backlog.add(gone, "one", 60 << 20);
    assertThat(holding(64).isOpen()).isTrue();
  }

  @Test
  void manySmallHoldingsOfOneAddressGoBeforeALargeOneOfAnother() {
    List<Channel> squatters = Stream.generate(() -> holding(1)).limit(63).toList();
    assertThat(holding("other", 2).isOpen()).isTrue();
    assertThat(squatters).filteredOn(Channel::isOpen).hasSize(62);
  }

  private Channel holding(int megabytes) {
    return holding("one", megabytes);
  }

  private Channel holding(String address, int megabytes) {
    Channel client = new EmbeddedChannel();
    backlog.open(client);
    backlog.add(client, address, (long) megabytes << 20);
    return client;
  }
}
