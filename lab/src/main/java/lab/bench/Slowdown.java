package lab.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a process's host slower, by letting it run for only a part of every few milliseconds. That
 * slows all its threads alike, needs no privileges, and leaves its disk and its clock as they are.
 */
final class Slowdown implements AutoCloseable {
  private static final Libc KILL = Libc.function("kill", JAVA_INT, JAVA_INT);
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  /** Each signal wakes every thread, which in shorter turns would be much of the node's work. */
  private static final long TURN_NANOS = 4_000_000;

  private static final long POLL_NANOS = 100_000;

  private final AtomicLong stoppedNanos = new AtomicLong();
  private final Thread thread;
  private volatile boolean closed;

  /** A factor of 1 does nothing. */
  Slowdown(long pid, double factor) {
    thread = Thread.ofPlatform().name("slowdown").daemon().start(() -> run((int) pid, factor));
  }

  /** For how long the process has been stopped, in all. */
  long stoppedNanos() {
    return stoppedNanos.get();
  }

  /** It goes by the totals, so that its own late wake-ups do not change the factor. */
  private void run(int pid, double factor) {
    long startNanos = System.nanoTime();
    try {
      while (factor > 1 && !closed) {
        LockSupport.parkNanos(TURN_NANOS);
        KILL.call(pid, SIGSTOP);
        // The signal acts only once a thread of the process has had a core to take it on.
        while (!new Proc(pid).isStopped() && !closed) {
          LockSupport.parkNanos(POLL_NANOS);
        }
        long stopNanos = System.nanoTime();
        long ranNanos = stopNanos - startNanos - stoppedNanos.get();
        double owedNanos = (factor - 1) * ranNanos - stoppedNanos.get();
        LockSupport.parkNanos((long) Math.min(owedNanos, 4 * (factor - 1) * TURN_NANOS));
        stoppedNanos.addAndGet(System.nanoTime() - stopNanos);
        KILL.call(pid, SIGCONT);
      }
    } catch (IOException _) {
      // The process has ended, which its benchmark reports.
    }
  }

  /** Leaves the process running. */
  @Override
  public void close() {
    closed = true;
    while (thread.isAlive()) {
      LockSupport.parkNanos(TURN_NANOS);
    }
  }
}
