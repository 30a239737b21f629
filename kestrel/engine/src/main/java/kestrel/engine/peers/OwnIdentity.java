package kestrel.engine.peers;

import java.util.function.LongSupplier;

/**
 * Tells another process with this node's identity from the node itself. A node that dials itself
 * sees both ends of the connection, and one that meets its copy sees only one.
 */
final class OwnIdentity {
  /** As long as a handshake may take. */
  private static final long OTHER_END_MILLIS = 10_000;

  private static final long REMEMBERED_MILLIS = 3_600_000;

  private final LongSupplier now;
  private int dialsOverCalls;
  private long sinceMillis;

  OwnIdentity(LongSupplier now) {
    this.now = now;
  }

  void met(boolean byDialling) {
    if (dialsOverCalls == 0 || now.getAsLong() - sinceMillis >= REMEMBERED_MILLIS) {
      dialsOverCalls = 0;
      sinceMillis = now.getAsLong();
    }
    dialsOverCalls += byDialling ? 1 : -1;
  }

  boolean isShared() {
    long ageMillis = now.getAsLong() - sinceMillis;
    return dialsOverCalls != 0 && ageMillis >= OTHER_END_MILLIS && ageMillis < REMEMBERED_MILLIS;
  }
}
