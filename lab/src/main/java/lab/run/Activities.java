package lab.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import kestrel.protocol.OperatorError;
import lab.record.Recorder;

/** Loops that run side by side, and end together. */
public final class Activities implements AutoCloseable {
  public interface Activity {
    void run() throws IOException, InterruptedException;
  }

  private final Recorder record;
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public Activities(Recorder record) {
    this.record = record;
  }

  /** Completes, with whether it ran to its end, once the activity has stopped. */
  public CompletableFuture<Boolean> start(String name, Activity activity) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Thread thread =
        Thread.ofVirtual()
            .name(name)
            .unstarted(() -> {
              try {
                done.complete(run(name, activity));
              } finally {
                done.complete(false);
                threads.remove(Thread.currentThread());
              }
            });
    threads.add(thread);
    thread.start();
    return done;
  }

  public void every(String name, long periodMillis, Activity activity) {
    start(
        name,
        () -> {
          while (!closed) {
            activity.run();
            Thread.sleep(periodMillis);
          }
        });
  }

  /** Does this to all at once, and waits for all. */
  public static <T> void onAll(Collection<T> items, Each<T> each)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> all = new ArrayList<>();
      for (T item : items) {
        all.add(
            threads.submit(() -> {
              each.apply(item);
              return item;
            }));
      }
      for (Future<?> one : all) {
        one.get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      throw new IOException(e.getCause());
    }
  }

  public interface Each<T> {
    void apply(T item) throws IOException, InterruptedException;
  }

  public static void sleepUntil(long millis) throws InterruptedException {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }

  private boolean run(String name, Activity activity) {
    try {
      if (!closed) {
        activity.run();
        return true;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        record.problem(name + " failed: " + (e instanceof OperatorError ? e.getMessage() : e));
      }
    }
    return false;
  }
}
