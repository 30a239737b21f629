package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.engine.api.EngineLimits;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Beat;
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
  void aKeyStaysSilentUntilATwinCouldHaveHeardIt() {
    Story story = new Story(4, 0);
    story.loseLogs();
    story.restart();
    long slot = story.slotWhere(1, 0, 1);
    story.atSlot(slot); // Its one heartbeat of this slot names a head that is not fresh.
    story.finalizeBy(story.valid(story.block(story.genesis, slot)), 1, 2, 3);
    assertThat(story.node.isCaughtUp()).isTrue();
    assertThat(story.isVoting()).isFalse();

    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aKeyWithoutItsLogLetsTheSlotsThatItMayHaveAuthoredGoBy() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(0, 0, 10);
    story.loseLogs();
    story.restart();
    story.atSlot(slot - 4);
    int rank = story.slotWhere(0, 0, slot - 4) == slot - 3 ? 1 : 0;
    story.now = Story.PARAMS.windowMillis(slot - 3, rank);
    story.finalizeBy(story.valid(story.block(story.genesis, slot - 3, rank, null)), 1, 2, 3);
    assertThat(story.isVoting()).isTrue();
    story.atSlot(slot);
    assertThat(story.sealed).isEmpty();

    story.atSlot(story.slotWhere(0, 0, slot));
    assertThat(story.sealed).hasSize(1);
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
    Story story = new Story(new EngineLimits(1 << 20, 4, 2), 4, 0);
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

    story.nextBlock();
    story.beat(1, 2);
    assertThat(story.isVoting()).isFalse();
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.node.isCaughtUp()).isFalse();
  }

  @Test
  void anUntrustedKeyBeatsButNeitherSealsNorResumes() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.loseLogs();
    story.restart();
    story.nextBlock();
    story.atSlot(story.slotWhere(0, 0, story.node.head().slot()));
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.UNTRUSTED);
    assertThat(story.sealed).isEmpty();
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
        .isEqualTo(new KeyState(story.set.member(0), true, false, false, false));
  }

  @Test
  void aRestartedKeySealsOnlyOnceItHearsAQuorum() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(story.slotWhere(0, 0, 0));
    assertThat(story.sealed).isEmpty();

    story.beat(1, 2);
    assertThat(story.sealed.getFirst().echo()).containsExactly(story.node.freshness().challenge());
  }

  @Test
  void aKeyThatVotesForAFreshBlockElsewhereIsNeverUsedAgain() {
    Story story = new Story(4, 0);
    story.restart();
    Header fresh = story.nextBlock();
    story.prevote(fresh, 0);
    story.beats.clear();

    story.finalizeBy(fresh, 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.nextBlock();
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
    assertThat(story.cast).isEmpty();
    assertThat(story.beats).isEmpty();
  }

  @Test
  void aClockThatIsAheadSealsNothingAndCostsNoLaterSlot() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.setWallClockAhead(story.slotWhere(0, 0, 600) * Story.SLOT);
    assertThat(story.sealed).isEmpty();

    story.setWallClockAhead(0);
    story.atSlot(story.slotWhere(0, 0, 0));
    assertThat(story.sealed).hasSize(1);
  }

  @Test
  void aBlockFinalizedInTheFutureLeadsTheClock() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    Header early = story.valid(story.block(story.genesis, story.slotWhere(1, 0, 600)));
    assertThat(story.node.head()).isEqualTo(story.genesis);

    story.finalizeBy(early, 1, 2, 3);
    story.at(story.now + 16 * Story.SLOT);
    assertThat(story.node.clock().slot()).isEqualTo(early.slot() + 15);
  }

  @Test
  void aLedNodeThatIsAloneFarAheadFollowsAQuorumBack() {
    Story story = stalledInTheFuture();
    long behind = story.finalized().slot() + 2;
    story.beatIn(behind, 1);
    assertThat(story.node.clock().slot()).isGreaterThan(behind + 5);
    story.beatIn(behind, 2);
    assertThat(story.node.clock().slot()).isEqualTo(behind);
  }

  @Test
  void replayedHeartbeatsDoNotTakeBackALedNodeThatHearsItsFellows() {
    Story story = stalledInTheFuture();
    long slot = story.node.clock().slot();
    story.beat(1);
    story.beatIn(story.finalized().slot(), 1, 2, 3);
    assertThat(story.node.clock().slot()).isEqualTo(slot);
  }

  @Test
  void aLedNodeBeatsInAStallEvenIfItsHeadMoves() {
    Story story = stalledInTheFuture();
    story.valid(story.block(story.node.head(), story.node.clock().slot()));
    story.beats.clear();
    story.at(story.now + Story.SLOT);
    assertThat(story.beats).isNotEmpty();
  }

  /** F is an hour ahead, and has not moved for twenty slots' time, which ends late in a slot. */
  private static Story stalledInTheFuture() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.finalizeBy(story.valid(story.block(story.genesis, story.slotWhere(1, 0, 600))), 1, 2, 3);
    story.at(story.now + 20 * Story.SLOT);
    return story;
  }
}
