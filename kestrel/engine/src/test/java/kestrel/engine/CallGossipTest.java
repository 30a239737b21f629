package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** S7 and N8: the heartbeats of a key whose set has yet to take over. */
class CallGossipTest {
  private final PeerStory story = new PeerStory();
  private final PeerId sender = story.greetedPeer();
  private final PeerId other = story.greetedPeer();
  private final SigningKey incoming = SigningKey.fromSeed(PeerStory.identity(99).toBytes());
  private final Header change =
      story.block(story.genesis, 1, Body.EMPTY, new ValidatorSet(List.of(incoming.key()))).header();

  @Test
  void aCallIsRelayedOnceToEachFollowerThatLacksIt() {
    story.hear(sender, new Announce(change, null));
    story.handle(new Event.Executed(change.hash(), true));

    Heartbeats call = hearCall();

    assertThat(story.sentTo(sender, Heartbeats.class)).isEmpty();
    assertThat(story.sentTo(other, Heartbeats.class)).containsExactly(call);
  }

  @Test
  void butNotOnTheWordOfABlockThatIsNotValid() {
    story.hear(sender, new Announce(change, null));

    hearCall();

    assertThat(story.sentTo(other, Heartbeats.class)).isEmpty();
    assertThat(story.punished()).isEmpty();
  }

  private Heartbeats hearCall() {
    Beat beat = new Beat(story.firstRound, 1, change.hash(), Challenge.NONE, Beat.Standing.VOTING);
    Heartbeat signed =
        new Heartbeat(beat, incoming.key(), incoming.sign(beat.message(story.genesis.hash())));
    Heartbeats call = new Heartbeats(List.of(signed));
    story.hear(sender, call);
    story.verify();
    story.pass(PeerStory.SLOT_MILLIS / 6);
    return call;
  }
}
