package kestrel.rpc.json;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says when a socket should be left unread for a moment. Submissions cost far less in groups, but a
 * node that keeps up would meet them one at a time.
 */
final class ReadPace {
  /** At 4,000 a second that is three quarters of a group, and later stages wake once for it. */
  static final long REST_MILLIS = 12;

  static final int READ_BYTES = 64 << 10;

  // A client streams if it has made a whole group's worth within this time.
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

  private long windowBeganNanos;
  private int calls;
  private boolean wasLastWindowShort;

  /** When the reads began that have all been full. Null if the last was not. */
  private @Nullable Long fullSinceNanos;

  ReadPace(long nowNanos) {
    windowBeganNanos = nowNanos;
  }

  /** Counts calls that gain by being grouped. */
  synchronized void count(int more, long nowNanos) {
    calls += more;
    if (calls >= Exchange.MAX_GROUP) {
      wasLastWindowShort = nowNanos - windowBeganNanos < WINDOW_NANOS;
      windowBeganNanos = nowNanos;
      calls = 0;
    }
  }

  synchronized void noteRead(int bytes, long nowNanos) {
    if (bytes < READ_BYTES) {
      fullSinceNanos = null;
    } else if (fullSinceNanos == null) {
      fullSinceNanos = nowNanos;
    }
  }

  /** For how long the node has been unable to empty the socket, in which requests wait unseen. */
  synchronized long behindMillis(long nowNanos) {
    return fullSinceNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - fullSinceNanos);
  }

  /** A long read may have left more behind. */
  synchronized boolean shouldRestAfter(int bytesRead, long nowNanos) {
    return wasLastWindowShort
        && nowNanos - windowBeganNanos < WINDOW_NANOS
        && bytesRead < READ_BYTES;
  }
}
