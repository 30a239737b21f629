package kestrel.cli;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import kestrel.node.activity.LogQueue;

/**
 * Sees to it that a process which is to end does end, so that its supervisor can start it again.
 *
 * <p>It turns Ctrl-C and SIGTERM into a call, and waits until it is closed. Being asked to stop is
 * a success, but the JVM's own exit code for a signal says otherwise.
 *
 * <p>From its start, nothing waits for a reader of standard error: no duty, and no exit.
 */
final class Lifetime implements AutoCloseable {
  /** Closing takes seconds, and a crash loses nothing. systemd waits for 90. */
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(60);

  private static final Duration LAST_LINES_PATIENCE = Duration.ofSeconds(2);

  private final LogQueue log = LogQueue.before(System.err);
  private final CountDownLatch ending = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);

  Lifetime(Runnable stop) {
    this(stop, USUAL_PATIENCE);
  }

  Lifetime(Runnable stop, Duration patience) {
    System.setErr(new PrintStream(log, false, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopUnlessClosed(stop)));
    Thread.setDefaultUncaughtExceptionHandler(this::haltFor);
    // It starts now, since a process in trouble may be unable to make a thread.
    Thread.ofPlatform().name("lifetime").daemon().start(() -> haltIfSlowToEnd(patience));
  }

  /** The work has stopped or failed, and only closing is left. */
  void ending() {
    ending.countDown();
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void stopUnlessClosed(Runnable stop) {
    if (closed.getCount() > 0) {
      ending();
      stop.run();
      try {
        closed.await();
        halt(0);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    awaitLastLines();
  }

  private void halt(int code) {
    try {
      awaitLastLines();
    } finally {
      Runtime.getRuntime().halt(code);
    }
  }

  private void awaitLastLines() {
    try {
      log.awaitEmpty(LAST_LINES_PATIENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void haltIfSlowToEnd(Duration patience) {
    try {
      ending.await();
      if (!closed.await(patience.toMillis(), TimeUnit.MILLISECONDS)) {
        System.err.println("kestrel: not stopped after " + patience.toSeconds() + " s, so exiting");
        halt(1);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** With one of its threads gone, the process could stay up and do nothing. */
  private void haltFor(Thread thread, Throwable failure) {
    try {
      System.err.println("kestrel: the thread " + thread.getName() + " has failed, so exiting");
      failure.printStackTrace(System.err);
    } finally {
      halt(1);
    }
  }
}
