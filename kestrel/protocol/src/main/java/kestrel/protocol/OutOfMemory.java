package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The JVM exits by itself only for want of heap. For want of direct memory or of threads it throws,
 * and the network's event loops catch that, so a node would stay up and serve nobody.
 */
public final class OutOfMemory {
  /** Causes can form a ring. */
  private static final int MOST_CAUSES = 8;

  private OutOfMemory() {}

  /** Treats the error as one that nobody had caught, which ends a node's process. */
  public static void escalate(@Nullable Throwable caught) {
    Throwable cause = caught;
    for (int i = 0; cause != null && i < MOST_CAUSES; i++) {
      if (cause instanceof OutOfMemoryError) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, cause);
        return;
      }
      cause = cause.getCause();
    }
  }
}
