package kestrel.sandbox;

/** Unwinds a call that aborts (P8). It carries no cause, because the spec knows of none. */
public final class Abort extends RuntimeException {
  // It has no trace, cause or suppressed list, so all threads can share it.
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final Abort INSTANCE = new Abort();

  private Abort() {
    super("the call aborted", null, false, false);
  }

  public static void unless(boolean condition) {
    if (!condition) {
      throw INSTANCE;
    }
  }
}
