package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static kestrel.protocol.vote.VoteKind.PASSED_PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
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
    story.workUntilVoting();
    assertThat(story.cast).isEmpty();

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);
    assertThat(story.own(PREVOTE)).containsExactly(next.id());
  }

  @Test
  void aKeyWithoutItsLogLetsTheSlotsThatItMayHaveAuthoredGoBy() {
    Story story = new Story(4, 0);
    story.loseLogs();
    story.restart();
    story.workUntilVoting();
    long lastBarred = story.node.clock().slot() + 16;

    story.idle(20, 1); // So that the slot floor alone decides, and not the lease.

    assertThat(story.sealed.getFirst().slot()).isEqualTo(lastBarred + 1);
  }

  @Test
  void aFreshBlockOfAnOldSlotDoesNotShortenTheWaitOfALostLog() {
    Story story = new Story(4, 0);
    story.loseLogs();
    story.atSlot(100);
    story.restart();
    story.beat(1, 2, 3);

    for (int block = 1; block <= 4; block++) {
      long slot = story.slotWhere(1, 0, story.finalized().slot());
      story.finalizeBy(story.valid(story.block(story.finalized(), slot)), 1, 2, 3);
      story.at(story.now + Story.SLOT);
    }

    assertThat(story.logOf(0).slotFloor()).isEqualTo(102 + 16);
  }

  @Test
  void aKeyThatIsAheadOfItsNodeSealsNothing() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.restartFromGenesis(null);
    story.sealed.clear();

    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  @KnownBug(value = "lost-chain-signs-and-accepts", failsWith = "orphans sealed")
  void norDoesOneThatHasLostAllRecordAndHearsOnlyMembersAsFarBehind() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.rollLogsBack();
    story.restartFromGenesis(null);
    story.sealed.clear();

    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.sealed).as("orphans sealed").isEmpty();
  }

  @Test
  void aKeyThatIsBackInItsRoundSealsNothingBelowWhatItHadFinalized() {
    Story story = new Story(4, 0);
    List<Header> chain = new ArrayList<>();
    for (int round = 1; round <= 3; round++) {
      chain.add(story.nextBlock());
      story.finalizeBy(chain.getLast(), 1, 2, 3);
    }
    story.restartFromGenesis(null);
    story.sealed.clear();
    // Headers are enough to follow the rounds, and come long before their bodies.
    chain.forEach(story.node::header);
    story.send(story.votes(PREVOTE, 3, chain.getLast(), 1, 2, 3));
    story.send(story.votes(PRECOMMIT, 3, chain.getLast(), 1, 2, 3));

    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.sealed).extracting(Header::number).isEmpty();
  }

  @Test
  void aRestartedKeySealsOnceTheLastEstimateIsValid() {
    Story story = new Story(4, 0);
    story.restart();
    Header estimate = story.block(story.genesis, story.slotWhere(1, 0, 0));
    story.atSlot(estimate.slot());
    story.node.header(estimate);
    story.send(story.votes(PREVOTE, 1, estimate, 1, 2, 3));
    story.send(story.votes(PASSED_PRECOMMIT, 1, estimate, 1, 2, 3));
    story.atSlot(estimate.slot() + 2); // Or those who voted would go first (B8).
    assertThat(story.node.position().round()).isEqualTo(2);
    assertThat(sealsGivenTimeAmong(story, 2, 2, 2)).isEmpty();

    story.valid(estimate);
    story.idle(4, 1, 2, 3);

    assertSealedOneChainOn(estimate, story);
  }

  @Test
  void aRestartedKeySealsNothingWhileAnHonestMemberIsInALaterRound() {
    Story story = new Story(4, 0);
    story.restart();

    assertThat(sealsGivenTimeAmong(story, 1, 2, 2)).isEmpty();
  }

  @Test
  void aFaultyMemberThatNamesALaterRoundStopsNoSeal() {
    Story story = new Story(4, 0);
    story.restart();

    sealsGivenTimeAmong(story, 1, 1, 1000);

    assertSealedOneChainOn(story.genesis, story);
  }

  @Test
  void aRestartedKeySealsNothingWhileMoreThanAThirdAreInALaterSet() {
    Story story = new Story(4, 0);
    Header change = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, story.set);
    story.restart();
    story.atSlot(change.slot() + 16);
    story.valid(change);
    long nextSetId = story.node.position().setId() + 1;

    assertThat(sealsAmongSet(story, nextSetId, 1, 1, 1)).isEmpty();
  }

  @Test
  void aRestoredMachineSealsNothingOnAChangeBlockThatItHadFinalizedPast() {
    Story story = new Story(4, 0);
    Header change = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, story.set);
    story.atSlot(change.slot());
    story.finalizeBy(story.valid(change), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.rollLogsBack();
    story.restartFromGenesis(null);
    story.sealed.clear();
    story.valid(change);

    assertThat(sealsAmong(story, 1000, 1000, 1000)).extracting(Header::number).isEmpty();
  }

  @Test
  void aMemberThatAlsoGivesThisRoundDoesNotCountAsPast() {
    Story story = new Story(4, 0);
    story.restart();
    assertThat(sealsGivenTimeAmong(story, 1, 2, 2)).isEmpty();

    story.beat(1, 2, 3);
    story.idle(4, 1, 2, 3);

    assertSealedOneChainOn(story.genesis, story);
  }

  /** Resuming takes some slots, after which the key seals in each: one block, on its last. */
  private static void assertSealedOneChainOn(Header base, Story story) {
    assertThat(story.sealed).isNotEmpty();
    Header parent = base;
    for (Header block : story.sealed) {
      assertThat(block.parentHash()).isEqualTo(parent.hash());
      assertThat(block.slot()).isGreaterThan(parent.slot());
      parent = block;
    }
  }

  /** What key 0 seals if it has the time to resume, while members 1, 2 and 3 give these rounds. */
  private static List<Header> sealsGivenTimeAmong(Story story, long... rounds) {
    int[] abreast =
        IntStream.rangeClosed(1, rounds.length)
            .filter(member -> rounds[member - 1] == story.node.position().round())
            .toArray();
    for (int slot = 0; slot < 2; slot++) {
      sealsAmong(story, rounds);
      story.at(story.now + Story.T); // Its own heartbeat is needed too, and must name a roll.
      story.idle(1, abreast);
    }
    return story.sealed;
  }

  /**
   * What key 0 seals in its next slot, when members 1, 2 and 3 say that they are in these rounds.
   */
  private static List<Header> sealsAmong(Story story, long... rounds) {
    return sealsAmongSet(story, story.node.position().setId(), rounds);
  }

  private static List<Header> sealsAmongSet(Story story, long setId, long... rounds) {
    long slot = story.ownSlotAfterWait();
    story.atSlot(slot);
    for (int other = 1; other <= rounds.length; other++) {
      Position position = new Position(setId, rounds[other - 1]);
      Beat beat =
          new Beat(position, slot, story.node.head().hash(), Challenge.NONE, Beat.Standing.VOTING);
      story.node.heartbeats(
          List.of(story.heartbeat(story.set.member(other), story.vouching(beat))));
    }
    story.settle();
    story.at(story.now + 2 * Story.T);
    return story.sealed;
  }

  @Test
  void inASkippedRoundAKeyVotesOnlyOnceAQuorumHasSkippedToo() {
    Story story = new Story(4, 0);
    Position skipped = new Position(story.node.position().setId(), 1000);
    story.restartFromGenesis(new SavedRounds(0, skipped, List.of(), FinalityProof.GENESIS));
    Header fresh = story.nextBlock();
    Beat behind =
        new Beat(
            new Position(skipped.setId(), 1),
            fresh.slot() + 1,
            fresh.hash(),
            Challenge.NONE,
            Beat.Standing.VOTING);
    story.at(story.now + Story.SLOT * 3 / 2);
    story.node.heartbeats(
        Stream.of(1, 2, 3).map(other -> story.heartbeat(story.set.member(other), behind)).toList());
    story.at(story.now + 2 * Story.T);
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.cast).isEmpty();

    story.beat(1, 2, 3);

    assertThat(story.cast).extracting(vote -> vote.ballot().position()).containsOnly(skipped);
  }

  @Test
  @KnownBug(value = "lone-skip-silences-key", failsWith = "its votes")
  void aKeyThatSkippedAloneVotesWithThoseThatWentOn() {
    Story story = new Story(4, 0);
    Position skipped = new Position(story.node.position().setId(), 1000);
    story.restartFromGenesis(new SavedRounds(0, skipped, List.of(), FinalityProof.GENESIS));

    for (int round = 1; round <= 20; round++) {
      story.justify(round, story.nextBlock());
    }

    assertThat(story.finalized().number()).isGreaterThanOrEqualTo(20);
    assertThat(story.cast).as("its votes").isNotEmpty();
  }

  @Test
  void aKeyThatLostItsChainBringsBackTheBlockThatOnlyItHad() {
    Story story = new Story(4, 0);
    Header first = story.nextBlock();
    story.finalizeBy(first, 1, 2, 3);
    Header own = story.nextBlock();
    story.restartWithoutChain();

    assertThat(story.node.statusOf(own.hash())).isEqualTo(BlockStatus.VALID);
    assertThat(story.finalized()).isEqualTo(first);
    assertThat(story.node.position().round()).isEqualTo(2);
    assertThat(story.node.allHeldRounds().votes()).contains(story.cast.getLast());
  }

  @Test
  void theSavedRoundIsNotEnteredUntilTheChainIsAsHighAsItWas() {
    Story story = new Story(4, 0);
    List<Header> chain = new ArrayList<>();
    for (int round = 1; round <= 4; round++) {
      chain.add(story.nextBlock());
      story.finalizeBy(chain.getLast(), 1, 2, 3);
    }
    story.nextBlock();
    SavedRounds saved = story.effects(Effect.Persist.class).getLast().rounds();
    story.restartFromGenesis(
        new SavedRounds(
            saved.finalizedNumber(), saved.position(), List.of(), FinalityProof.GENESIS));
    chain.forEach(story::valid);

    story.send(story.votes(PRECOMMIT, 3, chain.get(2), 1, 2, 3));
    assertThat(story.node.position().round()).isOne();
    story.send(story.votes(PRECOMMIT, 4, chain.get(3), 1, 2, 3));
    assertThat(story.node.position().round()).isEqualTo(5);
  }

  @Test
  void aRestartHoldsTheLoggedVoteAgainThoughItWasSignedAfterTheLastPersist() {
    Story story = new Story(4, 0);
    story.nextBlock();
    story.restartUnheard();

    assertThat(story.node.allHeldRounds().votes()).isEqualTo(story.cast).hasSize(1);
  }

  @Test
  void aLoggedVoteFarAheadIsNeverDroppedSinceNoPeerMayHaveIt() {
    Story story = new Story(new EngineLimits(1 << 20, 4, 2), 4, 0);
    for (int round = 1; round < 5; round++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    Header block = story.nextBlock();
    story.restartFromGenesis(null);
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
    story.beatIn(20, 1, 2, 3);
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isFalse();

    story.nextBlock();
    story.beat(1);
    assertThat(story.isVoting()).isFalse();
    story.beat(2);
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
        .isEqualTo(
            new KeyState(
                story.set.member(0), true, false, false, false, false, Tenure.UNADMITTED, null));
  }

  @Test
  void aRestartedKeySealsOnlyOnceItHasResumed() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(story.ownSlotAfterWait());
    story.beatIn(story.node.clock().slot(), 1, 2, 3);
    story.at(story.now + 2 * Story.T);
    assertThat(story.sealed).isEmpty();

    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);
    assertThat(story.sealed.getFirst().echo())
        .containsExactly(requireNonNull(story.keyState().claim()).toChallenge());
  }

  @Test
  void butNotInTheLeaseThatFollowsItsStart() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(0, 0, 20);
    story.now = Story.PARAMS.slotStartMillis(slot);
    story.restart();
    story.idle(Story.LEASE_SLOTS, 1, 2, 3);
    story.at(Story.PARAMS.slotStartMillis(slot) + Story.START_WAIT - 1);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.sealed).isEmpty();

    story.idle(1, 1, 2, 3);

    assertSealedOneChainOn(story.genesis, story);
  }

  @Test
  void aKeyRejoinsPastTheFirstFreshMarkHoweverManyFollow() {
    Story story = new Story(4, 0);
    story.restart();
    Header first = story.nextBlock();
    story.send(story.votes(PRECOMMIT, 3, first, 1, 2, 3));
    story.send(story.votes(PRECOMMIT, 9, story.nextBlock(), 1, 2, 3));
    assertThat(story.isVoting()).isFalse();

    story.send(story.votes(PREVOTE, 3, first, 1, 2, 3));

    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aSilentKeyThatHasListenedNeedsAQuorumToSeal() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(0);
    story.nextBlock();
    story.atSlot(story.ownSlotAfterWait());
    assertThat(story.sealed).isEmpty();

    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.sealed).hasSize(1);
  }

  @Test
  void aNodeNeedsAnEchoUntilItsHeadIsFresh() {
    for (Story story : List.of(new Story(4), new Story(4, 0))) {
      story.restart();
      assertThat(story.node.needsEcho()).isTrue();

      story.nextBlock();
      assertThat(story.node.needsEcho()).isFalse();
    }
  }
}
