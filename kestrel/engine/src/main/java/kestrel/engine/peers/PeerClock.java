package kestrel.engine.peers;

import org.jspecify.annotations.Nullable;

/**
 * How far a peer's wall clock is ahead of this node's timer (N3). A Status that was held up, as by
 * a cut or a lossy link, makes that clock look slow, and such delays can last. So a fall is
 * followed only slowly, unless the clock has gone back, which no delay explains.
 */
public final class PeerClock {
  private static final long MILLIS_PER_FALLEN_MILLI = 100;

  private @Nullable Long offsetMillis;
  private long lastWallMillis;
  private long lastTimerMillis;

  public void hear(long wallMillis, long timerMillis) {
    long heard = wallMillis - timerMillis;
    long fall = timerMillis / MILLIS_PER_FALLEN_MILLI - lastTimerMillis / MILLIS_PER_FALLEN_MILLI;
    offsetMillis =
        offsetMillis == null || wallMillis < lastWallMillis
            ? heard
            : Math.max(heard, offsetMillis - fall);
    lastWallMillis = wallMillis;
    lastTimerMillis = timerMillis;
  }

  @Nullable Long offsetMillis() {
    return offsetMillis;
  }
}
