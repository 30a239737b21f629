package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class HashTest {
  @Test
  void theHashOfAZeroByteIsTheWellKnownEmptyRoot() {
    assertThat(Hash.of(new byte[1]))
        .hasToString("0x03170a2e7597b7b7e3d84c05391d139a62b157e78786d8c082f29dcf4c111314");
  }

  /** Two random hashes nearly always differ in their first word, so these share a prefix. */
  @Property
  void hashesOrderAsUnsignedBytes(
      @ForAll @Size(32) byte[] a,
      @ForAll @Size(32) byte[] b,
      @ForAll @IntRange(max = 32) int sharedBytes) {
    System.arraycopy(a, 0, b, 0, sharedBytes);
    assertThat(Integer.signum(Hash.fromBytes(a).compareTo(Hash.fromBytes(b))))
        .isEqualTo(Integer.signum(Arrays.compareUnsigned(a, b)));
  }
}
