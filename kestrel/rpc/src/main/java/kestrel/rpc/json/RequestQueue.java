package kestrel.rpc.json;

import io.netty.channel.Channel;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.protocol.FairWorkers;
import org.jspecify.annotations.Nullable;

/**
 * One client's requests. They get the workers in short turns, which count against the share of its
 * address, and they wait while the client has answers to read.
 */
final class RequestQueue {
  private static final int MAX_TURNS = 8;
  private static final long LOOK_FOR_ROOM_MILLIS = 50;

  /** A client counts as a bulk reader until it has had this many small answers in a row. */
  private static final int SMALL_ANSWERS = 4;

  record Request(Session session, byte[] message, boolean fromOperator, Consumer<Outgoing> send) {}

  private record Begun(Request request, Exchange exchange) {}

  private final Channel channel;
  private final String address;
  private final SharedResources resources;
  private final BooleanSupplier isCongested;
  private final Runnable changed;
  private final Deque<Request> waiting = new ConcurrentLinkedDeque<>();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final AtomicLong unansweredBytes = new AtomicLong();
  private final AtomicInteger turns = new AtomicInteger();
  private final AtomicInteger awaitingRoom = new AtomicInteger();
  private final AtomicInteger smallAnswersOwed = new AtomicInteger();

  RequestQueue(
      Channel channel,
      String address,
      SharedResources resources,
      BooleanSupplier isCongested,
      Runnable changed) {
    this.channel = channel;
    this.address = address;
    this.resources = resources;
    this.isCongested = isCongested;
    this.changed = changed;
  }

  int size() {
    return unanswered.get();
  }

  long bytes() {
    return unansweredBytes.get();
  }

  void add(Request request) {
    unanswered.incrementAndGet();
    unansweredBytes.addAndGet(request.message.length);
    waiting.add(request);
  }

  /** Call on the I/O thread. Two turns start, so that one slow request does not stop the next. */
  void startTurns(boolean inOrder) {
    int most = Math.min(size(), inOrder || isBulk() ? 1 : MAX_TURNS);
    for (int i = 0; i < 2 && turns.get() < most && !waiting.isEmpty() && mayWork(); i++) {
      turns.incrementAndGet();
      (isBulk() ? resources.bulkWorkers() : resources.workers()).add(address, new Turns());
    }
  }

  private boolean isBulk() {
    return smallAnswersOwed.get() > 0;
  }

  private boolean mayWork() {
    return channel.isActive() && awaitingRoom.get() == 0 && !isCongested.getAsBoolean();
  }

  /** One turn at the workers, and as many more as it takes to finish a batch that it began. */
  private final class Turns implements FairWorkers.Work {
    private @Nullable Begun begun;

    /** How much of a half-made reply has been counted among the client's bytes. */
    private long countedBytes;

    @Override
    public boolean takeTurn() {
      long startNanos = System.nanoTime();
      boolean isHalfDone = false;
      try {
        boolean hasWork;
        do {
          hasWork = step();
        } while (hasWork && System.nanoTime() - startNanos < FairWorkers.TURN_NANOS);
        isHalfDone = hasWork && begun != null;
        return isHalfDone;
      } finally {
        count(isHalfDone && begun != null ? begun.exchange.replyBytes() : 0);
        if (!isHalfDone) {
          turns.decrementAndGet();
        }
        changed.run();
      }
    }

    /** Says whether there was anything to do. */
    private boolean step() {
      if (begun == null && mayWork() && waiting.poll() instanceof Request next) {
        begun = new Begun(next, next.session.begin(next.message, next.fromOperator));
      }
      if (!(begun instanceof Begun(Request request, Exchange exchange)) || !channel.isActive()) {
        return false;
      }
      if (!exchange.step()) {
        begun = null;
        count(0);
        exchange
            .replyTo(reply -> take(request, reply))
            .whenComplete((_, failure) -> closeIfFailed(failure));
      }
      return true;
    }

    private void count(long replyBytes) {
      unansweredBytes.addAndGet(replyBytes - countedBytes);
      countedBytes = replyBytes;
    }
  }

  private void closeIfFailed(@Nullable Throwable failure) {
    if (failure != null) {
      channel.pipeline().fireExceptionCaught(failure);
    }
  }

  /** A reply that its method held back comes after the turn has ended. */
  private void take(Request request, Outgoing reply) {
    if (reply.isLarge()) {
      smallAnswersOwed.set(SMALL_ANSWERS);
    } else if (isBulk()) {
      smallAnswersOwed.decrementAndGet();
    }
    if (reply.shared() instanceof Encoded shared
        && !resources.sharedAnswers().tryHold(channel, shared)) {
      // Keeping the answer would take the very memory that is short.
      awaitingRoom.incrementAndGet();
      waiting.addFirst(request);
      awaitRoom(shared.length());
      return;
    }
    unanswered.decrementAndGet();
    unansweredBytes.addAndGet(-request.message.length);
    request.send.accept(reply);
    changed.run();
  }

  private void awaitRoom(int bytes) {
    if (!channel.isActive()) {
      return;
    }
    Runnable look =
        () -> {
          if (resources.sharedAnswers().makeRoom(bytes)) {
            awaitingRoom.decrementAndGet();
            changed.run();
          } else {
            awaitRoom(bytes);
          }
        };
    channel.eventLoop().schedule(look, LOOK_FOR_ROOM_MILLIS, TimeUnit.MILLISECONDS);
  }
}
