package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CostFuzzerTest {
  private static final int SLOTS = Integer.getInteger("fuzz.slots", 6);

  /** {@code -Dfuzz.runs=200 -Dfuzz.slots=30} makes it a long one. */
  @Test
  void noInputCostsFarMoreThanItsSize() {
    long runs = Long.getLong("fuzz.runs", 3);
    long inputs =
        LongStream.range(0, runs).parallel().map(seed -> new CostFuzzer(seed).run(SLOTS)).sum();

    System.out.println(inputs + " hostile messages in " + runs + " runs");
    assertThat(inputs).isGreaterThan(1000 * runs);
  }

  @Test
  void plantedHeadersMakeNoLaterInputCostly() {
    assertThatCode(new CostFuzzer(0)::plantHeadersAndThenSendStatus).doesNotThrowAnyException();
  }
}
