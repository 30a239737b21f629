package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Roll;
import org.junit.jupiter.api.Test;

/** S7.3 and N8: how a roll crosses a node that has no key. */
class RollGossipTest {
  private static final List<Challenge> VALUES = List.of(new Challenge(1, 2));

  private final PeerStory story = new PeerStory();
  private final PeerId sender = peerThatKnowsRolls(1);
  private final PeerId other = peerThatKnowsRolls(2);
  private final PeerId older = story.greetedPeer();
  private final long slot = story.genesis.params().slotAt(story.now());
  private final int maker =
      story.set.indexOf(Roll.makerOf(story.genesis.params().periodOf(slot), story.set));

  @Test
  void aRollGoesOnceToEachFollowerThatKnowsTheMessageAndLacksIt() {
    Roll roll = rollOf(maker, story.genesis.hash());

    hear(roll);
    hear(roll);

    assertThat(story.sentTo(other, Roll.class)).containsExactly(roll);
    assertThat(story.sentTo(sender, Roll.class)).isEmpty();
    assertThat(story.sentTo(older, Roll.class)).isEmpty();
  }

  /** The sender may be in another set, where that member is the maker. */
  @Test
  void oneOfAnotherMemberGoesNowhereAndCostsItsSenderNothing() {
    hear(rollOf((maker + 1) % story.set.size(), story.genesis.hash()));

    assertThat(story.sentTo(other, Roll.class)).isEmpty();
    assertThat(story.punished()).isEmpty();
  }

  @Test
  void aForgedOneEndsTheConnection() {
    hear(rollOf(maker, Hash.ZERO));

    assertThat(story.sentTo(other, Roll.class)).isEmpty();
    assertThat(story.punished()).containsExactly(sender);
  }

  private PeerId peerThatKnowsRolls(int number) {
    return story.peer(Feature.append("test", Feature.OURS), PeerStory.identity(number), null);
  }

  private Roll rollOf(int member, Hash chain) {
    SigningKey key = story.members.get(member);
    Beat beat =
        new Beat(story.firstRound, slot, story.genesis.hash(), Challenge.NONE, Beat.Standing.VOTING)
            .naming(Challenge.fold(VALUES));
    return new Roll(new Heartbeat(beat, key.key(), key.sign(beat.message(chain))), VALUES);
  }

  private void hear(Roll roll) {
    story.hear(sender, roll);
    story.verify();
  }
}
