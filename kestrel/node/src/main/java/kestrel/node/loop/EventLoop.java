package kestrel.node.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;

/**
 * The one thread that touches the engine. Its queue is bounded at the sources: the transport stops
 * reading from a peer whose messages wait here, and every other event answers an effect.
 */
public final class EventLoop {
  /** Nothing announces that the wall clock was set, so the loop looks this often. */
  private static final long MAX_SLEEP_MILLIS = 50;

  private static final long ASK_SECONDS = 10;

  private sealed interface Job {}

  private record Happened(Event event) implements Job {}

  private record Asked(Runnable answer) implements Job {}

  private final Engine engine;
  private final Clock clock;
  private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
  private volatile boolean stopped;

  public EventLoop(Engine engine, Clock clock) {
    this.engine = engine;
    this.clock = clock;
  }

  public void post(Event event) {
    jobs.add(new Happened(event));
  }

  /** Reads something from the engine, between two events. The answer must be immutable. */
  public <T> T ask(Function<Engine, T> question) {
    return CompletableFuture.supplyAsync(
            () -> question.apply(engine), task -> jobs.add(new Asked(task)))
        .orTimeout(ASK_SECONDS, SECONDS)
        .join();
  }

  /** Drives the engine until {@link #stop}. {@code handled} hears of an event after its effects. */
  public void run(Consumer<Effect> carryOut, Consumer<Event> handled) {
    Consumer<Event> handle =
        event -> {
          engine.handle(event, clock.timerMillis()).forEach(carryOut);
          handled.accept(event);
        };
    handle.accept(new Event.Tick());
    long toldOffsetMillis = 0;
    while (!stopped) {
      long offsetMillis = clock.wallOffsetMillis();
      if (offsetMillis != toldOffsetMillis) {
        toldOffsetMillis = offsetMillis;
        handle.accept(new Event.WallClockMoved(offsetMillis));
      }
      switch (next(engine.wakeMillis() - clock.timerMillis())) {
        case Happened(Event event) -> handle.accept(event);
        case Asked(Runnable answer) -> {
          answer.run();
          // Questions can keep the queue from ever being empty, and only an event fires timers.
          if (clock.timerMillis() >= engine.wakeMillis()) {
            handle.accept(new Event.Tick());
          }
        }
      }
    }
  }

  /** Only answers questions, for a node that has started diverged (D3). */
  public void idle() {
    while (!stopped) {
      if (next(MAX_SLEEP_MILLIS) instanceof Asked(Runnable answer)) {
        answer.run();
      }
    }
  }

  public void stop() {
    stopped = true;
    post(new Event.Tick());
  }

  private Job next(long waitMillis) {
    try {
      Job job = jobs.poll(Math.min(waitMillis, MAX_SLEEP_MILLIS), MILLISECONDS);
      return job != null ? job : new Happened(new Event.Tick());
    } catch (InterruptedException e) {
      throw new IllegalStateException("the consensus thread was interrupted", e);
    }
  }
}
