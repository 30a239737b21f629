package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.HighSlot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClocksTest {
  private static final long HOUR = 3_600_000;

  @Test
  void aRunningNodeSitsOutAStepForAHundredSlots() {
    Story story = finalizing();
    long stepped = story.node.clock().slot();
    story.setWallClockAhead(HOUR);
    assertThat(story.node.status().satOutMillis()).isEqualTo(HOUR);

    story.atSlot(stepped + 99);
    assertThat(story.node.clock().slot()).isEqualTo(stepped + 99);
    story.atSlot(stepped + 100);
    assertThat(story.node.clock().slot()).isEqualTo(stepped + 700);
  }

  @Test
  void smallStepsAreFollowedOnlyUntilTheyAddUp() {
    Story story = finalizing();
    story.setWallClockAhead(500);
    assertThat(story.node.clock().nowMillis()).isEqualTo(story.now + 500);
    story.setWallClockAhead(501);
    assertThat(story.node.clock().nowMillis()).isEqualTo(story.now);
  }

  @Test
  void aStepIsTakenForACorrectionIfAStalledMemberKeepsTheNewTime() {
    Story story = finalizing();
    story.setWallClockAhead(HOUR);
    story.at(story.now + 2 * Story.SLOT);
    story.beatIn(story.node.clock().wallSlot(), 1);
    assertThat(story.node.status().satOutMillis()).isEqualTo(HOUR);

    story.at(story.now + Story.SLOT);
    assertThat(story.node.clock().nowMillis()).isEqualTo(story.now + HOUR);
  }

  @Test
  void aStepBackIsSatOutOnlyWhileFinalityGoesOn() {
    Story story = finalizing();
    story.setWallClockAhead(-HOUR);
    story.at(story.now + 2 * Story.SLOT);
    assertThat(story.node.clock().isLed()).isFalse();
    story.at(story.now + Story.SLOT);
    assertThat(story.node.clock().isLed()).isTrue();
  }

  @Test
  void aClockThatNoQuorumBoreOutIsCorrectedAtOnce() {
    Story story = finalizing();
    story.now += HOUR;
    story.restart();
    story.setWallClockAhead(-HOUR);
    assertThat(story.node.clock().nowMillis()).isEqualTo(story.now - HOUR);
  }

  @Test
  void aKeyThatIsCutOffWithAGainingClockSealsNothingFarAhead() {
    Story story = finalizing();
    for (int slots = 1; slots <= 300; slots++) {
      story.setWallClockAhead(slots * Story.SLOT / 50);
      story.at(story.now + Story.SLOT / 2);
      story.at(story.now + Story.SLOT / 2);
      story.beat(1); // With fewer on its side, it would soon seal nothing at all.
      long trueSlot = Story.PARAMS.slotAt(story.now);
      assertThat(story.sealed).allMatch(header -> header.slot() <= trueSlot + 3);
    }
    assertThat(story.node.clock().slot()).isGreaterThan(Story.PARAMS.slotAt(story.now) + 3);
    assertThat(story.sealed).hasSizeGreaterThan(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLedKeyWithNoQuorumStopsSealing(boolean isBacked) {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.finalizeBy(story.valid(story.block(story.genesis, story.slotWhere(1, 0, 600))), 1, 2, 3);
    for (int steps = 0; steps < 6 * 60; steps++) {
      story.at(story.now + Story.T);
      if (isBacked) {
        story.beat(1);
      }
    }
    assertThat(story.sealed.getLast().slot())
        .isEqualTo(story.finalized().slot() + Story.LEASE_SLOTS);
  }

  @Test
  void aRestoredMachineDoesNotSealAgainASlotThatItsFastClockHadReached() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(0, 0, Story.LEASE_SLOTS + 3);
    story.atSlot(slot);
    story.beat(1, 2);

    story.rollLogsBack();
    story.now = Story.PARAMS.slotStartMillis(slot - 2);
    story.restartFromGenesis(null);
    story.atSlot(slot - 1);
    story.beat(1, 2, 3);
    story.atSlot(slot);

    assertThat(story.sealed)
        .as("seals of that slot")
        .filteredOn(own -> own.slot() == slot)
        .hasSizeLessThan(2);
  }

  @Test
  @KnownBug(value = "other-ways-to-sign-twice", failsWith = "seals of that slot")
  void norOneThatItsClockGoesBackToOnceItHasResumed() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(0, 0, 0);
    story.atSlot(slot);

    story.rollLogsBack();
    story.restartFromGenesis(null);
    story.idle(2, 1, 2, 3);
    story.at(story.now + Story.START_WAIT);
    story.setWallClockAhead(Story.PARAMS.slotStartMillis(slot) - story.now);
    story.at(story.now + Story.T);

    assertThat(story.sealed)
        .as("seals of that slot")
        .filteredOn(own -> own.slot() == slot)
        .hasSizeLessThan(2);
  }

  @Test
  @KnownBug(value = "future-chain-then-stall", failsWith = "seals in the stall")
  void aSideWithOverAThirdGoesOnSealingAChainOfTheFuture() {
    Story story = stalledInTheFuture();
    story.sealed.clear();

    story.idle(20, 1);

    assertThat(story.sealed).as("seals in the stall").isNotEmpty();
  }

  @Test
  @KnownBug(value = "glitch-leads-the-chain", failsWith = "the node's time")
  void aMemberThatRestartsDuringAGlitchAndAStallTakesNobodyIntoTheFuture() {
    Story story = finalizing();
    story.setWallClockAhead(HOUR);
    story.at(story.now + 4 * Story.SLOT);

    story.beatIn(story.node.clock().wallSlot(), 1);

    assertThat(story.node.clock().nowMillis()).as("the node's time").isEqualTo(story.now);
  }

  @Test
  @KnownBug(value = "led-clock-goes-back", failsWith = "the current slot")
  void aStalledNodeDoesNotLiveThroughSlotsAgainOnceTrueTimeHasReachedF() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    long slot = story.slotWhere(1, 0, 5);
    story.finalizeBy(story.valid(story.block(story.genesis, slot)), 1, 2, 3);
    story.idle((int) slot - 1, 1, 2);
    long led = story.node.clock().slot();

    story.idle(1, 1, 2);

    assertThat(story.node.clock().slot()).as("the current slot").isGreaterThanOrEqualTo(led);
  }

  private static Story finalizing() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    return story;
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

  @Test
  void aLedNodeThatRestartsGoesOnFromTheLastSlotThatWasFilled() {
    Story story = stalledInTheFuture();
    long slot = story.node.clock().slot();
    story.valid(story.block(story.finalized(), slot));
    story.restart();
    story.valid(story.block(story.finalized(), story.finalized().slot() + 1));
    assertThat(story.node.clock().slot()).isEqualTo(slot);
  }

  @Test
  void aHeartbeatFromFarAheadHidesNoneThatAgrees() {
    Story story = stalledInTheFuture();
    long slot = story.node.clock().slot();
    story.beatIn(slot + 600, 1);
    story.beat(1, 2);
    story.beatIn(slot + 601, 1);
    assertThat(story.node.heldHeartbeats())
        .filteredOn(held -> held.member().equals(story.set.member(1)))
        .extracting(held -> held.beat().slot())
        .containsExactly(slot, slot + 601);
  }

  @Test
  void aStalledNodeThatHasNotCaughtUpTakesAStepForACorrection() {
    Story story = finalizing();
    story.restart();
    story.setWallClockAhead(HOUR);
    story.at(story.now + 2 * Story.SLOT);
    assertThat(story.node.status().satOutMillis()).isEqualTo(HOUR);
    story.at(story.now + Story.SLOT);
    assertThat(story.node.status().satOutMillis()).isZero();
  }

  @Test
  void aStepBackIsTakenForACorrectionIfTheOthersFinalizeByTheNewTime() {
    Story story = finalizing();
    long slot = story.slotWhere(1, 0, story.finalized().slot());
    story.atSlot(slot + 4);
    story.finalizeBy(story.valid(story.block(story.finalized(), slot)), 1, 2, 3);
    story.setWallClockAhead(-4 * Story.SLOT);
    assertThat(story.node.clock().slot()).isEqualTo(slot);
  }

  @Test
  void aKeyWhoseTimeNobodyHasBorneOutBeatsAlthoughFinalityGoesOn() {
    Story story = new Story(4, 0);
    story.atSlot(0);
    story.setWallClockAhead(HOUR);
    story.finalizeBy(story.valid(story.block(story.genesis, story.slotWhere(1, 0, 0))), 1, 2, 3);
    story.beats.clear();
    story.at(story.now + Story.SLOT + 3 * Story.T);
    assertThat(story.beats).isNotEmpty();
  }

  @Test
  void aLaunchedKeyWithAFastClockSealsOnlyTheFirstSlots() {
    Story story = new Story(4, 0);
    for (int steps = 0; steps < 6 * 60; steps++) {
      story.at(story.now + Story.T);
      story.beat(1); // With fewer on its side, its lease would end first.
    }
    assertThat(story.sealed.getLast().slot()).isEqualTo(Story.LEASE_SLOTS);

    story.finalizeBy(story.valid(story.block(story.genesis, story.slotWhere(1, 0, 0))), 1, 2, 3);
    story.at(story.now + 2 * Story.SLOT + 5 * Story.T);
    assertThat(story.sealed.getLast().slot()).isEqualTo(Story.LEASE_SLOTS);
  }

  @Test
  void aLedNodeDropsAHeartbeatThatOnlyItsSlowWallClockIsNear() {
    Story story = new Story(4);
    story.atSlot(1);
    story.finalizeBy(story.valid(story.block(story.genesis, 600)), 0, 1, 2);

    story.beatIn(1, 0);

    assertThat(story.node.heldHeartbeats()).isEmpty();
  }

  @Test
  void aStepBackToTheTimeOfFIsSatOutIfFHasNotJustMoved() {
    Story story = new Story(4);
    story.atSlot(3);
    story.finalizeBy(story.valid(story.block(story.genesis, 1)), 0, 1, 2);
    story.atSlot(4);

    story.setWallClockAhead(-2 * Story.SLOT);

    assertThat(story.node.clock().slot()).isEqualTo(4);
  }

  @Test
  void aNodeWithNoKeysSavesNoHighSlot() {
    Story story = new Story(4);
    story.atSlot(9);
    story.nextBlock();

    assertThat(story.effects(Effect.KeepHighSlot.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 2, 1", "2, 3, 1", "2, 4, 0"})
  void aHeadsSlotIsSavedOnlyIfItIsRecentAndTwoPastF(long slot, long now, int saves) {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(now);

    story.valid(story.block(story.genesis, slot));

    assertThat(story.effects(Effect.KeepHighSlot.class)).hasSize(saves);
  }

  @Test
  void eachRiseOfTheHighSlotIsSavedOnce() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(3);

    story.valid(story.block(story.valid(story.block(story.genesis, 2)), 3));

    assertThat(story.effects(Effect.KeepHighSlot.class))
        .extracting(keep -> keep.high().slot())
        .containsExactly(2L, 3L);
  }

  @Test
  void theHighSlotIsSavedAgainWhenFMoves() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(3);
    Header first = story.valid(story.block(story.genesis, 1));
    story.valid(story.block(first, 3));

    story.finalizeBy(first, 1, 2, 3);

    assertThat(story.effects(Effect.KeepHighSlot.class))
        .extracting(Effect.KeepHighSlot::high)
        .containsExactly(new HighSlot(0, 3), new HighSlot(1, 3));
  }

  @Test
  void aHighSlotThatWasSavedAtAnEarlierFIsIgnored() {
    Story story = stalledInTheFuture();
    long slot = story.node.clock().slot();

    story.node.restore(new HighSlot(0, slot + 100));

    assertThat(story.node.clock().slot()).isEqualTo(slot);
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
