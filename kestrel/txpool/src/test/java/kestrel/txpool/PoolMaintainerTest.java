package kestrel.txpool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolMaintainerTest {
  @ParameterizedTest
  @CsvSource({"0, 2400, 2400", "2400, 60000, 2400", "900, 2401, 900", "0, 60000, 600"})
  void behindABacklogItTriesOnlyAsManyAsTheHeadHeld(int inHead, int ready, int tried) {
    assertThat(PoolMaintainer.placesAfter(inHead, ready, 2400)).isEqualTo(tried);
  }
}
