package lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ThreadTimesTest {
  private static final long WORK_MICROS = 50_000;

  @Test
  void aPoolsThreadsAreAddedUpAndTheirTimeIsToldOnce() throws IOException, InterruptedException {
    long pid = ProcessHandle.current().pid();
    ThreadTimes times = new ThreadTimes();
    CountDownLatch worked = new CountDownLatch(2);
    Semaphore mayEnd = new Semaphore(0);
    for (String name : new String[] {"toil-1", "toil-2"}) {
      Thread.ofPlatform().name(name).start(() -> workAndWait(worked, mayEnd));
    }
    worked.await();
    try {
      assertThat(times.sample(pid).at("/toil/0").asLong(0)).isGreaterThan(WORK_MICROS * 3 / 2);
      assertThat(times.sample(pid).at("/toil/0").asLong(0)).isLessThan(WORK_MICROS);
    } finally {
      mayEnd.release(2);
    }
  }

  private static void workAndWait(CountDownLatch worked, Semaphore mayEnd) {
    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < 1_000 * WORK_MICROS) {
      Thread.onSpinWait();
    }
    worked.countDown();
    mayEnd.acquireUninterruptibly();
  }
}
