package kestrel.node.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import kestrel.node.Engines;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final EventLoop loop = new EventLoop(Engines.alone(), new Clock(0, null));
  private final CountDownLatch ticks = new CountDownLatch(20);
  private volatile boolean asking = true;

  @Test
  void timersFireThoughClientsNeverStopAsking() throws InterruptedException {
    List<Thread> clients =
        Stream.generate(() -> Thread.startVirtualThread(this::keepAsking)).limit(8).toList();
    Thread.ofPlatform().daemon().start(() -> loop.run(_ -> {}, _ -> ticks.countDown()));

    boolean fired = ticks.await(60, SECONDS);
    asking = false;
    for (Thread client : clients) {
      client.join();
    }
    loop.stop();

    assertThat(fired).isTrue();
  }

  private void keepAsking() {
    while (asking) {
      loop.ask(engine -> {
        LockSupport.parkNanos(5_000_000);
        return engine.wakeMillis();
      });
    }
  }
}
