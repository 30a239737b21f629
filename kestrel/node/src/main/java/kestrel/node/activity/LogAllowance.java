package kestrel.node.activity;

import java.util.function.LongSupplier;
import kestrel.protocol.wire.TokenBucket;
import org.slf4j.event.Level;

/** Keeps a line that any stranger can cause from filling the log. Any thread may call. */
public final class LogAllowance {
  public static final int BURST_LINES = 100;
  public static final int SECONDS_PER_LINE = 10;

  private final LongSupplier millis;
  private final TokenBucket seconds;

  public LogAllowance() {
    this(() -> System.nanoTime() / 1_000_000);
  }

  public LogAllowance(LongSupplier millis) {
    this.millis = millis;
    this.seconds = new TokenBucket(1, BURST_LINES * SECONDS_PER_LINE, millis.getAsLong());
  }

  /** The level for one more line: the usual one, or DEBUG if there have been too many. */
  public synchronized Level take(Level usual) {
    return seconds.take(SECONDS_PER_LINE, millis.getAsLong()) ? usual : Level.DEBUG;
  }
}
