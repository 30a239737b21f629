package kestrel.store.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IndexSpansTest {
  private final IndexSpans spans = IndexSpans.ONE.beginningAt(3100).beginningAt(9300);

  @Test
  void aSpanGoesOnlyOnceTheNextOnesFirstStepHasPassed() {
    assertThat(spans.from(3099).steps()).containsExactly(0L, 3L, 9L);
    assertThat(spans.from(4095).steps()).containsExactly(0L, 3L, 9L);
    assertThat(spans.from(4096).steps()).containsExactly(3L, 9L);
    assertThat(spans.from(1_000_000).steps()).containsExactly(9L);
  }

  @Test
  void noTwoBeginInOneStep() {
    assertThat(spans.canBeginAt(10_239)).isFalse();
    assertThat(spans.canBeginAt(10_240)).isTrue();
  }
}
