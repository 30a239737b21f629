package kestrel.node.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Runs tasks on the threads that {@link NodeThread} names: real ones in a node, and one step at a
 * time in tests. A task that throws stops the node.
 *
 * <p>The queues need no bound of their own: whoever submits waits for an answer, or counts what it
 * has outstanding.
 */
public interface Threads {
  /** Runs the task once the node's timer has advanced by so much. */
  void after(NodeThread thread, long millis, Runnable task);

  /** Runs the task in its turn, and waits for its result. Its failure is the caller's alone. */
  <T> T call(NodeThread thread, Supplier<T> task);

  default Executor executor(NodeThread thread) {
    return task -> after(thread, 0, task);
  }

  /** For a task that nobody waits for: if it fails, that stops the node, as any other's would. */
  default void heed(CompletableFuture<?> task) {
    var _ =
        task.exceptionally(failure -> {
          after(
              NodeThread.ADMIT,
              0,
              () -> {
                throw failure.getCause() instanceof RuntimeException cause
                    ? cause
                    : new CompletionException(failure);
              });
          return null;
        });
  }

  /** Returns a trigger. The task runs after each pull, but pulls that pile up count as one. */
  default Runnable coalescing(NodeThread thread, Runnable task) {
    AtomicBoolean pulled = new AtomicBoolean();
    Runnable run =
        () -> {
          pulled.set(false);
          task.run();
        };
    return () -> {
      if (!pulled.getAndSet(true)) {
        after(thread, 0, run);
      }
    };
  }
}
