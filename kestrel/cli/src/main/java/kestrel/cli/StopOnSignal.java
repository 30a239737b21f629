package kestrel.cli;

import java.util.concurrent.Semaphore;

/**
 * Turns Ctrl-C and SIGTERM into a call, and waits until this is closed. Being asked to stop is a
 * success, but the JVM's own exit code for a signal says otherwise.
 */
final class StopOnSignal implements AutoCloseable {
  private final Semaphore closed = new Semaphore(0);

  StopOnSignal(Runnable stop) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopUnlessClosed(stop)));
  }

  @Override
  public void close() {
    closed.release();
  }

  private void stopUnlessClosed(Runnable stop) {
    if (!closed.tryAcquire()) {
      stop.run();
      closed.acquireUninterruptibly();
      Runtime.getRuntime().halt(0);
    }
  }
}
