package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TlsWarmUpTest {
  @Test
  void itGoesThroughAWholeHandshake() {
    assertThat(TlsWarmUp.run()).isTrue();
  }
}
