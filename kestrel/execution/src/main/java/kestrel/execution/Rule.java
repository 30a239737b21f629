package kestrel.execution;

import java.util.Locale;

/** The steps of X3, under whose names a block is rejected. */
public enum Rule {
  LIMITS,
  BEGIN,
  ADMIT,
  BLOCK_FUEL,
  END,
  SET_CHANGE,
  STATE_ROOT;

  /** The name in the spec. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
