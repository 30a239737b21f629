package kestrel.execution.host;

import org.jspecify.annotations.Nullable;

/**
 * The state as a call sees it (H2, H3). Some of an access's price depends on where it is made: the
 * tolls on deep keys (H5), and the skips (H3). Those go to a {@link Meter}.
 */
public interface Storage {
  /** Takes fuel before the work that it pays for, and throws if there is not enough. */
  interface Meter {
    Meter FREE = _ -> {};

    void charge(long fuel);
  }

  /** Says which key comes next. It can save time, and changes no answer. */
  default void expect(KnownKey known) {}

  byte @Nullable [] get(byte[] key, Meter meter);

  void set(byte[] key, byte[] value, Meter meter);

  void clear(byte[] key, Meter meter);

  byte @Nullable [] nextKey(byte[] key, Meter meter);

  /** A point that {@link #undoTo} can return to. */
  int mark();

  void undoTo(int mark);
}
