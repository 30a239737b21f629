package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class SodiumTest {
  @Test
  void loadsAndAgreesWithThePortableHashAtEveryLength() {
    byte[] data = new byte[700];
    new Random(1).nextBytes(data);
    for (int length = 0; length < 600; length++) {
      for (int digestBytes : new int[] {16, 32, 64}) {
        byte[] quick = new byte[digestBytes];
        byte[] portable = new byte[digestBytes];
        assertThat(Sodium.blake2b(quick, data, length % 9, length)).isTrue();
        Blake2b.portable(portable, data, length % 9, length);
        assertThat(quick).isEqualTo(portable);
      }
    }
  }

  @Test
  void neverReadsBeyondTheArray() {
    assertThatThrownBy(() -> Hash.of(new byte[8], 4, 5))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
