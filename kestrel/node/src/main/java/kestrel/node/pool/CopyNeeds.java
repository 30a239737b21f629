package kestrel.node.pool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.engine.api.Event.CopiesNeeded.Submission;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.PacedTrigger;
import kestrel.node.loop.Threads;
import kestrel.protocol.Shares;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;

/**
 * Tells the engine which transactions need a copy, and holds clients' answers until theirs have one
 * (R5.3). The tables here belong to one thread.
 */
public final class CopyNeeds {
  private static final int PATIENCE_UNITS = 3;
  private static final long PATIENCE_EXTRA_MILLIS = 5000;
  private static final long STEP_MILLIS = 1000;

  /** Only clients' answers wait, and a busy node asks for copies less often than this. */
  private static final long GAP_MILLIS = 12;

  /** A step that is late counts in full, up to this much longer. */
  private static final long MAX_FROZEN_MILLIS = 1000;

  /** Their bytes are charged to the clients' connections, and they end with those. */
  private static final int MAX_WAITS = 262_144;

  /** One submission. */
  private record Wait(
      Hash transaction,
      String address,
      CompletableFuture<Boolean> answer,
      CompletableFuture<?> saved) {}

  private final Threads threads;
  private final Clock clock;
  private final Executor thread;
  private final Consumer<Event> events;
  private final long patienceMillis;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final List<Wait> untimed = new ArrayList<>();
  private final Shares room = new Shares(MAX_WAITS);
  private final Map<Hash, Set<Wait>> waits = new HashMap<>();

  // What the engine has yet to hear.
  private final List<Hash> closed = new ArrayList<>();
  private final Map<Hash, Transaction> owned = new LinkedHashMap<>();
  private final List<Hash> ended = new ArrayList<>();
  private final Map<Hash, Submission> begun = new LinkedHashMap<>();

  public CopyNeeds(ChainParams params, Threads threads, Clock clock, Consumer<Event> events) {
    this.threads = threads;
    this.clock = clock;
    Runnable workSoon = new PacedTrigger(threads, NodeThread.COPIES, clock, GAP_MILLIS, this::work);
    this.thread =
        task -> {
          inbox.add(task);
          workSoon.run();
        };
    this.events = events;
    this.patienceMillis = PATIENCE_UNITS * params.unitMillis() + PATIENCE_EXTRA_MILLIS;
  }

  /** The transaction has become the node's own. */
  void owned(Transaction transaction) {
    thread.execute(() -> {
      owned.put(transaction.hash(), transaction);
    });
  }

  /** An own transaction's record has closed. */
  void closed(Transaction transaction) {
    thread.execute(() -> {
      owned.remove(transaction.hash());
      closed.add(transaction.hash());
    });
  }

  /**
   * All from before the start has been passed to {@link #owned}. Runs the task once that is told.
   */
  void restored(Runnable then) {
    thread.execute(() -> {
      report();
      events.accept(new Event.CopiesRestored());
      then.run();
    });
  }

  CompletableFuture<Boolean> await(
      Hash transaction,
      String address,
      CompletableFuture<?> saved,
      CompletableFuture<Boolean> settled) {
    if (!room.tryTake(address, 1)) {
      return CompletableFuture.completedFuture(false);
    }
    Wait wait = new Wait(transaction, address, new CompletableFuture<>(), saved);
    wait.answer.thenRun(() -> room.release(address, 1));
    thread.execute(() -> begin(wait));
    settled.thenAcceptAsync(
        isSettled -> {
          if (isSettled) {
            succeed(wait);
          } else {
            fail(wait);
          }
        },
        thread);
    return wait.answer;
  }

  void copied(List<Hash> transactions) {
    thread.execute(() -> {
      for (Hash transaction : transactions) {
        List.copyOf(waits.getOrDefault(transaction, Set.of())).forEach(this::succeed);
      }
    });
  }

  private void work() {
    for (Runnable task; (task = inbox.poll()) != null; ) {
      task.run();
    }
    if (!untimed.isEmpty()) {
      failAfter(patienceMillis, List.copyOf(untimed));
      untimed.clear();
    }
    report();
  }

  /** In steps, so that a node that was frozen still gets to hear from its keepers. */
  private void failAfter(long leftMillis, List<Wait> together) {
    if (leftMillis <= 0) {
      together.forEach(this::fail);
    } else if (together.stream().anyMatch(wait -> !wait.answer.isDone())) {
      long step = Math.min(leftMillis, STEP_MILLIS);
      long beganMillis = clock.timerMillis();
      Runnable next =
          () ->
              failAfter(
                  leftMillis
                      - Math.min(clock.timerMillis() - beganMillis, step + MAX_FROZEN_MILLIS),
                  together);
      threads.after(NodeThread.COPIES, step, () -> thread.execute(next));
    }
  }

  private void begin(Wait wait) {
    untimed.add(wait);
    if (!waits.containsKey(wait.transaction)) {
      begun.put(wait.transaction, new Submission(wait.transaction, wait.address));
    }
    waits.computeIfAbsent(wait.transaction, _ -> new LinkedHashSet<>()).add(wait);
  }

  private void succeed(Wait wait) {
    end(wait);
    wait.saved.thenRunAsync(() -> wait.answer.complete(true), thread);
  }

  private void fail(Wait wait) {
    end(wait);
    wait.answer.complete(false);
  }

  private void end(Wait wait) {
    if (waits.get(wait.transaction) instanceof Set<Wait> all && all.remove(wait) && all.isEmpty()) {
      waits.remove(wait.transaction);
      begun.remove(wait.transaction);
      ended.add(wait.transaction);
    }
  }

  private void report() {
    if (closed.isEmpty() && owned.isEmpty() && ended.isEmpty() && begun.isEmpty()) {
      return;
    }
    events.accept(
        new Event.CopiesNeeded(
            List.copyOf(closed),
            List.copyOf(owned.values()),
            List.copyOf(ended),
            List.copyOf(begun.values())));
    closed.clear();
    owned.clear();
    ended.clear();
    begun.clear();
  }
}
