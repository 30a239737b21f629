package kestrel.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import kestrel.files.RecordFile.Ending;
import org.junit.jupiter.api.Test;

/** A crash can spoil only the last change, so anything else that is wrong is damage. */
class RecordFileTest {
  private static final int FRAME_BYTES = 8 + 3;

  private final MemoryDisk disk = new MemoryDisk();
  private final RecordFile file = new RecordFile(disk, "log");
  private final byte[] whole;

  RecordFileTest() throws IOException {
    file.rewrite(new byte[] {1, 1, 1});
    file.append(new byte[] {2, 2, 2});
    file.append(new byte[] {3, 3, 3});
    whole = requireNonNull(disk.read("log"));
  }

  @Test
  void aLastChangeThatIsCutShortOrStillZerosIsTorn() throws IOException {
    assertThat(endingOf(whole)).isEqualTo(Ending.WHOLE);
    for (int lost = 1; lost < FRAME_BYTES; lost++) {
      assertThat(endingOf(Arrays.copyOf(whole, whole.length - lost))).isEqualTo(Ending.TORN);
    }
    assertThat(endingOf(Arrays.copyOf(whole, whole.length + FRAME_BYTES))).isEqualTo(Ending.TORN);
  }

  @Test
  void aWrongByteIsDamageUnlessItIsInTheLastChange() throws IOException {
    for (int at = 0; at < whole.length; at++) {
      assertThat(endingOf(spoiledAt(at)))
          .as("byte %d", at)
          .isEqualTo(at < 2 * FRAME_BYTES ? Ending.DAMAGED : Ending.TORN);
    }
  }

  @Test
  void aBadChangeIsDamageIfEvenOneByteWasWrittenAfterIt() throws IOException {
    byte[] followed = Arrays.copyOf(spoiledAt(whole.length - 1), whole.length + 1);

    assertThat(endingOf(followed)).isEqualTo(Ending.DAMAGED);
  }

  @Test
  void changesBeyondTheBoundGiveWayToASnapshot() throws IOException {
    byte[] snapshot = {9};
    file.append(new byte[RecordFile.MAX_CHANGE_BYTES], () -> snapshot);
    assertThat(requireNonNull(file.read()).records()).hasSize(4);

    file.append(new byte[1], () -> snapshot);
    assertThat(requireNonNull(file.read()).records()).containsExactly(snapshot);
  }

  private byte[] spoiledAt(int at) {
    byte[] bytes = whole.clone();
    bytes[at] ^= (byte) 0x80;
    return bytes;
  }

  private Ending endingOf(byte[] bytes) throws IOException {
    disk.write("log", bytes);
    return requireNonNull(file.read()).ending();
  }
}
