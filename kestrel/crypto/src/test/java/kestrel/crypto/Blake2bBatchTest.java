package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Blake2bBatchTest {
  private static final int LENGTHS = 700;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesOfEveryLengthInAnyCompanyGetTheLibrarysHash(boolean inLanes) {
    VectorModule.load();
    Random random = new Random(1);
    Blake2bBatch batch = Blake2bBatch.ofThisThread();
    byte[][] messages = new byte[2 * LENGTHS][];
    byte[] hashes = new byte[messages.length * Hash.BYTES];
    for (int i = 0; i < messages.length; i++) {
      messages[i] = new byte[i % 2 == 0 ? i / 2 : random.nextInt(i % 99 == 0 ? 40_000 : LENGTHS)];
      random.nextBytes(messages[i]);
      batch.add(messages[i], hashes, i * Hash.BYTES);
      if (random.nextInt(12) == 0) {
        batch.flush(inLanes);
      }
    }
    batch.flush(inLanes);

    for (int i = 0; i < messages.length; i++) {
      assertThat(Hash.read(hashes, i * Hash.BYTES)).isEqualTo(Hash.of(messages[i]));
    }
  }
}
