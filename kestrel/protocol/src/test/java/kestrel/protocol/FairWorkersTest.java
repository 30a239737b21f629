package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R4, on one worker and a clock that only work moves. */
class FairWorkersTest {
  private final Queue<Runnable> worker = new ArrayDeque<>();
  private final List<String> served = new ArrayList<>();
  private long nowNanos;
  private final FairWorkers workers = new FairWorkers(worker::add, () -> nowNanos);

  @Test
  void aNewcomerIsServedNextHoweverMuchAnotherHasWaiting() {
    IntStream.range(0, 120).forEach(_ -> add("flood", 1, 1_000));
    run(50);
    add("wallet", 1, 1);
    run(1);
    assertThat(served).last().isEqualTo("wallet");
  }

  @Test
  void addressesGetEqualTimeWhateverTheirCallsCostAndHoweverManyTheySend() {
    IntStream.range(0, 100).forEach(_ -> add("dear", 10, 1_000));
    add("cheap", 1, 1_000);
    run(220);
    assertThat(Collections.frequency(served, "dear")).isEqualTo(20);
  }

  @Test
  void anAddressThatWasAloneOwesNothingForThat() {
    add("early", 1, 1_000);
    run(500);
    served.clear();
    add("late", 1, 1_000);
    run(100);
    assertThat(Collections.frequency(served, "early")).isBetween(49, 51);
  }

  private void add(String address, int millisEach, int turns) {
    int[] left = {turns};
    workers.add(
        address,
        () -> {
          served.add(address);
          nowNanos += millisEach * 1_000_000L;
          return --left[0] > 0;
        });
  }

  private void run(int turns) {
    IntStream.range(0, turns).forEach(_ -> worker.remove().run());
  }
}
