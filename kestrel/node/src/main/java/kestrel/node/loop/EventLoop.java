package kestrel.node.loop;

import static java.util.Objects.requireNonNull;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.SignatureCheck;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantTransactions;
import org.jspecify.annotations.Nullable;

/**
 * The only way to the engine, which it touches on the consensus thread alone. Its queue is bounded
 * at the sources: the transport stops reading from a peer whose messages wait here, and every other
 * event answers an effect.
 */
public final class EventLoop {
  /** Nothing announces that the wall clock was set, so the loop looks this often. */
  private static final long MAX_SLEEP_MILLIS = 500;

  /** The two clocks are read one after the other, and round apart. */
  private static final long NOISE_MILLIS = 3;

  /** It bounds how long a vote waits to be passed on, behind the gossip that came after it. */
  private static final int LONGEST_RUN = 16;

  private final Engine engine;
  private final Clock clock;
  private final Threads threads;
  private final Queue<Event> inbox = new ConcurrentLinkedQueue<>();

  /** These go first. Each leads to the next, which would wait for all peers' messages again. */
  private final Queue<Event> ownWork = new ConcurrentLinkedQueue<>();

  /** Null until the loop starts, and events wait until then. */
  private @Nullable Consumer<Event> handler;

  private long wallOffsetMillis;
  private long tickMillis = Long.MAX_VALUE;

  public EventLoop(Engine engine, Clock clock, Threads threads) {
    this.engine = engine;
    this.clock = clock;
    this.threads = threads;
  }

  /** Any thread may call it, and it never waits. */
  public void post(Event event) {
    (isOwnWork(event) ? ownWork : inbox).add(event);
    threads.after(NodeThread.CONSENSUS, 0, this::takeOne);
  }

  /** Reads something from the engine, between two events. The answer must be immutable. */
  public <T> T ask(Function<Engine, T> question) {
    return threads.call(NodeThread.CONSENSUS, () -> question.apply(engine));
  }

  /** Drives the engine from now on. {@code handled} hears of an event after its own effects. */
  public void start(Consumer<Effect> carryOut, Consumer<Event> handled) {
    begin(first -> {
      if (hasWallClockMoved()) {
        Event moved = new Event.WallClockMoved(wallOffsetMillis);
        engine.handle(moved, clock.timerMillis()).forEach(carryOut);
        handled.accept(moved);
      }
      Event event = first;
      if (isOwnWork(event)) {
        engine.handle(event, clock.timerMillis()).forEach(carryOut);
      } else {
        // A block begins to execute while it is still being listed for peers.
        engine.take(event, clock.timerMillis()).forEach(carryOut);
        for (int taken = 1; nextInRun(event, taken) instanceof Event next; taken++) {
          handled.accept(event);
          event = next;
          engine.take(event, clock.timerMillis()).forEach(carryOut);
        }
        engine.finish().forEach(carryOut);
      }
      handled.accept(event);
      scheduleTick();
    });
  }

  /**
   * Finishing costs more than most gossip does, so gossip that has piled up shares it. Nothing
   * waits for more to come.
   */
  private @Nullable Event nextInRun(Event last, int taken) {
    return taken < LONGEST_RUN && isGossip(last) && ownWork.isEmpty() ? inbox.poll() : null;
  }

  private static boolean isGossip(Event event) {
    return switch (event) {
      case Event.Received received ->
          switch (received.message()) {
            case Votes _, HaveTransactions _, WantTransactions _, Transactions _ -> true;
            default -> false;
          };
      case Event.Checked checked -> checked.check() instanceof SignatureCheck.OfVotes;
      case Event.Pooled _, Event.Unpooled _, Event.Admitted _ -> true;
      default -> false;
    };
  }

  private void begin(Consumer<Event> handle) {
    threads.after(
        NodeThread.CONSENSUS,
        0,
        () -> {
          handler = handle;
          handle.accept(new Event.Tick());
          for (int waiting = ownWork.size() + inbox.size(); waiting > 0; waiting--) {
            takeOne();
          }
        });
  }

  private static boolean isOwnWork(Event event) {
    return switch (event) {
      case Event.Executed _, Event.Suspected _, Event.Finalized _ -> true;
      case Event.Built _, Event.BuildFailed _, Event.Served _ -> true;
      case Event.Persisted _, Event.Signed _, Event.SigningFailed _ -> true;
      case Event.KeyChangeWanted _, Event.KeysChanged _ -> true;
      case Event.Checked checked -> checked.justification() != null;
      default -> false;
    };
  }

  private void takeOne() {
    if (handler != null && (ownWork.isEmpty() ? inbox : ownWork).poll() instanceof Event event) {
      handler.accept(event);
    }
  }

  /** A tick that has been overtaken by an earlier one does nothing when its time comes. */
  private void scheduleTick() {
    long nowMillis = clock.timerMillis();
    long dueMillis = Math.clamp(engine.wakeMillis(), nowMillis, nowMillis + MAX_SLEEP_MILLIS);
    if (dueMillis < tickMillis) {
      tickMillis = dueMillis;
      threads.after(NodeThread.CONSENSUS, dueMillis - nowMillis, () -> tick(dueMillis));
    }
  }

  private void tick(long dueMillis) {
    if (tickMillis == dueMillis) {
      tickMillis = Long.MAX_VALUE;
      requireNonNull(handler).accept(new Event.Tick(clock.timerMillis() - dueMillis));
    }
  }

  private boolean hasWallClockMoved() {
    long beforeMillis = clock.timerMillis();
    long offsetMillis = clock.wallMillis() - beforeMillis;
    boolean wasInterrupted = clock.timerMillis() - beforeMillis > 1;
    if (wasInterrupted || Math.abs(offsetMillis - wallOffsetMillis) <= NOISE_MILLIS) {
      return false;
    }
    wallOffsetMillis = offsetMillis;
    return true;
  }
}
