package kestrel.engine.forkchoice;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import org.junit.jupiter.api.Test;

/** B1, to the millisecond. The timer starts at 0, which is the start of slot 0 on the wall. */
class SlotClockTest {
  private static final long SLOT = 6000;

  private final SlotClock clock = new SlotClock(ChainParams.preset(0, SLOT), 0, block(0, 0));
  private int changes;

  @Test
  void aTimeIsTurnedIntoTheTimersByTheClockThatIsInForce() {
    clock.setWallOffset(400);
    assertThat(clock.timerAt(1000)).isEqualTo(600);
    assertThat(clock.ledMillis()).isZero();

    clock.tick(100);
    clock.follow(block(1, 10));
    assertThat(clock.ledMillis()).isEqualTo(10 * SLOT - 500);
    assertThat(clock.timerAt(10 * SLOT + 1500)).isEqualTo(100 + 1600);
    assertThat(clock.timerAt(30 * SLOT)).as("the end of being led").isEqualTo(10 * SLOT - 400);
  }

  @Test
  void aLedClockGoesOnToALaterFinalBlockButNotBackToOne() {
    clock.follow(block(1, 100));
    clock.tick(16 * SLOT);

    clock.follow(block(2, 101));
    assertThat(clock.slot()).isEqualTo(115);
    clock.follow(block(3, 120));
    assertThat(clock.nowMillis()).isEqualTo(120 * SLOT);
  }

  @Test
  void aClockThatIsLedAgainCountsFromTheLastFinalBlock() {
    clock.tick(10 * SLOT);
    clock.follow(block(1, 9));
    clock.tick(30 * SLOT);
    clock.follow(block(2, 12));

    clock.setWallOffset(-25 * SLOT);
    clock.adoptWallClock(true, true, () -> 0);

    assertThat(clock.nowMillis()).isEqualTo(12 * SLOT);
  }

  @Test
  void theFirstFinalBlockSetsTheChainClockHoweverLongTheNodeHasRun() {
    clock.setWallOffset(-1000 * SLOT);
    clock.adoptWallClock(false, true, () -> 0);
    clock.tick(900 * SLOT);

    clock.follow(block(1, 5));

    assertThat(clock.nowMillis()).isEqualTo(5 * SLOT);
  }

  @Test
  void onlyALedClockIsSetByItsHead() {
    clock.tick(20 * SLOT);
    clock.follow(block(1, 19));
    clock.tick(40 * SLOT);
    clock.followHead(block(2, 21));

    clock.setWallOffset(-30 * SLOT);
    assertThat(clock.adoptWallClock(true, true, () -> 0)).isTrue();

    assertThat(clock.nowMillis()).isEqualTo(19 * SLOT + 20 * SLOT * 15 / 16);
  }

  @Test
  void itsListenerHearsOfEveryWayInWhichTheTimeMoves() {
    clock.onChange(() -> changes++);

    clock.tick(1);
    clock.setWallOffset(SLOT);
    clock.adoptWallClock(false, true, () -> 0);
    clock.follow(block(1, 10));
    clock.leadTo(11);

    assertThat(changes).isEqualTo(5);
  }

  @Test
  void onlyAStepBackIsAdoptedForBeingNearFAndTheListenerHearsOfIt() {
    clock.follow(block(1, 10));
    clock.setWallOffset(10 * SLOT);
    assertThat(clock.adoptWallClockOfFinality()).isFalse();

    clock.tick(20 * SLOT);
    clock.setWallOffset(-10 * SLOT);
    clock.onChange(() -> changes++);
    assertThat(clock.adoptWallClockOfFinality()).isTrue();
    assertThat(changes).isOne();
  }

  @Test
  void aTimeThatWasBorneOutStaysSoWhenAnOldBlockIsFinalized() {
    clock.follow(block(1, 0));
    clock.tick(20 * SLOT);

    clock.follow(block(2, 2));

    assertThat(clock.confirmedMillis()).isEqualTo(20 * SLOT);
  }

  @Test
  void aSavedHighSlotNeverTakesALedClockBack() {
    clock.follow(block(1, 100));
    clock.tick(1600);

    clock.resumeFrom(100);

    assertThat(clock.nowMillis()).isEqualTo(100 * SLOT + 1500);
  }

  @Test
  void aSavedHighSlotDoesNotSetTheChainClockOfANodeThatIsNotLed() {
    clock.follow(block(1, 0));
    clock.resumeFrom(100);

    clock.setWallOffset(-10 * SLOT);
    clock.adoptWallClock(true, true, () -> 0);

    assertThat(clock.slot()).isZero();
  }

  @Test
  void aResumedClockIgnoresAnOldHeadForOneSlot() {
    clock.follow(block(1, 100));
    clock.resumeFrom(120);

    clock.tick(SLOT - 1);
    clock.followHead(block(2, 101));
    assertThat(clock.slot()).isEqualTo(120);
    clock.tick(SLOT);
    clock.followHead(block(2, 101));
    assertThat(clock.slot()).isEqualTo(101);
  }

  @Test
  void aLedClockGoesBackOnlyToAHeadThatIsOverThreeSlotsBehind() {
    clock.follow(block(1, 100));
    clock.leadTo(120);

    clock.followHead(block(2, 117));
    assertThat(clock.slot()).isEqualTo(120);
    clock.followHead(block(2, 116));
    assertThat(clock.slot()).isEqualTo(116);
  }

  @Test
  void aSlotTooFarOffToCountNeverStarts() {
    assertThat(ChainParams.preset(0, Integer.MAX_VALUE).slotStartMillis((1L << 48) - 1))
        .isEqualTo(Long.MAX_VALUE / 2);
  }

  private static Header block(long number, long slot) {
    return new UnsealedHeader(Hash.ZERO, number, Hash.ZERO, Hash.ZERO, slot, 0, null)
        .seal(Signature.fromBytes(new byte[Signature.BYTES]));
  }
}
