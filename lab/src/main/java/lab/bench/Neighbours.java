package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.WantEntries;

/** The node's peers, and the one thread on which they act. */
final class Neighbours implements AutoCloseable {
  /** Over how long the peers come to announce one block. */
  private static final int SPREAD_MILLIS = 40;

  private static final int SUMMARY_MILLIS = 200;
  private static final int STATUS_MILLIS = 500;
  private static final int PROBE_MILLIS = 10;

  private final Emulation emulation;
  private final Library library;
  private final RandomGenerator random;
  private final List<EmulatedPeer> peers = new ArrayList<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("peers").daemon().factory());

  /** Old blocks are read from disk, and justifications signed, which must not hold up votes. */
  private final ExecutorService server =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("answers").daemon().factory());

  Neighbours(Emulation emulation, Library library) throws IOException {
    this.emulation = emulation;
    this.library = library;
    this.random = emulation.random("neighbours");
    Supply supply = emulation.supply();
    for (int index = 0; index < supply.peers; index++) {
      peers.add(new EmulatedPeer(emulation, index, this));
    }
    RandomGenerator phases = emulation.random("phases");
    for (EmulatedPeer peer : peers) {
      every(supply.voteTickMillis, phases, () -> peer.relayVotes(false));
      every(supply.paymentTickMillis, phases, peer::relayPayments);
      every(STATUS_MILLIS, phases, peer::sendStatus);
      if (supply == Supply.MESH) {
        every(SUMMARY_MILLIS, phases, () -> peer.relayVotes(true));
      }
    }
    probe(System.nanoTime());
  }

  List<Address> addresses() {
    return peers.stream().map(EmulatedPeer::address).toList();
  }

  long connected() {
    return CompletableFuture.supplyAsync(
            () -> peers.stream().filter(EmulatedPeer::isConnected).count(), thread)
        .join();
  }

  /**
   * The first to announce the block has its entries, so that the time to the prevote is all the
   * node's. The peers then take it for their head, unless it is a trap.
   */
  void announce(Announce whole, long dueNanos, boolean isValid) {
    at(
        dueNanos,
        () -> {
          List<EmulatedPeer> givers = peers.stream().filter(EmulatedPeer::givesEntries).toList();
          EmulatedPeer first =
              givers.isEmpty() ? peers.getFirst() : givers.get(random.nextInt(givers.size()));
          long nowNanos = System.nanoTime();
          for (EmulatedPeer peer : peers) {
            Runnable announcing =
                () -> {
                  peer.announce(whole);
                  if (isValid) {
                    peer.moveHeadTo(whole.header().id());
                  }
                };
            if (peer == first) {
              announcing.run();
            } else {
              at(nowNanos + random.nextLong(MILLISECONDS.toNanos(SPREAD_MILLIS)), announcing);
            }
          }
          emulation.conduct().noteAnnounced(whole.header(), nowNanos);
        });
  }

  void vote(Round round) {
    at(System.nanoTime(), () -> peers.forEach(peer -> peer.join(round)));
  }

  /** Any thread may call it. The time is taken before the event waits for the peers' thread. */
  void take(EmulatedPeer peer, Event event) {
    long nowNanos = System.nanoTime();
    at(
        nowNanos,
        () -> {
          switch (event) {
            case Event.Connected connected -> peer.greet(connected.peer());
            case Event.Disconnected lost -> peer.lose(lost.peer());
            case Event.Received received -> hear(peer, received, nowNanos);
            default -> {}
          }
        });
  }

  private void hear(EmulatedPeer peer, Event.Received received, long nanos) {
    emulation.conduct().hear(received.message(), nanos);
    peer.hear(received);
    if (received.message() instanceof Request request) {
      Status own = peer.status();
      server.execute(
          guarded(() -> {
            var answer = library.answer(request, own);
            at(System.nanoTime(), () -> peer.send(answer));
          }));
    } else if (received.message() instanceof WantEntries want && library.has(want.block())) {
      peer.send(Announce.inShort(library.block(want.block())));
    }
  }

  /** Notes how late this thread is, which would be taken for the node's lateness. */
  private void probe(long dueNanos) {
    long nowNanos = System.nanoTime();
    emulation.conduct().notePause(dueNanos, nowNanos);
    long nextNanos = nowNanos + MILLISECONDS.toNanos(PROBE_MILLIS);
    at(nextNanos, () -> probe(nextNanos));
  }

  private void every(int millis, RandomGenerator phases, Runnable task) {
    var _ = thread.scheduleAtFixedRate(guarded(task), phases.nextInt(millis), millis, MILLISECONDS);
  }

  private void at(long nanos, Runnable task) {
    try {
      var _ = thread.schedule(guarded(task), nanos - System.nanoTime(), NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // The run has ended.
    }
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        emulation.conduct().fail(e);
      }
    };
  }

  @Override
  public void close() {
    thread.shutdownNow();
    // The store closes next, so no answer may still be reading it.
    server.close();
    peers.parallelStream().forEach(EmulatedPeer::close);
  }
}
