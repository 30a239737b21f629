package kestrel.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestingTriggerTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "100, 600", "60000, 62000"})
  void pullsDuringTheRestCountAsOneAtItsEnd(long takesMillis, long secondMillis) {
    SteppedThreads threads = new SteppedThreads();
    List<Long> runs = new ArrayList<>();
    Runnable trigger =
        new RestingTrigger(
            threads,
            NodeThread.POOL_CHECK,
            threads,
            () -> {
              runs.add(threads.timerMillis());
              threads.advance(takesMillis);
            });
    trigger.run();
    threads.runAll();

    trigger.run();
    trigger.run();
    for (int millis = 0; millis < 5000; millis++) {
      threads.runAll();
      threads.advance(1);
    }

    assertThat(runs).containsExactly(0L, secondMillis);
  }
}
