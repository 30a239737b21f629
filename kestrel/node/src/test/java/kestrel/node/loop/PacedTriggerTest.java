package kestrel.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedTriggerTest {
  @Test
  void theFirstPullsWaitForNothingAndAStreamOfThemIsGathered() {
    SteppedThreads threads = new SteppedThreads();
    List<Long> runs = new ArrayList<>();
    Runnable trigger =
        new PacedTrigger(
            threads, NodeThread.COPIES, threads, 4, () -> runs.add(threads.timerMillis()));
    for (int millis = 0; millis < 1100; millis++) {
      if (millis < 1000) {
        trigger.run();
      }
      threads.runAll();
      threads.advance(1);
    }
    assertThat(runs).startsWith(0L, 1L, 2L).endsWith(992L, 996L, 1000L);
  }
}
