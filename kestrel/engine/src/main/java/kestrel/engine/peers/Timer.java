package kestrel.engine.peers;

/** The earliest moment at which a part has asked to run again. It starts due. */
public final class Timer {
  private final PeerContext context;
  private long dueMillis = Long.MIN_VALUE;
  private long firedMillis = Long.MIN_VALUE;

  Timer(PeerContext context) {
    this.context = context;
  }

  public void at(long millis) {
    dueMillis = Math.min(dueMillis, millis);
  }

  public void now() {
    at(context.now());
  }

  public void after(long millis) {
    at(context.now() + millis);
  }

  /** At once after a quiet spell, and otherwise no more often than this. */
  public void paced(long intervalMillis) {
    at(firedMillis + intervalMillis);
  }

  /** Whether the moment has come, in which case it is forgotten. */
  public boolean fires() {
    if (context.now() < dueMillis) {
      return false;
    }
    dueMillis = Long.MAX_VALUE;
    firedMillis = context.now();
    return true;
  }

  /** The same, but for work so long that it must rest in between, however often it is asked for. */
  public boolean firesAfterResting(long restMillis) {
    if (firedMillis <= context.now()) {
      dueMillis = Math.max(dueMillis, firedMillis + restMillis);
    }
    return fires();
  }

  long dueMillis() {
    return dueMillis;
  }
}
