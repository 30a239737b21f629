package kestrel.store.state;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.store.disk.WriteBehind;

/**
 * Syncs a block's state while the votes on it are still under way, so that finality finds that
 * done. Writes are numbered from 1, and one sync serves all that came before it.
 */
final class EarlySync implements AutoCloseable {
  /** Stands for all that was written before this run. */
  static final long EARLIER_RUNS = 0;

  private final Runnable sync;
  private final WriteBehind thread = new WriteBehind("state-sync", 1, 3);
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicLong written = new AtomicLong(EARLIER_RUNS);
  private volatile long durable = EARLIER_RUNS - 1;

  EarlySync(Runnable sync) {
    this.sync = sync;
  }

  /** Call after a write. Gives its number. */
  long follow() {
    long write = written.incrementAndGet();
    if (scheduled.compareAndSet(false, true)) {
      thread.submit(() -> {
        scheduled.set(false);
        syncFor(written.get());
      });
    }
    return write;
  }

  /**
   * Only the one thread syncs, so a sync that has failed is never followed by one that seems not
   * to.
   */
  void await(long write) {
    if (durable < write) {
      thread.await(thread.submit(() -> syncFor(write)));
    }
  }

  private void syncFor(long write) {
    if (durable < write) {
      long covered = written.get();
      sync.run();
      durable = covered;
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
