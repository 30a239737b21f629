package kestrel.node.monitor;

import static kestrel.node.monitor.HistoryGap.PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryGapTest {
  private static final List<Long> FAR = List.of(9_000L, 9_000L, 10L);

  private final HistoryGap gap = new HistoryGap();

  @Test
  void aHeadThatStandsFarBelowMostPeersMustJoinUntilItMoves() {
    assertThat(gap.isUnbridgeable(10, FAR, 0)).isFalse();
    assertThat(gap.isUnbridgeable(10, FAR, PATIENCE_MILLIS)).isTrue();
    assertThat(gap.isUnbridgeable(11, FAR, 2 * PATIENCE_MILLIS)).isFalse();
  }

  @Test
  void neitherOneBoasterNorSolitudeNorAShortGapIsEnough() {
    gap.isUnbridgeable(10, FAR, 0);
    assertThat(gap.isUnbridgeable(10, List.of(9_000L, 10L), PATIENCE_MILLIS)).isFalse();
    assertThat(gap.isUnbridgeable(10, List.of(), 2 * PATIENCE_MILLIS)).isFalse();
    assertThat(gap.isUnbridgeable(10, List.of(4_000L), 3 * PATIENCE_MILLIS)).isFalse();
  }
}
