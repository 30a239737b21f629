package kestrel.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A moment of blind fuzzing, which keeps the targets of bin/fuzz working. */
class FuzzTargetTest {
  @ParameterizedTest
  @EnumSource
  void damagedVectorsAreAcceptedOrRefusedByName(FuzzTarget target) throws IOException {
    List<byte[]> seeds = Seeds.of(target);
    Random random = new Random(1);
    int accepted = 0;
    for (int i = 0; i < 1000; i++) {
      byte[] input = seeds.get(random.nextInt(seeds.size())).clone();
      if (input.length > 0) {
        input[random.nextInt(1 + random.nextInt(input.length))] = (byte) random.nextInt();
      }
      accepted += target.run(input) ? 1 : 0;
    }
    assertThat(accepted).isStrictlyBetween(0, 1000);
  }
}
