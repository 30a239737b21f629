package kestrel.node.loop;

/**
 * Runs a task after each pull, and pulls that pile up count as one. After a run it rests for longer
 * than that took, so work that grows with a backlog leaves the time to drain it.
 */
public final class RestingTrigger implements Runnable {
  private static final int REST_FACTOR = 5;

  /** A run that took much longer was one during which the whole process stood still. */
  private static final long MAX_REST_MILLIS = 2000;

  private final Threads threads;
  private final NodeThread thread;
  private final Clock clock;
  private final Runnable task;

  // Guarded by this.
  private boolean isPulled;
  private boolean isBusy;

  public RestingTrigger(Threads threads, NodeThread thread, Clock clock, Runnable task) {
    this.threads = threads;
    this.thread = thread;
    this.clock = clock;
    this.task = task;
  }

  @Override
  public synchronized void run() {
    isPulled = true;
    if (!isBusy) {
      isBusy = true;
      threads.after(thread, 0, this::fire);
    }
  }

  private void fire() {
    if (takePull()) {
      long beganMillis = clock.timerMillis();
      task.run();
      long restMillis = REST_FACTOR * (clock.timerMillis() - beganMillis);
      threads.after(thread, Math.min(restMillis, MAX_REST_MILLIS), this::fire);
    }
  }

  private synchronized boolean takePull() {
    isBusy = isPulled;
    isPulled = false;
    return isBusy;
  }
}
