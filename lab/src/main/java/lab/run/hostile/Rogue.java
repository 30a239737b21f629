package lab.run.hostile;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import org.jspecify.annotations.Nullable;

/** A peer of one node that answers no request, and strikes at every tick while it is connected. */
final class Rogue {
  private static final long TICK_MILLIS = 50;
  private static final long RETURN_MILLIS = 500;
  private static final int TICKS_PER_STATUS = 10;
  private static final int MAX_UNSENT_MESSAGES = 64;

  /** One identity's connection. */
  private record Visit(Transport transport, PeerId peer, AtomicInteger unsent) {}

  private final Header genesis;
  private final Address victim;
  private final LongAdder blows;
  private @Nullable Visit visit;
  private Status heard;
  private @Nullable Status pretence;
  private boolean reads = true;
  private int ticks;

  Rogue(Header genesis, Address victim, LongAdder blows) {
    this.genesis = genesis;
    this.victim = victim;
    this.blows = blows;
    this.heard = new Status(genesis.id(), genesis.id(), Position.first(genesis.hash()));
  }

  /** Until the thread is interrupted. */
  void run(Runnable strike) throws IOException, InterruptedException {
    while (true) {
      Queue<Event> events = new ConcurrentLinkedQueue<>();
      try (Transport transport =
          new Transport(Identity.random(), new Address("0.0.0.0", 0), events::add)) {
        transport.dial(victim);
        visit = null;
        while (takeIn(events, transport)) {
          if (visit != null) {
            tick(strike);
          }
          Thread.sleep(TICK_MILLIS);
        }
      }
      Thread.sleep(RETURN_MILLIS);
    }
  }

  /** Where the victim last said that it was. */
  Status heard() {
    return heard;
  }

  /** How many strikes this connection has seen. */
  int ticks() {
    return ticks;
  }

  /** What to say in place of echoing the victim. */
  void pretend(Status status) {
    pretence = status;
  }

  void stopReading() {
    reads = false;
  }

  void send(Message message) {
    Visit now = requireNonNull(visit);
    if (now.unsent().get() < MAX_UNSENT_MESSAGES) {
      now.unsent().incrementAndGet();
      now.transport().send(now.peer(), message, now.unsent()::decrementAndGet);
      blows.increment();
    }
  }

  void sendUnframed(byte[] bytes) {
    Visit now = requireNonNull(visit);
    now.transport().sendUnframed(now.peer(), bytes);
    blows.increment();
  }

  private void tick(Runnable strike) {
    if (ticks % TICKS_PER_STATUS == 0) {
      send(pretence == null ? heard : pretence);
    }
    // The first tick is left to the greeting, which raw bytes would overtake.
    if (ticks++ > 0) {
      strike.run();
    }
  }

  /** Returns whether the connection is open, or still may be. */
  private boolean takeIn(Queue<Event> events, Transport transport) {
    for (Event event; (event = events.poll()) != null; ) {
      switch (event) {
        case Event.Connected connected -> {
          visit = new Visit(transport, connected.peer(), new AtomicInteger());
          ticks = 0;
          send(new Hello(Hello.VERSION, genesis.hash(), "rogue", "", List.of()));
        }
        case Event.Received received -> {
          heard = received.message() instanceof Status status ? status : heard;
          if (reads) {
            transport.handled(received);
          }
        }
        default -> {
          return false;
        }
      }
    }
    return true;
  }
}
