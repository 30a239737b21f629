package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S4 and S6.2: a node that is cut off or frozen, while its key may be started on a standby. */
class FailoverTest {
  private final Story story = atWork();

  @Test
  void aKeyThatIsCutOffSealsNoSlotThatAStandbyCould() {
    long finalizedSlot = story.finalized().slot();

    passSlots(60);

    assertThat(story.sealed).isNotEmpty().allMatch(own -> own.slot() < finalizedSlot + 16);
  }

  /** Its only peer is a full node, which relays no votes and no heartbeats. */
  @Test
  void norDoesOneThatIsGivenOnlyJustifications() {
    long finalizedSlot = story.finalized().slot();

    while (story.node.clock().slot() < finalizedSlot + 60) {
      passSlots(2);
      justify(recentBlock());
    }

    assertThat(story.sealed).isNotEmpty().allMatch(own -> own.slot() < finalizedSlot + 16);
  }

  @Test
  void aSideWithMoreThanAThirdGoesOnSealing() {
    passSlots(60, 1);

    assertThat(story.sealed.getLast().slot()).isGreaterThan(story.finalized().slot() + 50);
  }

  @Test
  void aKeyBeatsWhileTheFinalizedSlotIsOldThoughFinalityMoves() {
    long slot = story.slotWhere(1, 0, story.finalized().slot());
    story.now = Story.PARAMS.slotStartMillis(slot + 20);
    story.node.tick(story.now);
    story.finalizeBy(story.valid(story.block(story.finalized(), slot)), 1, 2, 3);
    story.beat(1, 2, 3); // They bear out its clock, which would be another reason to beat.
    story.beats.clear();

    passSlots(2);

    assertThat(story.beats).isNotEmpty();
  }

  enum Absence {
    FROZEN,
    LEFT_BEHIND_IN_ROUNDS,
    LEFT_BEHIND_IN_SETS
  }

  @ParameterizedTest
  @EnumSource
  void aKeyThatHasBeenAwayHearsItsStandbyBeforeItSigns(Absence absence) {
    comeBackFrom(absence);
    story.cast.clear();
    story.sealed.clear();

    story.beat(0);
    story.nextBlock();
    story.beat(0);

    assertThat(story.cast).isEmpty();
    assertThat(story.sealed).isEmpty();
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void withNoStandbyItVotesAgain(Absence absence) {
    comeBackFrom(absence);

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);
    if (absence == Absence.LEFT_BEHIND_IN_SETS) {
      story.endRoundsOfPasses();
      story.at(story.now + 2 * Story.T);
    }

    assertThat(story.own(PREVOTE)).endsWith(next.id());
  }

  @Test
  void itsOwnHeartbeatFromBeforeIsNotTakenForAStandbys() {
    Heartbeat own = story.heartbeatOf(0, story.beats.getLast().beat().slot(), Challenge.NONE);
    comeBackFrom(Absence.LEFT_BEHIND_IN_ROUNDS);

    story.node.heartbeats(List.of(own));
    story.settle();

    assertThat(story.node.status().keys().getFirst().contested()).isFalse();
  }

  @Test
  void aJustificationAloneDoesNotLetAKeySealBeforeItHasListened() {
    passSlots(40);
    story.sealed.clear();
    long ownSlot = story.slotWhere(0, 0, story.node.clock().slot() + 1);
    story.at(Story.PARAMS.slotStartMillis(ownSlot) - Story.T);
    Header recent =
        story.valid(story.block(story.finalized(), story.slotWhere(1, 0, ownSlot - 12)));
    justify(recent);

    story.atSlot(ownSlot);

    assertThat(story.finalized()).isEqualTo(recent);
    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyThatIsGivenTheRoundsThatItMissedInOrderListensBeforeItVotes() {
    passSlots(15);

    for (int round = 1; round <= 3; round++) {
      story.cast.clear();
      long slot = story.slotWhere(1, 0, story.finalized().slot());
      story.finalizeBy(story.valid(story.block(story.finalized(), slot)), 1, 2, 3);
    }

    assertThat(story.cast).isEmpty();
  }

  @Test
  void soDoesOneThatLeavesItsRoundBeforeItSeesAnythingFinalized() {
    Header missed = blockMissedInAShortCut(null);
    story.prevote(missed, 1, 2, 3);
    story.precommit(story.finalized(), 1, 2);

    assertThat(votesAtOnce()).isFalse();
  }

  @Test
  void andOneThatIsGivenAChangeOfSet() {
    story.finalizeBy(blockMissedInAShortCut(story.set), 1, 2, 3);

    assertThat(votesAtOnce()).isFalse();
  }

  @Test
  void butNotOneThatHasLatelyHeardAQuorumInItsRound() {
    Header late = blockMissedInAShortCut(null);
    story.beat(1, 2, 3);
    story.finalizeBy(late, 1, 2, 3);

    assertThat(votesAtOnce()).isTrue();
  }

  @Test
  void aStandbyBeatsForLongerThanACutThatTheOldProcessWouldNotNotice() {
    story.loseLogs();
    story.restart();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.cast.clear();
    story.beats.clear();
    long slot = story.finalized().slot() + 1;
    int rank = story.slotWhere(0, 0, slot - 1) == slot ? 1 : 0;
    story.valid(story.block(story.finalized(), slot, rank, null));

    passSlots(3);
    story.beat(0);

    assertThat(story.cast).isEmpty();
    assertThat(story.beats.getLast().beat().slot()).isGreaterThan(slot);
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersThatHaveGoneOnWithoutItDoNotGiveTheLeaseBack(int members) {
    passSlots(40);
    story.sealed.clear();
    Position later = new Position(story.node.position().setId(), 40);

    hearFor(16, members, later, Beat.Standing.VOTING);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void norDoesOneThatHasYetToComeBackToWhereItVoted() {
    passSlots(40);
    story.sealed.clear();

    hearFor(16, 1, story.node.position(), Beat.Standing.UNTRUSTED);

    assertThat(story.sealed).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWasPassedOverVotesButWaitsOutTheLeaseOfItsStandby(boolean jumps) {
    passSlots(40);
    if (jumps) {
      comeBackFrom(Absence.LEFT_BEHIND_IN_ROUNDS);
    } else {
      justify(recentBlock());
    }
    story.cast.clear();
    story.sealed.clear();

    passSlots(19, 1, 2, 3);
    assertThat(story.sealed).isEmpty();
    assertThat(story.logOf(0).votes()).anyMatch(v -> v.position().equals(story.node.position()));

    passSlots(5, 1, 2, 3);
    assertThat(story.sealed).isNotEmpty();
  }

  /** Its standby has had its lease renewed in the second absence. */
  @Test
  void itWaitsAgainAfterASecondShortAbsence() {
    passSlots(40);
    justify(recentBlock());
    passSlots(8);
    Header second = recentBlock();
    story.send(story.votes(PREVOTE, 99, second, 1, 2, 3));
    story.send(story.votes(PRECOMMIT, 99, second, 1, 2, 3));
    assertThat(story.finalized()).isEqualTo(second);
    story.sealed.clear();

    passSlots(15, 1, 2, 3);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyThatVotedInTheRoundThatEndsAStallIsNotPassedOver() {
    passSlots(40);
    story.finalizeBy(recentBlock(), 1, 2, 3);
    story.sealed.clear();

    passSlots(4);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void norIsOneThatHasJustHeardAQuorumThatWasNoFurther() {
    passSlots(40);
    Header recent = recentBlock();
    story.beat(1, 2, 3);
    justify(recent);
    story.sealed.clear();

    passSlots(4);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void norOneThatHasJustStarted() {
    passSlots(40);
    story.restart();
    comeBackFrom(Absence.LEFT_BEHIND_IN_ROUNDS);
    story.sealed.clear();

    passSlots(4, 1, 2, 3);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  @KnownBug("failover")
  void aFaultyMembersHeartbeatsDoNotKeepUpTheLease() {
    passSlots(60, 1);

    assertThat(story.sealed).allMatch(own -> own.slot() < story.finalized().slot() + 32);
  }

  /** Its own builds never end, so this is the only block of its round. */
  private Header blockMissedInAShortCut(@Nullable ValidatorSet announced) {
    story.slowDown(Effect.Build.class::isInstance);
    long slot = story.slotWhere(1, 0, story.finalized().slot());
    story.atSlot(slot + 3);
    return story.valid(story.block(story.finalized(), slot, 0, announced));
  }

  private Header recentBlock() {
    long slot = story.slotWhere(1, 0, story.node.clock().slot() - 1);
    story.atSlot(slot + 1);
    return story.valid(story.block(story.node.head(), slot));
  }

  /** So many other members say this, every T. */
  private void hearFor(int slots, int members, Position position, Beat.Standing standing) {
    for (int step = 0; step < 6 * slots; step++) {
      story.at(story.now + Story.T);
      Beat beat =
          new Beat(
              position, story.node.clock().slot(), story.genesis.hash(), Challenge.NONE, standing);
      for (int member = 1; member <= members; member++) {
        story.node.heartbeats(List.of(story.heartbeat(story.set.member(member), beat)));
      }
      story.settle();
    }
  }

  private boolean votesAtOnce() {
    Header next = story.valid(story.block(story.node.head(), story.node.clock().slot()));
    return story.own(PREVOTE).contains(next.id());
  }

  private void justify(Header block) {
    List<Justification.Precommit> precommits =
        story.votes(PRECOMMIT, 40, block, 1, 2, 3).stream()
            .map(Justification.Precommit::of)
            .toList();
    Justification proof = new Justification(40, block.id(), precommits, List.of());
    story.node.justification(
        ValidJustification.check(proof, story.node.position().setId(), story.set).orElseThrow());
    story.settle();
  }

  private void comeBackFrom(Absence absence) {
    switch (absence) {
      case FROZEN -> {
        story.now += 3 * Story.SLOT;
        story.node.tick(story.now);
      }
      case LEFT_BEHIND_IN_ROUNDS -> {
        story.send(story.votes(PREVOTE, 9, story.finalized(), 1, 2, 3));
        story.send(story.votes(PRECOMMIT, 9, story.finalized(), 1, 2, 3));
      }
      case LEFT_BEHIND_IN_SETS -> {
        long slot = story.slotWhere(1, 0, story.finalized().slot() + 3);
        story.now = Story.PARAMS.slotStartMillis(slot);
        Header change = story.whole(story.block(story.finalized(), slot, 0, story.set));
        story.precommit(change, 1, 2, 3);
        story.valid(change);
      }
    }
  }

  private void passSlots(int slots, int... beating) {
    for (int step = 0; step < 6 * slots; step++) {
      story.at(story.now + Story.T);
      story.beat(beating);
    }
  }

  /** Its head is fresh, and its key has voted. */
  private static Story atWork() {
    Story story = new Story(4, 0);
    story.restart();
    for (int round = 1; round <= 3; round++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    assertThat(story.cast).isNotEmpty();
    return story;
  }
}
