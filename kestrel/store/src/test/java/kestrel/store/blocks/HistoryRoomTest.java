package kestrel.store.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRoomTest {
  /** A block of 2,000 payments, and the fast preset's least number of them. */
  private static final long BLOCK_BYTES = 460_000;

  private static final long LEAST_BLOCKS = 9600;
  private static final long NO_LIMIT = 1L << 50;

  private final List<Long> heldAtWarnings = new ArrayList<>();
  private long held;

  @ParameterizedTest
  @CsvSource({"10, 5", "16, 8", "60, 40", "100, 64", "1000, 64"})
  void twoWeeksAtFullRateLeaveRoomOnAnyDiskAndWarnWellBeforeABlockGoes(long diskGib, long freeGib) {
    HistoryRoom room =
        new HistoryRoom(
            NO_LIMIT, () -> (diskGib << 30) - held * BLOCK_BYTES, _ -> heldAtWarnings.add(held));

    for (long made = 0; made < 14 * 172_800; made += BlockStore.JUSTIFIED_SPAN) {
      held += BlockStore.JUSTIFIED_SPAN;
      held = Math.min(held, room.blocks(held, BLOCK_BYTES, LEAST_BLOCKS));
    }

    assertThat(((diskGib << 30) - held * BLOCK_BYTES) >> 30).isEqualTo(freeGib);
    assertThat(heldAtWarnings).singleElement().matches(atWarning -> atWarning < held * 0.8);
  }
}
