package kestrel.protocol;

import java.util.concurrent.ThreadFactory;

/**
 * Makes threads that fail if they end before they have been released. An event loop logs what
 * killed it and ends quietly, which would leave the process up with a dead port.
 */
public final class VitalThreads implements ThreadFactory {
  private final ThreadFactory threads;
  private volatile boolean isReleased;

  public VitalThreads(ThreadFactory threads) {
    this.threads = threads;
  }

  /** From now on they may end. */
  public void release() {
    isReleased = true;
  }

  @Override
  public Thread newThread(Runnable work) {
    return threads.newThread(() -> {
      work.run();
      if (!isReleased) {
        throw new IllegalStateException("its loop has ended. The log above may say why");
      }
    });
  }
}
