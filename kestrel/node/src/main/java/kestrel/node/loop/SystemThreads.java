package kestrel.node.loop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.sandbox.SandboxThread;

/** The operating system's threads. Each starts when first needed, and can run a program. */
public final class SystemThreads implements Threads {
  private static final int IDLE_SECONDS = 30;
  private static final int CALL_SECONDS = 10;
  private static final int STOP_SECONDS = 5;
  private static final ThreadLocal<NodeThread> CURRENT = new ThreadLocal<>();

  private final Consumer<Throwable> fail;
  private final Map<NodeThread, ScheduledThreadPoolExecutor> pools =
      new EnumMap<>(NodeThread.class);
  private volatile boolean stopping;

  /** {@code fail} hears of a task that threw. No task starts after that. */
  public SystemThreads(int cores, Consumer<Throwable> fail) {
    this.fail = fail;
    for (NodeThread thread : NodeThread.values()) {
      ScheduledThreadPoolExecutor pool =
          new ScheduledThreadPoolExecutor(
              thread.count(cores), factory(thread), new ThreadPoolExecutor.DiscardPolicy());
      pool.setKeepAliveTime(IDLE_SECONDS, SECONDS);
      pool.allowCoreThreadTimeOut(true);
      pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
      pools.put(thread, pool);
    }
  }

  @Override
  public void after(NodeThread thread, long millis, Runnable task) {
    requireNonNull(pools.get(thread)).schedule(() -> run(task), millis, MILLISECONDS);
  }

  @Override
  public <T> T call(NodeThread thread, Supplier<T> task) {
    NodeThread caller = CURRENT.get();
    if (caller != null && !caller.waits().contains(NodeThread.Wait.THREAD)) {
      throw new IllegalStateException(caller + " may not wait for " + thread);
    }
    return await(CompletableFuture.supplyAsync(task, executor(thread)));
  }

  /** Waits a second at a time, so that a pause of the whole process uses up only one of them. */
  static <T> T await(CompletableFuture<T> answer) {
    for (int seconds = 1; seconds < CALL_SECONDS && !answer.isDone(); seconds++) {
      answer.copy().orTimeout(1, SECONDS).handle((_, _) -> true).join();
    }
    return answer.orTimeout(1, SECONDS).join();
  }

  /** Lets running tasks finish, drops the rest, and says whether all threads have ended. */
  public boolean stop() throws InterruptedException {
    stopping = true;
    pools.values().forEach(ThreadPoolExecutor::shutdown);
    // Only this one waits for peers. Interrupting another could close a file that all share.
    requireNonNull(pools.get(NodeThread.BACKFILL)).shutdownNow();
    for (ThreadPoolExecutor pool : pools.values()) {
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
      stopping = true;
      fail.accept(failure);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private static ThreadFactory factory(NodeThread role) {
    ThreadFactory sandboxes = SandboxThread.factory(role.label());
    return work -> {
      Thread thread =
          sandboxes.newThread(() -> {
            CURRENT.set(role);
            work.run();
          });
      thread.setPriority(role.priority().ofJvm);
      return thread;
    };
  }
}
