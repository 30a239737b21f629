package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PASSED_PREVOTE;
import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S4.1: a key keeps out of the rounds and slots of a process that it cannot hear. */
class GivingWayTest {
  private final Story story = new Story(4, 0);

  @Test
  void aKeyThatIsPassedOverPassesWhileTheOthersFinalizeWithoutIt() {
    comeBackAfter(4);
    long backMillis = story.now;

    while (story.now < backMillis + 4 * Story.SLOT) {
      work(1);
    }
    assertThat(story.own(PASSED_PREVOTE)).hasSizeGreaterThan(2);
    assertThat(story.own(PREVOTE)).isEmpty();

    work(3);
    assertThat(story.own(PREVOTE)).isNotEmpty();
  }

  @Test
  void ifTheyNeedItItVotesAfterTwoRounds() {
    comeBackAfter(4);
    story.at(story.now + Story.SLOT / 2 + Story.T);
    story.at(story.now + 2 * Story.T);
    story.endRoundsOfPasses();

    Header next = story.nextBlock();
    story.at(story.now + 2 * Story.T);

    assertThat(story.own(PREVOTE)).containsExactly(next.id());
  }

  /** The process that it replaces may have been back in that time, and have a new lease. */
  @Test
  void aStandbyThatWasAwayInItsWaitWaitsAgain() {
    story.loseLogs();
    story.restart();
    work(24);
    comeBackAfter(8);

    work(19);
    assertThat(story.sealed).isEmpty();

    work(20);
    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void aKeyThatIsCutOffInItsWaitDoesNotSealWhenThatEnds() {
    comeBackAfter(20);
    work(15);

    idle(20);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aSideThatHasPrecommittedAChangeBlockKeepsNoLeaseWithoutAQuorum() {
    long slot = story.slotWhere(1, 0, 0);
    story.atSlot(slot);
    Header change = story.valid(story.block(story.genesis, slot, 0, story.set));
    story.prevote(change, 1, 2);
    story.precommit(change, 1);
    assertThat(story.own(PRECOMMIT)).containsExactly(change.id());

    idle(40, 1);
    assertThat(story.sealed).isNotEmpty().allMatch(own -> own.slot() < 16);

    idle(8, 1, 2);
    assertThat(story.sealed.getLast().slot()).isGreaterThan(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyWaitsOutALeaseIfTheChainHasASealThatItsLogLacks(boolean isLogOld) {
    story.atSlot(story.slotWhere(0, 0, 0));
    Header own = story.sealed.getLast();
    if (isLogOld) {
      story.rollLogsBack();
    }
    story.restartFromGenesis(null);
    story.valid(own);
    story.sealed.clear();

    idle(19, 1, 2, 3);
    assertThat(story.sealed.isEmpty()).isEqualTo(isLogOld);

    idle(8, 1, 2, 3);
    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void aKeyThatStartsAfterAStandbyHasSealedWaitsOutALease() {
    startAfterAStandbyHasSealed();

    work(14);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void andGoesOnWaitingIfItIsRestarted() {
    startAfterAStandbyHasSealed();
    story.restart();

    work(14);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void soDoesOneThatWasPassedOver() {
    work(12);
    comeBackAfter(20);
    story.restart();

    work(18);

    assertThat(story.sealed).isEmpty();
  }

  /** The standby may have been at work until just now. */
  @Test
  void howeverLongItWasDown() {
    startAfterAStandbyHasSealed();
    story.now += 100 * Story.SLOT;
    story.restart();

    work(18);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void andThoughItDiedBeforeItsLogSaidSo() {
    long slot = story.slotWhere(0, 0, 40);
    Header standbys = story.block(story.genesis, slot);
    story.now = Story.PARAMS.slotStartMillis(slot + 2);
    story.restart();

    story.node.reload(standbys);
    story.finalizeBy(story.valid(standbys), 1, 2, 3);
    work(18);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void onceItHasSealedAgainARestartCostsItNoSuchWait() {
    startAfterAStandbyHasSealed();
    story.restart();
    work(40);
    assertThat(story.sealed).isNotEmpty();
    story.sealed.clear();
    story.restart();

    work(18);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void aSlotThatFastClocksHadReachedDoesNotBecomeItsFloor() {
    sealFarAheadWithFastClocks();
    startAfterAStandbyHasSealed();

    work(40);

    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void aKeyWhoseLogHoldsSuchASlotGoesOnWaitingIfItIsRestarted() {
    sealFarAheadWithFastClocks();
    story.claimElsewhere();
    startAfterAStandbyHasSealed();
    story.restart();

    work(14);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyThatRejoinsSealsNoSlotThatAnEarlierRunsFastClockCouldHaveReached() {
    long slot = story.slotWhere(0, 0, 4);
    story.now = Story.PARAMS.slotStartMillis(slot - 4);
    story.restartFromGenesis(null);

    work(5);
    assertThat(story.isVoting()).isTrue();
    assertThat(story.sealed).isEmpty();

    work(12);
    assertThat(story.sealed).isNotEmpty();
  }

  /** It may be all that the pair has, if the other node fails. */
  @Test
  void butAPairsKeyDoes() {
    Story pair = new Story(4);
    long slot = pair.slotWhere(0, 0, 4);
    pair.now = Story.PARAMS.slotStartMillis(slot - 4);
    pair.restartBehindSigner(0);
    pair.fromSigner(new Pair(Partner.PRESENT, true, List.of(), ""));
    for (long next = slot - 3; next < slot; next++) {
      pair.atSlot(next);
      pair.finalizeBy(pair.valid(pair.block(pair.finalized(), next)), 1, 2, 3);
    }
    assertThat(pair.isVoting()).isTrue();
    pair.slowDown(Effect.Build.class::isInstance);

    pair.atSlot(slot);
    pair.at(pair.now + 5 * Story.T); // The signer has cast no vote, so its turn is late (B8).

    assertThat(pair.effects(Effect.Build.class)).extracting(Effect.Build::slot).contains(slot);
  }

  @Test
  void aMachineThatWasSuspendedYieldsThoughItsTimerStoodStill() {
    assertThat(sealsAfterSuspension(40 * Story.SLOT, 0)).isFalse();
  }

  @Test
  void soDoesOneWhoseWallClockStoodStillToo() {
    assertThat(sealsAfterSuspension(0, 30)).isFalse();
  }

  @Test
  void andOneThatHasMissedFewBlocksMeanwhile() {
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.claimElsewhere();

    assertThat(sealsOnWaking(0, 0)).isFalse();
  }

  /**
   * It wakes in an early slot, learns that a block of about slot 40 is final, and runs for 15
   * slots.
   */
  private boolean sealsAfterSuspension(long wallStepMillis, int blocksBetween) {
    story.finalizeBy(story.nextBlock(), 1, 2, 3); // At genesis it would not sit a step out.
    return sealsOnWaking(wallStepMillis, blocksBetween);
  }

  private boolean sealsOnWaking(long wallStepMillis, int blocksBetween) {
    story.sealed.clear();
    story.node.wallClockMoved(wallStepMillis);
    Header parent = story.chainOn(story.finalized(), blocksBetween).getLast();
    Header block = story.valid(story.block(parent, story.slotWhere(1, 0, 34)));
    story.send(story.votes(PRECOMMIT, 30, block, 1, 2, 3));
    assertThat(story.finalized()).isEqualTo(block);
    story.send(story.votes(PREVOTE, 30, block, 1, 2, 3));
    idle(15, 1, 2, 3);
    return !story.sealed.isEmpty();
  }

  /** The clocks are then set right. */
  private void sealFarAheadWithFastClocks() {
    long startMillis = story.now;
    story.now = Story.PARAMS.slotStartMillis(1000);
    story.restart();
    idle(12, 1, 2, 3);
    assertThat(story.sealed).isNotEmpty();
    story.sealed.clear();
    story.now = startMillis;
  }

  private void startAfterAStandbyHasSealed() {
    long slot = story.slotWhere(0, 0, 40);
    Header standbys = story.block(story.genesis, slot);
    story.now = Story.PARAMS.slotStartMillis(slot + 2);
    story.restart();
    story.finalizeBy(story.valid(standbys), 1, 2, 3);
    work(2);
  }

  /** It is alone for so long, and then learns of a much later round. */
  private void comeBackAfter(int slots) {
    idle(slots);
    long slot = story.slotWhere(1, 0, story.node.clock().slot());
    story.atSlot(slot);
    Header block = story.whole(story.block(story.finalized(), slot));
    long round = story.node.position().round() + slots;
    story.send(story.votes(PREVOTE, round, block, 1, 2, 3));
    story.send(story.votes(PRECOMMIT, round, block, 1, 2, 3));
    story.valid(block);
    story.cast.clear();
    story.sealed.clear();
  }

  /** In each of so many slots, the others finalize a block, a backup's if need be. */
  private void work(int slots) {
    for (int step = 0; step < slots; step++) {
      long slot = story.node.clock().slot() + 1;
      story.atSlot(slot);
      int rank = story.slotWhere(0, 0, slot - 1) == slot ? 1 : 0;
      Header block =
          story.node.head().slot() == slot
              ? story.node.head()
              : story.valid(story.block(story.finalized(), slot, rank, null));
      story.at(story.now + 5 * Story.T);
      story.finalizeBy(block, 1, 2, 3);
    }
  }

  private void idle(int slots, int... beating) {
    for (int step = 0; step < 6 * slots; step++) {
      story.at(story.now + Story.T);
      story.beat(beating);
    }
  }
}
