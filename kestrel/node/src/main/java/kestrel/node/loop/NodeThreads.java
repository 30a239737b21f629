package kestrel.node.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import kestrel.sandbox.SandboxThread;

/**
 * The node's thread pools. Their queues need no bound of their own: whoever submits waits for an
 * answer, or counts what it has outstanding.
 */
public final class NodeThreads {
  private static final int IDLE_SECONDS = 30;
  private static final int STOP_SECONDS = 5;
  private static final int MAX_SHARED_THREADS = 8;

  private final Consumer<Throwable> fail;
  private final List<ThreadPoolExecutor> pools = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  public NodeThreads(Consumer<Throwable> fail) {
    this.fail = fail;
  }

  /** With one thread, tasks run in the order given. Any of the threads can run a program. */
  public Executor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            SandboxThread.factory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return task -> pool.execute(() -> run(task));
  }

  /** A pool for tasks that need no order, on a machine with so many cores. */
  public Executor shared(String name, int cores) {
    return pool(name, Math.clamp(cores, 2, MAX_SHARED_THREADS));
  }

  /** Returns a trigger. The task runs after each pull, but pulls that pile up count as one. */
  public Runnable coalescing(String name, Runnable task) {
    Executor thread = pool(name, 1);
    AtomicBoolean pulled = new AtomicBoolean();
    return () -> {
      if (!pulled.getAndSet(true)) {
        thread.execute(() -> {
          pulled.set(false);
          task.run();
        });
      }
    };
  }

  /** Lets running tasks finish, drops the rest, and says whether all threads have ended. */
  public boolean stop() throws InterruptedException {
    stopping = true;
    pools.forEach(ThreadPoolExecutor::shutdown);
    for (ThreadPoolExecutor pool : pools) {
      if (!pool.awaitTermination(STOP_SECONDS, SECONDS)) {
        return false;
      }
    }
    return true;
  }

  private void run(Runnable task) {
    try {
      if (!stopping) {
        task.run();
      }
    } catch (RuntimeException | Error failure) {
      fail.accept(failure);
    }
  }
}
