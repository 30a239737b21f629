package kestrel.store.disk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import kestrel.protocol.LocalFault;
import org.jspecify.annotations.Nullable;

/**
 * Disk work done behind its caller's back, started in order. A caller that gets too far ahead
 * waits. After one failure nothing more runs, since later work builds on earlier.
 */
public final class WriteBehind implements AutoCloseable {
  private final ExecutorService threads;
  private final Semaphore room;
  private final int maxWaiting;
  private volatile @Nullable Throwable failure;

  public WriteBehind(String name, int threadCount, int maxWaiting) {
    this.threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(name).daemon().factory());
    this.room = new Semaphore(maxWaiting);
    this.maxWaiting = maxWaiting;
  }

  public CompletableFuture<Void> submit(Runnable work) {
    return submit(1, work);
  }

  /** The work counts as so many of those that may wait. */
  public CompletableFuture<Void> submit(int weight, Runnable work) {
    check();
    room.acquireUninterruptibly(weight);
    try {
      return CompletableFuture.runAsync(() -> run(weight, work), threads);
    } catch (RejectedExecutionException e) {
      room.release(weight);
      throw new LocalFault("the store is closed", e);
    }
  }

  /** Asking for the result waits for it, as {@link #await} does. */
  public <T> Supplier<T> supply(Supplier<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<Void> done = submit(() -> result.complete(work.get()));
    return () -> {
      await(done);
      return result.resultNow();
    };
  }

  private void run(int weight, Runnable work) {
    try {
      if (failure == null) {
        work.run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      room.release(weight);
    }
  }

  /** Waits for some work, and throws if it or any other has failed. */
  public void await(CompletableFuture<Void> work) {
    work.join();
    check();
  }

  public void awaitAll() {
    room.acquireUninterruptibly(maxWaiting);
    room.release(maxWaiting);
    check();
  }

  public void check() {
    Throwable cause = failure;
    if (cause != null) {
      throw new LocalFault("writing the state failed: " + cause.getMessage(), cause);
    }
  }

  @Override
  public void close() {
    threads.close();
  }
}
