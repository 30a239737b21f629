package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Votes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N7 and S12, at a node that did not skip, and has only such peers. */
class GatheredRoundTest {
  private final PeerStory story = new PeerStory();

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void aFarRoundsVoteIsRelayedOnceOverAThirdBeatThere(int members, int relayed) {
    PeerId from = story.greetedPeer();
    PeerId to = story.greetedPeer();
    Position far = new Position(story.firstRound.setId(), 1000);
    Beat beat = new Beat(far, 1, story.genesis.hash(), Challenge.NONE, Beat.Standing.VOTING);
    for (SigningKey member : story.members.subList(0, members)) {
      Signature signature = member.sign(beat.message(story.genesis.hash()));
      story.hear(from, new Heartbeats(List.of(new Heartbeat(beat, member.key(), signature))));
    }
    story.verify();
    story.pass(1000);

    story.hear(from, story.prevotesAt(far, 3));
    story.verify();
    story.pass(1000);

    assertThat(story.sentTo(to, Votes.class)).flatExtracting(Votes::signatures).hasSize(relayed);
    assertThat(story.engine.consensus().position()).isEqualTo(story.firstRound);
  }
}
