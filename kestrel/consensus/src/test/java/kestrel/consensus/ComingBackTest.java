package kestrel.consensus;

import static kestrel.codec.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.codec.Header;
import org.junit.jupiter.api.Test;

class ComingBackTest {
  @Test
  void aRestartedKeyIsSilentUntilAFreshBlockIsFinal() {
    Story story = new Story(4, 0);
    Header old = story.nextBlock();
    story.loseLogs();
    story.restart();
    story.cast.clear();
    story.finalizeBy(old, 1, 2, 3);
    assertThat(story.isVoting()).isFalse();
    assertThat(story.node.isCaughtUp()).isFalse();

    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(story.node.isCaughtUp()).isTrue();
    assertThat(story.cast).isEmpty();

    Header next = story.nextBlock();
    assertThat(story.own(PREVOTE)).containsExactly(next.id());
  }

  @Test
  void aRestartHoldsTheLoggedVoteAgainThoughItWasSignedAfterTheLastPersist() {
    Story story = new Story(4, 0);
    story.nextBlock();
    story.restart();

    assertThat(story.node.allHeldRounds().votes()).isEqualTo(story.cast).hasSize(1);
  }

  @Test
  void aLoggedVoteFarAheadIsNeverDroppedSinceNoPeerMayHaveIt() {
    Story story = new Story(new Limits(1 << 20, 4, 2), 4, 0);
    for (int round = 1; round < 5; round++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    Header block = story.nextBlock();
    story.restartFromGenesis();
    assertThat(story.node.position().round()).isOne();

    for (int round = 10; round < 15; round++) {
      story.send(story.votes(PREVOTE, round, block, 1, 2));
    }
    story.node.dropRoundsUnless(_ -> false);

    assertThat(story.node.allHeldRounds().votes()).contains(story.cast.getLast());
    assertThat(story.node.heldVotes(14)).isEmpty();
  }

  @Test
  void inAStallATrustedKeyResumesOnAQuorumOfFreshHeartbeats() {
    Story story = new Story(4, 0);
    story.atSlot(20);
    story.restart();
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isFalse();

    story.atSlot(21);
    story.beat(1, 2);
    assertThat(story.isVoting()).isFalse();
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.node.isCaughtUp()).isFalse();
  }

  @Test
  void anUntrustedKeyNeitherBeatsNorResumes() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.loseLogs();
    story.restart();
    story.atSlot(21);
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.beats).isEmpty();
    assertThat(story.isVoting()).isFalse();
  }

  @Test
  void aKeyFallsSilentOnSeeingAVoteThatItDoesNotRemember() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    story.send(story.cast);
    assertThat(story.isVoting()).isTrue();

    story.precommit(block, 0);
    assertThat(story.node.status().keys().getFirst())
        .isEqualTo(new ConsensusStatus.KeyState(story.set.member(0), true, false, false));
  }

  @Test
  void aRestartedKeyLetsTheSlotThatItMayHaveAuthoredGoBy() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(0, 0, 0);
    story.now = Story.PARAMS.slotStartMillis(slot) - 2000;
    story.restart();
    story.atSlot(slot);
    assertThat(story.sealed).isEmpty();

    story.atSlot(story.slotWhere(0, 0, slot));
    assertThat(story.sealed).hasSize(1);
  }
}
