package lab.hooks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.node.loop.Clock;
import kestrel.node.loop.SystemClock;
import org.jspecify.annotations.Nullable;

/** The system's clocks, made wrong on purpose. */
final class ShiftedClock implements Clock {
  private static final long REREAD_MILLIS = 50;

  private final Clock system = new SystemClock();
  private final @Nullable Path offsetFile;
  private final long fixedOffsetMillis;
  private final long firstOffsetMillis;
  private final AtomicLong skippedMillis = new AtomicLong();
  private long fileOffsetMillis;
  private long nextReadMillis;

  /** Adds to the wall clock a fixed offset, and whatever the file says at the time. */
  ShiftedClock(long fixedOffsetMillis, @Nullable Path offsetFile) {
    this.fixedOffsetMillis = fixedOffsetMillis;
    this.offsetFile = offsetFile;
    this.firstOffsetMillis = offsetMillis();
  }

  @Override
  public long wallMillis() {
    return offsetMillis() + system.wallMillis() + skippedMillis.get();
  }

  @Override
  public long timerMillis() {
    return firstOffsetMillis + system.timerMillis() + skippedMillis.get();
  }

  /** Lets a benchmark leave out the idle part of each slot. */
  void skip(long millis) {
    skippedMillis.addAndGet(millis);
  }

  private synchronized long offsetMillis() {
    if (offsetFile != null && system.timerMillis() >= nextReadMillis) {
      nextReadMillis = system.timerMillis() + REREAD_MILLIS;
      try {
        fileOffsetMillis = Long.parseLong(Files.readString(offsetFile).strip());
      } catch (IOException | NumberFormatException _) {
        // It is absent, or being written: the last value stands.
      }
    }
    return fixedOffsetMillis + fileOffsetMillis;
  }
}
