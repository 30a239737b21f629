package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Claims;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** N12.1, at a node that has no key. */
class ClaimGossipTest {
  private static final Challenge CLAIM = new Challenge(7, 7);

  private final PeerStory story = new PeerStory();

  ClaimGossipTest() {
    story.pass(2 * PeerStory.SLOT_MILLIS);
  }

  @Test
  void aClaimIsPassedOnWhole() {
    PeerId member = story.member(1);

    story.hear(story.greetedPeer(), new Claims(List.of(new AskEcho(CLAIM, 4))));

    assertThat(story.sentTo(member, Claims.class))
        .containsExactly(new Claims(List.of(new AskEcho(CLAIM, 3))));
  }

  @Test
  void oneWithNoHopsLeftGoesNoFurther() {
    PeerId member = story.member(1);

    story.hear(story.greetedPeer(), new Claims(List.of(new AskEcho(CLAIM, 0))));
    story.pass(3 * PeerStory.SLOT_MILLIS);

    assertThat(story.sentTo(member, Claims.class)).isEmpty();
  }

  @Test
  void aFloodNeitherCrowdsOutAClaimNorMakesTheNodeSendMore() {
    PeerId member = story.member(1);
    PeerId flooder = story.greetedPeer();
    Claims junk =
        new Claims(
            IntStream.range(0, Claims.MAX_ASKS)
                .mapToObj(i -> new AskEcho(new Challenge(1, i), 4))
                .toList());
    story.hear(flooder, junk);
    story.take(Effect.Send.class);

    story.hear(flooder, junk);
    story.hear(story.greetedPeer(), new Claims(List.of(new AskEcho(CLAIM, 4))));
    story.hear(flooder, junk);
    story.pass(PeerStory.SLOT_MILLIS);

    assertThat(story.sentTo(member, Claims.class))
        .singleElement()
        .satisfies(sent -> assertThat(sent.asks()).contains(new AskEcho(CLAIM, 3)));
  }
}
