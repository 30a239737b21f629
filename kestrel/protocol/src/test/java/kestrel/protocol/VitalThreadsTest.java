package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class VitalThreadsTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final VitalThreads threads =
      new VitalThreads(
          Thread.ofPlatform()
              .uncaughtExceptionHandler((_, cause) -> failures.add(cause))
              .factory());

  @Test
  void aThreadThatEndsFailsUnlessItWasReleased() throws InterruptedException {
    runOne();
    assertThat(failures).hasSize(1);

    threads.release();
    runOne();
    assertThat(failures).hasSize(1);
  }

  private void runOne() throws InterruptedException {
    Thread thread = threads.newThread(() -> {});
    thread.start();
    thread.join();
  }
}
