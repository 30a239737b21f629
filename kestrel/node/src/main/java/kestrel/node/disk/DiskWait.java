package kestrel.node.disk;

import kestrel.node.loop.Clock;

/** Times the disk thread from outside, since a write that hangs reports nothing. */
public final class DiskWait {
  private final Clock clock;
  private int unfinished;
  private long sinceMillis;

  public DiskWait(Clock clock) {
    this.clock = clock;
  }

  synchronized void asked() {
    if (unfinished++ == 0) {
      sinceMillis = clock.timerMillis();
    }
  }

  synchronized void finished() {
    unfinished--;
    sinceMillis = clock.timerMillis();
  }

  /** For how long the thread has had writes to do, and has finished none. */
  public synchronized long millis() {
    return unfinished == 0 ? 0 : clock.timerMillis() - sinceMillis;
  }
}
