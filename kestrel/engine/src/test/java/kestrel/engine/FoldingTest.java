package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** N12: a node that has restarted should be echoed by the very next block. */
class FoldingTest {
  @Test
  void aMembersFoldHoldsAllWhoHaveAskedInTimeForEachSlotsBlock() {
    PeerStory story = new PeerStory(new PeerStory().members.getFirst());
    List<PeerId> askers = List.of(story.greetedPeer(), story.greetedPeer());
    story.pass(4900);
    story.hear(askers.get(0), new AskEcho(new Challenge(0, 1), 4));
    story.pass(1100);

    story.hear(askers.get(0), new AskEcho(new Challenge(0, 2), 4));
    story.pass(4000);
    story.hear(askers.get(1), new AskEcho(new Challenge(0, 3), 4));
    story.pass(500);

    assertThat(story.sentTo(askers.get(1), Folded.class))
        .flatExtracting(Folded::challenges)
        .contains(new Challenge(0, 2), new Challenge(0, 3));
  }

  @Test
  void theFirstThreeMembersAreAskedThoughFullNodesConnectedBeforeThem() {
    PeerStory story = new PeerStory(16);
    IntStream.range(0, 3).forEach(_ -> story.greetedPeer());

    assertThat(IntStream.range(0, 4).mapToObj(story::member))
        .map(member -> story.sentTo(member, AskEcho.class).size())
        .containsExactly(1, 1, 1, 0);
  }
}
