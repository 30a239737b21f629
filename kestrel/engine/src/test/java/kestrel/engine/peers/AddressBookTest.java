package kestrel.engine.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.engine.PeerStory;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import org.junit.jupiter.api.Test;

class AddressBookTest {
  private static final Address BOOT = new Address("boot", 1);

  private final PeerStory bench = new PeerStory(BOOT);

  @Test
  void aFloodOfHearsayDoesNotPushAPeersAddressOutOfWhatIsSaved() {
    PeerId peer = bench.connect(PeerStory.identity(1), false);
    bench.hear(peer, new Hello(Hello.VERSION, bench.genesis.hash(), "", "zebra:1", List.of()));
    bench.hear(peer, bench.atGenesis);
    bench.hear(peer, hearsay("a"));
    bench.hear(peer, hearsay("b"));

    assertThat(bench.engine.addresses().entries())
        .extracting(Peers.Entry::address)
        .hasSize(Peers.MAX_COUNT)
        .startsWith("zebra:1")
        .doesNotContain(BOOT.toString());
  }

  @Test
  void savedAddressesAreDialledAtOnceButNotInsteadOfTheBootNodes() {
    bench.engine.restore(hearsay("a"));
    bench.handle(new Event.Tick());

    assertThat(bench.take(Effect.Dial.class))
        .extracting(Effect.Dial::address)
        .hasSizeGreaterThan(1)
        .contains(BOOT);
  }

  private static Peers hearsay(String host) {
    return new Peers(
        IntStream.rangeClosed(1, Peers.MAX_COUNT)
            .mapToObj(port -> new Peers.Entry(host + ":" + port, null))
            .toList());
  }
}
