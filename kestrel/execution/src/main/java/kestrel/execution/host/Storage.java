package kestrel.execution.host;

import org.jspecify.annotations.Nullable;

/** The state as a call sees it (H2, H3). */
public interface Storage {
  byte @Nullable [] get(byte[] key);

  void set(byte[] key, byte[] value);

  void clear(byte[] key);

  /** Each skip is announced before looking further. */
  byte @Nullable [] nextKey(byte[] key, Runnable onSkip);

  /** A point that {@link #undoTo} can return to. */
  int mark();

  void undoTo(int mark);
}
