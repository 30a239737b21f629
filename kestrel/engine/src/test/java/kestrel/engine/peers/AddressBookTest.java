package kestrel.engine.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.engine.PeerStory;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Origin;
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

  @Test
  void deadAddressesDoNotHideTheBootNode() {
    List.of("a", "b", "c", "d").forEach(host -> bench.engine.restore(hearsay(host)));
    bench.handle(new Event.Tick());
    Origin origin = Origin.named(BOOT.host());
    bench.handle(new Event.Connected(new PeerId(1), PeerStory.identity(1), origin, BOOT, BOOT));
    bench.handle(new Event.Disconnected(new PeerId(1), "it closed the connection", false));

    List<Address> dialled = new ArrayList<>();
    for (int second = 0; second < 5; second++) {
      for (Effect.Dial dial : bench.take(Effect.Dial.class)) {
        dialled.add(dial.address());
        bench.handle(new Event.DialFailed(dial.address(), "timed out"));
      }
      bench.pass(1000);
    }

    assertThat(dialled).filteredOn(BOOT::equals).hasSizeGreaterThan(2);
  }

  @Test
  void aPeerThatNamesTheBootNodesAddressDoesNotKeepItFromBeingDialled() {
    PeerId peer = bench.connect(PeerStory.identity(1), false);
    bench.take(Effect.Dial.class);
    bench.hear(peer, new Hello(Hello.VERSION, bench.genesis.hash(), "", "boot:1", List.of()));
    bench.handle(new Event.DialFailed(BOOT, "refused"));
    bench.pass(1000);

    assertThat(bench.take(Effect.Dial.class)).extracting(Effect.Dial::address).contains(BOOT);
  }

  private static Peers hearsay(String host) {
    return new Peers(
        IntStream.rangeClosed(1, Peers.MAX_COUNT)
            .mapToObj(port -> new Peers.Entry(host + ":" + port, null))
            .toList());
  }
}
