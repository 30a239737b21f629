package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S4: a node that is cut off or frozen, while its key may be started on a standby. */
class FailoverTest {
  private final Story story = atWork();

  @Test
  void aKeyThatIsCutOffSealsNoSlotThatAStandbyCould() {
    long finalizedSlot = story.finalized().slot();

    story.idle(60);

    assertThat(story.sealed)
        .isNotEmpty()
        .allMatch(own -> own.slot() <= finalizedSlot + Story.LEASE_SLOTS);
  }

  @Test
  void aSideWithMoreThanAThirdGoesOnSealing() {
    story.idle(60, 1);

    assertThat(story.sealed.getLast().slot()).isGreaterThan(story.finalized().slot() + 50);
  }

  @Test
  void butNotOnTheWordOfMembersThatHaveYetToReadItsChain() {
    assertThat(sealsBackedFromGenesisBy(1, story.node.position())).isEmpty();
  }

  @Test
  void norIfTheyAreAQuorumThatLeftInEarlierRounds() {
    Position here = story.node.position();
    Position earlier = new Position(here.setId(), here.round() - 1);

    assertThat(sealsBackedFromGenesisBy(3, earlier)).as("seals past the lease").isEmpty();
  }

  /** They need no new block to settle which head is better, since they can resume and vote. */
  @Test
  void norIfTheyAreAQuorumInItsOwnRound() {
    assertThat(sealsBackedFromGenesisBy(3, story.node.position())).isEmpty();
  }

  private List<Header> sealsBackedFromGenesisBy(int members, Position theirs) {
    story.idle(40);
    story.sealed.clear();

    hearFor(16, members, theirs, Beat.Standing.VOTING);
    return story.sealed;
  }

  @Test
  void aKeyWhoseHeadHasItsStandbysClaimBacksNobody() {
    story.claimElsewhere();
    story.nextBlock();

    story.idle(8);

    assertThat(story.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.UNTRUSTED);
  }

  @Test
  void aKeyBeatsWhileTheFinalizedSlotIsOldThoughFinalityMoves() {
    long slot = story.slotWhere(1, 0, story.finalized().slot());
    story.now = Story.PARAMS.slotStartMillis(slot + 20);
    story.node.tick(story.now);
    story.finalizeBy(story.valid(story.block(story.finalized(), slot)), 1, 2, 3);
    story.beat(1, 2, 3); // They bear out its clock, which would be another reason to beat.
    story.beats.clear();

    story.idle(2);

    assertThat(story.beats).isNotEmpty();
  }

  @Test
  void aSideThatHasPrecommittedAChangeBlockKeepsNoLease() {
    long slot = story.slotWhere(1, 0, story.node.clock().slot());
    story.now = Story.PARAMS.slotStartMillis(slot);
    Header change = story.valid(story.block(story.finalized(), slot, 0, story.set));
    story.prevote(change, 1, 2);
    story.precommit(change, 1);
    assertThat(story.own(PRECOMMIT)).endsWith(change.id());

    story.idle(40, 1, 2, 3);

    assertThat(story.sealed)
        .allMatch(own -> own.slot() <= story.finalized().slot() + Story.LEASE_SLOTS);
  }

  @Test
  void aKeyWhoseLogLacksTheHeadsSealWaitsOutALeaseInAStall() {
    Story restored = new Story(4, 0);
    restored.atSlot(restored.slotWhere(0, 0, 0));
    restored.idle(1, 1, 2, 3);
    Header own = restored.sealed.getLast();
    List<Header> chain = List.copyOf(restored.sealed);
    restored.rollLogsBack();
    restored.restartFromGenesis(null);
    chain.forEach(restored::valid);
    restored.sealed.clear();

    restored.idle(27, 1, 2, 3);

    assertThat(restored.sealed)
        .isNotEmpty()
        .allMatch(next -> next.slot() > own.slot() + Story.LEASE_SLOTS);
  }

  @Test
  void itsOwnHeartbeatFromBeforeIsNotTakenForAStandbys() {
    Heartbeat own = story.heartbeatOf(0, story.beats.getLast().beat().slot(), Challenge.NONE);
    comeBackFrom(Absence.LEFT_BEHIND_IN_ROUNDS);
    story.node.heartbeats(List.of(own));

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);

    assertThat(story.own(PREVOTE)).contains(next.id());
  }

  enum Absence {
    FROZEN,
    LEFT_BEHIND_IN_ROUNDS,
    LEFT_BEHIND_IN_SETS
  }

  @ParameterizedTest
  @EnumSource
  void withNoStandbyItVotesAgain(Absence absence) {
    comeBackFrom(absence);

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);
    if (absence == Absence.LEFT_BEHIND_IN_SETS) {
      story.at(story.now + 2 * Story.T);
    }

    assertThat(story.own(PREVOTE)).endsWith(next.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersThatHaveGoneOnWithoutItDoNotGiveTheLeaseBack(int members) {
    story.idle(40);
    story.sealed.clear();
    Position later = new Position(story.node.position().setId(), 40);

    hearFor(16, members, later, Beat.Standing.VOTING);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void norDoesOneThatHasYetToComeBackToWhereItVoted() {
    story.idle(40);
    story.sealed.clear();

    hearFor(16, 1, story.node.position(), Beat.Standing.UNTRUSTED);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyThatVotedInTheRoundThatEndsAStallSealsAtOnce() {
    story.idle(40);
    story.finalizeBy(recentBlock(), 1, 2, 3);
    story.sealed.clear();

    story.idle(4);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void soDoesOneThatHasJustHeardAQuorumThatWasNoFurther() {
    story.idle(40);
    Header recent = recentBlock();
    story.beat(1, 2, 3);
    story.justify(40, recent);
    story.sealed.clear();

    story.idle(4);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void andOneThatHasJustStarted() {
    story.idle(40);
    story.restart();
    comeBackFrom(Absence.LEFT_BEHIND_IN_ROUNDS);
    story.sealed.clear();
    story.idle(Story.LEASE_SLOTS, 1, 2, 3);
    assertThat(story.sealed).as("seals in the wait after a start (S5)").isEmpty();

    story.idle(1, 1, 2, 3);

    assertThat(story.sealed).isNotEmpty();
  }

  /**
   * Such a member may itself have been replaced, by a process that votes with this key's standby.
   */
  @Test
  void aMemberInAnEarlierRoundDoesNotKeepUpTheLease() {
    Position here = story.node.position();
    hearFor(60, 1, new Position(here.setId(), here.round() - 1), Beat.Standing.VOTING);

    assertThat(story.sealed).allMatch(own -> own.slot() <= story.finalized().slot() + 6);
  }

  @Test
  @KnownBug(value = "failover", failsWith = "seals within the lease")
  void aFaultyMembersHeartbeatsDoNotKeepUpTheLease() {
    story.idle(60, 1);

    assertThat(story.sealed)
        .as("seals within the lease")
        .allMatch(own -> own.slot() < story.finalized().slot() + 16);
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
