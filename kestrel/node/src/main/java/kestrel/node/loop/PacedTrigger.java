package kestrel.node.loop;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a task after each pull, and pulls that pile up count as one. Waking a thread costs more than
 * a transaction's work there, so pulls that keep coming are left to pile up for a moment.
 */
public final class PacedTrigger implements Runnable {
  private static final long GAP_MILLIS = 4;

  /** A quiet node's first few runs wait for nothing. */
  private static final long SAVED_UP_MILLIS = 16 * GAP_MILLIS;

  private final Threads threads;
  private final NodeThread thread;
  private final Clock clock;
  private final Runnable task;
  private final AtomicBoolean isPulled = new AtomicBoolean();

  /** Belongs to whoever has just set {@link #isPulled}. */
  private long dueMillis = Long.MIN_VALUE;

  public PacedTrigger(Threads threads, NodeThread thread, Clock clock, Runnable task) {
    this.threads = threads;
    this.thread = thread;
    this.clock = clock;
    this.task = task;
  }

  @Override
  public void run() {
    if (!isPulled.getAndSet(true)) {
      long nowMillis = clock.timerMillis();
      dueMillis = Math.max(dueMillis + GAP_MILLIS, nowMillis - SAVED_UP_MILLIS);
      threads.after(thread, Math.max(0, dueMillis - nowMillis), this::fire);
    }
  }

  private void fire() {
    isPulled.set(false);
    task.run();
  }
}
