package kestrel.rpc.json;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.protocol.FairWorkers;
import org.jspecify.annotations.Nullable;

/**
 * One client's requests. They get the workers in short turns, which count against the share of its
 * address, and they wait while the client has answers to read.
 */
final class RequestQueue {
  /** With this many requests unanswered, no more are read. */
  static final int MAX_IN_THE_WAY = 256;

  /** The rest are told at once that the node lacks their block, so that reading goes on (R3.3). */
  private static final int MAX_PAUSING = MAX_IN_THE_WAY / 4;

  private static final int MAX_TURNS = 8;
  private static final long MAX_HELD_BYTES = 8 << 20;
  private static final long LOOK_FOR_ROOM_MILLIS = 50;

  /** A client counts as a bulk reader until it has had this many small answers in a row. */
  private static final int SMALL_ANSWERS = 4;

  /** About what a waiting request costs beyond its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  private static final long BLOCK_PAUSE_MILLIS = 50;
  private static final long BLOCK_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long EARLY_PAUSE_MILLIS = 250;
  private static final long EARLY_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  record Request(
      Session session,
      byte[] message,
      Consumer<Outgoing> send,
      long cameAtNanos,
      boolean isRepeat,
      @Nullable Exchange paused) {
    Request repeated() {
      return new Request(session, message, send, cameAtNanos, true, null);
    }

    Request pausedIn(Exchange exchange) {
      return new Request(session, message, send, cameAtNanos, true, exchange);
    }

    long heldBytes() {
      return (long) message.length + OVERHEAD_BYTES;
    }
  }

  private record Begun(Request request, Exchange exchange) {}

  final ReadPace pace = new ReadPace(System.nanoTime());

  private final Channel channel;
  private final Supplier<String> address;
  private final SharedResources resources;
  private final BooleanSupplier isCongested;
  private final Runnable changed;
  private final Deque<Request> waiting = new ConcurrentLinkedDeque<>();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final AtomicLong unansweredBytes = new AtomicLong();
  private final Set<Turns> turns = ConcurrentHashMap.newKeySet();
  private final Set<Held> held = ConcurrentHashMap.newKeySet();
  private final Set<Exchange> pausing = ConcurrentHashMap.newKeySet();
  private final Set<AtomicReference<@Nullable Request>> postponed = ConcurrentHashMap.newKeySet();
  private final AtomicInteger awaitingRoom = new AtomicInteger();
  private final AtomicInteger smallAnswersOwed = new AtomicInteger();

  RequestQueue(
      Channel channel,
      Supplier<String> address,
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

  /** Replies can be held for seconds, so up to a point they keep no later request out (R5.3). */
  int inTheWay() {
    return size() - (bytes() < MAX_HELD_BYTES ? held.size() : 0);
  }

  long bytes() {
    return unansweredBytes.get();
  }

  void add(Request request) {
    unanswered.incrementAndGet();
    unansweredBytes.addAndGet(request.heldBytes());
    waiting.add(request);
  }

  /** Call on the I/O thread. Two turns start, so that one slow request does not stop the next. */
  void startTurns() {
    int most = Math.min(size(), isBulk() ? 1 : MAX_TURNS);
    for (int i = 0; i < 2 && turns.size() < most && !waiting.isEmpty() && mayWork(); i++) {
      Turns next = new Turns();
      turns.add(next);
      (isBulk() ? resources.bulkWorkers() : resources.workers()).add(address.get(), next);
    }
  }

  /**
   * A closed client's bytes are no longer counted, so they must not wait for a turn to be freed.
   */
  void discard() {
    waiting.clear();
    pausing.clear();
    postponed.forEach(each -> each.set(null));
    held.forEach(Held::release);
    turns.forEach(each -> each.begun.clear());
  }

  private boolean isBulk() {
    return smallAnswersOwed.get() > 0;
  }

  private boolean mayWork() {
    return channel.isActive() && awaitingRoom.get() == 0 && !isCongested.getAsBoolean();
  }

  /**
   * Begins the next request, and goes on while they belong to one group, which it returns. Two
   * turns at once would each take every second nonce of a sender.
   */
  private synchronized List<Exchange> beginNext(Queue<Begun> begun) {
    List<Exchange> calls = new ArrayList<>();
    while (calls.size() < Exchange.MAX_GROUP && waiting.poll() instanceof Request next) {
      Exchange exchange = next.paused == null ? next.session.begin(next.message) : next.paused;
      exchange.mayPause =
          System.nanoTime() - next.cameAtNanos < BLOCK_PATIENCE_NANOS
              && (next.paused != null || pausing.size() < MAX_PAUSING);
      unansweredBytes.addAndGet(next.paused == null ? 0 : -exchange.heldBytes());
      exchange.isRepeat = next.isRepeat;
      exchange.behindMillis = pace.behindMillis(System.nanoTime());
      begun.add(new Begun(next, exchange));
      if (!(exchange.group() instanceof Methods.Group group)
          || !(calls.isEmpty() || group.equals(calls.getFirst().group()))) {
        break;
      }
      calls.add(exchange);
    }
    return calls;
  }

  /** One turn at the workers, and as many more as it takes to finish what it began. */
  private final class Turns implements FairWorkers.Work {
    private final Queue<Begun> begun = new ConcurrentLinkedQueue<>();

    /** How much of a half-answered batch has been counted among the client's bytes. */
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
        isHalfDone = hasWork && !begun.isEmpty();
        return isHalfDone;
      } finally {
        count(
            isHalfDone && begun.peek() instanceof Begun(_, Exchange batch) ? batch.heldBytes() : 0);
        if (!isHalfDone) {
          turns.remove(this);
        }
        changed.run();
      }
    }

    /** Says whether there was anything to do. */
    private boolean step() {
      if (begun.isEmpty() && mayWork()) {
        List<Exchange> calls = beginNext(begun);
        if (!calls.isEmpty()) {
          pace.count(calls.size(), System.nanoTime());
          Exchange.prepare(calls);
        }
      }
      if (!(begun.peek() instanceof Begun(Request request, Exchange exchange))
          || !channel.isActive()) {
        return false;
      }
      if (!exchange.step()) {
        begun.poll();
        count(0);
        if (exchange.isPaused) {
          pausing.add(exchange);
          unansweredBytes.addAndGet(exchange.heldBytes());
          resumeLater(request.pausedIn(exchange), exchange.news);
          return true;
        }
        pausing.remove(exchange);
        if (exchange.shouldWait()) {
          tryAgainLater(request);
        } else {
          replyWhenReleased(request, exchange.reply());
        }
      }
      return true;
    }

    private void count(long bytes) {
      unansweredBytes.addAndGet(bytes - countedBytes);
      countedBytes = bytes;
    }
  }

  /** A reply that a method holds back, which counts among the client's bytes meanwhile. */
  private final class Held {
    private @Nullable Request request;
    private @Nullable Response reply;
    private long countedBytes;

    Held(Request request, Response reply) {
      this.request = request;
      this.reply = reply;
    }

    synchronized void count(long bytes) {
      if (reply != null) {
        countedBytes += bytes;
        unansweredBytes.addAndGet(bytes);
      }
    }

    /** Lets go of the reply, and returns what would send it. */
    synchronized Runnable release() {
      if (!(request instanceof Request asked && reply instanceof Response answers)) {
        return () -> {};
      }
      request = null;
      reply = null;
      held.remove(this);
      unansweredBytes.addAndGet(-countedBytes);
      return () -> send(asked, answers);
    }
  }

  /**
   * R3.2. A library gives a call up for good if it takes long, but connects again if it is cut off.
   */
  private void tryAgainLater(Request request) {
    if (System.nanoTime() - request.cameAtNanos >= EARLY_PATIENCE_NANOS) {
      channel.close();
      return;
    }
    addAfter(EARLY_PAUSE_MILLIS, request.repeated());
  }

  private void resumeLater(Request paused, @Nullable CompletableFuture<?> news) {
    if (news == null) {
      addAfter(BLOCK_PAUSE_MILLIS, paused);
    } else {
      news.thenRun(postpone(paused)).whenComplete((_, failure) -> closeIfFailed(failure));
    }
  }

  private void addAfter(long millis, Request request) {
    channel.eventLoop().schedule(postpone(request), millis, TimeUnit.MILLISECONDS);
  }

  /** Gives what adds the request again. That does not keep it once the connection has closed. */
  private Runnable postpone(Request request) {
    AtomicReference<@Nullable Request> kept = new AtomicReference<>(request);
    postponed.add(kept);
    if (!channel.isActive()) {
      discard();
    }
    return () -> {
      postponed.remove(kept);
      if (kept.get() instanceof Request again) {
        waiting.add(again);
        changed.run();
      }
    };
  }

  private void replyWhenReleased(Request request, Response reply) {
    reply
        .released()
        .thenRun(reply.isHeld() ? hold(request, reply) : () -> send(request, reply))
        .whenComplete((_, failure) -> closeIfFailed(failure));
  }

  private void send(Request request, Response reply) {
    reply.sendTo(whole -> take(request, whole));
  }

  private Runnable hold(Request request, Response reply) {
    Held waits = new Held(request, reply);
    held.add(waits);
    waits.count(reply.heldBytes());
    reply.meterNotifications(bytes -> {
      waits.count(bytes);
      changed.run();
    });
    if (!channel.isActive()) {
      waits.release();
    }
    return () -> waits.release().run();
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
        && !resources.sharedAnswers().tryHoldInShare(channel, address.get(), shared)) {
      // Keeping the answer would take the very memory that is short.
      awaitingRoom.incrementAndGet();
      waiting.addFirst(request.repeated());
      awaitRoom(shared.length());
      return;
    }
    unansweredBytes.addAndGet(-request.heldBytes());
    request.send.accept(reply);
    unanswered.decrementAndGet();
    changed.run();
  }

  private void awaitRoom(int bytes) {
    if (!channel.isActive()) {
      return;
    }
    Runnable look =
        () -> {
          if (resources.sharedAnswers().makeRoom(address.get(), bytes)) {
            awaitingRoom.decrementAndGet();
            changed.run();
          } else {
            awaitRoom(bytes);
          }
        };
    channel.eventLoop().schedule(look, LOOK_FOR_ROOM_MILLIS, TimeUnit.MILLISECONDS);
  }
}
