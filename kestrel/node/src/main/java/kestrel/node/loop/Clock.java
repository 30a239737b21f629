package kestrel.node.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** B1's two clocks: the system's wall clock, and a timer that starts at its first reading. */
public final class Clock {
  /** The two are read one after the other, and round apart. */
  private static final long NOISE_MILLIS = 3;

  private static final long REREAD_MILLIS = 50;

  private final @Nullable Path offsetFile;
  private final long fixedOffsetMillis;
  private final long startedNanos;
  private final long startedMillis;
  private final AtomicLong skippedMillis = new AtomicLong();
  private volatile long fileOffsetMillis;
  private long fileReadMillis;
  private long wallOffsetMillis;

  /** Tests add to the wall clock: a fixed offset, and whatever the file says at the time. */
  public Clock(long fixedOffsetMillis, @Nullable Path offsetFile) {
    this.fixedOffsetMillis = fixedOffsetMillis;
    this.offsetFile = offsetFile;
    readOffsetFile();
    this.startedNanos = System.nanoTime();
    this.startedMillis = wallMillis();
  }

  public long startedMillis() {
    return startedMillis;
  }

  public long wallMillis() {
    return System.currentTimeMillis() + fixedOffsetMillis + fileOffsetMillis + skippedMillis.get();
  }

  public long timerMillis() {
    return startedMillis + (System.nanoTime() - startedNanos) / 1_000_000 + skippedMillis.get();
  }

  /** How far the wall clock is ahead of the timer. It is steady until the wall clock is set. */
  synchronized long wallOffsetMillis() {
    if (offsetFile != null && timerMillis() - fileReadMillis >= REREAD_MILLIS) {
      fileReadMillis = timerMillis();
      readOffsetFile();
    }
    long beforeMillis = timerMillis();
    long offsetMillis = wallMillis() - beforeMillis;
    boolean wasInterrupted = timerMillis() - beforeMillis > 1;
    if (!wasInterrupted && Math.abs(offsetMillis - wallOffsetMillis) > NOISE_MILLIS) {
      wallOffsetMillis = offsetMillis;
    }
    return wallOffsetMillis;
  }

  /** Lets a benchmark leave out the idle part of each slot. */
  public void skip(long millis) {
    skippedMillis.addAndGet(millis);
  }

  private void readOffsetFile() {
    try {
      if (offsetFile != null) {
        fileOffsetMillis = Long.parseLong(Files.readString(offsetFile).strip());
      }
    } catch (IOException | NumberFormatException _) {
      // It is absent, or being written: the last value stands.
    }
  }
}
