package kestrel.store.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private final RowCache cache = new RowCache(CAPACITY_BYTES);

  private static byte[] rowOf(long id) {
    Random random = new Random(id);
    byte[] row = new byte[random.nextInt(1500)];
    random.nextBytes(row);
    return row;
  }

  @Test
  void racingThreadsGetTheRightRowOrNone() {
    long hits = IntStream.range(0, 4).parallel().mapToLong(this::churn).sum();
    assertThat(hits).isPositive();
    assertThat(cache.heldBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  private long churn(int seed) {
    Random random = new Random(seed);
    long hits = 0;
    for (int i = 0; i < 30_000; i++) {
      long id = 1L + random.nextInt(4000);
      Row row = cache.get(id);
      if (row == null) {
        cache.put(id, Row.of(rowOf(id)));
      } else {
        assertThat(row.toBytes()).isEqualTo(rowOf(id));
        hits++;
      }
      if (i % 500 == 0) {
        cache.remove(id);
        cache.tidy();
      }
    }
    return hits;
  }

  @Test
  void rowsInUseAndBranchesOutliveAFloodOfOthers() {
    byte[] branch = new byte[6 + 2 * 41];
    branch[2] = 3;
    branch[4] = -1;
    branch[5] = -1;
    cache.put(1, Row.of(branch));
    cache.put(2, Row.of(rowOf(2)));
    cache.put(3, Row.of(rowOf(3)));
    for (long id = 4; id < 6000; id++) {
      cache.put(id, Row.of(rowOf(id)));
      cache.tidy();
      assertThat(cache.get(2)).isNotNull();
    }
    assertThat(cache.get(1)).isNotNull();
    assertThat(cache.get(3)).isNull();
  }
}
