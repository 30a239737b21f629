package kestrel.node.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import kestrel.protocol.block.ChainParams;
import org.junit.jupiter.api.Test;

/** A slot lasts 500 ms, of which an import may take 200. */
class ImportPaceTest {
  private final ImportPace pace = new ImportPace(ChainParams.preset(0, 500));

  @Test
  void slowImportsLimitBlocksUntilTheyAreForgotten() {
    imported(4000, 400, 400, 400);
    assertThat(pace.limit(4000, 0)).isEqualTo(2000);
    assertThat(pace.limit(250, 0)).isEqualTo(250);
    assertThat(pace.limit(4000, 8001)).isEqualTo(4000);
  }

  @Test
  void aFewCostlyBlocksLimitNothing() {
    imported(4000, 100, 2000, 100, 2000, 100);
    assertThat(pace.limit(4000, 0)).isEqualTo(4000);
  }

  @Test
  void norDoSmallOnesThatCameInTime() {
    imported(300, 50, 50, 50);
    imported(10, 900, 900, 900);
    assertThat(pace.limit(4000, 0)).isEqualTo(4000);
  }

  private void imported(int transactions, long... tookMillis) {
    LongStream.of(tookMillis).forEach(millis -> pace.imported(transactions, millis, 0));
  }
}
