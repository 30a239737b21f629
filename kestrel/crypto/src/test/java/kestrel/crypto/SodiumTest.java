package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cafe.cryptography.curve25519.Scalar;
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
  void agreesOnInputsThatAreTooLongForOneCall() {
    byte[] data = new byte[(4 << 20) + 3];
    new Random(3).nextBytes(data);
    int most = Sodium.MAX_HEAP_INPUT_BYTES;
    for (int length : new int[] {most, most + 1, 3 * most - 1, 4 << 20}) {
      byte[] quick = new byte[32];
      byte[] portable = new byte[32];
      assertThat(Sodium.blake2b(quick, data, 3, length)).isTrue();
      Blake2b.portable(portable, data, 3, length);
      assertThat(quick).isEqualTo(portable);
    }
  }

  @Test
  void agreesWithThePortableRistrettoOnPointsOtherBytesAndTheIdentity() {
    Random random = new Random(2);
    int points = 0;
    for (int i = 0; i < 1000; i++) {
      byte[] a = new byte[32];
      if (i >= 20) {
        random.nextBytes(a);
      }
      Scalar s = i % 3 == 0 ? Scalar.ZERO : Ed25519Test.scalar(random);
      Scalar k = i % 5 == 0 ? Scalar.ZERO : Ed25519Test.scalar(random);
      byte[] expected = Sr25519.portableDifference(s, k, a);
      assertThat(Sodium.ristrettoDifference(s.toByteArray(), k.toByteArray(), a))
          .isEqualTo(expected);
      points += expected == null ? 0 : 1;
    }
    assertThat(points).isBetween(50, 150);
  }

  @Test
  void neverReadsBeyondTheArray() {
    assertThatThrownBy(() -> Hash.of(new byte[8], 4, 5))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
