package kestrel.execution.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import org.junit.jupiter.api.Test;

class AnswerTableTest {
  private final AnswerTable table = new AnswerTable(0);

  @Test
  void aBucketKeepsItsLatestAnswers() {
    IntStream.range(0, 6).forEach(i -> table.put(new Hash(0, i, 0, 0), i % 2 == 0));

    assertThat(IntStream.range(0, 6).mapToObj(i -> table.get(new Hash(0, i, 0, 0))))
        .containsExactly(null, null, true, false, true, false);
  }

  @Test
  void neitherAnEmptyPlaceNorAnotherQuestionAnswers() {
    table.put(new Hash(4, 1, 64, 1), true);

    assertThat(
            Stream.of(
                    Hash.ZERO,
                    new Hash(8, 1, 64, 1),
                    new Hash(4, 2, 64, 1),
                    new Hash(4, 1, 128, 1),
                    new Hash(4, 1, 64, 2))
                .map(table::get))
        .containsOnlyNulls();
  }
}
