package kestrel.node.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.engine.api.Event.CopiesAwaited.Submission;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.Shares;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.Copies;

/**
 * Holds clients' answers until a vetted peer keeps their transactions too (R5.3). The engine finds
 * the peer. The tables here belong to one thread.
 */
public final class CopyService implements Copies {
  private static final int PATIENCE_SLOTS = 3;
  private static final long PATIENCE_EXTRA_MILLIS = 5000;

  /** A client that has left still waits here, so its connection's bounds are not enough. */
  private static final int MAX_WAITS = 262_144;

  /** One submission. */
  private record Wait(
      Hash transaction,
      String address,
      CompletableFuture<Boolean> answer,
      CompletableFuture<?> saved) {}

  private final Threads threads;
  private final Executor thread;
  private final Consumer<Event> events;
  private final long patienceMillis;
  private final Runnable reportSoon;
  private final Shares room = new Shares(MAX_WAITS);
  private final Map<Hash, Set<Wait>> waits = new HashMap<>();

  // What the engine has yet to hear.
  private final List<Hash> ended = new ArrayList<>();
  private final Map<Hash, Submission> begun = new LinkedHashMap<>();

  private volatile boolean isSufficient;
  private volatile boolean hasVettedPeer;

  public CopyService(ChainParams params, Threads threads, Consumer<Event> events) {
    this.threads = threads;
    this.thread = threads.executor(NodeThread.COPIES);
    this.events = events;
    this.patienceMillis = PATIENCE_SLOTS * params.slotMillis() + PATIENCE_EXTRA_MILLIS;
    this.reportSoon = threads.coalescing(NodeThread.COPIES, this::report);
  }

  /** Call on the consensus thread after each event. Keys can be many, and so are counted seldom. */
  public void handled(Event event, Engine engine) {
    hasVettedPeer = engine.hasVettedPeer();
    if (event instanceof Event.Tick || event instanceof Event.Finalized) {
      isSufficient = engine.consensus().isSufficient();
    }
  }

  @Override
  public Standing standing() {
    if (hasVettedPeer) {
      return Standing.HAS_VETTED_PEER;
    }
    return isSufficient ? Standing.SUFFICIENT : Standing.ALONE;
  }

  @Override
  public CompletableFuture<Boolean> confirm(
      Transaction transaction,
      String address,
      CompletableFuture<?> saved,
      CompletableFuture<?> settled) {
    if (!room.tryTake(address, 1)) {
      return CompletableFuture.completedFuture(false);
    }
    Wait wait = new Wait(transaction.hash(), address, new CompletableFuture<>(), saved);
    wait.answer.thenRun(() -> room.release(address, 1));
    thread.execute(() -> begin(wait, transaction));
    settled.thenRunAsync(() -> succeed(wait), thread);
    threads.after(NodeThread.COPIES, patienceMillis, () -> fail(wait));
    return wait.answer;
  }

  public void copied(List<Hash> transactions) {
    thread.execute(() -> {
      for (Hash transaction : transactions) {
        List.copyOf(waits.getOrDefault(transaction, Set.of())).forEach(this::succeed);
      }
    });
  }

  private void begin(Wait wait, Transaction transaction) {
    if (!waits.containsKey(wait.transaction)) {
      begun.put(wait.transaction, new Submission(transaction, wait.address));
      reportSoon.run();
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
      reportSoon.run();
    }
  }

  private void report() {
    events.accept(new Event.CopiesAwaited(List.copyOf(ended), List.copyOf(begun.values())));
    ended.clear();
    begun.clear();
  }
}
