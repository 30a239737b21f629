package kestrel.store.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRoomTest {
  /** A block of 2,000 payments, and the fast preset's least number of them. */
  private static final long BLOCK_BYTES = 460_000;

  private static final long LEAST_BLOCKS = 9600;
  private static final long NO_LIMIT = 1L << 50;
  private static final long AN_HOUR = 7200;
  private static final long A_MONTH = 720 * AN_HOUR;

  private final List<Long> heldAtWarnings = new ArrayList<>();
  private long held;
  private long finalized;
  private long freeBytes = 1000L << 30;
  private boolean isFailing;

  @ParameterizedTest
  @CsvSource({"10, 5", "16, 8", "60, 40", "100, 64", "1000, 64"})
  void twoWeeksAtFullRateLeaveRoomOnAnyDiskAndWarnWellBeforeABlockGoes(long diskGib, long freeGib) {
    HistoryRoom room =
        new HistoryRoom(
            NO_LIMIT, () -> (diskGib << 30) - held * BLOCK_BYTES, _ -> heldAtWarnings.add(held));

    for (long made = 0; made < 14 * 172_800; made += BlockStore.JUSTIFIED_SPAN) {
      held += BlockStore.JUSTIFIED_SPAN;
      held = Math.min(held, room.blocks(made, AN_HOUR, held, BLOCK_BYTES, LEAST_BLOCKS));
    }

    assertThat(((diskGib << 30) - held * BLOCK_BYTES) >> 30).isEqualTo(freeGib);
    assertThat(heldAtWarnings).singleElement().matches(atWarning -> atWarning < held * 0.8);
  }

  @Test
  void anHourWithoutRoomOrADayWithoutAnAnswerCostsNoBlock() {
    HistoryRoom room = roomOfAMonth();
    grow(room, 10);
    freeBytes = 0;
    grow(room, AN_HOUR - 10);
    isFailing = true;
    grow(room, 24 * AN_HOUR);

    assertThat(held).isEqualTo(finalized);
  }

  @Test
  void onAFullDiskBlocksGoTwiceAsFastAsTheyComeAndAWarningGoesFirst() {
    HistoryRoom room = roomOfAMonth();
    freeBytes = 0;
    grow(room, 10);
    assertThat(heldAtWarnings).hasSize(1);
    assertThat(held).isEqualTo(finalized);

    grow(room, AN_HOUR);
    assertThat(held).isCloseTo(A_MONTH - AN_HOUR, within(200L));
  }

  private HistoryRoom roomOfAMonth() {
    held = A_MONTH;
    finalized = A_MONTH;
    FreeBytes disk =
        () -> {
          if (isFailing) {
            throw new IOException("Input/output error");
          }
          return freeBytes;
        };
    return new HistoryRoom(NO_LIMIT, disk, _ -> heldAtWarnings.add(held));
  }

  private void grow(HistoryRoom room, long blocks) {
    for (long end = finalized + blocks; finalized < end; ) {
      finalized++;
      held++;
      held = Math.min(held, room.blocks(finalized, AN_HOUR, held, BLOCK_BYTES, LEAST_BLOCKS));
    }
  }
}
