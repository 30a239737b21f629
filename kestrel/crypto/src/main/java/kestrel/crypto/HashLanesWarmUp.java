package kestrel.crypto;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Says when {@link Blake2bLanes} is worth using. Vector code is a hundred times slower until it is
 * compiled, so a thread of its own runs it until then. That starts only once the process has proved
 * busy, so neither a start nor a quiet node pays for it.
 */
final class HashLanesWarmUp {
  /** About twenty full blocks. */
  private static final long HASHES_BEFORE = 300_000;

  private static final int MIN_LANES = 4;
  private static final int CALLS_PER_TRY = 200;
  private static final int MAX_TRIES = 1000;
  private static final long PAUSE_NANOS = 20_000_000;
  private static final AtomicLong HASHED = new AtomicLong();
  private static volatile boolean isWarm;

  private HashLanesWarmUp() {}

  static boolean isWarmFor(int hashes) {
    if (!isWarm) {
      long before = HASHED.getAndAdd(hashes);
      if (before < HASHES_BEFORE && before + hashes >= HASHES_BEFORE) {
        Thread.ofPlatform().name("hash-warm-up").daemon().start(HashLanesWarmUp::warm);
      }
    }
    return isWarm;
  }

  /** Compiled vector code makes no objects, which is a surer sign than its time. */
  private static void warm() {
    if (!VectorModule.canBeCompiled() || VectorModule.lanes() < MIN_LANES) {
      return;
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Blake2bLanes lanes = new Blake2bLanes();
    for (int tries = 0; tries < MAX_TRIES && !isWarm; tries++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int call = 0; call < CALLS_PER_TRY; call++) {
        lanes.compress(1);
      }
      isWarm = threads.getCurrentThreadAllocatedBytes() == before;
      // A busy compiler may take long to come to it.
      LockSupport.parkNanos(PAUSE_NANOS * (1 + tries / 50));
    }
  }
}
