package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwinsTest {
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
  void aKeyVotesOnlyOnceATwinCouldHaveHeardIt() {
    Story story = new Story(4, 0);
    story.restart();
    long slot = story.slotWhere(1, 0, 1);
    story.atSlot(slot); // Its one heartbeat of this slot names a head that is not fresh.
    story.finalizeBy(story.valid(story.block(story.genesis, slot)), 1, 2, 3);
    assertThat(story.isVoting()).isTrue();

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.cast).isEmpty();
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + 1);
    story.at(story.now + 1);
    assertThat(story.own(PREVOTE)).containsExactly(next.id());
  }

  @Test
  void aKeyThatJoinsTheSetListensAgain() {
    Story story = seatedAgain();
    assertThat(story.beats).isEmpty();
    story.at(story.now + Story.T);
    assertThat(story.beats).hasSize(1);
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.cast).isEmpty();
    story.at(story.now + 1);
    story.endRoundsOfPasses();

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);
    assertThat(story.own(PREVOTE)).containsExactly(next.id());
  }

  @Test
  void aTwinThatWaitedForTheSameSeatIsHeardBeforeEitherVotes() {
    Story story = seatedAgain();
    story.at(story.now + Story.T);
    story.beat(0);
    story.nextBlock();

    assertThat(story.effects(Effect.Sign.class).getLast().orders())
        .containsExactly(new SigningRequest.Distrust(story.set.member(0), null));
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
    assertThat(story.cast).isEmpty();
  }

  @Test
  void aKeyAtWorkAnswersTheHeartbeatOfATwin() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.beats.clear();
    story.beat(0);

    assertThat(story.beats).hasSize(1);
    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aPairAtWorkAnswersAHeartbeatOnceItsSignerDisownsIt() {
    Story story = new Story(4);
    story.restartBehindSigner(0);
    for (int block = 0; block < 4; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.effects.clear();
    story.beat(0);
    assertThat(story.toSigner(Sign.class)).isEmpty();

    story.fromSigner(story.toSigner(Heard.class).getFirst());
    assertThat(story.toSigner(Sign.class)).hasSize(1);
    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aPairThatWasCutOffFromItsSignerGivesWayToTheStandby() {
    Story story = new Story(4);
    story.restartBehindSigner(0);
    for (int block = 0; block < 4; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.connectToSigner(0);
    story.effects.clear();
    story.beat(0);
    story.fromSigner(story.toSigner(Heard.class).getFirst());
    story.nextBlock();

    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
    assertThat(story.toSigner(Wish.class)).allMatch(Wish::isKeyless);
  }

  /** The partner's heartbeat hides the twin's first answer (S7.2), and the second takes 2T. */
  @Test
  void aPairListensOnWhenThePartnerBeatsForALaterSlot() {
    Story story = new Story(4);
    story.restartBehindSigner(0);
    for (int block = 0; block < 4; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.nextBlock();
    story.at(Story.PARAMS.slotStartMillis(story.node.clock().slot() + 1) - Story.T);
    story.connectToSigner(0);
    story.effects.clear();

    story.at(story.now + Story.T);
    story.beat(0);
    story.at(story.now + Story.T);

    assertThat(story.toSigner(Wish.class)).allMatch(Wish::isKeyless);
  }

  @Test
  void aPairThatStartsGivesWayToATwinButNotToItself() {
    Story story = new Story(4);
    story.restartBehindSigner(0);
    story.nextBlock();
    story.beat(0);
    assertThat(story.node.status().keys().getFirst().contested()).isFalse();

    story.fromSigner(story.toSigner(Heard.class).getFirst());
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
  }

  @Test
  void aTwinWhoseClockIsASecondAheadIsAnsweredInItsOwnSlot() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long next = story.node.clock().slot() + 1;
    story.at(Story.PARAMS.slotStartMillis(next) - 1000);
    story.beats.clear();
    story.beatIn(next, 0);

    assertThat(story.beats).extracting(each -> each.beat().slot()).containsExactly(next);
  }

  @Test
  void aHeartbeatThatALaterOneHidesDoesNotShowTheKey() {
    Story story = new Story(4, 0);
    story.restart();
    long slot = story.slotWhere(1, 0, 1);
    story.atSlot(slot);
    story.finalizeBy(story.valid(story.block(story.genesis, slot)), 1, 2, 3);
    story.nextBlock();

    long later = story.node.clock().slot() + 2;
    Beat ofEarlierRun =
        new Beat(
            story.node.position(),
            later,
            story.genesis.hash(),
            Challenge.NONE,
            Beat.Standing.VOTING);
    story.node.heartbeats(List.of(story.heartbeat(story.set.member(0), ofEarlierRun)));
    story.at(story.now + 5 * Story.T);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.cast).isEmpty();
  }

  @Test
  void aFoldFromASlotsLastMomentsWaitsForTheNextSlot() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long next = story.node.clock().slot() + 1;
    story.at(Story.PARAMS.slotStartMillis(next) - 15);
    story.beats.clear();

    story.node.carry(new Challenge(5, 5));
    story.settle();
    story.atSlot(next);

    assertThat(story.beats).extracting(each -> each.beat().slot()).containsExactly(next);
  }

  @Test
  void aLaunchedKeyAsksForTheEchoThatItWillNeedToListen() {
    Story story = new Story(4, 0);
    assertThat(story.node.needsEcho()).isTrue();
    assertThat(new Story(4).node.needsEcho()).isFalse();
  }

  @Test
  void theHeartbeatsOfMembersThatStayOutlastAChangeOfSet() {
    Story story = new Story(4, 0);
    story.atSlot(story.slotWhere(1, 0, 0));
    story.beat(0, 1);
    changeSet(story, new ValidatorSet(story.set.members().subList(1, 4)));
    assertThat(story.node.heldHeartbeats())
        .extracting(Heartbeat::member)
        .containsExactly(story.set.member(1));
  }

  @Test
  void onlyTheLowestMemberKeyCarriesAFold() {
    Challenge fold = new Challenge(9, 9);
    assertThat(new Story(4).node.carry(fold)).isFalse();

    Story story = new Story(4, 0, 1);
    story.slowDown(Effect.Build.class::isInstance);
    story.finalizeBy(story.nextBlock(), 2, 3);
    story.atSlot(story.node.head().slot() + 1);
    Key lowest = story.node.keyStates().getFirst().key();
    story.beat(story.set.indexOf(lowest));
    story.beats.clear();
    assertThat(story.node.carry(fold)).isTrue();
    story.settle();
    assertThat(story.beats).as("it has beaten in this slot").isEmpty();

    story.at(story.now + Story.SLOT);
    assertThat(story.beats)
        .filteredOn(heartbeat -> heartbeat.beat().challenge().equals(fold))
        .map(Heartbeat::member)
        .containsExactly(lowest);
  }

  @Test
  void aKeyThatHasSealedIsAtWorkThoughItHasNotVoted() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2);
    story.at(story.now + 2 * Story.T);
    assertThat(story.sealed).hasSize(1);

    story.beat(0);

    assertThat(story.cast).isEmpty();
    assertThat(story.node.status().keys().getFirst().contested()).isFalse();
  }

  @Test
  void inAStallAKeySealsOnlyOnceATwinCouldHaveAnswered() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2);
    story.at(story.now + 2 * Story.T - 1);

    story.beat(0);
    story.at(story.now + Story.T);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aTwinIsNotForgottenWhenTheKeysOwnNextHeartbeatDropsItsLast() {
    Story story = new Story(4, 0);
    story.restart();
    long slot = story.slotWhere(0, 0, Story.LEASE_SLOTS + 1);
    story.atSlot(slot - 1);
    story.beat(0, 1, 2);

    story.atSlot(slot);

    assertThat(story.beats.getLast().beat().slot()).isEqualTo(slot);
    assertThat(story.sealed).isEmpty();
  }

  /** Both have beaten in that slot, so neither shows itself again before the next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhenTheKeyLeavesTheSetAndJoinsItAgain(boolean hasTwin) {
    Story story = new Story(4, 0);
    ValidatorSet others = new ValidatorSet(story.set.members().subList(1, 4));
    Header out = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, others);
    Header back = story.block(out, out.slot() + 1, 0, story.set);
    long slot = story.slotWhere(0, 0, back.slot() + Story.LEASE_SLOTS + 1);
    story.now = Story.PARAMS.slotStartMillis(slot - 1);
    story.restart();
    story.beat(1, 2, 3);
    if (hasTwin) {
      story.beat(0);
    }
    story.finalizeBy(story.valid(out), 1, 2, 3);
    story.finalizeBy(story.valid(back), 1, 2, 3);

    story.atSlot(slot);
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.sealed.isEmpty()).isEqualTo(hasTwin);

    story.at(story.now + 1);
    assertThat(story.sealed).hasSize(1);
  }

  @Test
  void twinsThatAreLaunchedTogetherHearEachOtherInSlotZero() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    assertThat(story.beats).hasSize(1);

    story.beat(0);
    story.nextBlock();

    assertThat(story.cast).isEmpty();
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
  }

  @Test
  void aKeyOfASetThatHasYetToTakeOverHearsItsTwinBeforeItSeals() {
    Story story = new Story(4, 0);
    changeSet(story, new ValidatorSet(story.set.members().subList(1, 4)));
    long slot = story.slotWhere(0, 0, story.finalized().slot() + 4);
    story.atSlot(slot - 1);
    story.valid(story.block(story.finalized(), slot - 1, 0, story.set));
    story.sealed.clear();

    story.atSlot(slot);
    story.beat(0, 1, 2, 3);
    story.at(story.now + 2 * Story.T);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void withNoTwinItCallsAndThenSeals() {
    Story story = incomingInAStall();

    passSlotsBeside(story, 1, 2, 3);

    assertThat(story.beats).hasSizeGreaterThan(20);
    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void itSealsNothingUntilItsFirstCallCouldHaveBeenAnswered() {
    Story story = new Story(4, 0);
    changeSet(story, new ValidatorSet(story.set.members().subList(1, 4)));
    long slot = story.slotWhere(0, 0, story.finalized().slot() + 4);
    story.atSlot(slot - 1);
    story.beat(1, 2, 3);
    story.atSlot(slot);
    story.sealed.clear();

    story.valid(story.block(story.finalized(), slot - 1, 0, story.set));
    story.at(story.now + Story.T);
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.sealed).isEmpty();

    story.at(story.now + 1);
    assertThat(story.sealed).hasSize(1);
  }

  @Test
  void itStillHeedsATwinOnceItHasSealed() {
    Story story = incomingInAStall();
    passSlotsBeside(story, 1, 2, 3);
    story.sealed.clear();

    passSlotsBeside(story, 0, 1, 2, 3);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aCallCountsInNoQuorum() {
    Story story = incomingInAStall();

    passSlotsBeside(story, 1, 2);

    assertThat(story.node.heldCalls()).isNotEmpty();
    assertThat(story.sealed).isEmpty();
  }

  /** Member 0 has left the set, and the head announces one with it. */
  private static Story incomingInAStall() {
    Story story = new Story(4, 0);
    changeSet(story, new ValidatorSet(story.set.members().subList(1, 4)));
    long slot = story.finalized().slot() + 1;
    story.atSlot(slot);
    story.valid(story.block(story.finalized(), slot, 0, story.set));
    story.sealed.clear();
    story.beats.clear();
    return story;
  }

  private static void passSlotsBeside(Story story, int... beating) {
    for (int step = 0; step < 6 * 30; step++) {
      story.beat(beating);
      story.at(story.now + Story.T);
    }
  }

  private static void changeSet(Story story, ValidatorSet next) {
    long slot = story.slotWhere(1, 0, story.node.head().slot());
    story.now = Story.PARAMS.slotStartMillis(slot);
    story.finalizeBy(story.valid(story.block(story.node.head(), slot, 0, next)), 1, 2, 3);
  }

  /** Member 0, which has voted before, has left the set and just come back. */
  private static Story seatedAgain() {
    Story story = new Story(4, 0);
    story.restart();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(story.cast).isNotEmpty();
    changeSet(story, new ValidatorSet(story.set.members().subList(1, 4)));
    changeSet(story, story.set);
    story.cast.clear();
    story.beats.clear();
    return story;
  }
}
