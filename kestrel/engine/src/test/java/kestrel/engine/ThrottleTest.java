package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N13: what a node allows for when finality is late, and what it then asks of its peers. */
class ThrottleTest {
  private final PeerStory story = new PeerStory(40);
  private final List<PeerId> peers = Stream.generate(story::greetedPeer).limit(3).toList();
  private final Header first = story.blockOfSlotOne().header();
  private final Header second = story.block(first, 2, Body.EMPTY).header();

  @Test
  void aStallInWhichEveryPeerHasTheHeadChangesNothing() {
    stall(first);

    assertThat(story.engine.throttle()).isEqualTo(2000);
  }

  @Test
  void aStallInWhichPeersAreBehindShrinksBlocksToASixteenth() {
    stall(second);

    assertThat(story.engine.throttle()).isEqualTo(125);
  }

  @Test
  void aThrottledNodeFetchesTwoBlocksWorthAndThenWantsOnlyHigherPriorities() {
    stall(second);
    PeerId peer = peers.getFirst();

    story.hear(peer, new HaveTransactions(LongStream.range(0, 4000).boxed().toList()));
    story.pass(700);

    assertThat(story.sentTo(peer, WantTransactions.class))
        .flatExtracting(WantTransactions::shortIds)
        .hasSize(250);
    assertThat(story.sentTo(peer, Wants.class).getLast().leastPriority()).isEqualTo(1);
  }

  /** This node gets as far as the head, its peers only to the first block, and nobody votes. */
  private void stall(Header head) {
    story.pass(PeerStory.SLOT_MILLIS);
    for (Header header : List.of(first, head).stream().distinct().toList()) {
      story.hear(peers.getFirst(), new Announce(header, List.of()));
      story.handle(new Event.Executed(header.hash(), true));
    }
    for (int slot = 0; slot < 4; slot++) {
      peers.forEach(
          peer -> story.hear(peer, new Status(first.id(), story.genesis.id(), story.firstRound)));
      story.pass(PeerStory.SLOT_MILLIS);
    }
  }
}
