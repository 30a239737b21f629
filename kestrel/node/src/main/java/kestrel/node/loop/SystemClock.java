package kestrel.node.loop;

/** This machine's clocks. */
public final class SystemClock implements Clock {
  private final long startedNanos = System.nanoTime();
  private final long startedMillis = System.currentTimeMillis();

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long timerMillis() {
    return startedMillis + (System.nanoTime() - startedNanos) / 1_000_000;
  }
}
