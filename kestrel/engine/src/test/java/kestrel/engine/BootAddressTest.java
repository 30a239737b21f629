package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N5: what a dial of a boot node's address proved does not hold for ever. */
class BootAddressTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);

  @Test
  void inAStallANameIsDialledEveryHalfMinuteThoughItsPeerIsStuckAndNoPeerLosesItsConnection() {
    Address boot = new Address("pool.example", 1);
    PeerStory stalled = new PeerStory(boot);
    stalled.pass(100);
    PeerId stuck = stalled.peer("test", PeerStory.identity(1), boot);
    PeerId other = stalled.peer("test", PeerStory.identity(2), null);
    Header lacked = stalled.blockOfSlotOne().header();
    stalled.hear(other, new Announce(lacked, List.of()));
    stalled.handle(new Event.Executed(lacked.hash(), true));
    stalled.take(Effect.Dial.class);

    List<Long> seconds = new ArrayList<>();
    for (int slot = 0; slot < 20; slot++) {
      stalled.hear(stuck, stalled.atGenesis);
      stalled.hear(other, stalled.atGenesis);
      stalled.pass(PeerStory.SLOT_MILLIS);
      for (Effect.Dial dial : stalled.take(Effect.Dial.class)) {
        seconds.add(stalled.now() / 1000);
        assertThat(dial.spared())
            .containsExactlyInAnyOrder(PeerStory.identity(1), PeerStory.identity(2));
        stalled.handle(new Event.DialNeedless(boot));
      }
    }

    assertThat(seconds).containsExactly(36L, 66L, 96L, 126L);
  }

  @ParameterizedTest
  @CsvSource({"pool.example, 0, true", "pool.example, 9, true", "10.0.0.1, 0, false"})
  void inAStallOnlyANameIsDialledAgainWhateverItsPeerSays(
      String host, long finalized, boolean isDialled) {
    Address boot = new Address(host, 1);
    PeerStory stalled = new PeerStory(boot);
    stalled.pass(100);
    PeerId neighbour = stalled.peer("test", PeerStory.identity(1), boot);
    stalled.take(Effect.Dial.class);

    for (int slot = 0; slot < 7; slot++) {
      stalled.hear(
          neighbour,
          new Status(
              stalled.genesis.id(),
              new BlockId(stalled.genesis.hash(), finalized),
              stalled.firstRound));
      stalled.pass(PeerStory.SLOT_MILLIS);
    }

    assertThat(stalled.take(Effect.Dial.class)).hasSize(isDialled ? 1 : 0);
  }

  @Test
  void oneThatLedToTheNodeItselfIsDialledAgainAfterAWhile() {
    PeerStory story = new PeerStory(FIRST);
    story.pass(1000);
    story.peer("test", story.engine.identity(), FIRST);
    story.take(Effect.Dial.class);

    story.pass(20_000);
    assertThat(story.take(Effect.Dial.class)).isEmpty();
    story.pass(10_000);
    assertThat(story.take(Effect.Dial.class))
        .extracting(Effect.Dial::address)
        .containsExactly(FIRST);
  }

  @Test
  void ofTwoThatAreSwappedBothAreDialled() {
    PeerStory story = new PeerStory(FIRST, SECOND);
    story.pass(1000);
    PeerId moved = story.peer("test", PeerStory.identity(1), FIRST);
    story.pass(5000);
    story.handle(new Event.Disconnected(moved, "it moved", false));
    story.peer("test", PeerStory.identity(1), SECOND);
    story.take(Effect.Dial.class);

    story.pass(5000);

    assertThat(story.take(Effect.Dial.class))
        .extracting(Effect.Dial::address)
        .containsExactly(FIRST);
  }
}
