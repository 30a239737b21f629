package kestrel.node.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.node.Engines;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final SystemThreads threads = new SystemThreads(1, _ -> {});
  private final EventLoop loop = new EventLoop(Engines.alone(), new SystemClock(), threads);
  private final CountDownLatch ticks = new CountDownLatch(20);
  private volatile boolean asking = true;

  @Test
  void theNodesOwnWorkOvertakesWhatPeersHaveCaused() throws InterruptedException {
    Event ofPeer = new Event.Congested(new PeerId(1), true);
    Event own = new Event.Executed(Hash.ZERO, true);
    BlockingQueue<Event> handled = new LinkedBlockingQueue<>();
    loop.post(ofPeer);
    loop.post(own);

    loop.start(
        _ -> {},
        event -> {
          if (event.equals(own) || event.equals(ofPeer)) {
            handled.add(event);
          }
        });

    List<Event> order = List.of(handled.take(), handled.take());
    threads.stop();
    assertThat(order).containsExactly(own, ofPeer);
  }

  @Test
  void gossipThatHasPiledUpIsTakenInRunsOfSixteenThatOwnWorkEnds() {
    SteppedThreads stepped = new SteppedThreads();
    EventLoop piled = new EventLoop(Engines.alone(), stepped, stepped);
    List<Event> handled = new ArrayList<>();
    Event own = new Event.Executed(Hash.ZERO, true);
    piled.start(
        _ -> {},
        event -> {
          handled.add(event);
          if (event.equals(new Event.Admitted(-18))) {
            piled.post(own);
          }
        });
    stepped.runAll();
    handled.clear();
    List<Event> gossip =
        IntStream.range(0, 24).<Event>mapToObj(i -> new Event.Admitted(-i)).toList();
    gossip.forEach(piled::post);

    stepped.step(NodeThread.CONSENSUS);
    assertThat(handled).hasSize(16);

    stepped.runAll();
    assertThat(handled.indexOf(own)).isBetween(19, 20);
    assertThat(handled).filteredOn(Event.Admitted.class::isInstance).isEqualTo(gossip);
  }

  @Test
  void timersFireThoughClientsNeverStopAsking() throws InterruptedException {
    List<Thread> clients =
        Stream.generate(() -> Thread.startVirtualThread(this::keepAsking)).limit(8).toList();
    loop.start(_ -> {}, _ -> ticks.countDown());

    boolean fired = ticks.await(60, SECONDS);
    asking = false;
    for (Thread client : clients) {
      client.join();
    }
    threads.stop();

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
