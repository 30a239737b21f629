package kestrel.engine.peers;

import org.jspecify.annotations.Nullable;

/**
 * How far a peer's wall clock is ahead of this node's timer (N3). A Status that was held up, as by
 * a cut, makes that clock look slow. So a fall is believed only once it has lasted.
 */
public final class PeerClock {
  private static final long JITTER_MILLIS = 500;
  private static final long LASTING_MILLIS = 2000;

  private @Nullable Long offsetMillis;
  private long fallenSinceMillis = Long.MAX_VALUE;

  public void hear(long wallMillis, long timerMillis) {
    long heard = wallMillis - timerMillis;
    fallenSinceMillis = Math.min(fallenSinceMillis, timerMillis);
    if (offsetMillis == null
        || heard > offsetMillis - JITTER_MILLIS
        || timerMillis - fallenSinceMillis >= LASTING_MILLIS) {
      offsetMillis = heard;
      fallenSinceMillis = Long.MAX_VALUE;
    }
  }

  @Nullable Long offsetMillis() {
    return offsetMillis;
  }
}
