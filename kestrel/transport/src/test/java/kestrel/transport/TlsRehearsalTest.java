package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TlsRehearsalTest {
  @Test
  void itGoesThroughAWholeHandshake() {
    assertThat(TlsRehearsal.run()).isTrue();
  }
}
