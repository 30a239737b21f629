package kestrel.node.loop;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a task after each pull, and pulls that pile up count as one. Waking a thread costs more than
 * a transaction's work there, so pulls that keep coming are left to pile up for a moment.
 */
public final class PacedTrigger implements Runnable {
  /** A quiet node's first few runs wait for nothing. */
  private static final int SAVED_UP_GAPS = 16;

  private final Threads threads;
  private final NodeThread thread;
  private final Clock clock;
  private final long gapMillis;
  private final Runnable task;
  private final AtomicBoolean isPulled = new AtomicBoolean();

  /** Belongs to whoever has just set {@link #isPulled}. */
  private long dueMillis = Long.MIN_VALUE;

  public PacedTrigger(
      Threads threads, NodeThread thread, Clock clock, long gapMillis, Runnable task) {
    this.gapMillis = gapMillis;
    this.threads = threads;
    this.thread = thread;
    this.clock = clock;
    this.task = task;
  }

  @Override
  public void run() {
    if (!isPulled.getAndSet(true)) {
      long nowMillis = clock.timerMillis();
      dueMillis = Math.max(dueMillis + gapMillis, nowMillis - SAVED_UP_GAPS * gapMillis);
      threads.after(thread, Math.max(0, dueMillis - nowMillis), this::fire);
    }
  }

  private void fire() {
    isPulled.set(false);
    task.run();
  }
}
