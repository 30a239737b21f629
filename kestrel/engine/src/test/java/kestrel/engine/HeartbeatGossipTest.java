package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** N8: how heartbeats cross a node that has no key. */
class HeartbeatGossipTest {
  private static final long PUSH_MILLIS = PeerStory.SLOT_MILLIS / 6 / 5;

  private final PeerStory story = new PeerStory();
  private final PeerId sender = story.greetedPeer();
  private final PeerId other = story.greetedPeer();

  @Test
  void aHeartbeatGoesOnceToEachFollowerAndBackToNoneThatSentIt() {
    PeerId alsoSender = story.greetedPeer();
    Heartbeat heartbeat = heartbeat(1, 1);
    story.hear(alsoSender, new Heartbeats(List.of(heartbeat)));

    hear(heartbeat);
    hear(heartbeat);

    assertThat(sentTo(other)).containsExactly(heartbeat);
    assertThat(sentTo(sender)).isEmpty();
    assertThat(sentTo(alsoSender)).isEmpty();
  }

  @Test
  void soDoesATwinsSecondOneOfThatSlot() {
    hear(heartbeat(1, 1));
    hear(heartbeat(1, 2));

    assertThat(sentTo(other)).containsExactly(heartbeat(1, 1), heartbeat(1, 2));
  }

  @Test
  void aPeerThatTakesThePlaceOfOneThatHadItGetsItToo() {
    hear(heartbeat(1, 1));

    story.handle(new Event.Disconnected(other, "it left", false));
    PeerId late = story.greetedPeer();
    story.pass(PUSH_MILLIS);

    assertThat(sentTo(late)).containsExactly(heartbeat(1, 1));
  }

  @Test
  void sixOfOneKeyGoOutInAUnitAndTheRestThatAreStillHeldInTheNext() {
    for (int each = 0; each < 9; each++) {
      hear(heartbeat(1 + each / 3, each));
    }
    assertThat(sentTo(other)).hasSize(6);

    story.pass(PeerStory.SLOT_MILLIS);

    assertThat(sentTo(other)).endsWith(heartbeat(3, 6), heartbeat(3, 7), heartbeat(3, 8));
  }

  private Heartbeat heartbeat(long slot, long value) {
    SigningKey key = story.members.getFirst();
    Beat beat =
        new Beat(
            story.firstRound,
            slot,
            story.genesis.hash(),
            new Challenge(1, value),
            Beat.Standing.SILENT);
    return new Heartbeat(beat, key.key(), key.sign(beat.message(story.genesis.hash())));
  }

  private void hear(Heartbeat heartbeat) {
    story.hear(sender, new Heartbeats(List.of(heartbeat)));
    story.verify();
    story.pass(PUSH_MILLIS);
  }

  private List<Heartbeat> sentTo(PeerId peer) {
    return story.sentTo(peer, Heartbeats.class).stream()
        .flatMap(batch -> batch.heartbeats().stream())
        .toList();
  }
}
