package kestrel.node.monitor;

import static kestrel.node.monitor.HistoryGap.PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryGapTest {
  private static final List<Long> FAR = List.of(9_000L, 9_000L, 10L);

  private final HistoryGap gap = new HistoryGap(4096);

  @Test
  void aHeadThatStandsFarBelowMostPeersMustJoinUntilItMoves() {
    assertThat(isUnbridgeable(10, FAR, 0)).isFalse();
    assertThat(isUnbridgeable(10, FAR, PATIENCE_MILLIS)).isTrue();
    assertThat(isUnbridgeable(11, FAR, 2 * PATIENCE_MILLIS)).isFalse();
  }

  @Test
  void neitherOneBoasterNorSolitudeNorAShortGapIsEnough() {
    isUnbridgeable(10, FAR, 0);
    assertThat(isUnbridgeable(10, List.of(9_000L, 10L), PATIENCE_MILLIS)).isFalse();
    assertThat(isUnbridgeable(10, List.of(), 2 * PATIENCE_MILLIS)).isFalse();
    assertThat(isUnbridgeable(10, List.of(4_000L), 3 * PATIENCE_MILLIS)).isFalse();
  }

  @Test
  void blocksThatTheNodeSealsItselfAreNoProgress() {
    gap.isUnbridgeable(new HistoryGap.Progress(10, 10, 10, 0), FAR, 9_000, 0);
    HistoryGap.Progress sealed = new HistoryGap.Progress(10, 15, 9_005, 0);
    assertThat(gap.isUnbridgeable(sealed, FAR, 9_020, PATIENCE_MILLIS)).isTrue();
  }

  @Test
  void onePeerAndAShortGapAreEnoughIfAJustificationBearsThemOut() {
    HistoryGap.Progress waiting = new HistoryGap.Progress(10, 10, 10, 90);
    gap.isUnbridgeable(waiting, List.of(90L, 10L), 100, 0);
    assertThat(gap.isUnbridgeable(waiting, List.of(90L, 10L), 105, PATIENCE_MILLIS)).isTrue();
    assertThat(gap.isUnbridgeable(waiting, List.of(10L), 105, PATIENCE_MILLIS)).isFalse();
  }

  private boolean isUnbridgeable(long head, List<Long> peersFinalized, long nowMillis) {
    HistoryGap.Progress progress = new HistoryGap.Progress(10, head, head, 0);
    return gap.isUnbridgeable(progress, peersFinalized, 9_000, nowMillis);
  }
}
