package kestrel.store.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryRoomTest {
  private static final long NO_LIMIT = 1 << 20;

  @Test
  void aWholeLockOfFullBlocksStaysWhileTheDiskHasRoom() {
    assertThat(roomGib(NO_LIMIT, 110, 80)).isGreaterThan(110);
  }

  @Test
  void oldBlocksGiveWayWhenSomethingElseFillsTheDisk() {
    assertThat(roomGib(NO_LIMIT, 110, 54)).isEqualTo(100);
  }

  @Test
  void fiveDaysStayOnADiskThatIsNearlyFull() {
    assertThat(roomGib(NO_LIMIT, 25, 1)).isEqualTo(20);
  }

  @Test
  void theOperatorsLimitHoldsOnAnyDisk() {
    assertThat(roomGib(5, 110, 1000)).isEqualTo(5);
    assertThat(roomGib(0, 110, 1)).isZero();
  }

  private static long roomGib(long maxGib, long heldGib, long freeGib) {
    return new HistoryRoom(maxGib << 30, () -> freeGib << 30).bytes(heldGib << 30) >> 30;
  }
}
