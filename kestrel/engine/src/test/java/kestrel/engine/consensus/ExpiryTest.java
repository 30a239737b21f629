package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.OperatorCheckpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** F12 and F13: a set's word counts only while its stake is locked, or an operator vouches. */
class ExpiryTest {
  private static final int LOCK_SLOTS = 20;

  private final Story story = new Story(4, 0);
  private final Header block = story.block(story.genesis, story.slotWhere(1, 0, 0));

  @BeforeEach
  void lockTheStake() {
    story.node.expiry().setRules(new StakeRules(0, LOCK_SLOTS));
  }

  @ParameterizedTest
  @CsvSource({"19, true", "20, false"})
  void aQuorumFinalizesOnlyUntilTheLockHasPassed(long slot, boolean isFinalized) {
    story.atSlot(slot);

    story.finalizeBy(story.valid(block), 1, 2, 3);

    assertThat(story.finalized().equals(block)).isEqualTo(isFinalized);
  }

  @Test
  void anExpiredNodeSignsNothingAndIsNotStoppedByWhatOldKeysSign() {
    story.atSlot(LOCK_SLOTS);
    story.effects.clear();

    story.finalizeBy(story.rejected(block), 1, 2, 3);
    story.atSlot(story.slotWhere(0, 0, LOCK_SLOTS));
    story.beat(1, 2, 3);

    assertThat(story.effects(Effect.Sign.class)).isEmpty();
    assertThat(story.effects(Effect.Alarm.class)).isEmpty();
    assertThat(story.node.isDiverged()).isFalse();
  }

  @Test
  void aWallClockThatLeapsAheadPausesTheNodeUntilItIsSetRight() {
    story.atSlot(block.slot());
    story.finalizeBy(story.valid(block), 1, 2, 3);
    Header next = story.nextBlock();

    story.setWallClockAhead(LOCK_SLOTS * Story.SLOT);
    story.finalizeBy(next, 1, 2, 3);
    assertThat(story.finalized()).isEqualTo(block);

    story.setWallClockAhead(0);
    assertThat(story.finalized()).isEqualTo(next);
  }

  /** The test above has the same inputs, for a machine that was suspended and meets a forger. */
  @Test
  @KnownBug(value = "clock-step-past-lock", failsWith = "F after the step")
  void aBriefStepOfTheClockCostsNothingHoweverFarItGoes() {
    story.atSlot(block.slot());
    story.setWallClockAhead(LOCK_SLOTS * Story.SLOT);

    story.finalizeBy(story.valid(block), 1, 2, 3);

    assertThat(story.finalized()).as("F after the step").isEqualTo(block);
  }

  /**
   * The time that it was off shows in no input. So it is like one that was off for a moment, which
   * must finalize.
   */
  @Test
  @KnownBug(value = "clock-set-back-finalizes-forgery", failsWith = "F on the old keys' word")
  void aNodeThatStartsWithItsClockSetBackByTheLockFinalizesNothing() {
    story.atSlot(block.slot());
    story.restart();
    lockTheStake();

    story.finalizeBy(story.valid(block), 1, 2, 3);

    assertThat(story.finalized()).as("F on the old keys' word").isEqualTo(story.genesis);
  }

  @ParameterizedTest
  @CsvSource({"49, true", "50, false"})
  void aCheckpointAtOrBelowFHoldsUntilItsSlot(long slot, boolean isFinalized) {
    long setId = story.node.position().setId();
    story
        .node
        .expiry()
        .setCheckpoint(new OperatorCheckpoint(setId, story.genesis.hash(), 50), true);
    story.atSlot(slot);

    story.finalizeBy(story.valid(block), 1, 2, 3);

    assertThat(story.finalized().equals(block)).isEqualTo(isFinalized);
  }
}
