package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** N5: what a dial of a boot node's address proved does not hold for ever. */
class BootAddressTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);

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
